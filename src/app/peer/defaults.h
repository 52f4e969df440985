#pragma once

#include <string_view>

namespace mosaic::app {

inline constexpr std::string_view kDefaultListenAddress = "127.0.0.1:7100";
inline constexpr std::string_view kDefaultHttpAddress = "127.0.0.1:7101";

}  // namespace mosaic::app
