#include "vision/kernels.h"

#include <algorithm>
#include <cstring>

#ifdef __x86_64__
#include <immintrin.h>
#endif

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

#ifdef __x86_64__

#define MOSAIC_AVX2 [[gnu::target("avx2")]]
#define MOSAIC_AVX512 [[gnu::target("avx512f,avx512bw,avx512vl,avx512vnni")]]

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

MOSAIC_AVX512 Code encode_avx512(const Descriptor& descriptor) { return encode_by_thresholds(descriptor); }

// Sixteen 32-bit partial sums of the distance.
MOSAIC_AVX512 inline __m512i squares_avx512(__m512i x, const Code& other) {
  const __m512i low_half = _mm512_set1_epi8(kLowHalf);
  const __m512i y = _mm512_loadu_si512(other.data());
  const __m512i low = _mm512_abs_epi8(_mm512_sub_epi8(x & low_half, y & low_half));
  const __m512i high =
      _mm512_abs_epi8(_mm512_sub_epi8(_mm512_srli_epi16(x, 4) & low_half, _mm512_srli_epi16(y, 4) & low_half));
  return _mm512_dpbusd_epi32(_mm512_dpbusd_epi32(_mm512_setzero_si512(), low, low), high, high);
}

MOSAIC_AVX512 uint32_t distance_avx512(const Code& a, const Code& b) {
  return _mm512_reduce_add_epi32(squares_avx512(_mm512_loadu_si512(a.data()), b));
}

// Adds neighbouring lanes: each 128 bits of the result hold two sums from `a`, then two from `b`. Sums fit 16 bits.
MOSAIC_AVX512 inline __m512i add_pairs(__m512i a, __m512i b) {
  return _mm512_madd_epi16(_mm512_packs_epi32(a, b), _mm512_set1_epi16(1));
}

// Each 128 bits of the result hold a quarter of each of the four distances.
MOSAIC_AVX512 inline __m512i quarters_of_four(__m512i query, const Code* others) {
  return add_pairs(add_pairs(squares_avx512(query, others[0]), squares_avx512(query, others[1])),
                   add_pairs(squares_avx512(query, others[2]), squares_avx512(query, others[3])));
}

MOSAIC_AVX512 void distances_avx512(const Code& code, const Code* others, size_t count, uint16_t* out) {
  const __m512i query = _mm512_loadu_si512(code.data());
  size_t i = 0;
  for (; i + 8 <= count; i += 8) {
    const __m512i quarters =
        _mm512_packs_epi32(quarters_of_four(query, others + i), quarters_of_four(query, others + i + 4));
    const __m256i halves = _mm256_add_epi16(_mm512_castsi512_si256(quarters), _mm512_extracti64x4_epi64(quarters, 1));
    _mm_storeu_si128(reinterpret_cast<__m128i*>(out + i),
                     _mm_add_epi16(_mm256_castsi256_si128(halves), _mm256_extracti128_si256(halves, 1)));
  }
  for (; i < count; ++i) {
    out[i] = static_cast<uint16_t>(_mm512_reduce_add_epi32(squares_avx512(query, others[i])));
  }
}

#endif

}  // namespace

std::vector<Kernels> supported_kernels() {
  std::vector<Kernels> kernels;
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl") &&
      __builtin_cpu_supports("avx512vnni")) {
    kernels.push_back({"avx512_vnni", encode_avx512, distance_avx512, distances_avx512});
  }
  if (__builtin_cpu_supports("avx2")) {
    kernels.push_back({"avx2", encode_avx2, distance_avx2, distances_avx2});
  }
#endif
  kernels.push_back({"portable", encode_portable, distance_portable, distances_portable});
  return kernels;
}

}  // namespace mosaic::vision
