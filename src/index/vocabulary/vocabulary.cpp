#include "index/vocabulary/vocabulary.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <cmath>
#include <set>

#include "index/vocabulary/loops.h"

namespace mosaic::index {
namespace {

// A code keeps this many of its nearest borders, since the nearest may have vanished in a merge.
constexpr size_t kBordersKept = 3;
constexpr double kMarginUnitsPerStep = 16;
// Bounds the recursion, whatever was imported. A deeper family counts as divided, which only costs lookups.
constexpr size_t kMaxNesting = 64;

// The distance from a code to the plane halfway between its two nearest centres.
uint32_t margin_of(const vision::Centres& centres, const vision::NearestTwo& two) {
  const uint32_t apart = std::max(1U, vision::distance(centres[two.first.index], centres[two.second.index]));
  return static_cast<uint32_t>(kMarginUnitsPerStep * two.margin() / (2 * std::sqrt(apart)));
}

uint32_t nearest_centre(const Plan& split, const vision::Code& code) { return split.centres().nearest(code).index; }

}  // namespace

bool Vocabulary::add(Plan retirement) {
  const Word word = retirement.word();
  if (const auto first = by_word_.find(word); first != by_word_.end()) {
    Plan* known = first->second;
    for (auto [rival, end] = rivals_.equal_range(word); rival != end; ++rival) {
      known = rival->second->fingerprint() == retirement.fingerprint() ? rival->second : known;
    }
    if (known->fingerprint() == retirement.fingerprint()) {
      if (!known->intact()) {
        *known = std::move(retirement);
      }
      return false;
    }
  }
  Plan& added = retirements_.emplace_back(std::move(retirement));
  if (const auto [first, is_only] = by_word_.emplace(word, &added); !is_only) {
    const bool wins = added.fingerprint() < first->second->fingerprint();
    rivals_.emplace(word, wins ? std::exchange(first->second, &added) : &added);
  }
  ++counts_.at(static_cast<size_t>(added.rule()));
  digest_ ^= added.fingerprint();
  word_count_.reset();
  words_made_ += added.rule() != Rule::merge || pools_.insert(added.successor(0)).second ? added.fanout() : 0;
  return true;
}

const Plan* Vocabulary::retirement_of(Word word) const {
  const Plan* plan = unchecked_retirement_of(word);
  return plan != nullptr && plan->intact() ? plan : nullptr;
}

std::vector<const Plan*> Vocabulary::plans_of(Word word) const {
  std::vector<const Plan*> plans;
  if (const Plan* retirement = retirement_of(word)) {
    plans.push_back(retirement);
  }
  for (auto [rival, end] = rivals_.equal_range(word); rival != end; ++rival) {
    if (rival->second->intact()) {
      plans.push_back(rival->second);
    }
  }
  return plans;
}

bool Vocabulary::knows(const Plan& plan) const {
  return std::ranges::count(plans_of(plan.word()), plan.fingerprint(), &Plan::fingerprint) > 0;
}

std::vector<Word> Vocabulary::words_by_every_plan(const vision::Code& code, std::optional<dht::Key> image,
                                                  Word from) const {
  if (rivals_.empty()) {
    return {};
  }
  std::vector<Word> live;
  std::set<Word> reached{from};
  std::vector<Word> open{from};
  const auto reach = [&](Word word) {
    if (reached.insert(word).second) {
      open.push_back(word);
    }
  };
  bool meets_rival = false;
  while (!open.empty()) {
    const Word word = open.back();
    open.pop_back();
    const std::vector<const Plan*> plans = plans_of(word);
    meets_rival |= rivals_.contains(word);
    if (retirement_of(word) == nullptr) {
      live.push_back(word);
    }
    for (const Plan* plan : plans) {
      reach(plan->successor_for(code, image.value_or(dht::Key{})));
      for (size_t stripe = 0; plan->rule() == Rule::stripe && !image && stripe < plan->fanout(); ++stripe) {
        reach(plan->successor(stripe));
      }
    }
  }
  return meets_rival ? live : std::vector<Word>();
}

std::vector<Word> Vocabulary::words_of_posting(const vision::Code& code, dht::Key image, Word from) const {
  std::vector<Word> words = words_by_every_plan(code, image, from);
  if (words.empty()) {
    words.push_back(word_for(code, image, from));
  }
  return words;
}

Word Vocabulary::word_for(const vision::Code& code, dht::Key image, Word from) const {
  for (LoopWatch way(from); !way.is_lost();) {
    const Plan* plan = retirement_of(from);
    if (plan == nullptr) {
      break;
    }
    from = way.step_to(plan->successor_for(code, image));
  }
  return from;
}

Vocabulary::Fork Vocabulary::next_fork(Word from) const {
  for (LoopWatch way(from); !way.is_lost();) {
    const Plan* plan = retirement_of(from);
    if (plan == nullptr) {
      break;
    }
    if (plan->rule() == Rule::split) {
      return {.word = from, .split = plan};
    }
    if (plan->rule() == Rule::stripe && !has_reunited(*plan)) {
      return {.word = from, .striped = true};
    }
    from = way.step_to(plan->rule() == Rule::merge ? plan->successor(0) : plan->pool());
  }
  return {.word = from};
}

template <typename OnSplit>
Quantized Vocabulary::descend(const vision::Code& code, Word from, OnSplit on_split) const {
  Fork fork = next_fork(from);
  for (LoopWatch way(from); fork.split != nullptr && !way.is_lost();) {
    fork = next_fork(way.step_to(fork.split->successor(on_split(*fork.split, code))));
  }
  return {.word = fork.word, .striped = fork.striped};
}

Quantized Vocabulary::follow(const vision::Code& code, Word from) const { return descend(code, from, nearest_centre); }

bool Vocabulary::is_stop_word(const vision::Code& code, Word striped) const {
  for (size_t nesting = 0; nesting < kMaxNesting; ++nesting) {
    // Stripes grow alike, so one stands for all.
    const Word stripe = retirement_of(striped)->successor(0);
    const Quantized reached = follow(code, stripe);
    if (!reached.striped) {
      return next_fork(stripe).split == nullptr;
    }
    striped = reached.word;
  }
  return true;
}

void Vocabulary::words_for(const vision::Code& code, Word from, std::vector<Word>& words) const {
  const Quantized first = follow(code, from);
  if (!first.striped) {
    words.push_back(first.word);
    return;
  }
  // Stripes may merge and be striped again, so many ways lead to one word. Each word is entered once, depth first.
  struct Entered {
    const Plan* stripes;
    size_t next = 0;
  };
  std::vector<Entered> way;
  boost::unordered_flat_map<Word, bool, std::hash<Word>> is_on_way;
  bool has_loop = false;
  const auto explore = [&](const Quantized& start) {
    for (Quantized reached = start;;) {
      if (const auto [known, is_new] = is_on_way.try_emplace(reached.word, reached.striped); !is_new) {
        has_loop |= known->second;
      } else if (reached.striped) {
        way.push_back({retirement_of(reached.word)});
      } else {
        words.push_back(reached.word);
      }
      for (; !way.empty() && way.back().next == way.back().stripes->fanout(); way.pop_back()) {
        is_on_way[way.back().stripes->word()] = false;
      }
      if (way.empty()) {
        return;
      }
      reached = follow(code, way.back().stripes->successor(way.back().next++));
    }
  };
  explore(first);
  if (has_loop) {
    explore(follow(code, kRefuge));
  }
}

Quantized Vocabulary::quantize(const vision::Code& code) const {
  boost::container::static_vector<Border, kBordersKept + 1> borders;
  Quantized result = descend(code, kFirstWord, [&borders](const Plan& split, const vision::Code& code) {
    const vision::NearestTwo two = split.centres().nearest_two(code);
    const Border border{margin_of(split.centres(), two), split.successor(two.second.index)};
    borders.insert(std::ranges::upper_bound(borders, border.margin, {}, &Border::margin), border);
    borders.resize(std::min(borders.size(), kBordersKept));
    return two.first.index;
  });
  for (const Border& border : borders) {
    const Quantized beyond = descend(code, border.beyond, nearest_centre);
    if (beyond.word != result.word) {
      result.margin = border.margin;
      result.second = beyond.striped ? std::nullopt : std::optional(beyond.word);
      break;
    }
  }
  return result;
}

std::optional<Word> Vocabulary::heir_of(Word word, size_t nesting) const {
  while (nesting < kMaxNesting) {
    const Plan* plan = unchecked_retirement_of(word);
    if (plan == nullptr || plan->rule() == Rule::merge) {
      return word;
    }
    if (!has_reunited(*plan, nesting)) {
      break;
    }
    word = plan->pool();
  }
  return std::nullopt;
}

bool Vocabulary::has_reunited(const Plan& division, size_t nesting) const {
  for (size_t member = 0; member < division.fanout(); ++member) {
    const std::optional<Word> heir = heir_of(division.successor(member), nesting + 1);
    const Plan* merge = heir ? unchecked_retirement_of(*heir) : nullptr;
    if (merge == nullptr || merge->successor(0) != division.pool()) {
      return false;
    }
  }
  return true;
}

std::vector<Word> Vocabulary::live_words() const {
  std::vector<Word> live;
  // Only a merge's successor can be reached twice.
  std::set<Word> merged;
  std::vector<Word> open{kFirstWord};
  if (unchecked_retirement_of(kRefuge) != nullptr) {
    open.push_back(kRefuge);
  }
  while (!open.empty()) {
    const Word word = open.back();
    open.pop_back();
    const Plan* plan = unchecked_retirement_of(word);
    if (plan == nullptr) {
      live.push_back(word);
    } else if (plan->rule() != Rule::merge || merged.insert(plan->successor(0)).second) {
      for (size_t index = 0; index < plan->fanout(); ++index) {
        open.push_back(plan->successor(index));
      }
    }
  }
  return live;
}

uint64_t Vocabulary::word_count() const {
  if (!word_count_) {
    word_count_ = live_words().size();
  }
  return *word_count_;
}

}  // namespace mosaic::index
