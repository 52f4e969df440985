#include "storage/manifest.h"

#include "storage/counted_array.h"

namespace mosaic::storage {

Manifest Manifest::parse(std::string_view bytes) {
  ByteReader reader(bytes);
  return {.first_log = reader.read<FileNumber>(),
          .segments = read_array<SegmentPlace>(reader),
          .value_files = read_array<FileNumber>(reader),
          .dropped = read_array<DroppedRange>(reader),
          .scrub = reader.read<ScrubProgress>()};
}

std::string Manifest::bytes() const {
  std::string out;
  append(out, first_log);
  append_array(out, segments);
  append_array(out, value_files);
  append_array(out, dropped);
  append(out, scrub);
  return out;
}

}  // namespace mosaic::storage
