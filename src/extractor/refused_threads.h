// Libraries start threads of their own. When the system refuses one, they call the picture damaged or wait for ever,
// and none says why. So all threads of the extractor start through a `pthread_create` of ours, which counts the
// refusals.
#pragma once

#include <cstddef>

namespace mosaic::extractor {

// In this process so far. Always zero under a sanitizer, which needs that function for itself.
size_t refused_threads();

}  // namespace mosaic::extractor
