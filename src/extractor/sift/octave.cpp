#include "extractor/sift/octave.h"

#include "extractor/vectors.h"

namespace mosaic::extractor::sift {
namespace {

constexpr int kDifferences = kSteps + 2;

template <int kLanes>
class ExtremaOfRow {
 public:
  MOSAIC_KERNEL ExtremaOfRow(const Octave& octave, int y) : stride_(octave[0].stride()) {
#pragma unroll
    for (size_t step = 0; step < octave.size(); ++step) {
      rows_[step] = octave[step].row(y);
    }
  }

  // The samples that may be extrema, kLanes bits for each step. Neighbours beyond the vector's ends are left out.
  MOSAIC_KERNEL uint64_t suspects_at(int x) const {
    Bounds columns[kDifferences];
#pragma unroll
    for (int step = 0; step < kDifferences; ++step) {
      columns[step] = column_at(step, x);
    }
    uint64_t suspects = 0;
#pragma unroll
    for (int step = 1; step <= kSteps; ++step) {
      const auto [high, low] = columns[step - 1].with(columns[step]).with(columns[step + 1]);
      const Floats value = difference_at(step, x);
      const Floats bound = value > 0 ? higher(high, higher(left_of(high), right_of(high)))
                                     : lower(low, lower(left_of(low), right_of(low)));
      suspects |= uint64_t{bits_of<kLanes>((value == bound) & (value != 0))} << ((step - 1) * kLanes);
    }
    return suspects;
  }

  MOSAIC_KERNEL uint32_t extrema_at(int step, int x) const {
    const Bounds own = square_at(step, x);
    const Bounds all = own.with(square_at(step - 1, x)).with(square_at(step + 1, x));
    const Floats value = difference_at(step, x);
    return bits_of<kLanes>((((value > 0) & (value == all.high)) | ((value < 0) & (value == all.low))) &
                           (own.low < own.high));
  }

 private:
  using Floats = Vector<float, kLanes>;

  struct Bounds {
    MOSAIC_KERNEL Bounds with(const Bounds& other) const { return {higher(high, other.high), lower(low, other.low)}; }

    Floats high;
    Floats low;
  };

  static constexpr int left(int lane) { return lane > 0 ? lane - 1 : lane; }
  static constexpr int right(int lane) { return lane + 1 < kLanes ? lane + 1 : lane; }
  MOSAIC_KERNEL static Floats left_of(Floats values) { return shuffled<left>(values, values); }
  MOSAIC_KERNEL static Floats right_of(Floats values) { return shuffled<right>(values, values); }

  MOSAIC_KERNEL Floats difference_at(int step, ptrdiff_t at) const {
    return load<kLanes>(rows_[step + 1] + at) - load<kLanes>(rows_[step] + at);
  }

  MOSAIC_KERNEL Bounds column_at(int step, int x) const {
    const Floats above = difference_at(step, x - stride_);
    const Floats here = difference_at(step, x);
    const Floats below = difference_at(step, x + stride_);
    return {higher(higher(above, here), below), lower(lower(above, here), below)};
  }

  MOSAIC_KERNEL Bounds square_at(int step, int x) const {
    return column_at(step, x - 1).with(column_at(step, x)).with(column_at(step, x + 1));
  }

  const float* rows_[kDifferences + 1];
  ptrdiff_t stride_;
};

}  // namespace

void add_extrema_of_row(const Octave& octave, int y, std::vector<Sample>& found) {
  with_vectors([&]<int kLanes>() MOSAIC_KERNEL {
    const ExtremaOfRow<kLanes> row(octave, y);
    const int end = octave[0].width() - kMargin;
    for (int first = 0; first < end; first += kLanes) {
      uint64_t suspects = row.suspects_at(first);
      for (int step = 1; suspects != 0; ++step, suspects >>= kLanes) {
        const bool is_suspect = suspects % (1 << kLanes) != 0;
        for (uint32_t lanes = is_suspect ? row.extrema_at(step, first) : 0; lanes != 0; lanes &= lanes - 1) {
          if (const int x = first + std::countr_zero(lanes); x >= kMargin && x < end) {
            found.push_back({x, y, step});
          }
        }
      }
    }
  });
}

}  // namespace mosaic::extractor::sift
