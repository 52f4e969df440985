// Which files make up the store. The last manifest in the logs counts.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "dht/key.h"
#include "storage/store_files.h"

namespace mosaic::storage {

// Value files with lower numbers may still list entries in the range, which no longer count.
struct [[gnu::packed]] DroppedRange {
  dht::Key first{};
  dht::Key last{};
  FileNumber before_file = 0;
};

struct [[gnu::packed]] ScrubProgress {
  // When the pass begins or began, in seconds of the calendar. Zero if none has been planned.
  int64_t due_at = 0;
  // The pass has read the files below this one.
  FileNumber next_file = 0;
};

struct Manifest {
  struct SegmentPlace {
    FileNumber file = 0;
    uint32_t end = 0;
  };

  // The entries of earlier logs are all in the files below.
  FileNumber first_log = 0;
  std::vector<SegmentPlace> segments;
  // In order of number.
  std::vector<FileNumber> value_files;
  std::vector<DroppedRange> dropped;
  ScrubProgress scrub;

  static Manifest parse(std::string_view bytes);
  std::string bytes() const;
};

}  // namespace mosaic::storage
