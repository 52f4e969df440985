#pragma once

#include <functional>
#include <opencv2/core/types.hpp>
#include <vector>

#include "extractor/sift/plane.h"

namespace mosaic::extractor::sift {

// Sets the room around the pixels of a row as wide as the plane's, nearest to them as in a mirror.
void fill_border(const Plane& plane, float* row);

// Blurs along the rows and then down the columns. It makes rows only as they are asked for, so that the next blurring
// finds them in the cache.
class Blurring {
 public:
  // Gives a row with its border filled. It is asked for each once, in order.
  using Source = std::function<const float*(int y)>;

  static int radius_for(double deviation);

  // `blurred` has the source's size, and outlives this. It gets the rows in `kept`, and `lead` more above those can be
  // asked for. REQUIRES: the deviation is one of a scale space.
  Blurring(Source source, double deviation, Plane& blurred, cv::Range kept, int lead);

  // `y` never falls. A row that is not kept is valid until the next call.
  const float* row(int y);

 private:
  template <int kRadius>
  void make_batch();
  float* place_of(int y);

  Source source_;
  // From the middle outwards.
  std::vector<float> weights_;
  Plane& blurred_;
  // The source's rows within reach, blurred along their length, by their number modulo its height.
  Plane recent_;
  // For the rows of a batch that are not kept.
  Plane spare_;
  cv::Range kept_;
  int made_;
  int taken_;
};

}  // namespace mosaic::extractor::sift
