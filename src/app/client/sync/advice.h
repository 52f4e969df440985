// What a doubt means, and the commands that settle it.
#pragma once

#include "app/client/sync/selection.h"

namespace mosaic::app::client::sync {

// A command that removes just this listing.
std::string command_to_remove(ImageId image, const std::string& name, const PeerOptions& peer);

// The "message" of a file that fails, and the same commands as its "advice".
Json explain(std::span<const Doubt> doubts, const Selection& selection, size_t position, const PublishOptions& options,
             const PeerOptions& peer);
// A few words on why the doubt keeps a listing.
std::string reason_for(const Doubt& doubt);

}  // namespace mosaic::app::client::sync
