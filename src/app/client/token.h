#pragma once

#include <cstdlib>
#include <string>

#include "app/peer/secret_files.h"

namespace mosaic::app {

// MOSAIC_TOKEN if it is set, or else the token that a peer started by hand has left. Empty if there is neither.
inline std::string users_token() {
  const char* given = std::getenv("MOSAIC_TOKEN");
  return given != nullptr ? given : read_secret(default_token_file()).value_or("");
}

}  // namespace mosaic::app
