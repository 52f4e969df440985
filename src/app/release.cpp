#include "app/release.h"

#include "app/version.h"

namespace mosaic::app {

dht::Release this_release() { return {.name = std::string(exact_version())}; }

}  // namespace mosaic::app
