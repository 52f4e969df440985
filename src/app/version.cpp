#include "app/version.h"

namespace mosaic::app {

std::string_view exact_version() {
  return MOSAIC_VERSION "+"
// Written by cmake/targets/version.cmake.
#include "source_digest.inc"
      ;
}

}  // namespace mosaic::app
