// What a record's first holder checks before it stores an entry, and what it tells the writer.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "search/records/layout.h"
#include "storage/disk_store.h"

namespace mosaic::search {

struct Objection {
  enum class Kind : char {
    // A clean-up has claimed the version, and may be deleting postings at a higher one. Take a new version.
    below_fence = 'f',
    // The image is already published with keypoints, which a publish of bare descriptors would erase. Send them too.
    has_keypoints = 'k',
    too_many_listings = 'm',
    bad_signature = 's',
  };

  Kind kind{};
  // With `has_keypoints`.
  layout::Summary summary;
  std::vector<vision::Keypoint> keypoints;

  static Objection parse(std::string_view reason);
  std::string reason() const;
};

// Nothing for an entry that may be stored, or that is not part of a record.
std::optional<Objection> object_to(storage::DiskStore& store, const dht::Entry& entry);

}  // namespace mosaic::search
