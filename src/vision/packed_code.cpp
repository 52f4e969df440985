#include "vision/packed_code.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <numeric>
#include <utility>

#ifdef __x86_64__
#include <immintrin.h>
#endif

#include "vision/instruction_sets.h"

namespace mosaic::vision {
namespace {

// A descriptor has eight directions for each of its patches. A step takes one direction of every patch, so its levels
// are worked out side by side.
constexpr size_t kSteps = 8;
constexpr size_t kPatches = kDimensions / kSteps;
// So many steps have too little to go by for a good guess.
constexpr size_t kRoughSteps = 4;
// A sum of weighted levels counts in 64ths of a level.
constexpr int kSumBitsOfHalfALevel = 5;
// One ends each rank, and one before them says whether the levels are guessed.
constexpr size_t kStopBits = kDimensions + 1;

using Levels = uint8_t __attribute__((ext_vector_type(kPatches)));
using Sums = int16_t __attribute__((ext_vector_type(kPatches)));
using CodeBytes = uint8_t __attribute__((ext_vector_type(sizeof(Code))));
using Steps = std::array<Levels, kSteps>;
// Modulo 256. The room behind them may be spoilt.
using Stops = std::array<uint8_t, kStopBits + 64>;

// For each patch, the weights of four neighbouring levels of an earlier step.
using QuadWeights = std::array<std::array<int8_t, 4>, kPatches>;
constexpr size_t kQuadsInAStep = kPatches / 4;

constexpr size_t first_weights_of(size_t step) { return step * (step - 1) / 2 * kQuadsInAStep; }

struct Model {
  alignas(64) std::array<QuadWeights, first_weights_of(kSteps)> weights{};
  std::array<std::array<int16_t, kPatches>, kSteps> bases{};
};

consteval Model make_model() {
  // For each step, its bases and then the weights of every earlier level.
  // NOLINTNEXTLINE(*-avoid-c-arrays): too long for std::array's deduction
  constexpr int16_t kNumbers[] = {
#include "vision/packed_code_weights.inc"
  };
  Model model;
  const int16_t* next = kNumbers;
  for (size_t step = 0; step < kSteps; ++step) {
    for (int16_t& base : model.bases[step]) {
      base = *next++;
    }
    for (size_t level = 0; level < step * kPatches; ++level) {
      for (auto& quad : model.weights[first_weights_of(step) + (level / 4)]) {
        quad[level % 4] = static_cast<int8_t>(*next++);
      }
    }
  }
  return model;
}
constexpr Model kModel = make_model();

// For each byte, the places of its set bits.
constexpr auto kSetBits = [] {
  std::array<uint64_t, 256> places{};
  for (unsigned byte = 0; byte < places.size(); ++byte) {
    for (unsigned rest = byte, shift = 0; rest != 0; rest &= rest - 1, shift += 8) {
      places[byte] |= static_cast<uint64_t>(std::countr_zero(rest)) << shift;
    }
  }
  return places;
}();

// A code's byte has a level of one of the first eight patches, and the level that is taken four steps later of the
// patch eight further on. These map between its place in the code, and its place by step and patch.
constexpr size_t turn_of(size_t patch) { return (4 * (patch % 4)) + (2 * (patch / 4)); }
constexpr size_t place_in_code(size_t by_step) {
  const size_t patch = by_step % 8;
  return (8 * patch) + (((by_step / 8) - turn_of(patch)) % kSteps);
}
constexpr size_t place_by_step(size_t in_code) {
  const size_t patch = in_code / 8;
  return (8 * ((in_code + turn_of(patch)) % kSteps)) + patch;
}

template <size_t (*kSource)(size_t), size_t... kPlaces>
[[gnu::always_inline]] inline void shuffle(CodeBytes& bytes, std::index_sequence<kPlaces...> /*places*/) {
  bytes = __builtin_shufflevector(bytes, bytes, kSource(kPlaces)...);
}

constexpr uint64_t kEveryByte = 0x0101010101010101;
constexpr uint64_t kLowHalves = kMaxLevel * kEveryByte;
using Halves = std::array<uint64_t, 2>;

[[gnu::always_inline]] inline Steps steps_of(const Code& code) {
  auto bytes = __builtin_bit_cast(CodeBytes, code);
  shuffle<place_in_code>(bytes, std::make_index_sequence<sizeof(Code)>());
  const auto rows = __builtin_bit_cast(std::array<uint64_t, kSteps>, bytes);
  Steps steps;
  for (size_t step = 0; step < kSteps; ++step) {
    steps[step] = std::bit_cast<Levels>(Halves{rows[step] & kLowHalves, (rows[step ^ 4] >> 4) & kLowHalves});
  }
  return steps;
}

[[gnu::always_inline]] inline Code code_of(const RankedCode& resolved) {
  using AllHalves = uint64_t __attribute__((ext_vector_type(2 * kSteps)));
  const AllHalves halves = __builtin_bit_cast(AllHalves, resolved.ranks) & kLowHalves;
  const auto rows = halves.even | (halves.s9bdf1357 << 4);
  auto bytes = __builtin_bit_cast(CodeBytes, rows);
  shuffle<place_by_step>(bytes, std::make_index_sequence<sizeof(Code)>());
  return __builtin_bit_cast(Code, bytes);
}

Levels levels_at(const uint8_t* all, size_t step) {
  Levels levels;
  std::memcpy(&levels, all + (step * kPatches), kPatches);
  return levels;
}

// Levels are ranked by their distance from a guess. Beyond twice the guess each is its own rank.
class Guess {
 public:
  explicit Guess(const Sums& sums) {
    const Sums above_zero = __builtin_elementwise_max(sums >> kSumBitsOfHalfALevel, Sums(0));
    const auto halves = __builtin_convertvector(__builtin_elementwise_min(above_zero, Sums(2 * kMaxLevel + 1)), Levels);
    level_ = halves >> 1;
    leans_up_ = halves & 1;
  }

