#include "extractor/sift/kernels.h"

#include <algorithm>
#include <cstdlib>

#include "vision/instruction_sets.h"

namespace mosaic::extractor::sift {
namespace {

// Independent sums, to fill the time that one addition takes.
constexpr int kAbreast = 4;
constexpr int kDifferences = kSteps + 2;

// Reflects about the first and the last pixel, as often as it takes.
int mirrored(int at, int size) {
  const int period = std::max(1, 2 * (size - 1));
  at = std::abs(at) % period;
  return at < size ? at : period - at;
}

template <int kLanes>
struct Loops {
  using Floats __attribute__((ext_vector_type(kLanes), aligned(4), may_alias)) = float;

  [[gnu::always_inline]] static const Floats* at(const float* values) {
    return reinterpret_cast<const Floats*>(values);
  }

  // Sums from left to right.
  [[gnu::always_inline]] static void blur_row(const float* padded, std::span<const float> weights, int count,
                                              float* out) {
    for (int x = 0; x < count; x += kAbreast * kLanes) {
      Floats sums[kAbreast] = {};
      for (size_t tap = 0; tap < weights.size(); ++tap) {
#pragma unroll
        for (int i = 0; i < kAbreast; ++i) {
          sums[i] += weights[tap] * at(padded + x + tap)[i];
        }
      }
      store(sums, out + x);
    }
  }

  // Sums from the middle outwards, in pairs.
  [[gnu::always_inline]] static void blur_columns(std::span<const float* const> rows, std::span<const float> weights,
                                                  int count, float* out) {
    const size_t middle = weights.size() / 2;
    for (int x = 0; x < count; x += kAbreast * kLanes) {
      Floats sums[kAbreast];
#pragma unroll
      for (int i = 0; i < kAbreast; ++i) {
        sums[i] = weights[middle] * at(rows[middle] + x)[i];
      }
      for (size_t away = 1; away <= middle; ++away) {
#pragma unroll
        for (int i = 0; i < kAbreast; ++i) {
          sums[i] += weights[middle + away] * (at(rows[middle + away] + x)[i] + at(rows[middle - away] + x)[i]);
        }
      }
      store(sums, out + x);
    }
  }

  [[gnu::always_inline]] static void store(const Floats* sums, float* out) {
#pragma unroll
    for (int i = 0; i < kAbreast; ++i) {
      reinterpret_cast<Floats*>(out)[i] = sums[i];
    }
  }

  [[gnu::always_inline]] static Plane blur(const Plane& plane, std::span<const float> weights) {
    const int taps = static_cast<int>(weights.size());
    const int radius = taps / 2;
    const int width = plane.width();
    Plane blurred(width, plane.height());
    // Only the rows in reach are kept, so they stay in the cache.
    Plane recent(width, taps);
    std::vector<float> padded(plane.stride() + taps);
    std::vector<const float*> rows(taps);
    for (int y = 0, next = 0; y < plane.height(); ++y) {
      for (; next <= std::min(y + radius, plane.height() - 1); ++next) {
        const float* row = plane.row(next);
        std::copy_n(row, width, &padded[radius]);
        for (int away = 1; away <= radius; ++away) {
          padded[radius - away] = row[mirrored(-away, width)];
          padded[radius + width - 1 + away] = row[mirrored(width - 1 + away, width)];
        }
        blur_row(padded.data(), weights, plane.stride(), recent.row(next % taps));
      }
      for (int tap = 0; tap < taps; ++tap) {
        rows[tap] = recent.row(mirrored(y + tap - radius, plane.height()) % taps);
      }
      blur_columns(rows, weights, plane.stride(), blurred.row(y));
    }
    return blurred;
  }

