// Weighs the signs of a comparison.
#pragma once

#include "vision/differences.h"

namespace mosaic::vision {

// Above zero if the pictures are two and not one, and the higher the surer.
float doubt_from(const Signs& signs);

// The same for the question whether one is a photograph of the other, from the signs after straightening.
float doubt_of_photograph(const Signs& signs);

}  // namespace mosaic::vision
