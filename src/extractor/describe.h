// From a picture to the SIFT features most likely to be found again in an edited copy.
#pragma once

#include <cstddef>
#include <opencv2/core/mat.hpp>
#include <optional>

#include "extractor/picture.h"
#include "vision/features.h"

namespace mosaic::extractor {

inline constexpr size_t kWantedFeatures = 300;

// Call it before the rest: by default OpenCV's results depend on the processor.
void start_sift();

// To full contrast, rounded as by cv::normalize on x86. On Arm that fuses two steps, and would give other ids.
void stretch(cv::Mat_<uint8_t> grey, double darkest, double lightest);

// On a white ground.
cv::Mat grey_of(const Picture& picture);

// At most kWantedFeatures descriptors in mirror-canonical form, with their keypoints, the best first. Nothing if
// the picture has too little detail.
std::optional<vision::Features> describe(const Picture& picture);

}  // namespace mosaic::extractor
