#pragma once

#include <algorithm>
#include <boost/container/deque.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "index/vocabulary/plan.h"
#include "index/vocabulary/word.h"

namespace mosaic::index {

// The retirements that one peer knows. They may arrive in any order. With any subset of them a code leads to a word
// whose holders either have its postings or know where those went.
//
// Only a recovery lets a word retire twice, by different plans. Both then stand. The one with the lower fingerprint is
// the word's retirement, which new postings follow. The others are its rivals, whose successors keep what they have.
class Vocabulary {
 public:
  // In large blocks, since a search reads hundreds of them, and finding a cold page costs more than reading from it.
  using Plans =
      boost::container::deque<Plan, void, boost::container::deque_options_t<boost::container::block_size<512>>>;

  // False if this plan was known already. It still replaces one that is no longer intact.
  bool add(Plan retirement);
  // Null unless the word is known to have retired, by a plan that is intact. Valid as long as the vocabulary.
  const Plan* retirement_of(Word word) const;
  // The same without asking whether the plan is intact, which matters only to those who use its centres.
  const Plan* unchecked_retirement_of(Word word) const {
    const auto found = by_word_.find(word);
    return found == by_word_.end() ? nullptr : found->second;
  }
  // The word's retirement and its rivals, as far as they are intact.
  std::vector<const Plan*> plans_of(Word word) const;
  bool knows(const Plan& plan) const;
  // With the rivals, in the order of learning. Ask whether one is intact before using its centres.
  const Plans& retirements() const { return retirements_; }
  // See Plan::leave_centres_to. `index` is among `retirements`.
  void leave_centres_to(size_t index, const std::shared_ptr<const MappedFile>& file, size_t end) {
    retirements_.at(index).leave_centres_to(file, end);
  }

  // The word that takes a posting, for one that belongs under `from`.
  Word word_for(const vision::Code& code, dht::Key image, Word from = kFirstWord) const;
  // Appends, once each, the words under `from` that may hold postings with the code. There is one unless the code leads
  // into stripes.
  void words_for(const vision::Code& code, Word from, std::vector<Word>& words) const;
  // Nothing unless the code's way from `from` passes a word that has rivals. Otherwise every word to which any plan
  // leads it: for a posting of that image, or without one for all images.
  std::vector<Word> words_by_every_plan(const vision::Code& code, std::optional<dht::Key> image, Word from) const;
  // Where a posting may lie. That is one word, unless its way passes rival plans.
  std::vector<Word> words_of_posting(const vision::Code& code, dht::Key image, Word from) const;
  Quantized quantize(const vision::Code& code) const;
  // Like `quantize` for a code that belongs under `from`, but without its border.
  Quantized follow(const vision::Code& code, Word from) const;

  // For a code that leads into the stripes of `striped`: whether it is one of those that no split could divide. It is
  // not if the stripes have since split on its way, and have not had to be striped again.
  bool is_stop_word(const vision::Code& code, Word striped) const;

  // Where merges lead from a word: to a split, to a word whose stripes are still apart, or else to a live word.
  struct Fork {
    Word word{};
    const Plan* split = nullptr;
    bool striped = false;
  };
  Fork next_fork(Word from) const;

  // The word that stands for `word` in its family: itself or, if it was divided and its parts have all merged again,
  // their pool. That one is live or has merged. Nothing while the word is divided.
  std::optional<Word> heir_of(Word word) const { return heir_of(word, 0); }

  // Those that have not retired, and to which known retirements lead. It takes a pass over the retirements.
  std::vector<Word> live_words() const;
  // How many those are. It takes a pass over the retirements if they have changed.
  uint64_t word_count() const;
  // The same at no cost, and exact unless some retirement is known before the one that made its word.
  uint64_t rough_word_count() const { return words_made_ - std::min<uint64_t>(retirements_.size(), words_made_ - 1); }
  uint64_t count(Rule rule) const { return counts_.at(static_cast<size_t>(rule)); }
  // Equal for equal sets.
  uint64_t digest() const { return digest_; }

 private:
  struct Border {
    uint32_t margin = 0;
    Word beyond{};
  };

  // `nesting` counts the divisions that this word is a part of, among those being asked about.
  std::optional<Word> heir_of(Word word, size_t nesting) const;
  // Whether every successor of a split or stripe has merged into their pool.
  bool has_reunited(const Plan& division, size_t nesting = 0) const;
  // Follows the code from `from` to a live word, or to a word whose stripes are still apart.
  template <typename OnSplit>
  Quantized descend(const vision::Code& code, Word from, OnSplit on_split) const;

  Plans retirements_;
  boost::unordered_flat_map<Word, Plan*, std::hash<Word>> by_word_;
  std::multimap<Word, Plan*> rivals_;
  std::array<uint64_t, 3> counts_{};
  uint64_t digest_ = 0;
  uint64_t words_made_ = 1;
  // The successors of merges.
  boost::unordered_flat_set<Word, std::hash<Word>> pools_;
  mutable std::optional<uint64_t> word_count_;
};

}  // namespace mosaic::index
