#include "index/vocabulary/word_guesses.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <numbers>
#include <numeric>

#include "vision/centre_blocks.h"
#include "vision/kernels.h"

namespace mosaic::index {
namespace {

// The odds that a copy lies beyond a border fall by a factor of e with each such distance from it, in steps of a code's
// level.
constexpr float kTypicalDrift = 1.15F;
// A border is never crossed at lower odds than these.
constexpr float kLeastOdds = 0.08F;
// A word weighs the chance of its path to this power, and less by a factor of e for each such squared distance to its
// own centre.
constexpr float kPathPower = 0.7F;
constexpr float kTypicalDistance = 45.0F;
// Each step at a split waits for the one before it, so it is taken for so many paths side by side.
constexpr size_t kPathsAtOnce = 8;
// Enough to overlap their reads of centres, and so few that their paths stay in the nearest cache.
constexpr uint32_t kCodesAtOnce = 32;
// For each code.
constexpr size_t kUsualPaths = 6;
constexpr size_t kUsualEnds = 16;
constexpr size_t kUsualGuesses = 6;

constexpr size_t kLanes = 4;
using Floats = float __attribute__((vector_size(kLanes * sizeof(float))));
using Integers = int32_t __attribute__((vector_size(sizeof(Floats))));
using Distances = uint16_t __attribute__((vector_size(kLanes * sizeof(uint16_t))));

// A float's bits are nearly linear in its logarithm. The error of up to 6% is far below the model's own.
constexpr float kBitsForEachE = (1 << 23) / std::numbers::ln2_v<float>;
constexpr auto kBitsOfOne = static_cast<float>(std::bit_cast<int32_t>(1.0F));

float rough_log(float value) {
  return (static_cast<float>(std::bit_cast<int32_t>(value)) - kBitsOfOne) * (1 / kBitsForEachE);
}

// These two take powers of at most zero.
float rough_exp(float power) {
  return std::bit_cast<float>(static_cast<int32_t>(std::max((power * kBitsForEachE) + kBitsOfOne, 0.0F)));
}
Floats rough_exp(Floats powers) {
  const Floats bits = __builtin_elementwise_max((powers * kBitsForEachE) + kBitsOfOne, Floats{});
  return std::bit_cast<Floats>(__builtin_convertvector(bits, Integers));
}

Floats floats_at(const uint16_t* first) {
  Distances distances;
  std::memcpy(&distances, first, sizeof distances);
  return __builtin_convertvector(distances, Floats);
}

// How far one code has come from the first word.
struct Path {
  Word word{};
  // The word's, if it has retired.
  const Plan* plan = nullptr;
  float chance = 1;
  uint32_t position = 0;
  // From the code to the last centre on the path.
  uint16_t distance = 0;
  bool own = true;
  bool striped = false;
  // It has passed a merge, so another path may end in the same word.
  bool merged = false;
};

// A path at a split.
struct Crossing {
  Path path;
  size_t nearest = 0;
  float all_odds = 0;
  // A bit for each centre whose odds are worth a look.
  uint64_t open = 0;
  // For each centre: its distances from the code and from the code's nearest, and its odds against that one.
  std::array<uint16_t, Plan::kMaxFanout> from_code{};
  std::array<uint16_t, Plan::kMaxFanout> from_nearest{};
  std::array<float, Plan::kMaxFanout> odds{};

  std::span<const vision::Code> centres() const { return path.plan->centres().codes(); }
};

// A path just beyond a split.
struct Branch {
  Path path;
  // Whether it is likely enough to be followed through another.
  bool may_go_on = false;
};

// Paths that are still going after so many splits stop branching, since they may be in a loop.
constexpr size_t kMaxLevels = 1024;

// Follows all paths a level at a time.
class Walk {
 public:
  Walk(const Vocabulary& vocabulary, std::span<const vision::Code> codes, std::span<const float> least_chances)
      : vocabulary_(vocabulary), codes_(codes), least_chances_(least_chances) {
    branches_.reserve(kUsualPaths * kPathsAtOnce);
    level_.reserve(kUsualPaths * kCodesAtOnce);
    next_level_.reserve(kUsualPaths * kCodesAtOnce);
    ends_.reserve(kUsualEnds * kCodesAtOnce);
  }

