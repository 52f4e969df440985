#include "extractor/resize.h"

#include <algorithm>
#include <climits>
#include <cmath>
#include <vector>

#include "extractor/resampling.h"
#include "extractor/vectors.h"

namespace mosaic::extractor {
namespace {

// Rows are worked on as four values for each pixel, with room up to a multiple of this many.
constexpr int kBlock = 64;
// Independent sums, to fill the time that one addition takes.
constexpr int kAbreast = 4;
// The pixels in the widest vector.
constexpr int kMostTapsAtOnce = 4;

using Pixel = Vector<float, 4>;
using Line = std::vector<float>;

size_t room_for(int pixels) { return ((size_t{4} * pixels / kBlock) + 1) * kBlock; }

template <typename Floats>
MOSAIC_KERNEL inline Floats clipped(Floats values) {
  return lower(higher(values, Floats(0)), Floats(255));
}

// Opaque pictures have whole values and weights in 4096ths, so their sums are exact in floats.
class Opaque {
 public:
  using Sum = float;
  // Bytes keep the rows within a filter's reach in the cache.
  using Mean = uint8_t;
  static constexpr bool kAddsInAnyOrder = true;

  explicit Opaque(const Rows& rows) : rows_(rows), sums_(static_cast<size_t>(rows.width) * rows.bands) {}

  static Sum weight_of(double weight) { return static_cast<float>(std::trunc(weight * 4096) / 4096); }

  template <typename Floats>
  MOSAIC_KERNEL static Floats settled(Floats sums, bool clips) {
    // More than a cubic can undershoot.
    constexpr float kLift = 256;
    return as<float>(as<int>((clips ? clipped(sums) : sums) + (kLift + 0.5F))) - kLift;
  }

  MOSAIC_KERNEL static Pixel mean_of(Pixel sum, int count) {
    const int half = count / 2;
    return as<float>(as<int>((sum + static_cast<float>(half)) / static_cast<float>(count)));
  }

  MOSAIC_KERNEL void read_mean(int top, int box, auto* out) {
    if (box == 1) {
      spread(rows_.at(top), out);
      return;
    }
    uint16_t* __restrict sums = sums_.data();
    const size_t count = sums_.size();
    std::fill_n(sums, count, box / 2);
    for (int y = top; y < top + box; ++y) {
      const uint8_t* __restrict row = rows_.at(std::min(y, rows_.height - 1));
      for (size_t i = 0; i < count; ++i) {
        sums[i] += row[i];
      }
    }
    // Exact for boxes up to 256. The limit on pixels keeps them far below.
    const uint32_t reciprocal = ((1U << 24) + box - 1) / box;
    for (size_t i = 0; i < count; ++i) {
      sums[i] = (sums[i] * reciprocal) >> 24;
    }
    spread(sums, out);
  }

  MOSAIC_KERNEL void write(const float* __restrict line, int width, uint8_t* __restrict out) const {
    for (int i = 0; i < 4 * width; ++i) {
      out[i] = static_cast<int>(line[i]);
    }
    for (int x = rows_.has_alpha ? width : 0; x < width; ++x) {
      reinterpret_cast<uint32_t*>(out)[x] |= 0xFF000000;
    }
  }

 private:
  template <typename Value, typename Out>
  MOSAIC_KERNEL void spread(const Value* __restrict row, Out* __restrict out) const {
    const int width = rows_.width;
    if (rows_.bands == 4) {
      for (int i = 0; i < 4 * width; ++i) {
        out[i] = row[i];
      }
    } else if (rows_.bands == 3) {
      for (int x = 0; x < width - 1; ++x) {
        store(as<Out>(load<4>(row + (3 * x))), out + (4 * x));
      }
      std::copy_n(row + (3 * (width - 1)), 3, out + (4 * (width - 1)));
    } else {
      for (int x = 0; x < width; ++x) {
        store(Vector<Out, 4>(row[x]), out + (4 * x));
      }
    }
  }

