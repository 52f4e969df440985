#pragma once

#include <string>

#include "app/peer/secret_files.h"

namespace mosaic::app {

// MOSAIC_TOKEN if it is set, or else the token that a peer started by hand has left. That one is for peers on this
// machine alone, since any other could use it here. Empty if there is neither.
inline std::string users_token(bool for_this_machine) {
  if (const auto given = environment_value("MOSAIC_TOKEN")) {
    return *given;
  }
  return for_this_machine ? read_secret(default_token_file()).value_or("") : "";
}

}  // namespace mosaic::app
