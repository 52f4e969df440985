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
// The same for a listing whose file is gone, and that --delete keeps. That page of the file at `position` may need
// `texts`.
Json explain_possible_rescan(const Entry& orphan, ImageId page, const Texts& texts, const Selection& selection,
                             size_t position, const PublishOptions& options, const PeerOptions& peer);
// `is_ours` says whether the command has had the listing too.
Json explain_other_claim(const Entry& orphan, bool is_ours, const PeerOptions& peer);
Json explain_missing_copy(const Entry& orphan, const PeerOptions& peer);

}  // namespace mosaic::app::client::sync
