#include "bench/density/lookalikes.h"

#include <bit>
#include <cmath>
#include <random>

namespace mosaic::bench {
namespace {

using vision::kDimensions;
using Reals = float __attribute__((ext_vector_type(kDimensions)));
// In kStepsOfALevel.
using Steps = int16_t __attribute__((ext_vector_type(kDimensions)));
using Integers = int32_t __attribute__((ext_vector_type(kDimensions)));
using Levels = uint8_t __attribute__((ext_vector_type(kDimensions)));

constexpr float kStepsOfALevel = 64;
// Sums of a few members would be near copies of them, so many are first summed into Gaussian offsets.
constexpr size_t kMembersInAnOffset = 64;
constexpr size_t kOffsets = 8192;
constexpr size_t kOffsetsInACode = 8;

}  // namespace

Codes lookalikes_of(std::span<const vision::Code> members, size_t count, uint64_t seed) {
  std::vector<Reals> points(members.size());
  Reals mean = 0;
  for (size_t member = 0; member < members.size(); ++member) {
    for (size_t i = 0; i < kDimensions; ++i) {
      points[member][i] = static_cast<float>(level_of(members[member], i));
    }
    mean += points[member] / static_cast<float>(members.size());
  }

  std::mt19937_64 random(seed);
  std::vector<Steps> offsets(kOffsets);
  for (Steps& offset : offsets) {
    Reals sum = 0;
    for (size_t i = 0; i < kMembersInAnOffset; i += 2) {
      sum += points[random() % points.size()];
      sum -= points[random() % points.size()];
    }
    const float scale = kStepsOfALevel / std::sqrt(float{kMembersInAnOffset * kOffsetsInACode});
    offset = __builtin_convertvector(sum * scale, Steps);
  }

  const Steps centre = __builtin_convertvector(mean * kStepsOfALevel, Steps);
  Codes codes(count);
  for (vision::Code& code : codes) {
    const auto drawn = std::bit_cast<std::array<uint16_t, kOffsetsInACode>>(std::array{random(), random()});
    Steps sum = centre;
    for (size_t i = 0; i < drawn.size(); i += 2) {
      sum += offsets[drawn[i] % kOffsets] - offsets[drawn[i + 1] % kOffsets];
    }
    const Integers point = __builtin_convertvector(__builtin_elementwise_max(sum, Steps{}), Integers);
    const float scale = vision::kCodeLength / std::sqrt(static_cast<float>(__builtin_reduce_add(point * point) + 1));
    const Reals scaled = (__builtin_convertvector(point, Reals) * scale) + 0.5F;
    const Levels levels = __builtin_elementwise_min(
        __builtin_convertvector(__builtin_convertvector(scaled, Integers), Levels), Levels{} + vision::kMaxLevel);
    code = __builtin_bit_cast(vision::Code, levels.lo | (levels.hi << 4));
  }
  return codes;
}

}  // namespace mosaic::bench
