#pragma once

#include <fmt/core.h>
#include <unistd.h>

#include <string_view>

namespace mosaic::app::client {

// Rewrites the last line of the terminal, if errors go to one.
inline void show_progress(std::string_view line) {
  if (isatty(STDERR_FILENO) != 0) {
    fmt::print(stderr, "\r\033[K{}", line);
  }
}

}  // namespace mosaic::app::client
