// A note promises a look and index entries, which lie in other ranges. A recovery may lose any of them, so each folder
// and manifest checks them once in each era.
#pragma once

#include "app/client/sync/scout.h"

namespace mosaic::app::client::sync {

// The network's era, unless all whole folders have been checked in it.
std::optional<uint64_t> unchecked_era(PeerClient& peer, const Selection& selection);

// Saves what the survey's notes promise and the network lacks. The era then counts as checked, unless a look has to
// wait for its file. REQUIRES: with an era, the survey has read the whole catalogue.
void mend_notes(const Selection& selection, Survey& survey, Scout& scout, Workers& workers,
                std::optional<uint64_t> era);

}  // namespace mosaic::app::client::sync
