// One document of the IIIF Presentation API, version 2 or 3.
#pragma once

#include "app/client/manifest.h"
#include "app/client/peer_client.h"

namespace mosaic::app::client {

struct IiifDocument {
  // One for each picture on each canvas, with its URL as the file.
  std::vector<ManifestRow> rows;
  // The URLs of a collection's members and pages.
  std::vector<std::string> parts;
  // Those of `parts` that continue its own list of members.
  std::vector<std::string> pages;
  // The ids on that list. One that has none is empty.
  std::vector<std::string> members;
  // How many it says that there are, from here on.
  size_t total = 0;
  bool is_manifest = false;
  // Whatever may stand for a picture that is not among the rows or in the parts.
  std::vector<std::string> problems;

  static IiifDocument of(const Json& json, std::string_view url);
};

}  // namespace mosaic::app::client
