// The IIIF Presentation API, versions 2 and 3.
#pragma once

#include "app/client/manifest.h"

namespace mosaic::app::client {

struct IiifPictures {
  // One for each picture, with its URL as the file.
  std::vector<ManifestRow> rows;
  // Each names a document or a canvas that could not be read.
  std::vector<std::string> problems;
};

// Of a manifest, or of all those in a collection.
IiifPictures read_iiif(const std::string& url);

}  // namespace mosaic::app::client
