#include "index/upkeep/word_policy.h"

#include <algorithm>
#include <limits>
#include <map>
#include <utility>

#include "dht/config.h"
#include "index/upkeep/even_centres.h"

namespace mosaic::index {
namespace {

constexpr size_t kFanout = 8;
// A word's length as a share of the mean peer's postings, and what its split makes of it. In a small network every
// search asks every peer anyway, and short words keep the load even. Among teams each further word is a further border
// that costs searches datagrams, so words are as long as one team can carry. See journal/one-look.md.
struct Sizing {
  double limit = 0;
  // A list's cells stop multiplying at about 4 million postings, and beyond that every lookup scans more.
  double most_postings = 0;
  // The mean successor of a wide split starts at this share of the limit, which leaves room for uneven ones.
  double fresh_successor = 0;
  size_t least_fanout = 0;
};
constexpr Sizing kAmongFewPeers{
    .limit = 1.0 / 3, .most_postings = 4e6, .fresh_successor = 0.4, .least_fanout = kFanout};
constexpr Sizing kAmongTeams{.limit = 1.25, .most_postings = 1e7, .fresh_successor = 0.6, .least_fanout = 4};
// Of the mean peer's postings, and of that team's in one list.
constexpr double kOverloadedTeam = 1.7;
constexpr double kBulkyList = 1.0 / 3;
constexpr double kShareOfMeanLookups = 1.0 / 3;
constexpr size_t kLeastSample = 2048;
constexpr size_t kSamplePerCentre = 128;
// Fewer postings than this train poor centres, and a lower rate cannot be told from noise.
constexpr WordLoad kLeastLimit{.postings = 4000, .lookups_per_second = 3};
// Over the whole network. A few searches a second trouble no holder.
constexpr double kQuietLookupsPerSecond = 500;
// More holders cost a team its few neighbours, so there a shorter list is split.
constexpr uint64_t kLeastHotPostings = 1000;
constexpr uint64_t kLeastHotPostingsInTeams = 200;
// How long holders bear with one mean peer's reads beyond `kCopingShare`. They bear with half as much for twice as
// long.
constexpr std::chrono::duration<double> kBorneExcess = 2s;
// Outlasts a burst.
constexpr Duration kLeastHotTime = 4s;
// A long list costs more to move, and has to stay hot for longer.
constexpr Duration kHotTimeForEachPosting = 20us;
// What a split for traffic leaves each successor of the mean peer's lookups, so that none has to split again.
constexpr double kFreshSuccessorsLookups = 0.4;
constexpr size_t kLeastLookupsPerCentre = 16;
// Every retirement is news for every peer, so a large network is slow to undo a split: half an hour among 60,000.
constexpr Duration kMergePatienceForEachPeer = 30ms;
// A split is fruitless if one successor takes more than this.
constexpr double kMostKeptByLength = 0.9;
constexpr double kMostKeptByTraffic = 0.6;
// A border is crowded if this share of a word's postings lies within one step of it. See journal/border-merges.md.
constexpr double kCrowdedBorder = 0.07;
constexpr uint32_t kNearBorder = 16;
// A pool is filled to this share of the limit at most, so it has to double before it splits.
constexpr double kFullPool = 0.5;
// A fresh split's successors add up to the limit, and none merges until they have fallen below this share of it.
constexpr double kShrunkFamily = 0.75;

double largest_share(const vision::Centres& centres, std::span<const vision::Code> codes) {
  return static_cast<double>(std::ranges::max(count_nearest(centres, codes))) / static_cast<double>(codes.size());
}

// Codes are all about as long, so the border between a code and a shorter one in its direction cuts off only those
// that are near it: within about 460 at four fifths of the length.
vision::Code just_inside(const vision::Code& code) {
  const auto shortened = [](int level) { return level - ((level + 2) / 5); };
  vision::Code inside;
  std::ranges::transform(code, inside.begin(),
                         [&](uint8_t levels) { return shortened(levels & 0x0F) | (shortened(levels >> 4) << 4); });
  // A blank descriptor has no length, and all others lie beyond the shortest flat code.
  if (inside == code) {
    inside.fill(0x11);
  }
  return inside;
}

WordLoad operator+(WordLoad one, WordLoad other) {
  return {one.postings + other.postings, one.lookups_per_second + other.lookups_per_second};
}

WordLoad total_of(std::span<const Member> members) {
  WordLoad total;
  for (const Member& member : members) {
    total = total + member.load;
  }
  return total;
}

Sizing sizing_for(bool has_teams) { return has_teams ? kAmongTeams : kAmongFewPeers; }

}  // namespace

Limits Limits::from(WordLoad mean_peer, WordLoad this_peer, size_t peers, const IndexOptions& options) {
  const double quiet_rate = kQuietLookupsPerSecond / static_cast<double>(std::max<size_t>(peers, 1));
  const bool quiet = mean_peer.lookups_per_second < quiet_rate;
  if (quiet) {
    mean_peer.lookups_per_second = quiet_rate / kShareOfMeanLookups;
  }
  const auto limit = [&](double WordLoad::* measure, double share) {
    return std::max(kLeastLimit.*measure, share * std::max(mean_peer.*measure, this_peer.*measure / 2));
  };
  const bool has_teams = peers >= dht::kLeastPeersForTeams;
  const Sizing sizing = sizing_for(has_teams);
  const auto length = [&](double postings) {
    return options.split_at ? static_cast<double>(*options.split_at) : std::min(postings, sizing.most_postings);
  };
  return {
      .most = {length(limit(&WordLoad::postings, sizing.limit)),
               options.adapt ? limit(&WordLoad::lookups_per_second, kShareOfMeanLookups)
                             : std::numeric_limits<double>::infinity()},
      .lasting_postings = length(sizing.limit * mean_peer.postings),
      .quiet = quiet,
      .has_teams = has_teams,
      .least_hot_postings = has_teams ? kLeastHotPostingsInTeams : kLeastHotPostings,
  };
}

double Limits::share(WordLoad load) const {
  return std::max(load.postings / most.postings, load.lookups_per_second / most.lookups_per_second);
}

bool overloads_team(uint64_t length, uint64_t postings, double mean_postings) {
  const auto held = static_cast<double>(postings);
  return mean_postings > 0 && held > kOverloadedTeam * mean_postings &&
         static_cast<double>(length) >= std::max(kLeastLimit.postings, kBulkyList * held);
}

size_t fanout_for(uint64_t length, const Limits& limits) {
  const Sizing sizing = sizing_for(limits.has_teams);
  auto parts = static_cast<size_t>(static_cast<double>(length) /
                                   std::max(1.0, sizing.fresh_successor * limits.lasting_postings));
  // If one split cannot make that many, it leaves whole ordinary splits to its successors.
  while (parts > Plan::kMaxFanout) {
    parts /= kFanout;
  }
  return std::max(parts, sizing.least_fanout);
}

size_t sample_size_for(size_t fanout) { return std::max(kLeastSample, fanout * kSamplePerCentre); }

Plan plan_for_length(Word word, uint64_t length, size_t fanout, std::span<const vision::Code> postings, uint64_t seed) {
  vision::Centres centres = vision::Centres::train(postings, fanout, seed);
  if (largest_share(centres, postings) > kMostKeptByLength) {
    return Plan::stripe(word, fanout, Cause::length, length);
  }
  return Plan::split(word, std::move(centres), Cause::length, length);
}

std::optional<Plan> plan_to_set_apart(const Vocabulary& vocabulary, Word word, uint64_t length,
                                      std::span<const vision::Code> postings) {
  const vision::Code mean = vision::Centres::train(postings, 1, 0)[0];
  const vision::Code common = postings[vision::nearest(mean, postings).index];
  const vision::Code beside = just_inside(common);
  std::vector<Word> words;
  vocabulary.words_for(beside, kFirstWord, words);
  if (beside == common || std::ranges::find(words, word) == words.end()) {
    return std::nullopt;
  }
  return Plan::split(word, vision::Centres({common, beside}), Cause::length, length);
}

std::optional<Plan> plan_for_traffic(Word word, uint64_t length, double share, std::span<const vision::Code> lookups,
                                     uint64_t seed) {
  const size_t wanted =
      std::min(static_cast<size_t>(share / kFreshSuccessorsLookups), lookups.size() / kLeastLookupsPerCentre);
  vision::Centres centres = wanted > kFanout ? train_even_centres(lookups, std::min(wanted, Plan::kMaxFanout), seed)
                                             : vision::Centres::train(lookups, kFanout, seed);
  if (largest_share(centres, lookups) > kMostKeptByTraffic) {
    return std::nullopt;
  }
  return Plan::split(word, std::move(centres), Cause::traffic, length);
}

std::optional<Word> neighbour_to_join(const Vocabulary& vocabulary, Word word, std::span<const vision::Code> postings) {
  std::map<Word, size_t> near;
  for (const vision::Code& code : postings) {
    const Quantized quantized = vocabulary.quantize(code);
    if (quantized.word == word && quantized.second && quantized.margin < kNearBorder) {
      ++near[*quantized.second];
    }
  }
  const auto most = std::ranges::max_element(near, {}, [](const auto& neighbour) { return neighbour.second; });
  if (most == near.end() ||
      static_cast<double>(most->second) <= kCrowdedBorder * static_cast<double>(postings.size())) {
    return std::nullopt;
  }
  return most->first;
}

std::vector<Word> words_to_relieve(std::vector<Member> words, double lookups_per_second, double reads_share,
                                   Duration hot_for, uint64_t length) {
  const double haste = std::max(1.0, reads_share / kSwampedShare);
  const auto beyond_copying = (hot_for * haste) - (static_cast<int64_t>(length) * kHotTimeForEachPosting);
  if (beyond_copying < kLeastHotTime) {
    return {};
  }
  const double borne_share = kCopingShare + (kBorneExcess / beyond_copying);
  std::ranges::sort(words, std::greater(),
                    [](const Member& member) { return std::pair(member.load.lookups_per_second, member.word); });
  double left = total_of(words).lookups_per_second;
  std::vector<Word> hottest;
  for (const Member& member : words) {
    if (reads_share * left <= borne_share * lookups_per_second) {
      break;
    }
    hottest.push_back(member.word);
    left -= member.load.lookups_per_second;
  }
  return hottest;
}

Duration merge_patience(size_t peers, const IndexOptions& options) {
  const bool large = peers >= dht::kLeastPeersForTeams;
  return std::max(options.merge_patience, large ? kMergePatienceForEachPeer * static_cast<int64_t>(peers) : 0s);
}

bool has_shrunk(std::span<const Member> members, const Limits& limits) {
  return limits.share(total_of(members)) < kShrunkFamily;
}

std::vector<Word> members_to_merge(const Plan& division, std::vector<Member> members, std::optional<WordLoad> pool,
                                   const Limits& limits) {
  WordLoad pooled = pool.value_or(WordLoad{});
  // A lull is not a reason to undo a split for traffic: the same words are likely to be hot again.
  const bool lull = division.cause() == Cause::traffic && limits.quiet &&
                    (total_of(members) + pooled).postings > kFullPool * static_cast<double>(division.postings());
  if (lull || !has_shrunk(members, limits)) {
    return {};
  }
  std::ranges::sort(members, {},
                    [&](const Member& member) { return std::pair(limits.share(member.load), member.word); });
  std::vector<Word> merging;
  for (const Member& member : members) {
    pooled = pooled + member.load;
    if (limits.share(pooled) > kFullPool) {
      break;
    }
    merging.push_back(member.word);
  }
  // Moving one list into an empty pool would leave as many words as before.
  return merging.size() > 1 || pool ? merging : std::vector<Word>{};
}

}  // namespace mosaic::index
