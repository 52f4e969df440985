#include "extractor/picture_file.h"

#include <sys/mman.h>
#include <unistd.h>

#include <opencv2/core.hpp>

#include "extractor/colour_profile.h"
#include "extractor/refused.h"

namespace mosaic::extractor {
namespace {

// Features depend on brightness alone, and do not notice a smaller change. So most photographs in Display P3 or Adobe
// RGB need no conversion, and have one id with or without their profile. See journal/reading-files.md.
constexpr double kNoticeableBrightnessChange = 16;

constexpr size_t kMostPipedBytes = size_t{1} << 30;

// Empty if it fails, or is too long.
std::string read_to_end(int descriptor) {
  std::string all;
  std::string piece(size_t{1} << 16, 0);
  for (ssize_t count = 0; (count = TEMP_FAILURE_RETRY(::read(descriptor, piece.data(), piece.size()))) != 0;) {
    if (count < 0 || all.size() > kMostPipedBytes) {
      return {};
    }
    all.append(piece, 0, count);
  }
  return all;
}

}  // namespace

PictureFile::PictureFile(int descriptor, Decoders decoders) : decoders_(decoders) {
  const off_t size = lseek(descriptor, 0, SEEK_END);
  if (const void* map = size > 0 ? mmap(nullptr, size, PROT_READ, MAP_PRIVATE, descriptor, 0) : MAP_FAILED;
      map != MAP_FAILED) {
    bytes_ = {static_cast<const char*>(map), static_cast<size_t>(size)};
  } else {
    lseek(descriptor, 0, SEEK_SET);
    bytes_ = piped_ = read_to_end(descriptor);
  }
  if (bytes_.empty()) {
    throw Refused(Refused::Kind::unsupported,
                  "the file is empty or cannot be read, so it is not a JPEG, PNG or other picture; copy it again");
  }
  decoders.load_for(bytes_);
}

Picture PictureFile::read(Wish wish) const try {
  Picture picture = decoders_.decode(bytes_, wish);
  if (const ColourProfile profile(picture.profile);
      profile.change_of(picture.rgba).brightness > kNoticeableBrightnessChange) {
    picture.rgba = profile.to_srgb(picture.rgba);
    picture.profile.clear();
  }
  return picture;
} catch (const cv::Exception& error) {
  throw Refused::from_library(error.what());
} catch (const std::bad_alloc&) {
  throw Refused::out_of_memory();
}

}  // namespace mosaic::extractor
