#pragma once

#include <libde265/de265.h>

#include <memory>
#include <vector>

#include "extractor/formats/heif_items.h"

namespace mosaic::extractor {

// One decoding of a coded item by libde265.
class HevcDecoding {
 public:
  struct Options {
    // With none, the calling thread decodes.
    int threads = 0;
    // Without its filters the picture is of no use, but the warnings are the same.
    bool filters = true;
  };

  HevcDecoding(const CodedItem& item, Options options);

  // Null unless the item has just one picture, and there was no error. It lives as long as this.
  const de265_image* picture() const { return picture_; }
  const std::vector<de265_error>& warnings() const { return warnings_; }

 private:
  std::unique_ptr<void, de265_error (*)(void*)> decoder_;
  const de265_image* picture_ = nullptr;
  std::vector<de265_error> warnings_;
};

}  // namespace mosaic::extractor
