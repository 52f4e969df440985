// An earlier version moved no texts with a picture, so they may lie under any name that it has had.
#pragma once

#include "app/client/folder_survey.h"
#include "app/client/peer_client.h"
#include "app/client/published_files.h"

namespace mosaic::app::client {

// Whether the listing may be all that has one of the texts of a picture which has gone to another name. Of the
// listings for which this is false, any number may end at once. Throws Rejected.
bool has_stranded_texts(PeerClient& peer, const PublishedFiles& published, const FolderSurvey& survey,
                        const Json& listing);

}  // namespace mosaic::app::client