  const Rows& rows_;
  std::vector<uint16_t> sums_;
};

// The colours of other pictures are multiplied by their alpha, and keep their fractions until the end.
class Translucent {
 public:
  using Sum = double;
  using Mean = float;
  static constexpr bool kAddsInAnyOrder = false;

  explicit Translucent(const Rows& rows) : rows_(rows), sums_(size_t{4} * rows.width) {
    for (int alpha = 0; alpha < 256; ++alpha) {
      const auto share = static_cast<float>(alpha / 255.0);
      factors_[alpha] = {share, share, share, 1};
    }
  }

  static Sum weight_of(double weight) { return weight; }
  MOSAIC_KERNEL static auto settled(auto sums, bool /*clips*/) { return as<float>(sums); }
  MOSAIC_KERNEL static Pixel mean_of(Vector<double, 4> sum, int count) { return as<float>(sum / count); }

  MOSAIC_KERNEL void read_mean(int top, int box, float* __restrict out) {
    double* __restrict sums = sums_.data();
    const size_t count = sums_.size();
    std::fill_n(sums, count, 0.0);
    for (int y = top; y < top + box; ++y) {
      const uint8_t* row = rows_.at(std::min(y, rows_.height - 1));
      for (size_t i = 0; i < count; i += 4) {
        store(load<4>(sums + i) + as<double>(as<float>(load<4>(row + i)) * factors_[row[i + 3]]), sums + i);
      }
    }
    for (size_t i = 0; i < count; ++i) {
      out[i] = static_cast<float>(sums[i] / box);
    }
  }

  MOSAIC_KERNEL static void write(const float* line, int width, uint8_t* out) {
    for (int i = 0; i < 4 * width; i += 4) {
      const double alpha = line[i + 3];
      const auto factor = static_cast<float>(std::abs(alpha) < 0.01 ? 0 : 255 / alpha);
      store(as<uint8_t>(as<int>(clipped(load<4>(line + i) * Pixel{factor, factor, factor, 1}))), out + i);
    }
  }

 private:
  const Rows& rows_;
  std::vector<double> sums_;
  Pixel factors_[256];
};

template <typename Kind>
std::vector<typename Kind::Sum> weights_of(const Resampling& axis) {
  std::vector<typename Kind::Sum> weights;
  std::ranges::transform(axis.weights, std::back_inserter(weights), Kind::weight_of);
  return weights;
}

// Adds up the pixels that lie side by side in a vector.
template <typename Value, int kLanes>
MOSAIC_KERNEL inline Vector<Value, 4> folded(Vector<Value, kLanes> pixels) {
  if constexpr (kLanes == 4) {
    return pixels;
  } else {
    return folded<Value, kLanes / 2>(pixels.lo + pixels.hi);
  }
}

// Resamples one row at a time along its length.
template <typename Kind>
class Across {
 public:
  Across(const Resampling& axis, int width)
      : axis_(axis),
        width_(width),
        line_(room_for(width + axis.box + (2 * axis.taps) + kBlock)),
        sums_(room_for(axis.size())) {
    const size_t padded_taps = (axis.taps + size_t{kMostTapsAtOnce} - 1) / kMostTapsAtOnce * kMostTapsAtOnce;
    const auto start_of = [&](size_t weight) {
      return 4 * ((weight / axis.taps * padded_taps) + (weight % axis.taps));
    };
    weights_.resize(start_of(axis.weights.size()));
    for (size_t i = 0; i < axis.weights.size(); ++i) {
      std::fill_n(&weights_[start_of(i)], 4, Kind::weight_of(axis.weights[i]));
    }
    for (int x = 0; x < axis.size() || x % kAbreast != 0; ++x) {
      const Resampling::Place place = axis.places[std::min(x, axis.size() - 1)];
      sources_.push_back({input() + (4 * place.first), &weights_[start_of(place.weights)]});
    }
  }
  Across(const Across&) = delete;
  Across& operator=(const Across&) = delete;

  // Where the caller puts the row.
  float* input() { return &line_[size_t{4} * axis_.taps]; }

