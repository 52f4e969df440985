#pragma once

#include <span>
#include <vector>

#include "extractor/sift/points.h"
#include "vision/features.h"

namespace mosaic::extractor::sift {

// One for each point. REQUIRES: the points were found in `space`, and that was made from `grey`.
std::vector<vision::Descriptor> describe_points(const cv::Mat& grey, const ScaleSpace& space,
                                                std::span<const Point> points);

}  // namespace mosaic::extractor::sift
