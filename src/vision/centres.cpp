#include "vision/centres.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <limits>
#include <numeric>
#include <random>
#include <utility>

#include "runtime/bytes.h"
#include "runtime/check.h"
#include "vision/centre_blocks.h"

namespace mosaic::vision {
namespace {

constexpr size_t kBlock = 256;

// Training stops when a round moves no more than one code in this many.
constexpr size_t kSettledShare = 100;
constexpr int kMaxRounds = 12;
// Cells are then as good as after k-means++ and six rounds. Four lose one true neighbour in 150.
constexpr int kRoughRounds = 5;

Neighbour neighbour_of(Rank rank) { return {.index = index_of(rank), .distance = distance_of(rank)}; }

template <typename Visit>
void for_each_rank(const Code& code, std::span<const Code> centres, Visit visit) {
  check(!centres.empty() && centres.size() <= kMaxCentres, "there are 1 to kMaxCentres centres");
  std::array<uint16_t, kBlock> block;
  for (size_t start = 0; start < centres.size(); start += kBlock) {
    const auto count = static_cast<uint32_t>(std::min(kBlock, centres.size() - start));
    distances(code, centres.subspan(start, count), block);
    for (uint32_t i = 0; i < count; ++i) {
      visit((Rank{block[i]} << 16) | static_cast<Rank>(start + i));
    }
  }
}

// k-means++: each further centre is a code drawn with a chance in proportion to its distance from those so far.
std::vector<Code> first_centres(std::span<const Code> sample, size_t count, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::vector<Code> centres{sample[random() % sample.size()]};
  std::vector<uint16_t> gaps(sample.size(), kMaxDistance);
  std::vector<uint16_t> to_newest(sample.size());
  while (centres.size() < count) {
    distances(centres.back(), sample, to_newest);
    std::ranges::transform(gaps, to_newest, gaps.begin(), [](uint16_t a, uint16_t b) { return std::min(a, b); });
    const uint64_t total = std::reduce(gaps.begin(), gaps.end(), uint64_t{0}, std::plus<uint64_t>());
    if (total == 0) {
      break;
    }
    size_t chosen = 0;
    for (uint64_t rest = random() % total; rest >= gaps[chosen]; ++chosen) {
      rest -= gaps[chosen];
    }
    centres.push_back(sample[chosen]);
  }
  return centres;
}

class Mean {
 public:
  // `sign` is 1 to add the code, and -1 to take it out again.
  template <int sign>
  void count(const Code& code) {
    Bytes pairs;
    std::memcpy(&pairs, code.data(), sizeof pairs);
    low_ += sign * __builtin_convertvector(pairs & 0x0f, Sums);
    high_ += sign * __builtin_convertvector(pairs >> 4, Sums);
    count_ += sign;
  }

  bool empty() const { return count_ == 0; }

  Code rounded() const {
    // The quotients are small, so single precision truncates them as integers would.
    const auto divisor = static_cast<float>(count_);
    const Sums low = __builtin_convertvector(__builtin_convertvector(low_ + (count_ / 2), Reals) / divisor, Sums);
    const Sums high = __builtin_convertvector(__builtin_convertvector(high_ + (count_ / 2), Reals) / divisor, Sums);
    return std::bit_cast<Code>(__builtin_convertvector(low | (high << 4), Bytes));
  }

 private:
  using Bytes = uint8_t __attribute__((vector_size(sizeof(Code))));
  using Sums = int32_t __attribute__((vector_size(sizeof(Code) * sizeof(int32_t)), aligned(16)));
  using Reals = float __attribute__((vector_size(sizeof(Sums))));

  Sums low_{};
  Sums high_{};
  int32_t count_ = 0;
};

// The two steps of k-means.
class Clustering {
 public:
  Clustering(std::span<const Code* const> sample, std::vector<Code> centres)
      : sample_(sample), centres_(std::move(centres)), means_(centres_.size()) {}

