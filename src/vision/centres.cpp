#include "vision/centres.h"

#include <algorithm>
#include <array>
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
  void add(Code code) {
    for (size_t i = 0; i < code.size(); ++i) {
      sums_[i] += code[i] & 0x0fU;
      sums_[i + code.size()] += code[i] >> 4;
    }
    ++count_;
  }

  void remove(Code code) {
    for (size_t i = 0; i < code.size(); ++i) {
      sums_[i] -= code[i] & 0x0fU;
      sums_[i + code.size()] -= code[i] >> 4;
    }
    --count_;
  }

  bool empty() const { return count_ == 0; }

  Code rounded() const {
    const auto level = [this](size_t dimension) { return (sums_[dimension] + (count_ / 2)) / count_; };
    Code code;
    for (size_t i = 0; i < code.size(); ++i) {
      code[i] = static_cast<uint8_t>(level(i) | (level(i + code.size()) << 4));
    }
    return code;
  }

 private:
  std::array<uint32_t, kDimensions> sums_{};
  uint32_t count_ = 0;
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

size_t nearest_few(const Code& code, std::span<const Code> centres, std::span<Neighbour> out) {
  size_t found = 0;
  Rank to_beat = out.empty() ? 0 : kNoRank;
  for_each_rank(code, centres, [&](Rank rank) {
    if (rank >= to_beat) {
      return;
    }
    const Neighbour neighbour = neighbour_of(rank);
    found = std::min(found + 1, out.size());
    size_t place = found - 1;
    for (; place > 0 && out[place - 1].distance > neighbour.distance; --place) {
      out[place] = out[place - 1];
    }
    out[place] = neighbour;
    if (found == out.size()) {
      to_beat = out.back().distance << 16;
    }
  });
  return found;
}

Centres::Centres(std::vector<Code> codes) : codes_(std::move(codes)) {
  check(codes_.size() <= kMaxCentres, "there are at most kMaxCentres centres");
}

Centres Centres::train(std::span<const Code> sample, size_t count, uint64_t seed, int max_rounds) {
  check(!sample.empty() && count > 0 && count <= kMaxCentres, "k-means has a sample and a possible count");
  std::vector<Code> centres = first_centres(sample, count, seed);
  std::vector<uint32_t> assigned(sample.size(), kMaxCentres);
  std::vector<Mean> means(centres.size());
  std::vector<CentreBlock> blocks;
  for (int round = 1;; ++round) {
    blocks.clear();
    CentreBlock::append(blocks, centres);
    size_t moved = 0;
    for (size_t i = 0; i < sample.size(); ++i) {
      const uint32_t centre = index_of(block_kernels().nearest(sample[i], blocks));
      if (const uint32_t before = std::exchange(assigned[i], centre); before != centre) {
        ++moved;
        means[centre].add(sample[i]);
        if (round > 1) {
          means[before].remove(sample[i]);
        }
      }
    }
    if (round >= max_rounds || moved <= sample.size() / kSettledShare) {
      break;
    }
    for (size_t centre = 0; centre < centres.size(); ++centre) {
      if (!means[centre].empty()) {
        centres[centre] = means[centre].rounded();
      }
    }
  }

  std::vector<Code> used;
  used.reserve(centres.size());
  for (size_t centre = 0; centre < centres.size(); ++centre) {
    if (!means[centre].empty()) {
      used.push_back(centres[centre]);
    }
  }
  return Centres(std::move(used));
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
