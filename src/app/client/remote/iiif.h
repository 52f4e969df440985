// The IIIF Presentation API, versions 2 and 3.
#pragma once

#include <set>

#include "app/client/manifest.h"
#include "app/client/remote/download.h"

namespace mosaic::app::client {

struct IiifPictures {
  // One for each picture, with its URL as the file.
  std::vector<ManifestRow> rows;
  // Those of their URLs that are no trusted links.
  std::set<std::string> untrusted;
  // Each names a document or a canvas that could not be read.
  std::vector<std::string> problems;
};

// Of a manifest, or of all those in a collection.
IiifPictures read_iiif(const Link& link);

}  // namespace mosaic::app::client
