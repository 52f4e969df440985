#include "vision/kernels.h"

#include <algorithm>
#include <bit>
#include <cstring>

#ifdef __x86_64__
#include <immintrin.h>
#endif

#include "vision/instruction_sets.h"

namespace mosaic::vision {
namespace {

constexpr size_t kCodeBytes = sizeof(Code);
constexpr uint8_t kLowHalf = 0x0f;

// Counts the thresholds that each value reaches, which needs neither a root nor a division for each dimension.
// Inlined into each target, where the compiler picks that target's vectors.
[[gnu::always_inline]] inline Code encode_by_thresholds(const Descriptor& descriptor) {
  using Bytes = uint8_t __attribute__((vector_size(kCodeBytes)));
  uint32_t sum = 0;
  for (const uint8_t value : descriptor) {
    sum += value;
  }
  Bytes first;
  Bytes second;
  std::memcpy(&first, descriptor.data(), kCodeBytes);
  std::memcpy(&second, descriptor.data() + kCodeBytes, kCodeBytes);

  constexpr uint32_t kDivisor = 4 * kCodeLength * kCodeLength;
  Bytes low{};
  Bytes high{};
  for (uint32_t level = 1; level <= kMaxLevel; ++level) {
    const uint32_t odd = (2 * level) - 1;
    const uint32_t scaled = odd * odd * std::max(sum, 1U);
    const auto greatest_below = static_cast<uint8_t>(std::min((scaled - 1) / kDivisor, 255U));
    low -= first > greatest_below;
    high -= second > greatest_below;
  }
  const Bytes packed = low | (high << 4);
  Code code;
  std::memcpy(code.data(), &packed, kCodeBytes);
  return code;
}

Code encode_portable(const Descriptor& descriptor) { return encode_by_thresholds(descriptor); }

uint32_t distance_portable(const Code& a, const Code& b) {
  uint16_t sum = 0;
  for (size_t i = 0; i < kCodeBytes; ++i) {
    const int low = (a[i] & kLowHalf) - (b[i] & kLowHalf);
    const int high = (a[i] >> 4) - (b[i] >> 4);
    sum += static_cast<uint16_t>((low * low) + (high * high));
  }
  return sum;
}

void distances_portable(const Code& code, const Code* others, size_t count, uint16_t* out) {
  for (size_t i = 0; i < count; ++i) {
    out[i] = static_cast<uint16_t>(distance_portable(code, others[i]));
  }
}

void fill_tile_portable(const UnpackedCode* rows, const ColumnBlock& columns, int32_t limit, Tile& tile) {
  // A lane's even and odd bytes are multiplied apart, in 16 bits, which every vector unit can do.
  using Lanes = uint32_t __attribute__((vector_size(sizeof(uint32_t) * kTileColumns)));
  using Halves = uint16_t __attribute__((vector_size(sizeof(Lanes))));
  for (size_t row = 0; row < kTileRows; ++row) {
    Halves sums{};
    for (size_t lane = 0; lane < kLanesPerCode; ++lane) {
      const auto x = reinterpret_cast<Halves>(Lanes{} + rows[row].lanes[lane]);
      Halves y;
      std::memcpy(&y, columns.lanes[lane].data(), sizeof y);
      sums += ((x & 0xff) * (y & 0xff)) + ((x >> 8) * (y >> 8));
    }
    tile.near[row] = 0;
    for (size_t column = 0; column < kTileColumns; ++column) {
      const int32_t product = sums[2 * column] + sums[(2 * column) + 1];
      tile.distances[row][column] = rows[row].squared_length + columns.squared_lengths[column] - (2 * product);
      tile.near[row] |= (tile.distances[row][column] < limit ? 1U : 0U) << column;
    }
  }
}

#ifdef __x86_64__

MOSAIC_AVX2 Code encode_avx2(const Descriptor& descriptor) { return encode_by_thresholds(descriptor); }

// Sixteen 16-bit partial sums of the distance.
MOSAIC_AVX2 inline __m256i squares_avx2(const Code& a, const Code& b) {
  const __m256i low_half = _mm256_set1_epi8(kLowHalf);
  __m256i sums = _mm256_setzero_si256();
  for (size_t offset = 0; offset < kCodeBytes; offset += sizeof(__m256i)) {
    const __m256i x = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(a.data() + offset));
    const __m256i y = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(b.data() + offset));
    const __m256i low = _mm256_abs_epi8(_mm256_sub_epi8(x & low_half, y & low_half));
    const __m256i high =
        _mm256_abs_epi8(_mm256_sub_epi8(_mm256_srli_epi16(x, 4) & low_half, _mm256_srli_epi16(y, 4) & low_half));
    sums = _mm256_add_epi16(sums, _mm256_add_epi16(_mm256_maddubs_epi16(low, low), _mm256_maddubs_epi16(high, high)));
  }
  return sums;
}

