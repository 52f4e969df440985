#include "vision/mirror.h"

#include <algorithm>

namespace mosaic::vision {
namespace {

// SIFT is 4 x 4 cells of 8 gradient directions. Rows run along the keypoint's direction, which is direction 0.
constexpr size_t kSide = 4;
constexpr size_t kDirections = 8;

}  // namespace

Descriptor mirror(const Descriptor& descriptor) {
  Descriptor mirrored;
  for (size_t row = 0; row < kSide; ++row) {
    for (size_t column = 0; column < kSide; ++column) {
      const size_t from = ((row * kSide) + column) * kDirections;
      const size_t to = (((kSide - 1 - row) * kSide) + column) * kDirections;
      for (size_t direction = 0; direction < kDirections; ++direction) {
        mirrored[to + ((kDirections - direction) % kDirections)] = descriptor[from + direction];
      }
    }
  }
  return mirrored;
}

// Every gradient and the keypoint's direction turn by half. So the directions stay, and the cells change places.
Descriptor negative(const Descriptor& descriptor) {
  Descriptor turned;
  for (size_t cell = 0; cell < kDimensions; cell += kDirections) {
    std::copy_n(&descriptor[cell], kDirections, &turned[kDimensions - kDirections - cell]);
  }
  return turned;
}

int handedness(const Descriptor& descriptor) {
  int sum = 0;
  for (size_t cell = 0; cell < kDimensions; cell += kDirections) {
    for (size_t direction = 1; direction < kDirections / 2; ++direction) {
      sum += descriptor[cell + direction] - descriptor[cell + kDirections - direction];
    }
  }
  return sum;
}

Descriptor mirror_canonical(const Descriptor& descriptor) {
  const int hand = handedness(descriptor);
  if (hand == 0) {
    return std::max(descriptor, mirror(descriptor));
  }
  return hand > 0 ? descriptor : mirror(descriptor);
}

}  // namespace mosaic::vision
