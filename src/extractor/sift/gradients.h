// A gradient's direction, length and weight, for a vector of pixels at a time. The exponential and the arctangent are
// the approximations that OpenCV uses, and ids depend on their exact errors.
#pragma once

#include <array>
#include <cmath>
#include <limits>
#include <numbers>

#include "extractor/sift/plane.h"
#include "extractor/vectors.h"

namespace mosaic::extractor::sift {

// Of the polynomial for 2^x near zero, from the highest power down.
inline constexpr std::array kPowerSeries = {
    .9670371139572337719125840413672004409288e-2, .5550339366753125211915322047004666939128e-1,
    .2402265109513301490103372422686535526573, .6931471805521448196800669615864773144641,
    1.000000000000002438532970795181890933776};

// 2^(i/64), times the series' first coefficient.
inline const std::array<float, 64> kPowers = [] {
  std::array<float, 64> powers{};
  for (int i = 0; i < 64; ++i) {
    powers[i] = static_cast<float>(std::exp2(i / 64.0) * kPowerSeries[0]);
  }
  return powers;
}();

template <int kLanes>
struct Gradients {
  using Floats = Vector<float, kLanes>;
  using Ints = Vector<int, kLanes>;

  // Ties go to the even number. REQUIRES: the values are within 2^22 of zero.
  MOSAIC_KERNEL static Floats rounded(Floats values) {
    constexpr float kNoFraction = 0x1.8p23F;
    return (values + kNoFraction) - kNoFraction;
  }

  MOSAIC_KERNEL static Floats floored(Floats values) {
    const Floats nearest = rounded(values);
    return nearest > values ? nearest - 1.0F : nearest;
  }

  // REQUIRES: the exponents are from -80 to 0.
  MOSAIC_KERNEL static Floats exponential(Floats exponents) {
    const Floats sixty_fourths = exponents * static_cast<float>(std::numbers::log2e * 64);
    const Ints whole = as<int>(rounded(sixty_fourths));
    const Floats rest = (sixty_fourths - rounded(sixty_fourths)) * (1.0F / 64);
    Floats sum = rest + static_cast<float>(kPowerSeries[1] / kPowerSeries[0]);
#pragma unroll
    for (size_t i = 2; i < kPowerSeries.size(); ++i) {
      sum = (sum * rest) + static_cast<float>(kPowerSeries[i] / kPowerSeries[0]);
    }
    return sum * (powers_at(whole & 63) * __builtin_bit_cast(Floats, ((whole >> 6) + 127) << 23));
  }

  MOSAIC_KERNEL static Floats powers_at(Ints places) {
    Floats powers;
    if constexpr (kLanes == 16) {
      const auto quarter = [&](int number) MOSAIC_KERNEL -> Floats {
        return __builtin_shufflevector(load<kLanes>(&kPowers[number * kLanes]), places);
      };
      const Ints is_odd = (places & 16) != 0;
      powers = places < 32 ? (is_odd ? quarter(1) : quarter(0)) : (is_odd ? quarter(3) : quarter(2));
    } else {
#pragma unroll
      for (int lane = 0; lane < kLanes; ++lane) {
        powers[lane] = kPowers[places[lane]];
      }
    }
    return powers;
  }

  // REQUIRES: the row is not the plane's first or last.
  MOSAIC_KERNEL static Gradients at(const float* pixels, ptrdiff_t stride) {
    return {load<kLanes>(pixels + 1) - load<kLanes>(pixels - 1),
            load<kLanes>(pixels - stride) - load<kLanes>(pixels + stride)};
  }

  MOSAIC_KERNEL Floats lengths() const {
    return __builtin_elementwise_sqrt((rightward * rightward) + (upward * upward));
  }

  // Anticlockwise from the x axis.
  MOSAIC_KERNEL Floats degrees() const {
    constexpr auto kDegrees = static_cast<float>(180 / std::numbers::pi);
    const Floats wide = __builtin_elementwise_abs(rightward);
    const Floats high = __builtin_elementwise_abs(upward);
    const Floats ratio =
        lower(wide, high) / (higher(wide, high) + static_cast<float>(std::numeric_limits<double>::epsilon()));
    const Floats square = ratio * ratio;
    Floats angle = (square * (-0.04432655554792128F * kDegrees)) + (0.1555786518463281F * kDegrees);
    angle = (angle * square) + (-0.3258083974640975F * kDegrees);
    angle = ((angle * square) + (0.9997878412794807F * kDegrees)) * ratio;
    angle = wide >= high ? angle : 90.0F - angle;
    angle = rightward < 0.0F ? 180.0F - angle : angle;
    return upward < 0.0F ? 360.0F - angle : angle;
  }

  Floats rightward;
  Floats upward;
};

}  // namespace mosaic::extractor::sift
