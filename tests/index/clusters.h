// Codes for tests: clusters that centres can separate.
#pragma once

#include <algorithm>
#include <vector>

#include "runtime/runtime.h"
#include "vision/code.h"

namespace mosaic::index {

inline vision::Code random_code(Random& random) {
  vision::Code code;
  std::ranges::generate(code, [&random] { return static_cast<uint8_t>(random() & 0x77); });
  return code;
}

// Draws about a quarter of the dimensions afresh.
inline vision::Code code_near(vision::Code code, Random& random) {
  for (uint8_t& pair : code) {
    pair = random.below(4) == 0 ? static_cast<uint8_t>(random() & 0x77) : pair;
  }
  return code;
}

inline std::vector<vision::Code> random_codes(size_t count, Random& random) {
  std::vector<vision::Code> codes(count);
  std::ranges::generate(codes, [&random] { return random_code(random); });
  return codes;
}

inline std::vector<vision::Code> cluster(const vision::Code& centre, size_t count, Random& random) {
  std::vector<vision::Code> codes(count);
  std::ranges::generate(codes, [&] { return code_near(centre, random); });
  return codes;
}

}  // namespace mosaic::index
