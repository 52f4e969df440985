// How alike two images are, judged by their codes alone.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "vision/code.h"

namespace mosaic::vision {

// A query code and a stored code that are each other's nearest.
struct CodeMatch {
  uint16_t query = 0;
  // 1 for equal codes. It falls to 0 as the pair gets as far apart as either is from its second nearest.
  float weight = 0;
};

// In the order of the query. Unrelated photographs give weights that add up to about 1.
// REQUIRES: at most kMaxDescriptors codes on each side.
std::vector<CodeMatch> match_codes(std::span<const Code> query, std::span<const Code> stored);

}  // namespace mosaic::vision