  // `recent` holds three rows of each difference, by the row's number modulo 3.
  [[gnu::always_inline]] static void add_extrema_of_row(const Plane& recent, int y, int width,
                                                        std::vector<Sample>& found) {
    for (int x = kMargin; x < width - kMargin; x += kLanes) {
      Floats highest[kDifferences];
      Floats lowest[kDifferences];
#pragma unroll
      for (int step = 0; step < kDifferences; ++step) {
        highest[step] = lowest[step] = *at(recent.row(3 * step) + x - 1);
#pragma unroll
        for (int neighbour = 1; neighbour < 9; ++neighbour) {
          const Floats value = *at(recent.row((3 * step) + (neighbour / 3)) + x + (neighbour % 3) - 1);
          highest[step] = highest[step] > value ? highest[step] : value;
          lowest[step] = lowest[step] < value ? lowest[step] : value;
        }
      }
#pragma unroll
      for (int step = 1; step <= kSteps; ++step) {
        const Floats value = *at(recent.row((3 * step) + (y % 3)) + x);
        const auto peak = (value > 0) & (value >= highest[step - 1]) & (value >= highest[step]) &
                          (value >= highest[step + 1]) & (value > lowest[step]);
        const auto pit = (value < 0) & (value <= lowest[step - 1]) & (value <= lowest[step]) &
                         (value <= lowest[step + 1]) & (value < highest[step]);
        if (const auto extreme = peak | pit; __builtin_reduce_or(extreme) != 0) {
          for (int lane = 0; lane < kLanes && x + lane < width - kMargin; ++lane) {
            if (extreme[lane] != 0) {
              found.push_back({x + lane, y, step});
            }
          }
        }
      }
    }
  }

  [[gnu::always_inline]] static std::vector<Sample> find_extrema(const Octave& octave) {
    const int stride = octave[0].stride();
    std::vector<Sample> found;
    Plane recent(stride + kLanes, 3 * kDifferences);
    std::fill_n(recent.row(0), recent.stride() * recent.height(), 0.0F);
    for (int y = kMargin - 1; y <= octave[0].height() - kMargin; ++y) {
      for (int step = 0; step < kDifferences; ++step) {
        const Floats* sharper = at(octave[step].row(y));
        const Floats* softer = at(octave[step + 1].row(y));
        auto* difference = reinterpret_cast<Floats*>(recent.row((3 * step) + (y % 3)));
        for (int i = 0; i < stride / kLanes; ++i) {
          difference[i] = softer[i] - sharper[i];
        }
      }
      if (y > kMargin) {
        add_extrema_of_row(recent, y - 1, octave[0].width(), found);
      }
    }
    return found;
  }
};

Plane blur_portable(const Plane& plane, std::span<const float> weights) { return Loops<4>::blur(plane, weights); }
std::vector<Sample> find_extrema_portable(const Octave& octave) { return Loops<4>::find_extrema(octave); }

#ifdef __x86_64__

MOSAIC_AVX2 Plane blur_avx2(const Plane& plane, std::span<const float> weights) {
  return Loops<8>::blur(plane, weights);
}
MOSAIC_AVX2 std::vector<Sample> find_extrema_avx2(const Octave& octave) { return Loops<8>::find_extrema(octave); }

MOSAIC_AVX512 Plane blur_avx512(const Plane& plane, std::span<const float> weights) {
  return Loops<16>::blur(plane, weights);
}
MOSAIC_AVX512 std::vector<Sample> find_extrema_avx512(const Octave& octave) { return Loops<16>::find_extrema(octave); }

#endif

}  // namespace

std::span<const Kernels> supported_kernels() {
  static const std::vector<Kernels> kSupported = [] {
    std::vector<Kernels> kernels;
#ifdef __x86_64__
    if (vision::has_avx512()) {
      kernels.push_back({"avx512", blur_avx512, find_extrema_avx512});
    }
    if (vision::has_avx2()) {
      kernels.push_back({"avx2", blur_avx2, find_extrema_avx2});
    }
#endif
    kernels.push_back({"portable", blur_portable, find_extrema_portable});
    return kernels;
  }();
  return kSupported;
}

}  // namespace mosaic::extractor::sift
