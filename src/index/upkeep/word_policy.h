// When a word should end, and how. These rules only compute; word_planner.h gathers the facts and acts.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "index/index_options.h"
#include "index/vocabulary/vocabulary.h"

namespace mosaic::index {

// What a word, or a whole peer, costs one holder.
struct WordLoad {
  double postings = 0;
  double lookups_per_second = 0;
};

// The load at which a word is divided.
struct Limits {
  // The network's mean lags behind a sudden rise, so this peer's own load sets a floor.
  static Limits from(WordLoad mean_peer, WordLoad this_peer, size_t peers, const IndexOptions& options);

  // 1 at either limit.
  double share(WordLoad load) const;

  WordLoad most;
  // The length limit without its floors. As data grows, a word stays the same share of this.
  double lasting_postings = 0;
  // Whether there are so few lookups that they say nothing about which words are hot.
  bool quiet = false;
  bool has_teams = false;
  // A shorter list is not split for traffic: it is cheap to give more holders, and splitting it would cost recall.
  uint64_t least_hot_postings = 0;
};

// Ranges move to even out bytes. A team that has given away its records is then left with more postings than its bytes
// suggest, in lists too long for another team to take. Whether this list is such a one, at a holder of `postings`.
bool overloads_team(uint64_t length, uint64_t postings, double mean_postings);

// Eight, or four among teams. More for a list so large a part of the whole that its successors would only have to
// split again.
size_t fanout_for(uint64_t length, const Limits& limits);
// How many of a list's codes train a split.
size_t sample_size_for(size_t fanout);
// Splits the word along a sample of its postings or, if centres cannot separate those, stripes it.
Plan plan_for_length(Word word, uint64_t length, size_t fanout, std::span<const vision::Code> postings, uint64_t seed);
// For a word that would be striped: splits the code that crowds its postings, and the nearest around it, from all else
// that the word takes in. Nothing if the word is that narrow already.
std::optional<Plan> plan_to_set_apart(const Vocabulary& vocabulary, Word word, uint64_t length,
                                      std::span<const vision::Code> postings);
// Splits the word along a sample of the codes that it is asked for. Nothing if one successor would get most of them:
// then only more holders help. The greater its `share` of the mean peer's lookups, the more successors it gets.
std::optional<Plan> plan_for_traffic(Word word, uint64_t length, double share, std::span<const vision::Code> lookups,
                                     uint64_t seed);

// The neighbour whose border with the word runs through a crowd of the word's postings, if there is one. A border that
// was trained on the present postings avoids crowds, so this one is older than the cluster that it cuts.
std::optional<Word> neighbour_to_join(const Vocabulary& vocabulary, Word word, std::span<const vision::Code> postings);

struct Member {
  Word word{};
  WordLoad load;
};

// Holders with no more than this share of the mean peer's reads split no words for traffic.
inline constexpr double kCopingShare = 1.6;
// Beyond this share, which only a large network reaches, the holders' patience shrinks in proportion.
inline constexpr double kSwampedShare = 3;
// Of a holder's live words, the fewest whose splitting would let the holders cope, who bear with less the longer it
// lasts. They have `reads_share` times the mean peer's reads, while this one serves `lookups_per_second`. Both still
// include words that are ending. They bear for longer with a long list, such as one of `length` postings.
std::vector<Word> words_to_relieve(std::vector<Member> words, double lookups_per_second, double reads_share,
                                   Duration hot_for, uint64_t length);

// How long the successors of a word must have weighed little before they merge.
Duration merge_patience(size_t peers, const IndexOptions& options);
// Whether these successors of one word weigh little enough for any of them to merge.
bool has_shrunk(std::span<const Member> members, const Limits& limits);
// Which of the live successors of a split or stripe should merge into their pool, whose load is given if some have
// merged already.
std::vector<Word> members_to_merge(const Plan& division, std::vector<Member> members, std::optional<WordLoad> pool,
                                   const Limits& limits);

}  // namespace mosaic::index
