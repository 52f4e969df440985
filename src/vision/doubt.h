// Weighs the signs of a comparison.
#pragma once

#include "vision/differences.h"

namespace mosaic::vision {

// Above zero if the pictures are two and not one, and the higher the surer.
float doubt_from(const Signs& signs);

}  // namespace mosaic::vision
