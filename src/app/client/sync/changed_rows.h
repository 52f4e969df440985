// Rows that are as they were, and yet have come to stand for another picture.
#pragma once

#include "app/client/sync/selection.h"
#include "app/client/sync/survey.h"

namespace mosaic::app::client::sync {

// Throws Rejected if the file would be published only because of that. REQUIRES: its pages.
void require_row_to_mean_file(const Selection& selection, size_t position, const Run& run, Survey& survey,
                              PeerClient& peer);

}  // namespace mosaic::app::client::sync
