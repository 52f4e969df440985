#pragma once

#include "runtime/runtime.h"

namespace mosaic {

inline Runtime on_network(const Runtime& runtime, Network& network) {
  return {runtime.clock, runtime.random, network, runtime.disk, runtime.workers, runtime.spare_cores, runtime.log};
}

}  // namespace mosaic
