#include "storage/log_frames.h"

#include <optional>

#include "runtime/bytes.h"
#include "runtime/hash.h"

namespace mosaic::storage {
namespace {

struct [[gnu::packed]] FrameHeader {
  uint32_t header_checksum = 0;
  FrameKind kind{};
  uint32_t payload_bytes = 0;
  uint64_t payload_checksum = 0;
};

uint32_t checksum_of(FrameHeader header, FileNumber number, uint64_t offset) {
  header.header_checksum = number;
  return static_cast<uint32_t>(hash64(bytes_of(header), offset));
}

std::optional<Frame> frame_at(const StoredFile& log, uint64_t offset) {
  ByteReader reader(log.body.substr(offset));
  const auto header = reader.read<FrameHeader>();
  const std::string_view payload = reader.take(header.payload_bytes);
  if (!reader.ok() || header.header_checksum != checksum_of(header, log.number, offset) ||
      header.payload_checksum != hash64(payload)) {
    return std::nullopt;
  }
  return Frame{header.kind, payload};
}

}  // namespace

void append_frame(std::string& out, Frame frame, FileNumber number, uint64_t offset) {
  FrameHeader header{.kind = frame.kind,
                     .payload_bytes = static_cast<uint32_t>(frame.payload.size()),
                     .payload_checksum = hash64(frame.payload)};
  header.header_checksum = checksum_of(header, number, offset);
  append(out, header);
  out.append(frame.payload);
}

LogContents read_frames(const StoredFile& log) {
  LogContents contents;
  uint64_t last_good_end = 0;
  bool must_end_in_zero = false;
  for (uint64_t offset = 0; offset < log.body.size();) {
    if (const std::optional<Frame> frame = frame_at(log, offset)) {
      if (frame->kind == FrameKind::ends_in_zero) {
        must_end_in_zero = true;
      } else {
        contents.frames.push_back(*frame);
      }
      contents.damaged_bytes += offset - last_good_end;
      offset += sizeof(FrameHeader) + frame->payload.size();
      last_good_end = offset;
    } else {
      ++offset;
    }
  }
  contents.is_cut_off = (must_end_in_zero && last_good_end == log.body.size()) ||
                        log.body.find_first_not_of('\0', last_good_end) != std::string_view::npos;
  return contents;
}

}  // namespace mosaic::storage
