#pragma once

#include <functional>
#include <vector>

#include "extractor/sift/plane.h"

namespace mosaic::extractor::sift {

// Sets the room around the row's pixels, nearest to them as in a mirror.
void fill_border(Plane& plane, int y);

// Blurs along the rows and then down the columns. It makes rows only as they are asked for, so that the next blurring
// finds them in the cache.
class Blurring {
 public:
  // Gives a row with its border filled. It is asked for each once, in order.
  using Source = std::function<const float*(int y)>;

  // `blurred` has the source's size, and outlives this. REQUIRES: the deviation is one of a scale space.
  Blurring(Source source, double deviation, Plane& blurred);

  // Makes that row, and all above it.
  const float* row(int y);

 private:
  template <int kRadius>
  void make_batch();

  Source source_;
  // From the middle outwards.
  std::vector<float> weights_;
  Plane& blurred_;
  // The source's rows within reach, blurred along their length, by their number modulo its height.
  Plane recent_;
  // For the rows of a batch that lie below the plane.
  Plane spare_;
  int taken_ = 0;
  int made_ = 0;
};

}  // namespace mosaic::extractor::sift
