#include "search/archive/archive_file.h"

#include <fmt/format.h>

#include <algorithm>

#include "runtime/hash.h"

namespace mosaic::search {

namespace {

constexpr std::string_view kSignature = "mosaic archive\n";
constexpr char kFormat = 1;
constexpr std::string_view kFrameMark = "\xf3mos";

enum class FrameKind : uint8_t { item = 1, end = 2 };

struct Frame {
  FrameKind kind{};
  std::string_view payload;
  size_t size = 0;
};

std::string encode_frame(FrameKind kind, std::string_view payload) {
  std::string bytes(kFrameMark);
  append(bytes, kind);
  append(bytes, static_cast<uint32_t>(payload.size()));
  append(bytes, hash64(payload, static_cast<uint64_t>(kind)));
  return bytes.append(payload);
}

std::optional<Frame> parse_frame(std::string_view bytes) {
  ByteReader reader(bytes);
  const std::string_view mark = reader.take(kFrameMark.size());
  const auto kind = reader.read<FrameKind>();
  const auto size = reader.read<uint32_t>();
  const auto checksum = reader.read<uint64_t>();
  const std::string_view payload = reader.take(size);
  if (!reader.ok() || mark != kFrameMark || size > dht::kMaxUncutBatchBytes ||
      checksum != hash64(payload, static_cast<uint64_t>(kind))) {
    return std::nullopt;
  }
  return Frame{kind, payload, bytes.size() - reader.rest().size()};
}

// Where it begins, or the end. Any data may have the mark in it, so only a whole frame counts.
size_t next_frame(std::string_view bytes, size_t from) {
  size_t at = bytes.find(kFrameMark, from);
  while (at != std::string_view::npos && !parse_frame(bytes.substr(at))) {
    at = bytes.find(kFrameMark, at + 1);
  }
  return std::min(at, bytes.size());
}

std::optional<CopiedItem> parse_item(std::string_view payload) {
  ByteReader reader(payload);
  const auto lineage = reader.read<uint64_t>();
  std::optional<dht::Batch> entries = dht::Batch::parse(std::string(reader.rest()));
  return entries && !entries->empty() ? std::optional(CopiedItem{lineage, std::move(*entries)}) : std::nullopt;
}

}  // namespace

std::string ArchiveWriter::begin() { return std::string(kSignature) + kFormat; }

std::string ArchiveWriter::add(const CopiedItem& item) {
  ++items_;
  return encode_frame(FrameKind::item, std::string(bytes_of(item.lineage)) + item.entries.bytes());
}

std::string ArchiveWriter::end() const { return encode_frame(FrameKind::end, bytes_of(items_)); }

std::string archive_of(std::span<const CopiedItem> items) {
  ArchiveWriter writer;
  std::string bytes = ArchiveWriter::begin();
  for (const CopiedItem& item : items) {
    bytes += writer.add(item);
  }
  return bytes + writer.end();
}

ArchiveReader::ArchiveReader(std::string_view bytes) : bytes_(bytes), offset_(bytes.size()) {
  const std::string beginning = ArchiveWriter::begin();
  if (bytes.starts_with(beginning)) {
    offset_ = beginning.size();
  } else if (beginning.starts_with(bytes)) {
    note(Flaw::cut_off, 0);
  } else if (const size_t first = next_frame(bytes, 0); first < bytes.size()) {
    // The beginning has no checksum, and a later format has other frames.
    offset_ = first;
    note(Flaw::damaged, 0);
  } else {
    note(bytes.starts_with(kSignature) ? Flaw::newer_format : Flaw::no_archive, 0);
  }
}

std::optional<CopiedItem> ArchiveReader::next() {
  while (offset_ < bytes_.size()) {
    const size_t start = offset_;
    const std::optional<Frame> frame = parse_frame(bytes_.substr(start));
    if (!frame) {
      offset_ = next_frame(bytes_, start + 1);
      note(offset_ < bytes_.size() || has_ended_ ? Flaw::damaged : Flaw::cut_off, start);
      continue;
    }
    offset_ += frame->size;
    has_ended_ = frame->kind == FrameKind::end;
    if (std::optional<CopiedItem> item = frame->kind == FrameKind::item ? parse_item(frame->payload) : std::nullopt) {
      ++items_;
      return item;
    }
    if (!has_ended_ || frame->payload != bytes_of(items_)) {
      note(Flaw::damaged, start);
    }
  }
  if (!has_ended_) {
    note(Flaw::cut_off, offset_);
  }
  return std::nullopt;
}

std::vector<CopiedItem> ArchiveReader::rest() {
  std::vector<CopiedItem> items;
  while (std::optional<CopiedItem> item = next()) {
    items.push_back(std::move(*item));
  }
  return items;
}

void ArchiveReader::note(Flaw flaw, size_t offset) {
  if (flaw_ == Flaw::none) {
    flaw_ = flaw;
    flaw_offset_ = offset;
  }
}

std::string ArchiveReader::describe_flaw() const {
  switch (flaw_) {
    case Flaw::none:
      break;
    case Flaw::no_archive:
      return "was not written by `mosaic backup`, or is damaged throughout";
    case Flaw::newer_format:
      return "was written by a newer version of Mosaic";
    case Flaw::cut_off:
      return fmt::format("is cut off after {} bytes: it was not written or copied to its end", flaw_offset_);
    case Flaw::damaged:
      return fmt::format("is damaged: the first bad part is at byte {}", flaw_offset_);
  }
  return "is complete";
}

}  // namespace mosaic::search