MOSAIC_AVX2 uint32_t distance_avx2(const Code& a, const Code& b) {
  using Words = uint16_t __attribute__((vector_size(sizeof(__m256i))));
  return __builtin_reduce_add(reinterpret_cast<Words>(squares_avx2(a, b)));
}

MOSAIC_AVX2 void distances_avx2(const Code& code, const Code* others, size_t count, uint16_t* out) {
  const Code query = code;
  size_t i = 0;
  for (; i + 4 <= count; i += 4) {
    const __m256i quarters =
        _mm256_hadd_epi16(_mm256_hadd_epi16(squares_avx2(query, others[i]), squares_avx2(query, others[i + 1])),
                          _mm256_hadd_epi16(squares_avx2(query, others[i + 2]), squares_avx2(query, others[i + 3])));
    const __m128i halves = _mm_add_epi16(_mm256_castsi256_si128(quarters), _mm256_extracti128_si256(quarters, 1));
    _mm_storeu_si64(out + i, _mm_hadd_epi16(halves, halves));
  }
  for (; i < count; ++i) {
    out[i] = static_cast<uint16_t>(distance_avx2(query, others[i]));
  }
}

MOSAIC_AVX2 void fill_tile_avx2(const UnpackedCode* rows, const ColumnBlock& columns, int32_t limit, Tile& tile) {
  constexpr size_t kWidth = sizeof(__m256i) / sizeof(uint32_t);
  tile.near = {};
  for (size_t column = 0; column < kTileColumns; column += kWidth) {
    __m256i sums[kTileRows] = {};  // NOLINT(*-avoid-c-arrays): std::array would drop the vector's alignment
    for (size_t lane = 0; lane < kLanesPerCode; ++lane) {
      const __m256i y = _mm256_load_si256(reinterpret_cast<const __m256i*>(&columns.lanes[lane][column]));
#pragma unroll
      for (size_t row = 0; row < kTileRows; ++row) {
        const __m256i x = _mm256_set1_epi32(static_cast<int>(rows[row].lanes[lane]));
        sums[row] = _mm256_add_epi16(sums[row], _mm256_maddubs_epi16(x, y));
      }
    }
    const __m256i lengths = _mm256_load_si256(reinterpret_cast<const __m256i*>(&columns.squared_lengths[column]));
#pragma unroll
    for (size_t row = 0; row < kTileRows; ++row) {
      const __m256i gaps = _mm256_add_epi32(_mm256_add_epi32(lengths, _mm256_set1_epi32(rows[row].squared_length)),
                                            _mm256_madd_epi16(sums[row], _mm256_set1_epi16(-2)));
      _mm256_store_si256(reinterpret_cast<__m256i*>(&tile.distances[row][column]), gaps);
      const __m256i below = _mm256_cmpgt_epi32(_mm256_set1_epi32(limit), gaps);
      tile.near[row] |= static_cast<uint32_t>(_mm256_movemask_ps(_mm256_castsi256_ps(below))) << column;
    }
  }
}

MOSAIC_AVX512 Code encode_avx512(const Descriptor& descriptor) { return encode_by_thresholds(descriptor); }

// Since (y - x)^2 = y (y - 2x) + x^2, whatever depends on the query alone is worked out once.
class Query512 {
 public:
  MOSAIC_AVX512 explicit Query512(const Code& code) {
    const __m512i x = _mm512_loadu_si512(code.data());
    twice_low_ = _mm512_add_epi8(low(x), low(x));
    twice_high_ = _mm512_add_epi8(high(x), high(x));
    squares_ = _mm512_dpbusd_epi32(_mm512_dpbusd_epi32(_mm512_setzero_si512(), low(x), low(x)), high(x), high(x));
  }

  // Sixteen 32-bit partial sums of the distance.
  MOSAIC_AVX512 __m512i to(const Code& other) const {
    const __m512i y = _mm512_loadu_si512(other.data());
    return _mm512_dpbusd_epi32(_mm512_dpbusd_epi32(squares_, low(y), _mm512_sub_epi8(low(y), twice_low_)), high(y),
                               _mm512_sub_epi8(high(y), twice_high_));
  }

 private:
  MOSAIC_AVX512 static __m512i low(__m512i code) { return code & _mm512_set1_epi8(kLowHalf); }
  MOSAIC_AVX512 static __m512i high(__m512i code) { return low(_mm512_srli_epi16(code, 4)); }

  __m512i twice_low_;
  __m512i twice_high_;
  __m512i squares_;
};

MOSAIC_AVX512 uint32_t distance_avx512(const Code& a, const Code& b) {
  return _mm512_reduce_add_epi32(Query512(a).to(b));
}

// Adds neighbouring lanes: each 128 bits of the result hold two sums from `a`, then two from `b`. Sums fit 16 bits.
MOSAIC_AVX512 inline __m512i add_pairs(__m512i a, __m512i b) {
  return _mm512_madd_epi16(_mm512_packs_epi32(a, b), _mm512_set1_epi16(1));
}

