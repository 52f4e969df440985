#include "vision/centre_blocks.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <limits>

#ifdef __x86_64__
#include <immintrin.h>
#endif

#include "vision/instruction_sets.h"

namespace mosaic::vision {
namespace {

// The generic bodies are inlined into each target, where the compiler picks that target's vectors.
#define MOSAIC_GENERIC [[gnu::always_inline]] inline

constexpr size_t kLanes = CentreBlock::kCentres;
constexpr size_t kGroupBytes = CentreBlock::kGroupBytes;
constexpr uint8_t kLowHalf = 0x0f;

using Lanes = uint32_t __attribute__((vector_size(kLanes * sizeof(uint32_t))));

constexpr Lanes kLaneNumbers{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};

// A code with a byte for each dimension.
struct Query {
  MOSAIC_GENERIC explicit Query(const Code& code) {
    uint16_t sum = 0;
    for (size_t i = 0; i < code.size(); ++i) {
      low[i] = code[i] & kLowHalf;
      high[i] = code[i] >> 4;
      sum += static_cast<uint16_t>((low[i] * low[i]) + (high[i] * high[i]));
    }
    length = sum;
  }

  alignas(64) Code low;
  Code high;
  uint32_t length;
};

MOSAIC_GENERIC uint32_t group_of(const Code& dimensions, size_t group) {
  uint32_t bytes = 0;
  std::memcpy(&bytes, &dimensions[group * kGroupBytes], kGroupBytes);
  return bytes;
}

// Writes the query's dot product with each centre of the block.
using Products = void(const Query& query, const CentreBlock& block, Lanes& products);

template <Products products_of>
MOSAIC_GENERIC void rank_block(const Query& query, const CentreBlock& block, uint32_t first_index, Lanes& ranks) {
  Lanes products;
  products_of(query, block, products);
  Lanes lengths;
  std::memcpy(&lengths, block.lengths.data(), sizeof lengths);
  ranks = ((lengths + query.length - (2 * products)) << 16) + kLaneNumbers + first_index;
}

template <Products products_of>
MOSAIC_GENERIC void rank_generic(const Code& code, std::span<const CentreBlock> blocks, uint32_t first_index,
                                 Rank* ranks) {
  const Query query(code);
  for (size_t i = 0; i < blocks.size(); ++i) {
    Lanes lanes;
    rank_block<products_of>(query, blocks[i], first_index + (i * kLanes), lanes);
    std::memcpy(ranks + (i * kLanes), &lanes, sizeof lanes);
  }
}

template <Products products_of>
MOSAIC_GENERIC Rank nearest_generic(const Code& code, std::span<const CentreBlock> blocks) {
  const Query query(code);
  Lanes least = ~Lanes{};
  for (size_t i = 0; i < blocks.size(); ++i) {
    Lanes lanes;
    rank_block<products_of>(query, blocks[i], i * kLanes, lanes);
    least = __builtin_elementwise_min(least, lanes);
  }
  return __builtin_reduce_min(least);
}

// Fetches the codes that are to be read a little after `codes[at]`.
MOSAIC_GENERIC void prefetch_after(std::span<const Code* const> codes, size_t at) {
  constexpr size_t kCodesAhead = 16;
  const Code& coming = *codes[std::min(at + kCodesAhead, codes.size() - 1)];
  __builtin_prefetch(&coming.front());
  __builtin_prefetch(&coming.back());
}

template <Rank nearest(const Code&, std::span<const CentreBlock>)>
void nearest_in_turn(std::span<const Code* const> codes, std::span<const CentreBlock> blocks, uint16_t* indexes) {
  for (size_t i = 0; i < codes.size(); ++i) {
    prefetch_after(codes, i);
    indexes[i] = static_cast<uint16_t>(index_of(nearest(*codes[i], blocks)));
  }
}

MOSAIC_GENERIC size_t pick_one_by_one(std::span<const Rank> ranks, std::span<Rank> least) {
  Rank floor = 0;
  for (size_t found = 0; found < least.size(); ++found) {
    // Ranks below the floor wrap round, and so come after all others.
    Lanes gaps = ~Lanes{};
    for (size_t start = 0; start < ranks.size(); start += kLanes) {
      Lanes lanes;
      std::memcpy(&lanes, &ranks[start], sizeof lanes);
      gaps = __builtin_elementwise_min(gaps, lanes - floor);
    }
    const Rank gap = __builtin_reduce_min(gaps);
    if (gap > kNoRank - floor || distance_of(floor + gap) > kMaxDistance) {
      return found;
    }
    least[found] = floor + gap;
    floor += gap + 1;
  }
  return least.size();
}

// A bit for each of the kLanes ranks from `first` on.
MOSAIC_GENERIC uint32_t lanes_below(const Rank* first, Rank bound) {
  using Bits = bool __attribute__((ext_vector_type(kLanes)));
  Lanes lanes;
  std::memcpy(&lanes, first, sizeof lanes);
  return __builtin_bit_cast(uint16_t, __builtin_convertvector(lanes < bound, Bits));
}

MOSAIC_GENERIC size_t count_below(std::span<const Rank> ranks, Rank bound) {
  size_t count = 0;
  for (size_t start = 0; start < ranks.size(); start += kLanes) {
    count += std::popcount(lanes_below(&ranks[start], bound));
  }
  return count;
}

constexpr size_t kMostPickedOneByOne = 16;
constexpr size_t kMostPickedTogether = 256;

// Bisects for a bound that admits hardly more than are wanted. Each of those then counts its own place.
MOSAIC_GENERIC size_t pick_together(std::span<const Rank> ranks, std::span<Rank> least) {
  Rank bound = (kMaxDistance + 1) << 16;
  Rank too_low = 0;
  for (size_t admitted = count_below(ranks, bound); admitted > least.size() + kLanes;) {
    const Rank trial = too_low + ((bound - too_low) / 2);
    const size_t count = count_below(ranks, trial);
    (count < least.size() ? too_low : bound) = trial;
    admitted = count < least.size() ? admitted : count;
  }

  std::array<Rank, kMostPickedTogether + (2 * kLanes)> admitted;
  size_t count = 0;
  for (size_t start = 0; start < ranks.size(); start += kLanes) {
    for (uint32_t lanes = lanes_below(&ranks[start], bound); lanes != 0; lanes &= lanes - 1) {
      admitted[count++] = ranks[start + std::countr_zero(lanes)];
    }
  }
  std::fill_n(&admitted[count], kLanes, kNoRank);
  const auto whole_blocks = std::span(admitted).first(CentreBlock::blocks_for(count) * kLanes);
  for (const Rank rank : std::span(admitted).first(count)) {
    if (const size_t place = count_below(whole_blocks, rank); place < least.size()) {
      least[place] = rank;
    }
  }
  return std::min(count, least.size());
}

MOSAIC_GENERIC size_t pick_generic(std::span<const Rank> ranks, std::span<Rank> least) {
  const bool together = least.size() > kMostPickedOneByOne && least.size() <= kMostPickedTogether;
  return together ? pick_together(ranks, least) : pick_one_by_one(ranks, least);
}

void products_portable(const Query& query, const CentreBlock& block, Lanes& products) {
  // Each 16 bits hold two bytes of one centre. A product's sum fits them too.
  using Pairs = uint16_t __attribute__((vector_size(sizeof(Lanes))));
  Pairs sums{};
  for (size_t group = 0; group < CentreBlock::kGroups; ++group) {
    Pairs centres;
    std::memcpy(&centres, block.groups[group].data(), sizeof centres);
    const auto low = reinterpret_cast<Pairs>(Lanes{} + group_of(query.low, group));
    const auto high = reinterpret_cast<Pairs>(Lanes{} + group_of(query.high, group));
    sums += ((centres & kLowHalf) * (low & kLowHalf)) + (((centres >> 4) & kLowHalf) * (high & kLowHalf)) +
            (((centres >> 8) & kLowHalf) * (low >> 8)) + ((centres >> 12) * (high >> 8));
  }
  const auto halves = reinterpret_cast<Lanes>(sums);
  products = (halves & 0xffff) + (halves >> 16);
}

void rank_portable(const Code& code, std::span<const CentreBlock> blocks, uint32_t first_index, Rank* ranks) {
  rank_generic<products_portable>(code, blocks, first_index, ranks);
}

Rank nearest_portable(const Code& code, std::span<const CentreBlock> blocks) {
  return nearest_generic<products_portable>(code, blocks);
}

size_t pick_portable(std::span<const Rank> ranks, std::span<Rank> least) { return pick_generic(ranks, least); }

#ifdef __x86_64__

MOSAIC_AVX2 inline void products_avx2(const Query& query, const CentreBlock& block, Lanes& products) {
  const __m256i low_half = _mm256_set1_epi8(kLowHalf);
  for (size_t offset = 0; offset < sizeof products; offset += sizeof(__m256i)) {
    __m256i sums = _mm256_setzero_si256();
    for (size_t group = 0; group < CentreBlock::kGroups; ++group) {
      const __m256i pairs = _mm256_load_si256(reinterpret_cast<const __m256i*>(&block.groups[group][offset]));
      const __m256i low = _mm256_maddubs_epi16(pairs & low_half, _mm256_set1_epi32(group_of(query.low, group)));
      const __m256i high =
          _mm256_maddubs_epi16(_mm256_srli_epi16(pairs, 4) & low_half, _mm256_set1_epi32(group_of(query.high, group)));
      sums = _mm256_add_epi16(sums, _mm256_add_epi16(low, high));
    }
    const __m256i half = _mm256_madd_epi16(sums, _mm256_set1_epi16(1));
    std::memcpy(reinterpret_cast<char*>(&products) + offset, &half, sizeof half);
  }
}

MOSAIC_AVX2 void rank_avx2(const Code& code, std::span<const CentreBlock> blocks, uint32_t first_index, Rank* ranks) {
  rank_generic<products_avx2>(code, blocks, first_index, ranks);
}

MOSAIC_AVX2 Rank nearest_avx2(const Code& code, std::span<const CentreBlock> blocks) {
  return nearest_generic<products_avx2>(code, blocks);
}

MOSAIC_AVX2 size_t pick_avx2(std::span<const Rank> ranks, std::span<Rank> least) { return pick_generic(ranks, least); }

MOSAIC_AVX512 inline void products_avx512(const Query& query, const CentreBlock& block, Lanes& products) {
  const __m512i low_half = _mm512_set1_epi8(kLowHalf);
  // Two sums for each half, since a sum takes four cycles to add to. The high halves are left where they are, so their
  // sums are 16 times too great.
  std::array<Lanes, 2> low{};
  std::array<Lanes, 2> high{};
#pragma unroll
  for (size_t group = 0; group < CentreBlock::kGroups; ++group) {
    const __m512i pairs = _mm512_load_si512(block.groups[group].data());
    low[group % 2] =
        _mm512_dpbusd_epi32(low[group % 2], pairs & low_half, _mm512_set1_epi32(group_of(query.low, group)));
    high[group % 2] =
        _mm512_dpbusd_epi32(high[group % 2], pairs & ~low_half, _mm512_set1_epi32(group_of(query.high, group)));
  }
  products = low[0] + low[1] + ((high[0] + high[1]) >> 4);
}

MOSAIC_AVX512 void rank_avx512(const Code& code, std::span<const CentreBlock> blocks, uint32_t first_index,
                               Rank* ranks) {
  rank_generic<products_avx512>(code, blocks, first_index, ranks);
}

MOSAIC_AVX512 Rank nearest_avx512(const Code& code, std::span<const CentreBlock> blocks) {
  return nearest_generic<products_avx512>(code, blocks);
}

// Enough sums under way to keep the multipliers busy.
constexpr size_t kAbreast = 8;

// A code's own length is the same for all centres, so it is left out, and what remains is signed.
MOSAIC_AVX512 inline void nearest_abreast(const Code* const* codes, std::span<const CentreBlock> blocks,
                                          uint16_t* indexes) {
  using SignedLanes = int32_t __attribute__((vector_size(sizeof(Lanes))));
  const __m512i low_half = _mm512_set1_epi8(kLowHalf);
  // Each dimension times -2.
  alignas(64) std::array<Code, kAbreast> low;
  alignas(64) std::array<Code, kAbreast> high;
  std::array<SignedLanes, kAbreast> least;
#pragma unroll
  for (size_t i = 0; i < kAbreast; ++i) {
    const __m512i pairs = _mm512_loadu_si512(codes[i]->data());
    const __m512i doubled_half = _mm512_set1_epi8(2 * kLowHalf);
    _mm512_store_si512(low[i].data(), _mm512_sub_epi8(__m512i{}, _mm512_slli_epi16(pairs, 1) & doubled_half));
    _mm512_store_si512(high[i].data(), _mm512_sub_epi8(__m512i{}, _mm512_srli_epi16(pairs, 3) & doubled_half));
    least[i] = SignedLanes{} + std::numeric_limits<int32_t>::max();
  }
  Lanes numbers = kLaneNumbers;
  for (const CentreBlock& block : blocks) {
    std::array<Lanes, kAbreast> sums;
    sums.fill(_mm512_load_si512(block.lengths.data()));
#pragma nounroll
    for (size_t group = 0; group < CentreBlock::kGroups; ++group) {
      const __m512i pairs = _mm512_load_si512(block.groups[group].data());
      const __m512i lows = pairs & low_half;
      const __m512i highs = _mm512_srli_epi16(pairs, 4) & low_half;
#pragma unroll
      for (size_t i = 0; i < kAbreast; ++i) {
        sums[i] = _mm512_dpbusd_epi32(sums[i], lows, _mm512_set1_epi32(group_of(low[i], group)));
        sums[i] = _mm512_dpbusd_epi32(sums[i], highs, _mm512_set1_epi32(group_of(high[i], group)));
      }
    }
#pragma unroll
    for (size_t i = 0; i < kAbreast; ++i) {
      least[i] = __builtin_elementwise_min(least[i], reinterpret_cast<SignedLanes>((sums[i] << 16) | numbers));
    }
    numbers += kLanes;
  }
#pragma unroll
  for (size_t i = 0; i < kAbreast; ++i) {
    indexes[i] = static_cast<uint16_t>(__builtin_reduce_min(least[i]));
  }
}

MOSAIC_AVX512 void nearest_each_avx512(std::span<const Code* const> codes, std::span<const CentreBlock> blocks,
                                       uint16_t* indexes) {
  size_t done = 0;
  for (; done + kAbreast <= codes.size(); done += kAbreast) {
    for (size_t i = 0; i < kAbreast; ++i) {
      prefetch_after(codes, done + i);
    }
    nearest_abreast(&codes[done], blocks, indexes + done);
  }
  nearest_in_turn<nearest_avx512>(codes.subspan(done), blocks, indexes + done);
}

MOSAIC_AVX512 size_t pick_avx512(std::span<const Rank> ranks, std::span<Rank> least) {
  return pick_generic(ranks, least);
}

#endif

}  // namespace

void CentreBlock::append(std::vector<CentreBlock>& blocks, std::span<const Code> centres) {
  for (size_t i = 0; i < centres.size(); ++i) {
    if (i % kCentres == 0) {
      blocks.emplace_back().lengths.fill(kMaxDistance + 1);
    }
    CentreBlock& block = blocks.back();
    block.lengths[i % kCentres] = distance(centres[i], Code{});
    for (size_t group = 0; group < kGroups; ++group) {
      std::memcpy(&block.groups[group][i % kCentres * kGroupBytes], &centres[i][group * kGroupBytes], kGroupBytes);
    }
  }
}

std::vector<BlockKernels> supported_block_kernels() {
  std::vector<BlockKernels> kernels;
#ifdef __x86_64__
  if (has_avx512()) {
    kernels.push_back({"avx512_vnni", rank_avx512, nearest_avx512, nearest_each_avx512, pick_avx512});
  }
  if (has_avx2()) {
    kernels.push_back({"avx2", rank_avx2, nearest_avx2, nearest_in_turn<nearest_avx2>, pick_avx2});
  }
#endif
  kernels.push_back({"portable", rank_portable, nearest_portable, nearest_in_turn<nearest_portable>, pick_portable});
  return kernels;
}

const BlockKernels& block_kernels() {
  static const BlockKernels kFastest = supported_block_kernels().front();
  return kFastest;
}

}  // namespace mosaic::vision
