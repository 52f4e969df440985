// Says that a query lacks views which it should have, so that its answer is partial. The mark is itself a view, of one
// descriptor of zeros, by which a peer that does not know it finds nothing.
#pragma once

#include <algorithm>

#include "vision/features.h"

namespace mosaic::vision {

inline void mark_missing_views(Features& query) {
  query.views.resize(std::min(query.views.size(), kMaxViews - 1));
  query.views.push_back({.kind = View::Kind::part, .features = {.descriptors = {Descriptor{}}}});
}

// If so, the last view is the mark.
inline bool has_missing_views(const Features& query) {
  return !query.views.empty() && query.views.back().features.descriptors == std::vector{Descriptor{}};
}

}  // namespace mosaic::vision
