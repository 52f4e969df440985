#include "vision/code.h"

#include "runtime/check.h"
#include "vision/kernels.h"

namespace mosaic::vision {
namespace {

const Kernels& fastest() {
  static const Kernels kFastest = supported_kernels().front();
  return kFastest;
}

}  // namespace

Code encode(const Descriptor& descriptor) { return fastest().encode(descriptor); }

uint32_t distance(const Code& a, const Code& b) { return fastest().distance(a, b); }

void distances(const Code& code, std::span<const Code> others, std::span<uint16_t> out) {
  check(out.size() >= others.size(), "there is room for every distance");
  fastest().distances(code, others.data(), others.size(), out.data());
}

}  // namespace mosaic::vision
