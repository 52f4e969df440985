// Which page of a changed document takes the place of which earlier image, and so gets its texts.
#pragma once

#include <map>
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
  // Its record shows no other name of ours, not even a removed one.
  bool has_had_one_name = false;
  // Of all our listings of it, if its record has this one.
  std::set<std::string> names;
  // The file as it was then, or null if that is not known.
  const PublishedFiles::State* state = nullptr;
  // It has gone from this file to another of the sync.
  bool has_moved_on = false;
  // It has, or may have gone to a file that was not read. Then only a copy of it takes its place.
  bool may_have_moved_on = false;
  // The name of another file that it, or a page of this file, resembles where the two do not resemble each other.
  std::string confusable_with;
  // The index of the page that takes its place.
  std::optional<size_t> heir;

  std::string id() const { return listing["id"]; }
};

// What a page needs to be an image's heir.
enum class Proof : uint8_t {
  // A page that has no listing elsewhere may take the place in which it stands.
  position,
  // One that has must show that it is a rescan.
  copy,
  // One that has just come from there is a picture of its own, unless it is a copy of an image that no file holds.
  copy_of_what_is_gone,
};

// The ids and scores of its copies.
std::map<std::string, double> find_copies(PeerClient& peer, vision::Features page);
std::map<std::string, double> find_copies(PeerClient& peer, const EarlierImage& image);

// Gives each image that has no heir the page that is its best copy. `proofs` has one for each page.
void find_heirs_by_copy(PeerClient& peer, std::span<const vision::Features> pages, std::span<const Proof> proofs,
                        std::span<EarlierImage> earlier);
// Gives each that has none, and cannot have moved on, the page in its position, if no page has been added, dropped or
// moved.
void find_heirs_by_position(std::span<const search::ImageId> ids, std::span<const Proof> proofs,
                            std::span<EarlierImage> earlier);

}  // namespace mosaic::app::client
