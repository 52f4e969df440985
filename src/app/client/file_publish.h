// One file's publish: each of its pages is an image under the one name.
#pragma once

#include "app/client/batch.h"
#include "app/client/image_commands.h"
#include "app/client/published_files.h"

namespace mosaic::app::client {

enum class NameSource : uint8_t {
  // Files in different folders may have one name.
  file,
  option,
  // A manifest may give one name to unrelated works.
  listing_name_column,
  // This one may not be meant for listings at all, and hold kinds of object.
  name_column,
};

struct PublishContext {
  // A sync does not bring back what was removed.
  bool is_sync = false;
  NameSource name_source = NameSource::file;
};

// Returns the file's result for the batch. A dry run takes the same steps, up to the requests that write. Throws
// Rejected.
Json publish_file(BatchWorker& worker, const InputFile& file, const LabelChange& label, const PublishOptions& options,
                  PublishedFiles& published, PublishContext context);

}  // namespace mosaic::app::client
