#include "extractor/sift/blurring.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "extractor/vectors.h"
#include "runtime/check.h"

namespace mosaic::extractor::sift {
namespace {

constexpr double kDeviationsInWindow = 8;
// Independent sums, to fill the time that one addition takes. The rows of a batch also share their loads.
constexpr int kAbreast = 4;

std::vector<float> half_of_gaussian(double deviation) {
  const int radius = Blurring::radius_for(deviation);
  std::vector<double> heights;
  for (int x = -radius; x <= radius; ++x) {
    heights.push_back(std::exp(-0.5 * x * x / (deviation * deviation)));
  }
  const double total = std::accumulate(heights.begin(), heights.end(), 0.0);
  std::vector<float> weights;
  for (int x = 0; x <= radius; ++x) {
    weights.push_back(static_cast<float>(heights[radius + x] / total));
  }
  return weights;
}

// Reflects about the first and the last pixel, as often as it takes.
int mirrored(int at, int size) {
  while (size > 1 && (at < 0 || at >= size)) {
    at = at < 0 ? -at : (2 * (size - 1)) - at;
  }
  return size > 1 ? at : 0;
}

// Sums from left to right.
template <int kLanes, int kRadius>
MOSAIC_KERNEL inline void blur_along(const float* __restrict row, const float* __restrict weights, int count,
                                     float* __restrict out) {
  for (int x = 0; x < count; x += kAbreast * kLanes) {
    Vector<float, kLanes> sums[kAbreast] = {};
#pragma unroll
    for (int tap = -kRadius; tap <= kRadius; ++tap) {
#pragma unroll
      for (int i = 0; i < kAbreast; ++i) {
        const auto term = weights[std::abs(tap)] * load<kLanes>(row + x + (i * kLanes) + tap);
        sums[i] = tap == -kRadius ? term : sums[i] + term;
      }
    }
#pragma unroll
    for (int i = 0; i < kAbreast; ++i) {
      store(sums[i], out + x + (i * kLanes));
    }
  }
}

// Sums from the middle outwards, in pairs. `rows[0]` lies beside `out[0]`.
template <int kLanes, int kRadius>
MOSAIC_KERNEL inline void blur_down(const float* const* rows, const float* weights, int count, float* const* out) {
  for (int x = 0; x < count; x += kLanes) {
    Vector<float, kLanes> sums[kAbreast];
#pragma unroll
    for (int i = 0; i < kAbreast; ++i) {
      sums[i] = weights[0] * load<kLanes>(rows[i] + x);
    }
#pragma unroll
    for (int away = 1; away <= kRadius; ++away) {
#pragma unroll
      for (int i = 0; i < kAbreast; ++i) {
        sums[i] += weights[away] * (load<kLanes>(rows[i + away] + x) + load<kLanes>(rows[i - away] + x));
      }
    }
#pragma unroll
    for (int i = 0; i < kAbreast; ++i) {
      store(sums[i], out[i] + x);
    }
  }
}

}  // namespace

void fill_border(const Plane& plane, float* row) {
  const int width = plane.width();
  std::fill_n(row + plane.padded_width(), Plane::kBorder, 0.0F);
  if (width > Plane::kBorder) {
    std::reverse_copy(row + 1, row + 1 + Plane::kBorder, row - Plane::kBorder);
    std::reverse_copy(row + width - 1 - Plane::kBorder, row + width - 1, row + width);
    return;
  }
  for (int away = 1; away <= Plane::kBorder; ++away) {
    row[-away] = row[mirrored(-away, width)];
    row[width - 1 + away] = row[mirrored(width - 1 + away, width)];
  }
}

int Blurring::radius_for(double deviation) {
  return static_cast<int>(std::lrint((kDeviationsInWindow * deviation) + 1)) / 2;
}

Blurring::Blurring(Source source, double deviation, Plane& blurred, cv::Range kept, int lead)
    : source_(std::move(source)),
      weights_(half_of_gaussian(deviation)),
      blurred_(blurred),
      recent_(blurred.width(), (2 * static_cast<int>(weights_.size() - 1)) + kAbreast),
      spare_(blurred.width(), kAbreast),
      kept_(kept),
      made_(std::max(0, kept.start - lead)),
      taken_(std::max(0, made_ - radius_for(deviation))) {}

float* Blurring::place_of(int y) {
  return y >= kept_.start && y < kept_.end ? blurred_.row(y) : spare_.row(y % kAbreast);
}

template <int kRadius>
void Blurring::make_batch() {
  static_assert(kRadius <= Plane::kBorder);
  constexpr int kReach = (2 * kRadius) + kAbreast;
  const int height = blurred_.height();
  const int count = blurred_.padded_width();
  for (; taken_ < std::min(made_ + kAbreast + kRadius, height); ++taken_) {
    const float* row = source_(taken_);
    with_vectors([&]<int kLanes>() MOSAIC_KERNEL {
      blur_along<kLanes, kRadius>(row, weights_.data(), count, recent_.row(taken_ % kReach));
    });
  }
  const float* rows[kReach];
  for (int i = 0; i < kReach; ++i) {
    rows[i] = recent_.row(mirrored(made_ + i - kRadius, height) % kReach);
  }
  float* out[kAbreast];
  for (int i = 0; i < kAbreast; ++i) {
    out[i] = place_of(made_ + i);
  }
  with_vectors([&]<int kLanes>()
                   MOSAIC_KERNEL { blur_down<kLanes, kRadius>(rows + kRadius, weights_.data(), count, out); });
  for (const int end = std::min(made_ + kAbreast, height); made_ < end; ++made_) {
    fill_border(blurred_, place_of(made_));
  }
}

const float* Blurring::row(int y) {
  const auto make_batch_of_radius = [&]<int... kRadius>(std::integer_sequence<int, kRadius...>) {
    return ((weights_.size() == kRadius + 1 && (make_batch<kRadius>(), true)) || ...);
  };
  while (made_ <= y) {
    check(make_batch_of_radius(std::integer_sequence<int, 5, 6, 8, 10, 13>()), "the blur is one of a scale space");
  }
  return place_of(y);
}

}  // namespace mosaic::extractor::sift