  Levels ranks_of(Levels levels) const {
    const Levels gap = __builtin_elementwise_max(levels, level_) - __builtin_elementwise_min(levels, level_);
    const Levels comes_first = levels > level_ ? leans_up_ : leans_up_ ^ 1;
    return levels > level_ + level_ ? levels : __builtin_elementwise_sub_sat(gap + gap, comes_first);
  }
  Levels levels_of(Levels ranks) const {
    const Levels gap = (ranks + 1) >> 1;
    return ranks > level_ + level_ ? ranks : ((ranks & 1) == leans_up_ ? level_ + gap : level_ - gap);
  }

 private:
  Levels level_;
  Levels leans_up_;
};

// What differs between instruction sets.
struct Portable {
  // For each patch, a sum for each half of the quads.
  using Parts = int16_t __attribute__((ext_vector_type(2 * kPatches)));

  static void weigh(uint32_t quad, const QuadWeights& weights, Parts& parts) {
    using Quads = uint32_t __attribute__((ext_vector_type(kPatches)));
    const auto levels = __builtin_bit_cast(Parts, Quads(quad));
    const auto both = __builtin_bit_cast(Parts, weights);
    parts += ((levels & 0xff) * ((both << 8) >> 8)) + ((levels >> 8) * (both >> 8));
  }
  static void add_up(const Parts& parts, Sums& sums) { sums += parts.even + parts.odd; }

