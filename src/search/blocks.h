#pragma once

#include <map>
#include <string>

#include "search/records/record.h"

namespace mosaic::search {

// What the stewards have taken down, each with its reason. The listings stay stored, and coordinators leave them out.
struct Blocks {
  std::map<ImageId, std::string> images;
  std::map<PublisherId, std::string> publishers;

  bool hide(ImageId image, const PublisherId& publisher) const {
    return images.contains(image) || publishers.contains(publisher);
  }
  // Takes out the blocked listings. Of a crowded image, others may follow even if none is left.
  void apply_to(Record& record) const {
    if (images.contains(record.id)) {
      record = {};
    }
    std::erase_if(record.listings, [this](const Listing& listing) { return publishers.contains(listing.publisher); });
  }
};

}  // namespace mosaic::search