  // `out` needs the room of a line.
  template <int kLanes>
  MOSAIC_KERNEL void resample(bool clips, float* __restrict out) {
    float* row = input();
    const int taps = axis_.taps;
    if (axis_.box > 1) {
      take_means(row);
    }
    repeat(row, taps, line_.data());
    repeat(row + (4 * (axis_.means - 1)), taps, row + (4 * axis_.means));
    constexpr int kAtOnce = Kind::kAddsInAnyOrder ? kLanes : 4;
    const Source* sources = sources_.data();
    typename Kind::Sum* all_sums = sums_.data();
    for (size_t x = 0, size = sources_.size(); x < size; x += kAbreast) {
      Vector<typename Kind::Sum, kAtOnce> sums[kAbreast] = {};
#pragma nounroll
      for (ptrdiff_t at = 0; at < ptrdiff_t{4} * taps; at += kAtOnce) {
#pragma unroll
        for (int i = 0; i < kAbreast; ++i) {
          const auto [pixels, weights] = sources[x + i];
          sums[i] += load<kAtOnce>(weights + at) * as<typename Kind::Sum>(load<kAtOnce>(pixels + at));
        }
      }
#pragma unroll
      for (int i = 0; i < kAbreast; ++i) {
        store(folded(sums[i]), all_sums + (4 * (x + i)));
      }
    }
    for (size_t i = 0, count = sums_.size(); i < count; i += kLanes) {
      store(Kind::settled(load<kLanes>(all_sums + i), clips), out + i);
    }
  }

 private:
  using Sums = Vector<typename Kind::Sum, 4>;

  // Of one pixel of the result.
  struct Source {
    const float* pixels;
    const typename Kind::Sum* weights;
  };

  MOSAIC_KERNEL static void repeat(const float* pixel, int times, float* out) {
    for (int i = 0; i < times; ++i) {
      store(load<4>(pixel), out + (4 * i));
    }
  }

  MOSAIC_KERNEL void take_means(float* row) const {
    const int box = axis_.box;
    repeat(row + (4 * (width_ - 1)), box, row + (4 * width_));
    for (int x = 0, means = axis_.means; x < means; ++x) {
      Sums sum = 0;
      for (int i = x * box; i < (x + 1) * box; ++i) {
        sum += as<typename Kind::Sum>(load<4>(row + (4 * i)));
      }
      store(Kind::mean_of(sum, box), row + (4 * x));
    }
  }

  const Resampling& axis_;
  int width_;
  // Each is there for each of a pixel's values, and zeros fill a filter's last vector.
  std::vector<typename Kind::Sum> weights_;
  Line line_;
  std::vector<typename Kind::Sum> sums_;
  std::vector<Source> sources_;
};

// Resamples the columns, and keeps only the rows that are within reach.
template <typename Kind, typename Value>
class Down {
 public:
  Down(const Resampling& axis, int width)
      : axis_(axis),
        weights_(weights_of<Kind>(axis)),
        recent_(axis.taps, std::vector<Value>(room_for(width))),
        in_reach_(axis.taps) {}

  // `make_row` is given a row's number and its place. `out` needs the room of a line.
  template <int kLanes>
  MOSAIC_KERNEL void resample(int y, const auto& make_row, float* __restrict out) {
    const int taps = axis_.taps;
    for (int tap = 0; tap < taps; ++tap) {
      const int number = std::clamp(axis_.places[y].first + tap, 0, axis_.means - 1);
      for (; made_ <= number; ++made_) {
        make_row(made_, recent_[made_ % taps].data());
      }
      in_reach_[tap] = recent_[number % taps].data();
    }
    const typename Kind::Sum* weights = &weights_[axis_.places[y].weights];
    for (size_t x = 0, count = recent_[0].size(); x < count; x += size_t{kAbreast} * kLanes) {
      Vector<typename Kind::Sum, kLanes> sums[kAbreast] = {};
      for (int tap = 0; tap < taps; ++tap) {
#pragma unroll
        for (int i = 0; i < kAbreast; ++i) {
          sums[i] += weights[tap] * as<typename Kind::Sum>(load<kLanes>(in_reach_[tap] + x + (i * kLanes)));
        }
      }
#pragma unroll
      for (int i = 0; i < kAbreast; ++i) {
        store(Kind::settled(sums[i], /*clips=*/true), out + x + (i * kLanes));
      }
    }
  }

