#pragma once

#include <string>
#include <vector>

#include "search/records/layout.h"
#include "storage/posting.h"

namespace mosaic::search {

// An image in the form in which it is stored. Its codes are in the order of the sorted descriptors, so a descriptor
// has the same ordinal whoever publishes it, in whatever order.
struct NewRecord {
  ImageId id;
  layout::Summary summary;
  Body body;
  index::Filing filing;
  std::string thumbnail;

  // REQUIRES: 1 to vision::kMaxDescriptors descriptors, with a keypoint each or none.
  static NewRecord of(vision::Features features);
  layout::Geometry geometry() const { return {summary, body.keypoints, body.insets}; }
  // The part of the record that its listings share.
  void add_to(dht::Batch& batch, dht::Version version) const;
};

// Whoever saves a publish's postings, its coordinator or another, derives them from the body of the same version.
std::vector<storage::PostingValue> postings_of(const Body& body);

}  // namespace mosaic::search
