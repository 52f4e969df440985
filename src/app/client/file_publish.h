// One file's publish: each of its pages is an image under the one name.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "app/client/batch.h"
#include "app/client/file_listings.h"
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

// What the files of one command share.
struct PublishRun {
  const PublishOptions& options;
  // A sync does not bring back what was removed.
  const bool is_sync;
  PublishedFiles& published;
  FolderSurvey survey;
  // Whose features are kept from the first pass for the second.
  std::atomic<size_t> pages_in_hand = 0;
};

// What a file keeps between the passes of a batch.
struct FileProgress {
  FileContents contents;
  // Null until the file has been saved.
  Json result;
  // Listings of the file's name whose images another file now holds.
  std::vector<Json> vacated;
};

// A sync has three passes, so that no picture loses its old name or its texts before it has its new one:
//  1. Every file is surveyed. One that has nothing to do with other images or names is published.
//  2. The other files are published.
//  3. The pictures that have moved lose their old names.
// Returns the file's result for the batch, or null if it needs the next pass. A dry run takes the same steps, up to the
// requests that write. Throws Rejected.
Json publish_file(BatchWorker& worker, const InputFile& file, const LabelChange& label, NameSource name_source,
                  PublishRun& run, std::unique_ptr<FileProgress>& progress);

}  // namespace mosaic::app::client
