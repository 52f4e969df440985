#pragma once

#include "runtime/runtime.h"

namespace mosaic::simulated {

// SplitMix64: the same numbers from the same seed on every machine.
class SeededRandom final : public Random {
 public:
  explicit SeededRandom(uint64_t seed) : state_(seed) {}

  uint64_t operator()() override {
    uint64_t mixed = state_ += 0x9e3779b97f4a7c15;
    mixed = (mixed ^ (mixed >> 30)) * 0xbf58476d1ce4e5b9;
    mixed = (mixed ^ (mixed >> 27)) * 0x94d049bb133111eb;
    return mixed ^ (mixed >> 31);
  }

  bool chance(double probability) {
    return probability > 0 && static_cast<double>((*this)() >> 11) * 0x1p-53 < probability;
  }

  // From `least` to `most`, both included.
  Duration between(Duration least, Duration most) { return least + Duration(below((most - least).count() + 1)); }

 private:
  uint64_t state_;
};

}  // namespace mosaic::simulated
