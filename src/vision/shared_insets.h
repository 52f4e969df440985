// Which insets two pictures have at the same place.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "vision/placement.h"
#include "vision/spread.h"

namespace mosaic::vision {

struct PlacedInset {
  // In the stored picture.
  Box box;
  // From 0 to 1: its own clarity or its partner's in the other picture, whichever is less. Zero without a partner.
  float shared_clarity = 0;
  // How many insets that picture has.
  size_t in_other_picture = 0;
};

// Those of both pictures, without the whole pictures. None if either's are unknown. None either if `placement` turns
// or tilts the query, since only upright insets are found, and a missing partner would then mean nothing.
std::vector<PlacedInset> pair_up_insets(std::span<const Inset> query, std::span<const Inset> stored,
                                        const Placement& placement);

}  // namespace mosaic::vision