 private:
  const Resampling& axis_;
  std::vector<typename Kind::Sum> weights_;
  // By their number modulo the taps.
  std::vector<std::vector<Value>> recent_;
  std::vector<const Value*> in_reach_;
  int made_ = 0;
};

// A reduction takes the columns first, and an enlargement the rows.
template <typename Kind, bool kEnlarges>
cv::Mat resampled(const Rows& rows, const Resampling& horizontal, const Resampling& vertical) {
  Kind source(rows);
  Across<Kind> across(horizontal, rows.width);
  Down<Kind, std::conditional_t<kEnlarges, float, typename Kind::Mean>> down(
      vertical, kEnlarges ? horizontal.size() : rows.width);
  Line line(room_for(horizontal.size()));
  cv::Mat rgba(vertical.size(), horizontal.size(), CV_8UC4);
  with_vectors([&]<int kLanes>() MOSAIC_KERNEL {
    const auto make_row = [&](int number, auto* out) MOSAIC_KERNEL {
      if constexpr (kEnlarges) {
        source.read_mean(number, 1, across.input());
        across.template resample<kLanes>(/*clips=*/false, out);
      } else {
        source.read_mean(number * vertical.box, vertical.box, out);
      }
    };
    for (int y = 0; y < rgba.rows; ++y) {
      down.template resample<kLanes>(y, make_row, kEnlarges ? line.data() : across.input());
      if (!kEnlarges) {
        across.template resample<kLanes>(/*clips=*/true, line.data());
      }
      source.write(line.data(), rgba.cols, rgba.ptr(y));
    }
  });
  return rgba;
}

}  // namespace

Rows Rows::of(const cv::Mat& pixels, bool has_alpha) {
  return {pixels.cols, pixels.rows, pixels.channels(), has_alpha, [&pixels](int y) { return pixels.ptr(y); }};
}

cv::Mat resized(const Rows& rows, int side) {
  // libvips' tiles.
  constexpr int kSmallTile = 128;
  constexpr int kStrip = 16;
  constexpr int kSequentialStrip = 10;
  const double factor = static_cast<double>(std::max(rows.width, rows.height)) / side;
  // A thin picture keeps one pixel.
  const double across = std::min<double>(factor, rows.width);
  const double down = std::min<double>(factor, rows.height);
  const bool is_translucent = rows.has_alpha && across != 1 && down != 1;
  if (factor < 1) {
    const auto resample = is_translucent ? resampled<Translucent, true> : resampled<Opaque, true>;
    return resample(rows, Resampling::enlargement(rows.width, 1 / factor, rows.have_small_tiles ? kSmallTile : INT_MAX),
                    Resampling::enlargement(rows.height, 1 / factor, 1));
  }
  const auto as_rounded = [](double exact) { return 1 / (1 / exact); };
  const bool has_small_tiles = rows.have_small_tiles || Resampling::box_for(rows.height, as_rounded(down)) > 1;
  const bool goes_by_rows = Resampling::box_for(rows.width, as_rounded(across)) > 1;
  const int strip =
      rows.are_sequential ? kSequentialStrip : (goes_by_rows ? 1 : (has_small_tiles ? kSmallTile : kStrip));
  const auto resample = is_translucent ? resampled<Translucent, false> : resampled<Opaque, false>;
  return resample(rows, Resampling::reduction(rows.width, as_rounded(across), has_small_tiles ? kSmallTile : INT_MAX),
                  Resampling::reduction(rows.height, as_rounded(down), strip));
}

}  // namespace mosaic::extractor
