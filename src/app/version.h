#pragma once

#include <string_view>

namespace mosaic::app {

// The release and a digest of the sources, such as 0.4.0+3fa9c1d2e4b7.
std::string_view exact_version();

}  // namespace mosaic::app
