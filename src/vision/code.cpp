#include "vision/code.h"

#include "runtime/check.h"
#include "vision/kernels.h"

namespace mosaic::vision {

Code encode(const Descriptor& descriptor) { return fastest_kernels().encode(descriptor); }

uint32_t distance(const Code& a, const Code& b) { return fastest_kernels().distance(a, b); }

void distances(const Code& code, std::span<const Code> others, std::span<uint16_t> out) {
  check(out.size() >= others.size(), "there is room for every distance");
  fastest_kernels().distances(code, others.data(), others.size(), out.data());
}

}  // namespace mosaic::vision
