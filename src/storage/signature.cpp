#include "storage/signature.h"

#include <algorithm>
#include <bit>
#include <cstring>

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace mosaic::storage {
namespace {

// The generic bodies are inlined into each target, where the compiler picks that target's vectors.
#define MOSAIC_GENERIC [[gnu::always_inline]] inline

constexpr size_t kLanes = 64;
using Bytes = uint8_t __attribute__((vector_size(kLanes)));
using SignedBytes = int8_t __attribute__((vector_size(kLanes)));
using Bits = bool __attribute__((ext_vector_type(kLanes)));
using Halves = std::array<uint64_t, 2>;

MOSAIC_GENERIC uint64_t bits_of(const SignedBytes& comparison) {
  return __builtin_bit_cast(uint64_t, __builtin_convertvector(comparison, Bits));
}

MOSAIC_GENERIC Signature sign_generic(const vision::Code& code, const vision::Code& centre) {
  Bytes x;
  Bytes c;
  std::memcpy(&x, code.data(), kLanes);
  std::memcpy(&c, centre.data(), kLanes);
  return std::bit_cast<Signature>(Halves{bits_of((x & 0x0f) > (c & 0x0f)), bits_of((x & 0xf0) > (c & 0xf0))});
}

MOSAIC_GENERIC Bearing bearing_generic(const vision::Code& code, const vision::Code& centre) {
  Bytes x;
  Bytes c;
  std::memcpy(&x, code.data(), kLanes);
  std::memcpy(&c, centre.data(), kLanes);
  // Levels below the centre's wrap round.
  const Halves firm{bits_of((x & 0x0f) - (c & 0x0f) > 1), bits_of((x >> 4) - (c >> 4) > 1)};
  return {sign_generic(code, centre), std::bit_cast<Signature>(firm)};
}

MOSAIC_GENERIC uint64_t compare_generic(const Bearing& query, const Signature* signatures, size_t count,
                                        uint8_t* differences) {
  const auto wanted = std::bit_cast<Halves>(query.signature);
  const auto firm = std::bit_cast<Halves>(query.firm);
  uint64_t sum = 0;
  for (size_t i = 0; i < count; ++i) {
    const auto halves = std::bit_cast<Halves>(signatures[i]);
    const auto difference_in = [&](size_t half) {
      const uint64_t turned = halves[half] ^ wanted[half];
      return std::popcount(turned) + (2 * std::popcount(turned & firm[half]));
    };
    differences[i] = static_cast<uint8_t>(std::min<int>(difference_in(0) + difference_in(1), kMaxDifference));
    sum += halves[0] + halves[1];
  }
  return sum;
}

MOSAIC_GENERIC uint64_t lanes_below(const uint8_t* block, uint8_t bound) {
  Bytes values;
  std::memcpy(&values, block, kLanes);
  return bits_of(values < bound);
}

MOSAIC_GENERIC size_t pick_least_generic(const uint8_t* differences, size_t count, size_t wanted, uint32_t draw,
                                         uint32_t* positions) {
  // Bisects for the greatest bound that has at most `wanted` differences below it.
  unsigned bound = 0;
  uint32_t below = 0;
  uint32_t up_to_bound = 0;
  for (unsigned step = std::bit_floor(kMaxDifference); step > 0; step /= 2) {
    const auto trial = static_cast<uint8_t>(std::min(bound + step, kMaxDifference + 1U));
    uint32_t found = 0;
    for (size_t start = 0; start < count; start += kLanes) {
      found += std::popcount(lanes_below(differences + start, trial));
    }
    (found <= wanted ? below : up_to_bound) = found;
    bound = found <= wanted ? trial : bound;
  }

  // The ties taken are consecutive, and wrap round.
  const uint32_t ties = std::max(up_to_bound, below + 1) - below;
  uint32_t tie = draw % ties;
  size_t picked = 0;
  for (size_t start = 0; start < count; start += kLanes) {
    for (uint64_t lanes = lanes_below(differences + start, bound + 1); lanes != 0; lanes &= lanes - 1) {
      const size_t position = start + std::countr_zero(lanes);
      const bool tied = differences[position] == bound;
      if (!tied || tie < wanted - below) {
        positions[picked++] = static_cast<uint32_t>(position);
      }
      tie += tied ? 1 : 0;
      tie = tie == ties ? 0 : tie;
    }
  }
  return picked;
}

Signature sign_portable(const vision::Code& code, const vision::Code& centre) { return sign_generic(code, centre); }

Bearing bearing_portable(const vision::Code& code, const vision::Code& centre) { return bearing_generic(code, centre); }

uint64_t compare_portable(const Bearing& query, const Signature* signatures, size_t count, uint8_t* differences) {
  return compare_generic(query, signatures, count, differences);
}

size_t pick_least_portable(const uint8_t* differences, size_t count, size_t wanted, uint32_t draw,
                           uint32_t* positions) {
  return pick_least_generic(differences, count, wanted, draw, positions);
}

#ifdef __x86_64__

#define MOSAIC_AVX2 [[gnu::target("avx2,popcnt,bmi")]]
#define MOSAIC_AVX512 [[gnu::target("avx512f,avx512bw,avx512vl,avx512vbmi,avx512vpopcntdq,popcnt,bmi,bmi2")]]

MOSAIC_AVX2 Signature sign_avx2(const vision::Code& code, const vision::Code& centre) {
  return sign_generic(code, centre);
}

MOSAIC_AVX2 Bearing bearing_avx2(const vision::Code& code, const vision::Code& centre) {
  return bearing_generic(code, centre);
}

MOSAIC_AVX2 uint64_t compare_avx2(const Bearing& query, const Signature* signatures, size_t count,
                                  uint8_t* differences) {
  return compare_generic(query, signatures, count, differences);
}

MOSAIC_AVX2 size_t pick_least_avx2(const uint8_t* differences, size_t count, size_t wanted, uint32_t draw,
                                   uint32_t* positions) {
  return pick_least_generic(differences, count, wanted, draw, positions);
}

MOSAIC_AVX512 Signature sign_avx512(const vision::Code& code, const vision::Code& centre) {
  return sign_generic(code, centre);
}

MOSAIC_AVX512 Bearing bearing_avx512(const vision::Code& code, const vision::Code& centre) {
  return bearing_generic(code, centre);
}

MOSAIC_AVX512 inline __m512i four_times(const Signature& bits) {
  return _mm512_broadcast_i32x4(_mm_loadu_si128(reinterpret_cast<const __m128i*>(bits.data())));
}

// Of each half of four signatures.
MOSAIC_AVX512 inline __m512i differences_of(__m512i turned, __m512i firm) {
  return _mm512_popcnt_epi64(turned) + (2 * _mm512_popcnt_epi64(turned & firm));
}

// Writes the differences of the eight signatures in `a` and `b`.
MOSAIC_AVX512 inline void compare_eight(__m512i query, __m512i firm, __m512i a, __m512i b, uint8_t* differences) {
  const __m512i counts_a = differences_of(a ^ query, firm);
  const __m512i counts_b = differences_of(b ^ query, firm);
  // Gathers the low bytes of the first halves, then those of the second halves.
  const __m512i low_bytes = _mm512_zextsi128_si512(_mm_set_epi64x(0x7868584838281808, 0x7060504030201000));
  const __m128i halves = _mm512_castsi512_si128(_mm512_permutex2var_epi8(counts_a, low_bytes, counts_b));
  const __m128i sums = _mm_adds_epu8(halves, _mm_unpackhi_epi64(halves, halves));
  _mm_storeu_si64(differences, _mm_min_epu8(sums, _mm_set1_epi8(static_cast<char>(kMaxDifference))));
}

MOSAIC_AVX512 uint64_t compare_avx512(const Bearing& query, const Signature* signatures, size_t count,
                                      uint8_t* differences) {
  using Sums = uint64_t __attribute__((vector_size(sizeof(__m512i))));
  const __m512i wanted = four_times(query.signature);
  const __m512i firm = four_times(query.firm);
  __m512i sums = _mm512_setzero_si512();
  for (size_t i = 0; i < count; i += 8) {
    const unsigned present = _bzhi_u32(0xffff, 2 * std::min<size_t>(count - i, 8));
    const __m512i a = _mm512_maskz_loadu_epi64(present, signatures + i);
    const __m512i b = _mm512_maskz_loadu_epi64(present >> 8, signatures + i + 4);
    sums = _mm512_add_epi64(sums, _mm512_add_epi64(a, b));
    compare_eight(wanted, firm, a, b, differences + i);
  }
  return __builtin_reduce_add(reinterpret_cast<Sums>(sums));
}

MOSAIC_AVX512 size_t pick_least_avx512(const uint8_t* differences, size_t count, size_t wanted, uint32_t draw,
                                       uint32_t* positions) {
  return pick_least_generic(differences, count, wanted, draw, positions);
}

#endif

}  // namespace

std::vector<SignatureKernels> supported_signature_kernels() {
  std::vector<SignatureKernels> kernels;
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512vbmi") &&
      __builtin_cpu_supports("avx512vpopcntdq")) {
    kernels.push_back({"avx512_vpopcntdq", sign_avx512, bearing_avx512, compare_avx512, pick_least_avx512});
  }
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi")) {
    kernels.push_back({"avx2", sign_avx2, bearing_avx2, compare_avx2, pick_least_avx2});
  }
#endif
  kernels.push_back({"portable", sign_portable, bearing_portable, compare_portable, pick_least_portable});
  return kernels;
}

const SignatureKernels& signature_kernels() {
  static const SignatureKernels kFastest = supported_signature_kernels().front();
  return kFastest;
}

uint64_t signature_sum(const Signature* signatures, size_t count) {
  uint64_t sum = 0;
  for (size_t i = 0; i < count; ++i) {
    const auto halves = std::bit_cast<Halves>(signatures[i]);
    sum += halves[0] + halves[1];
  }
  return sum;
}

}  // namespace mosaic::storage
