#pragma once

#include <map>
#include <string>

#include "search/image_id.h"
#include "search/publisher_key.h"

namespace mosaic::search {

// What the stewards have taken down, each with its reason. The listings stay stored, and coordinators leave them out.
struct Blocks {
  std::map<ImageId, std::string> images;
  std::map<PublisherId, std::string> publishers;

  bool hide(ImageId image, const PublisherId& publisher) const {
    return images.contains(image) || publishers.contains(publisher);
  }
};

}  // namespace mosaic::search
