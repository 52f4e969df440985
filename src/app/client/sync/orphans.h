// Listings whose file or manifest row is gone, which a sync names and --delete ends.
#pragma once

#include "app/client/sync/selection.h"
#include "app/client/sync/survey.h"

namespace mosaic::app::client::sync {

// Throws CommandError if --delete is refused, or leaves some. REQUIRES: the plan has been carried out.
void settle_orphans(const Selection& selection, const Plan& plan, Survey& survey, Likeness& likeness,
                    const PublishOptions& options, Workers& workers, Batch& batch);

}  // namespace mosaic::app::client::sync
