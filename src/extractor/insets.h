// Finds the upright rectangles that straight seams set apart in a picture, such as a page's photographs or a label.
#pragma once

#include <opencv2/core/mat.hpp>
#include <vector>

#include "vision/features.h"

namespace mosaic::extractor {

// The whole picture, and then the clearest. They may overlap.
std::vector<vision::Inset> find_insets(const cv::Mat& grey);

}  // namespace mosaic::extractor
