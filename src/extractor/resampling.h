#pragma once

#include <vector>

namespace mosaic::extractor {

// How a picture's length changes along one axis: first the means of `box` pixels, then a weighted sum of `taps` means.
// Beyond its ends, the first and the last are repeated.
struct Resampling {
  struct Place {
    // The mean at the first tap.
    int first = 0;
    // Where its weights start.
    int weights = 0;
  };

  // The box of a reduction, which decides the tiles of the other axis.
  static int box_for(int length, double factor);
  // By Lanczos' filter of three lobes. Places are computed anew at every `tile`, and added up in between.
  static Resampling reduction(int length, double factor, int tile);
  // By Catmull and Rom's cubic.
  static Resampling enlargement(int length, double scale, int tile);

  int size() const { return static_cast<int>(places.size()); }

  int box = 1;
  int means = 0;
  int taps = 0;
  std::vector<double> weights;
  // One for each pixel of the result.
  std::vector<Place> places;
};

}  // namespace mosaic::extractor