  // Gives each code to its nearest centre, and returns how many that moved.
  size_t assign() {
    blocks_.clear();
    CentreBlock::append(blocks_, centres_);
    assigned_.swap(before_);
    assigned_.resize(sample_.size());
    block_kernels().nearest_each(sample_, blocks_, assigned_.data());
    size_t moved = 0;
    for (size_t i = 0; i < sample_.size(); ++i) {
      if (before_.empty() || assigned_[i] != before_[i]) {
        ++moved;
        means_[assigned_[i]].count<1>(*sample_[i]);
        if (!before_.empty()) {
          means_[before_[i]].count<-1>(*sample_[i]);
        }
      }
    }
    return moved;
  }

  void move_centres() {
    for (size_t centre = 0; centre < centres_.size(); ++centre) {
      if (!means_[centre].empty()) {
        centres_[centre] = means_[centre].rounded();
      }
    }
  }

  Centres used_centres() const {
    std::vector<Code> used;
    used.reserve(centres_.size());
    for (size_t centre = 0; centre < centres_.size(); ++centre) {
      if (!means_[centre].empty()) {
        used.push_back(centres_[centre]);
      }
    }
    return Centres(std::move(used));
  }

 private:
  std::span<const Code* const> sample_;
  std::vector<Code> centres_;
  std::vector<Mean> means_;
  std::vector<CentreBlock> blocks_;
  std::vector<uint16_t> assigned_;
  std::vector<uint16_t> before_;
};

}  // namespace

Neighbour nearest(const Code& code, std::span<const Code> centres) {
  Rank best = kNoRank;
  for_each_rank(code, centres, [&](Rank rank) { best = std::min(best, rank); });
  return neighbour_of(best);
}

NearestTwo nearest_two(const Code& code, std::span<const Code> centres) {
  Rank first = kNoRank;
  Rank second = kNoRank;
  for_each_rank(code, centres, [&](Rank rank) {
    second = std::min(second, std::max(first, rank));
    first = std::min(first, rank);
  });
  return {.first = neighbour_of(first), .second = neighbour_of(second == kNoRank ? kMaxDistance << 16 : second)};
}

Centres::Centres(std::vector<Code> codes) : size_(codes.size()) {
  check(size_ <= kMaxCentres, "there are at most kMaxCentres centres");
  const auto owner = std::make_shared<const std::vector<Code>>(std::move(codes));
  codes_ = {owner, owner->data()};
}

void Centres::use_copy(const std::shared_ptr<const char>& copy) {
  codes_ = std::reinterpret_pointer_cast<const Code>(copy);
}

Centres Centres::train(std::span<const Code> sample, size_t count, uint64_t seed) {
  check(!sample.empty() && count > 0 && count <= kMaxCentres, "k-means has a sample and a possible count");
  std::vector<const Code*> addresses(sample.size());
  std::iota(addresses.begin(), addresses.end(), sample.data());
  Clustering clustering(addresses, first_centres(sample, count, seed));
  for (int round = 1; clustering.assign() > sample.size() / kSettledShare && round < kMaxRounds; ++round) {
    clustering.move_centres();
  }
  return clustering.used_centres();
}

Centres Centres::train_roughly(std::span<const Code* const> sample, size_t count) {
  check(count > 0 && count <= std::min(sample.size(), kMaxCentres), "k-means has a possible count");
  std::vector<Code> centres(count);
  std::ranges::transform(sample.first(count), centres.begin(), [](const Code* code) { return *code; });
  Clustering clustering(sample, std::move(centres));
  for (int round = 0; round < kRoughRounds; ++round) {
    clustering.assign();
    clustering.move_centres();
  }
  return clustering.used_centres();
}

std::optional<Centres> Centres::parse(std::string_view bytes) {
  if (bytes.empty() || bytes.size() % sizeof(Code) != 0 || bytes.size() / sizeof(Code) > kMaxCentres) {
    return std::nullopt;
  }
  std::vector<Code> codes(bytes.size() / sizeof(Code));
  std::memcpy(codes.data(), bytes.data(), bytes.size());
  return Centres(std::move(codes));
}

std::string_view Centres::bytes() const { return bytes_of_all(codes()); }

}  // namespace mosaic::vision
