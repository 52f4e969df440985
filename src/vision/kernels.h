// The inner loops on codes, once for each instruction set. All of them give the same results, bit for bit.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "vision/code.h"

namespace mosaic::vision {

struct Kernels {
  std::string_view name;
  Code (*encode)(const Descriptor& descriptor);
  uint32_t (*distance)(const Code& a, const Code& b);
  void (*distances)(const Code& code, const Code* others, size_t count, uint16_t* out);
};

// Those that this processor can run, fastest first. The last is portable.
std::vector<Kernels> supported_kernels();

}  // namespace mosaic::vision
