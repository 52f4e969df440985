#pragma once

#include "dht/release.h"

namespace mosaic::app {

// It has a file to itself, so that tests can link a later release in its place.
dht::Release this_release();

}  // namespace mosaic::app
