// All that a plan knows of what pictures look like.
#pragma once

#include <functional>
#include <vector>

#include "search/image_id.h"

namespace mosaic::app::client::sync {

struct Resemblance {
  bool is_alike = false;
  // Some features are exactly the same. Damage leaves such, and a rescan does not.
  bool shares_features = false;
  // One of the two is bare descriptors.
  bool has_no_look = false;
};

class Likeness {
 public:
  // The candidates that may look like this image.
  using Finder = std::function<std::vector<search::ImageId>(search::ImageId)>;

  virtual ~Likeness() = default;

  virtual Resemblance compare(search::ImageId page, search::ImageId other) = 0;
  // It costs in proportion to the candidates, and each use of it little.
  virtual Finder finder_among(const std::vector<search::ImageId>& candidates) = 0;
};

}  // namespace mosaic::app::client::sync
