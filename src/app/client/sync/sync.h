// One `mosaic publish`: it surveys the network, explores each file, carries out the plan, and says what came of it.
#pragma once

#include "app/client/sync/selection.h"

namespace mosaic::app::client::sync {

// A dry run takes the same steps, up to the requests that write.
void run_sync(Selection& selection, const PublishOptions& options, const PeerOptions& peer, Batch& batch);

}  // namespace mosaic::app::client::sync
