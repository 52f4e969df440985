// From a grey picture to the SIFT features most likely to be found again in an edited copy.
#pragma once

#include <cstddef>
#include <opencv2/core/mat.hpp>

#include "vision/features.h"

namespace mosaic::extractor {

inline constexpr size_t kWantedFeatures = 300;

// Call once, before the rest: by default OpenCV's results depend on the processor.
void start_sift();

// At most kWantedFeatures descriptors in mirror-canonical form, with their keypoints, the best first.
vision::Features describe(const cv::Mat& grey);

}  // namespace mosaic::extractor
