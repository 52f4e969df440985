#pragma once

#include <string>
#include <string_view>

#include "extractor/decoders.h"

namespace mosaic::extractor {

// These throw Refused.
class PictureFile {
 public:
  // Maps an open file for good, or reads a pipe to its end. Then it loads the decoder, and needs the disk no more.
  PictureFile(int descriptor, Decoders decoders);
  PictureFile(const PictureFile&) = delete;
  PictureFile& operator=(const PictureFile&) = delete;

  // As an ordinary viewer shows it.
  Picture read(Wish wish) const;

 private:
  Decoders decoders_;
  std::string piped_;
  std::string_view bytes_;
};

}  // namespace mosaic::extractor