  // The paths of the codes from `first` to before `last` that have reached a live or striped word, in no order. Valid
  // until the next call.
  std::span<const Path> ends(uint32_t first, uint32_t last) {
    ends_.clear();
    level_.clear();
    for (uint32_t position = first; position < last; ++position) {
      level_.push_back({kFirstWord, vocabulary_.unchecked_retirement_of(kFirstWord), 1, position});
    }
    for (size_t depth = 0; !level_.empty() && depth < kMaxLevels; ++depth) {
      for (std::span<const Path> rest = level_; !rest.empty();) {
        const std::span<const Path> some = rest.first(std::min(rest.size(), kPathsAtOnce));
        rest = rest.subspan(some.size());
        std::ranges::for_each(rest.first(std::min(rest.size(), kPathsAtOnce)), prefetch_centres);
        follow(some);
      }
      level_.swap(next_level_);
      next_level_.clear();
    }
    for (Path path : level_) {
      const Quantized end = vocabulary_.follow(codes_[path.position], path.word);
      path.word = end.word;
      path.plan = nullptr;
      path.striped = end.striped;
      path.merged = true;
      ends_.push_back(path);
    }
    return ends_;
  }

 private:
  static void prefetch_centres(const Path& path) {
    if (path.plan != nullptr) {
      for (const vision::Code& centre : path.plan->centres().codes()) {
        __builtin_prefetch(&centre.back());
      }
    }
  }

  void follow(std::span<const Path> paths) {
    size_t count = 0;
    for (Path path : paths) {
      if (path.plan == nullptr || path.plan->rule() != Rule::split || !path.plan->intact()) {
        const Vocabulary::Fork fork = vocabulary_.next_fork(path.word);
        path.merged |= fork.word != path.word;
        path.word = fork.word;
        path.plan = fork.split;
        path.striped = fork.striped;
      }
      (path.plan != nullptr ? crossings_[count++].path : ends_.emplace_back()) = path;
    }
    const std::span<Crossing> crossings = std::span(crossings_).first(count);
    std::ranges::for_each(crossings, [this](Crossing& one) { measure_from_code(one); });
    std::ranges::for_each(crossings, [this](Crossing& one) { measure_from_nearest(one); });
    std::ranges::for_each(crossings, find_odds);
    std::ranges::for_each(crossings, [this](const Crossing& one) { branch(one); });
    sort_out_branches();
  }

  void measure_from_code(Crossing& crossing) const {
    const std::span<const vision::Code> centres = crossing.centres();
    kernels_.distances(codes_[crossing.path.position], centres.data(), centres.size(), crossing.from_code.data());
  }

  void measure_from_nearest(Crossing& crossing) const {
    const std::span<const vision::Code> centres = crossing.centres();
    vision::Rank least = vision::kNoRank;
    for (uint32_t i = 0; i < centres.size(); ++i) {
      least = std::min(least, (vision::Rank{crossing.from_code[i]} << 16) | i);
    }
    crossing.nearest = vision::index_of(least);
    kernels_.distances(centres[crossing.nearest], centres.data(), centres.size(), crossing.from_nearest.data());
  }

  // The plane halfway between two centres is their border.
  static void find_odds(Crossing& crossing) {
    const size_t count = crossing.centres().size();
    for (size_t i = 0; i < count; i += kLanes) {
      const Floats apart = __builtin_elementwise_sqrt(floats_at(&crossing.from_nearest[i]) + 1);
      const Floats nearer =
          static_cast<float>(crossing.from_code[crossing.nearest]) - floats_at(&crossing.from_code[i]);
      const Floats odds = rough_exp(__builtin_elementwise_min(nearer, Floats{}) / (2 * kTypicalDrift * apart));
      std::memcpy(&crossing.odds[i], &odds, sizeof odds);
    }
    float all_odds = 0;
    uint64_t open = 0;
    for (size_t i = 0; i < count; ++i) {
      all_odds += crossing.odds[i];
      open |= static_cast<uint64_t>(crossing.odds[i] >= kLeastOdds) << i;
    }
    crossing.all_odds = all_odds;
    crossing.open = open;
  }

  void branch(const Crossing& crossing) {
    const Path& path = crossing.path;
    const float nearest_chance = path.chance / crossing.all_odds;
    for (uint64_t open = crossing.open; open != 0; open &= open - 1) {
      const size_t i = std::countr_zero(open);
      const bool is_nearest = i == crossing.nearest;
      const float chance = nearest_chance * crossing.odds[i];
      branches_.emplace_back() = {{path.plan->successor(i), nullptr, chance, path.position, crossing.from_code[i],
                                   path.own && is_nearest, false, path.merged},
                                  is_nearest || chance >= least_chances_[path.position]};
    }
  }