  // Returns how many bytes the stop bits take, or more than there are.
  static size_t find_stops(std::string_view bytes, Stops& stops) {
    for (size_t used = 0, found = 0; used < bytes.size(); ++used) {
      const auto byte = static_cast<uint8_t>(bytes[used]);
      const uint64_t places = kSetBits[byte] + (static_cast<uint8_t>(8 * used) * kEveryByte);
      std::memcpy(&stops[found], &places, sizeof places);
      found += std::popcount(byte);
      if (found >= kStopBits) {
        return used + 1;
      }
    }
    return bytes.size() + 1;
  }
};

// From the levels of the earlier steps.
template <typename Processor>
[[gnu::always_inline]] inline Guess guess_at(size_t step, const uint8_t* levels) {
  std::array<typename Processor::Parts, 2> parts{};
#pragma unroll
  for (size_t quad = 0; quad < step * kQuadsInAStep; ++quad) {
    uint32_t four = 0;
    std::memcpy(&four, levels + (quad * sizeof four), sizeof four);
    Processor::weigh(four, kModel.weights[first_weights_of(step) + quad], parts[quad % 2]);
  }
  auto sums = __builtin_bit_cast(Sums, kModel.bases[step]);
  parts[0] += parts[1];
  Processor::add_up(parts[0], sums);
  return Guess(sums);
}

// Their ranks are written without the lowest bit, and those bits follow all the ranks.
size_t halved_steps(bool is_guessed) { return is_guessed ? kRoughSteps : kSteps; }

[[gnu::always_inline]] inline size_t bits_for(const Steps& ranks, bool is_guessed) {
  // Ranks are at most 30.
  Levels zeros = 0;
  for (size_t step = 0; step < kSteps; ++step) {
    zeros += step < halved_steps(is_guessed) ? ranks[step] >> 1 : ranks[step];
  }
  return __builtin_reduce_add(__builtin_convertvector(zeros, Sums)) + (halved_steps(is_guessed) * kPatches);
}

template <typename Processor>
[[gnu::always_inline]] inline PackedCode pack_with(const Code& code) {
  const Steps levels = steps_of(code);
  Steps ranks;
#pragma unroll
  for (size_t step = 0; step < kSteps; ++step) {
    ranks[step] = guess_at<Processor>(step, reinterpret_cast<const uint8_t*>(levels.data())).ranks_of(levels[step]);
  }
  const bool is_guessed = bits_for(ranks, true) <= bits_for(levels, false);
  ranks = is_guessed ? ranks : levels;
  std::array<uint16_t, kSteps> low_bits{};
  for (size_t step = 0; step < halved_steps(is_guessed); ++step) {
    using Flags = bool __attribute__((ext_vector_type(kPatches)));
    low_bits[step] = __builtin_bit_cast(uint16_t, __builtin_convertvector(ranks[step] & 1, Flags));
    ranks[step] >>= 1;
  }

  PackedCode packed;
  char* out = packed.room.data();
  uint64_t bits = is_guessed ? 0b01 : 0b10;
  // Of the last stop bit.
  uint32_t place = is_guessed ? 0 : 1;
  for (const uint8_t zeros : std::bit_cast<std::array<uint8_t, kDimensions>>(ranks)) {
    place += zeros + 1;
    bits |= uint64_t{1} << place;
    std::memcpy(out, &bits, sizeof bits);
    out += place / 8;
    bits >>= place & ~7U;
    place %= 8;
  }
  std::memcpy(++out, low_bits.data(), sizeof low_bits);
  packed.size = out + (halved_steps(is_guessed) * sizeof(uint16_t)) - packed.room.data();
  return packed;
}

template <typename Processor>
[[gnu::always_inline]] inline void read_ranks_with(ByteReader& reader, RankedCode& code) {
  Stops stops;
  if (reader.take(Processor::find_stops(reader.rest(), stops)).empty()) {
    std::iota(stops.begin(), stops.end(), 1);
  }
  code.is_guessed = stops[0] == 0;
#pragma unroll
  for (size_t step = 0; step < kSteps; step += kRoughSteps) {
    using Flags = bool __attribute__((ext_vector_type(kRoughSteps * kPatches)));
    CodeBytes before;
    CodeBytes ranks;
    std::memcpy(&before, &stops[step * kPatches], sizeof before);
    std::memcpy(&ranks, &stops[(step * kPatches) + 1], sizeof ranks);
    ranks -= before + 1;
    if (step < halved_steps(code.is_guessed)) {
      ranks += ranks + __builtin_convertvector(__builtin_bit_cast(Flags, reader.read<uint64_t>()), CodeBytes);
    }
    std::memcpy(&code.ranks[step * kPatches], &ranks, sizeof ranks);
  }
}

// Levels take the place of their ranks.
template <typename Processor>
[[gnu::always_inline]] inline void resolve_ranks_with(std::span<RankedCode> codes) {
#pragma unroll
  for (size_t step = 0; step < kSteps; ++step) {
    for (RankedCode& code : codes) {
      if (code.is_guessed) {
        const Guess guess = guess_at<Processor>(step, code.ranks.data());
        const Levels levels = guess.levels_of(levels_at(code.ranks.data(), step)) & kMaxLevel;
        std::memcpy(&code.ranks[step * kPatches], &levels, sizeof levels);
      }
    }
  }
  for (const RankedCode& code : codes) {
    *code.destination = code_of(code);
  }
}

#ifdef __x86_64__

struct Avx2 : Portable {
  MOSAIC_AVX2 static void weigh(uint32_t quad, const QuadWeights& weights, Parts& parts) {
    const __m256i levels = _mm256_set1_epi32(static_cast<int>(quad));
    const auto* halves = reinterpret_cast<const __m256i*>(&weights);
    parts.lo += __builtin_bit_cast(Sums, _mm256_maddubs_epi16(levels, halves[0]));
    parts.hi += __builtin_bit_cast(Sums, _mm256_maddubs_epi16(levels, halves[1]));
  }
};

MOSAIC_AVX2 PackedCode pack_avx2(const Code& code) { return pack_with<Avx2>(code); }
MOSAIC_AVX2 void read_ranks_avx2(ByteReader& reader, RankedCode& code) { read_ranks_with<Avx2>(reader, code); }
MOSAIC_AVX2 void resolve_ranks_avx2(std::span<RankedCode> codes) { resolve_ranks_with<Avx2>(codes); }

struct Avx512 {
  using Parts = int32_t __attribute__((ext_vector_type(kPatches)));

