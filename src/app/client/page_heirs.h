// Which page of a changed document takes the place of which earlier image, and so gets its texts.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "app/client/peer_client.h"
#include "app/client/published_files.h"
#include "vision/features.h"

namespace mosaic::app::client {

// An image that the file held before, or that has a name which the user chose for the file.
struct EarlierImage {
  Json listing;
  bool is_thumbnail_withdrawn = false;
  bool was_once_removed = false;
  // Of all our listings of it, if its record has this one.
  std::set<std::string> names;
  // The file as it was then, or null if that is not known.
  const PublishedFiles::State* state = nullptr;
  // The index of the page that takes its place.
  std::optional<size_t> heir;

  std::string id() const { return listing["id"]; }
};

// Gives each image that has no heir the page that is its best copy, or else the page in its position, if no page has
// been added, dropped or moved. Some may stay without.
void find_heirs(PeerClient& peer, std::span<const vision::Features> pages, std::span<EarlierImage> earlier);

}  // namespace mosaic::app::client
