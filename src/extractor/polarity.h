#pragma once

#include <opencv2/core/mat.hpp>

namespace mosaic::extractor {

// True for nine negatives in ten, and for one ordinary photograph in five. See journal/closer-look.md.
bool may_be_negative(const cv::Mat& rgba);

}  // namespace mosaic::extractor
