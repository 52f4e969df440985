// Pictures without pixels, for tests of the plans.
#pragma once

#include <algorithm>

#include "app/client/sync/holdings.h"
#include "app/client/sync/likeness.h"

namespace mosaic::app::client::sync {

struct Picture {
  uint32_t work = 0;
  uint32_t scan = 0;
  bool is_rotten = false;

  ImageId id() const { return {dht::Key{work}, uint64_t{scan} << 1 | (is_rotten ? 1 : 0)}; }
  static Picture of(ImageId id) {
    return {static_cast<uint32_t>(id.key), static_cast<uint32_t>(id.tail >> 1), (id.tail & 1) != 0};
  }

  // "A" is a work, and "A+" and "A++" are its rescans.
  std::string text() const { return static_cast<char>('A' + work - 1) + std::string(scan, '+'); }
  static std::optional<Picture> parse(std::string_view text) {
    if (text.empty() || text[0] < 'A' || text[0] > 'Z' || text.find_first_not_of('+', 1) != std::string_view::npos) {
      return std::nullopt;
    }
    return Picture{static_cast<uint32_t>(text[0] - 'A' + 1), static_cast<uint32_t>(text.size() - 1)};
  }
};

// It compares a page with each candidate.
class PlainLikeness : public Likeness {
 public:
  Finder finder_among(const std::vector<ImageId>& candidates) override {
    return [this, candidates](ImageId page) {
      std::vector<ImageId> found = candidates;
      std::erase_if(found, [&](ImageId other) { return !compare(page, other).is_alike; });
      return found;
    };
  }
};

}  // namespace mosaic::app::client::sync