  void sort_out_branches() {
    // In a loop of their own, these waits for memory overlap.
    for (Branch& branch : branches_) {
      branch.path.plan = vocabulary_.unchecked_retirement_of(branch.path.word);
    }
    for (const auto& [path, may_go_on] : branches_) {
      if (path.plan == nullptr) {
        ends_.push_back(path);
      } else if (may_go_on) {
        __builtin_prefetch(path.plan);
        __builtin_prefetch(&path.plan->centres());
        next_level_.push_back(path);
      }
    }
    branches_.clear();
  }

  const Vocabulary& vocabulary_;
  std::span<const vision::Code> codes_;
  std::span<const float> least_chances_;
  const vision::Kernels& kernels_ = vision::fastest_kernels();
  std::array<Crossing, kPathsAtOnce> crossings_;
  std::vector<Branch> branches_;
  std::vector<Path> level_;
  std::vector<Path> next_level_;
  std::vector<Path> ends_;
};

float log_weight_of(const Path& end) {
  return (kPathPower * rough_log(end.chance)) - (static_cast<float>(end.distance) * (1 / kTypicalDistance));
}

// Leaves one guess for each word among those from `first` on.
void unite_repeats(std::vector<WordGuess>& guesses, size_t first) {
  auto kept = guesses.begin() + static_cast<ptrdiff_t>(first);
  for (const auto begin = kept; const WordGuess guess : std::span(guesses).subspan(first)) {
    if (const auto same = std::ranges::find(begin, kept, guess.word, &WordGuess::word); same == kept) {
      *kept++ = guess;
    } else {
      same->weight += guess.weight;
      same->own |= guess.own;
    }
  }
  guesses.erase(kept, guesses.end());
}

// Appends the guesses for all the ends of one code's paths.
void weigh(std::span<const Path* const> ends, float least_share, std::vector<WordGuess>& guesses) {
  float most = -INFINITY;
  float all_chances = 0;
  bool any_merged = false;
  for (const Path* end : ends) {
    all_chances += end->chance;
    most = std::max(most, log_weight_of(*end));
    any_merged |= end->merged;
  }
  const size_t first = guesses.size();
  size_t kept = first;
  guesses.resize(first + ends.size());
  float all_weights = 0;
  for (const Path* end : ends) {
    const float weight = rough_exp(log_weight_of(*end) - most);
    all_weights += weight;
    guesses[kept] = {end->word, weight, end->distance, end->striped, end->own};
    kept += weight >= (end->own ? 0 : least_share) ? 1 : 0;
  }
  guesses.resize(kept);
  if (any_merged) {
    unite_repeats(guesses, first);
  }
  const std::span<WordGuess> mine = std::span(guesses).subspan(first);
  std::swap(mine.front(), *std::ranges::max_element(mine, {}, &WordGuess::weight));
  for (const float scale = std::sqrt(all_chances) / all_weights; WordGuess & guess : mine) {
    guess.weight *= scale;
  }
}

}  // namespace

WordGuesses::WordGuesses(const Vocabulary& vocabulary, std::span<const vision::Code> codes,
                         std::span<const float> least_chances, float least_share) {
  guesses_.reserve(kUsualGuesses * codes.size());
  starts_.reserve(codes.size() + 1);
  starts_.push_back(0);
  Walk walk(vocabulary, codes, least_chances);
  std::vector<const Path*> sorted;
  for (uint32_t first = 0; first < codes.size(); first += kCodesAtOnce) {
    const uint32_t count = std::min<uint32_t>(kCodesAtOnce, codes.size() - first);
    const std::span<const Path> ends = walk.ends(first, first + count);
    // A counting sort by position, which leaves each code's start in `bounds`.
    std::array<uint32_t, kCodesAtOnce + 1> bounds{};
    for (const Path& end : ends) {
      ++bounds[end.position - first];
    }
    std::partial_sum(bounds.begin(), bounds.end(), bounds.begin());
    sorted.resize(ends.size());
    for (const Path& end : ends) {
      sorted[--bounds[end.position - first]] = &end;
    }
    for (size_t i = 0; i < count; ++i) {
      weigh(std::span(sorted).subspan(bounds[i], bounds[i + 1] - bounds[i]), least_share, guesses_);
      starts_.push_back(static_cast<uint32_t>(guesses_.size()));
    }
  }
}

}  // namespace mosaic::index
