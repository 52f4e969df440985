// Turns the program into the release that is MOSAIC_LEVELS_AHEAD levels ahead of these sources.
#include <fmt/core.h>

#include <cstdlib>

#include "app/release.h"
#include "runtime/check.h"

namespace mosaic::app {

dht::Release this_release() {
  const char* ahead = std::getenv("MOSAIC_LEVELS_AHEAD");
  check(ahead != nullptr, "MOSAIC_LEVELS_AHEAD is set");
  const int highest = dht::Release().highest + std::stoi(ahead);
  return {fmt::format("99.{}.0", ahead), static_cast<dht::Level>(highest - 1), static_cast<dht::Level>(highest)};
}

}  // namespace mosaic::app
