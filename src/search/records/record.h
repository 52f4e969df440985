// What the network knows of one image.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "dht/entry.h"
#include "index/postings/filing.h"
#include "search/image_id.h"
#include "search/publisher_key.h"
#include "vision/code.h"

namespace mosaic::search {

inline constexpr size_t kMaxListingNameBytes = 1024;
inline constexpr size_t kMaxTitleBytes = 2048;
inline constexpr size_t kMaxUrlBytes = 2048;
inline constexpr size_t kMaxRightsBytes = 1024;
// Over all the live listings of one image, so that its record always fits one message.
inline constexpr size_t kMaxListingBytesPerImage = size_t{96} * 1024;

// What a publisher says about an image. Any part may be empty.
struct Label {
  std::string name;
  std::string title;
  std::string url;
  std::string rights;
  // A thumbnail that a publish brings is dropped.
  bool thumbnail_withdrawn = false;

  bool operator==(const Label&) const = default;
};

// What a publish or an edit says of the listing of that name. A part that is left out keeps its value.
struct ListingEdit {
  std::string name;
  std::optional<std::string> title;
  std::optional<std::string> url;
  std::optional<std::string> rights;
  std::optional<bool> withdraws_thumbnail = std::nullopt;

  Label applied_to(const Label& before) const {
    return {name, title.value_or(before.title), url.value_or(before.url), rights.value_or(before.rights),
            withdraws_thumbnail.value_or(before.thumbnail_withdrawn)};
  }
};

// A publisher has at most one listing of an image under each name.
struct Listing {
  PublisherId publisher{};
  Label label;
};

// Index i is the descriptor with ordinal i in the postings.
struct Body {
  std::vector<vision::Code> codes;
  // One for each code, or none.
  std::vector<vision::Keypoint> keypoints;
  // As in vision::Features.
  std::vector<vision::Inset> insets;
};

// Unless `live`, only `cleaned_at` and `ended_slots` mean anything.
struct Record {
  ImageId id;
  std::vector<Listing> listings;
  uint32_t descriptor_count = 0;
  // In pixels. Zero if unknown.
  uint32_t width = 0;
  uint32_t height = 0;
  bool has_keypoints = false;
  // Set once a removed image has been cleaned up: any posting of it that turns up may be deleted at this version.
  dht::Version cleaned_at = dht::Version::none;

  // Empty unless asked for.
  Body body;
  index::Filing filing;
  std::string thumbnail;
  // The bytes of the layout::Slot of listings that are no longer live, but may still be in their catalogues.
  std::vector<std::string> ended_slots;

  bool live() const { return !listings.empty(); }
};

}  // namespace mosaic::search