  MOSAIC_AVX512_BYTES static void weigh(uint32_t quad, const QuadWeights& weights, Parts& parts) {
    parts = __builtin_bit_cast(
        Parts, _mm512_dpbusd_epi32(__builtin_bit_cast(__m512i, parts), _mm512_set1_epi32(static_cast<int>(quad)),
                                   _mm512_load_si512(&weights)));
  }
  static void add_up(const Parts& parts, Sums& sums) { sums += __builtin_convertvector(parts, Sums); }

  MOSAIC_AVX512_BYTES static size_t find_stops(std::string_view bytes, Stops& stops) {
    constexpr auto kFirstPlaces = [] {
      std::array<uint8_t, 64> places{};
      std::iota(places.begin(), places.end(), 0);
      return places;
    }();
    auto places = __builtin_bit_cast(__m512i, kFirstPlaces);
    for (size_t used = 0, found = 0; used < bytes.size(); used += sizeof(uint64_t)) {
      const auto present = static_cast<__mmask16>((1U << std::min(bytes.size() - used, sizeof(uint64_t))) - 1);
      const uint64_t bits = _mm_cvtsi128_si64(_mm_maskz_loadu_epi8(present, &bytes[used]));
      _mm512_storeu_si512(&stops[found], _mm512_maskz_compress_epi8(bits, places));
      places = _mm512_add_epi8(places, _mm512_set1_epi8(64));
      found += std::popcount(bits);
      if (found >= kStopBits) {
        return used + (stops[kStopBits - 1] % 64 / 8) + 1;
      }
    }
    return bytes.size() + 1;
  }
};

MOSAIC_AVX512_BYTES PackedCode pack_avx512(const Code& code) { return pack_with<Avx512>(code); }
MOSAIC_AVX512_BYTES void read_ranks_avx512(ByteReader& reader, RankedCode& code) {
  read_ranks_with<Avx512>(reader, code);
}
MOSAIC_AVX512_BYTES void resolve_ranks_avx512(std::span<RankedCode> codes) { resolve_ranks_with<Avx512>(codes); }

#endif

}  // namespace

std::vector<PackingKernels> supported_packing_kernels() {
  std::vector<PackingKernels> kernels;
#ifdef __x86_64__
  if (has_avx512_bytes()) {
    kernels.push_back({"avx512_vbmi2", pack_avx512, read_ranks_avx512, resolve_ranks_avx512});
  }
  if (has_avx2()) {
    kernels.push_back({"avx2", pack_avx2, read_ranks_avx2, resolve_ranks_avx2});
  }
#endif
  kernels.push_back({"portable", pack_with<Portable>, read_ranks_with<Portable>, resolve_ranks_with<Portable>});
  return kernels;
}

const PackingKernels& packing_kernels() {
  static const PackingKernels kFastest = supported_packing_kernels().front();
  return kFastest;
}

}  // namespace mosaic::vision