// Each 128 bits of the result hold a quarter of each of the four distances. `last` stands in for any code beyond it.
MOSAIC_AVX512 inline __m512i quarters_of_four(const Query512& query, const Code* others, size_t last = 3) {
  return add_pairs(add_pairs(query.to(others[0]), query.to(others[std::min<size_t>(1, last)])),
                   add_pairs(query.to(others[std::min<size_t>(2, last)]), query.to(others[std::min<size_t>(3, last)])));
}

MOSAIC_AVX512 inline __m128i eight_distances(__m512i first_four, __m512i second_four) {
  const __m512i quarters = _mm512_packs_epi32(first_four, second_four);
  const __m256i halves = _mm256_add_epi16(_mm512_castsi512_si256(quarters), _mm512_extracti64x4_epi64(quarters, 1));
  return _mm_add_epi16(_mm256_castsi256_si128(halves), _mm256_extracti128_si256(halves, 1));
}

MOSAIC_AVX512 void distances_avx512(const Code& code, const Code* others, size_t count, uint16_t* out) {
  const Query512 query(code);
  size_t i = 0;
  for (; i + 8 <= count; i += 8) {
    _mm_storeu_si128(reinterpret_cast<__m128i*>(out + i),
                     eight_distances(quarters_of_four(query, others + i), quarters_of_four(query, others + i + 4)));
  }
  if (const size_t rest = count - i; rest > 0) {
    const __m512i first_four = quarters_of_four(query, others + i, rest - 1);
    const __m512i second_four = rest > 4 ? quarters_of_four(query, others + i + 4, rest - 5) : first_four;
    _mm_mask_storeu_epi16(out + i, (1U << rest) - 1, eight_distances(first_four, second_four));
  }
}

MOSAIC_AVX512 void fill_tile_avx512(const UnpackedCode* rows, const ColumnBlock& columns, int32_t limit, Tile& tile) {
  constexpr size_t kWidth = sizeof(__m512i) / sizeof(uint32_t);
  constexpr size_t kVectors = kTileColumns / kWidth;
  __m512i sums[kTileRows * kVectors] = {};  // NOLINT(*-avoid-c-arrays): std::array would drop the vector's alignment
  for (size_t lane = 0; lane < kLanesPerCode; ++lane) {
#pragma unroll
    for (size_t i = 0; i < kTileRows * kVectors; ++i) {
      sums[i] = _mm512_dpbusd_epi32(sums[i], _mm512_load_si512(&columns.lanes[lane][i % kVectors * kWidth]),
                                    _mm512_set1_epi32(static_cast<int>(rows[i / kVectors].lanes[lane])));
    }
  }
  tile.near = {};
#pragma unroll
  for (size_t i = 0; i < kTileRows * kVectors; ++i) {
    const size_t row = i / kVectors;
    const size_t column = i % kVectors * kWidth;
    const __m512i lengths = _mm512_add_epi32(_mm512_load_si512(&columns.squared_lengths[column]),
                                             _mm512_set1_epi32(rows[row].squared_length));
    const __m512i gaps = _mm512_sub_epi32(lengths, _mm512_add_epi32(sums[i], sums[i]));
    _mm512_store_si512(&tile.distances[row][column], gaps);
    tile.near[row] |= uint32_t{_mm512_cmplt_epi32_mask(gaps, _mm512_set1_epi32(limit))} << column;
  }
}

#endif

}  // namespace

UnpackedCode UnpackedCode::of(const Code& code) {
  std::array<uint8_t, kDimensions> levels;
  uint16_t squared_length = 0;
  for (size_t i = 0; i < kCodeBytes; ++i) {
    levels[i] = code[i] & kLowHalf;
    levels[i + kCodeBytes] = code[i] >> 4;
  }
  for (const uint8_t level : levels) {
    squared_length += level * level;
  }
  return {.lanes = std::bit_cast<std::array<uint32_t, kLanesPerCode>>(levels), .squared_length = squared_length};
}

void ColumnBlock::set(size_t column, const UnpackedCode& code) {
  for (size_t lane = 0; lane < kLanesPerCode; ++lane) {
    lanes[lane][column] = code.lanes[lane];
  }
  squared_lengths[column] = code.squared_length;
}

std::vector<Kernels> supported_kernels() {
  std::vector<Kernels> kernels;
#ifdef __x86_64__
  if (has_avx512()) {
    kernels.push_back({"avx512_vnni", encode_avx512, distance_avx512, distances_avx512, fill_tile_avx512});
  }
  if (has_avx2()) {
    kernels.push_back({"avx2", encode_avx2, distance_avx2, distances_avx2, fill_tile_avx2});
  }
#endif
  kernels.push_back({"portable", encode_portable, distance_portable, distances_portable, fill_tile_portable});
  return kernels;
}

const Kernels& fastest_kernels() {
  static const Kernels kFastest = supported_kernels().front();
  return kFastest;
}

}  // namespace mosaic::vision
