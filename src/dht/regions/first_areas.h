// How a founding's peers get their areas. Left to themselves, thousands that all begin in one would take minutes to
// sort themselves, and change their areas several times each. See journal/learned-regions.md.
#pragma once

#include "dht/context.h"

namespace mosaic::dht {

// For the founder. It groups a sample of the peers by distance, and has every peer without a common label join the
// nearest group. On one site the sample is all that it calls.
Task<> assign_first_areas(Context& context);

// Tells a founder which of some peers are far from this one.
class Pivot {
 public:
  explicit Pivot(Context& context);

 private:
  TaskScope answering_;
};

}  // namespace mosaic::dht
