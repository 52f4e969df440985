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
  uint16_t distance = 0;
  // 1 for equal codes. It falls to 0 as the pair gets as far apart as either is from its second nearest.
  float weight = 0;
};

// In the order of the query. Unrelated photographs give weights that add up to about 1.
// REQUIRES: at most kMaxDescriptors codes on each side.
std::vector<CodeMatch> match_codes(std::span<const Code> query, std::span<const Code> stored);

// Whether the images have as many codes, at least two, and all but one at most are equal, in any order.
bool are_twins(std::span<const Code> query, std::span<const Code> stored);

// How far the best matched codes of the query typically are from its other codes: a mean of squared distances by
// weight. It is about 650 in a photograph, and 370 in lettering, whose shapes repeat.
// REQUIRES: the query has two codes, and some match has a weight.
float uniqueness(std::span<const Code> query, std::span<const CodeMatch> matches);

}  // namespace mosaic::vision
