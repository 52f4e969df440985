// Listings whose file or manifest row is gone, which a sync names and --delete ends.
#pragma once

#include "app/client/sync/selection.h"
#include "app/client/sync/survey.h"

namespace mosaic::app::client::sync {

// Remembers the folders that lack over half of their files, before any newcomer is published that could outvote those.
void note_great_losses(PeerClient& peer, const Selection& selection, const Holdings& holdings, Survey& survey);

// Throws CommandError if --delete is refused, or leaves some. REQUIRES: the plan has been carried out.
void settle_orphans(Selection& selection, const Plan& plan, Survey& survey, Likeness& likeness,
                    const PublishOptions& options, Workers& workers, Batch& batch);

}  // namespace mosaic::app::client::sync
