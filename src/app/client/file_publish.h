// One file's publish: each of its pages is an image under the one name.
#pragma once

#include "app/client/batch.h"
#include "app/client/image_commands.h"
#include "app/client/published_files.h"

namespace mosaic::app::client {

struct PublishContext {
  // A sync does not bring back what was removed.
  bool is_sync = false;
  // By a manifest, which may give it to unrelated works.
  bool has_chosen_name = false;
};

// Returns the file's result for the batch. A dry run takes the same steps, up to the requests that write. Throws
// Rejected.
Json publish_file(BatchWorker& worker, const InputFile& file, const LabelChange& label, const PublishOptions& options,
                  PublishedFiles& published, PublishContext context);

}  // namespace mosaic::app::client
