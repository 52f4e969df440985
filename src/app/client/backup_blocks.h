// Keeps a restore from showing what the backup's network had blocked.
#pragma once

#include <filesystem>

#include "app/client/peer_client.h"
#include "search/blocks.h"

namespace mosaic::app::client {

search::Blocks blocks_in_force(PeerClient& peer);
// Those of any source, but for the subjects that this network's stewards have blocked or unblocked themselves.
search::Blocks undecided_blocks(PeerClient& peer, const std::vector<std::filesystem::path>& sources);
// Such as " --image ID --publisher KEY".
std::string as_options(const search::Blocks& blocks);

}  // namespace mosaic::app::client
