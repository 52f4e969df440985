// One form for a descriptor and its mirror image, so that an index finds mirrored copies at no extra cost.
#pragma once

#include "vision/features.h"

namespace mosaic::vision {

// The descriptor of the same point in the mirrored picture.
Descriptor mirror(const Descriptor& descriptor);
// The same for the picture's negative.
Descriptor negative(const Descriptor& descriptor);
// How much more gradient points to one side of the keypoint's direction than to the other. Mirroring negates it.
int handedness(const Descriptor& descriptor);
// Whichever of the descriptor and its mirror image is right-handed. Noise turns over those with little handedness.
Descriptor mirror_canonical(const Descriptor& descriptor);

}  // namespace mosaic::vision
