// `mosaic copies`: searches by each image of the user's catalogue.
#pragma once

#include "app/client/image_commands.h"

namespace mosaic::app::client::copies {

struct Options {
  bool only_mine = false;
  bool only_others = false;
  bool only_new = false;
  bool csv = false;
  // A full network serves searches first, so more would hold up its publishes for as long as the report takes.
  unsigned jobs = 4;
};

void report_copies(const PeerOptions& peer, const Options& options);

}  // namespace mosaic::app::client::copies
