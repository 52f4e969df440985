// Finds the pictures within a collage, a contact sheet or a page.
#pragma once

#include <opencv2/core/mat.hpp>
#include <vector>

#include "vision/region.h"

namespace mosaic::extractor {

// The upright rectangles that blank gutters or straight seams set apart, and that are shaped like pictures. An ordinary
// photograph is one such rectangle. `grey` has one byte a pixel.
std::vector<vision::Region> find_panels(const cv::Mat& grey);

}  // namespace mosaic::extractor
