#include "storage/posting.h"

#include <vector>

#include "vision/packed_code.h"

namespace mosaic::storage {
namespace {

bool has_packed_code(const dht::Entry& entry) {
  return entry.name.starts_with(kPostingKind) && !entry.value.empty() && entry.value.size() < sizeof(PostingValue);
}

// The code is there once the unpacker has finished. False if the bytes are malformed.
bool read_packed(std::string_view bytes, vision::Unpacker& unpacker, PostingValue& value) {
  ByteReader reader(bytes);
  unpacker.read(reader, value.code);
  value.keypoint = reader.read<vision::Keypoint>();
  return reader.ok() && reader.done();
}

}  // namespace

std::optional<PostingId> PostingName::parse(std::string_view name) {
  if (name.size() != kBytes || name.front() != kPostingKind) {
    return std::nullopt;
  }
  ByteReader reader(name.substr(1));
  const dht::Key image{__builtin_bswap64(reader.read<uint64_t>())};
  return PostingId{image, __builtin_bswap16(reader.read<uint16_t>())};
}

std::optional<Posting> Posting::parse(const dht::Entry& entry) {
  const std::optional<PostingId> id = PostingName::parse(entry.name);
  if (!id) {
    return std::nullopt;
  }
  if (entry.value.empty()) {
    return Posting{*id, entry.version, std::nullopt};
  }
  if (entry.value.size() == sizeof(PostingValue)) {
    return Posting{*id, entry.version, ByteReader(entry.value).read<PostingValue>()};
  }
  PostingValue value;
  vision::Unpacker unpacker;
  if (!has_packed_code(entry) || !read_packed(entry.value, unpacker, value)) {
    return std::nullopt;
  }
  unpacker.finish();
  return Posting{*id, entry.version, value};
}

void Posting::add_to(dht::Batch& batch, dht::Key word) const {
  const PostingName name(id);
  if (!value) {
    batch.add({word, name.view(), version, {}});
    return;
  }
  vision::PackedCode packed = vision::pack(value->code);
  const bool is_shorter = packed.size < sizeof value->code;
  packed.size += bytes_of(value->keypoint).copy(&packed.room[packed.size], sizeof value->keypoint);
  batch.add({word, name.view(), version, is_shorter ? packed.bytes() : bytes_of(*value)});
}

std::optional<dht::Batch> with_codes_in_full(const dht::Batch& batch) {
  struct Unpacked {
    PostingValue value;
    bool is_sound = false;
  };
  size_t count = 0;
  for (const dht::Entry& entry : batch) {
    count += has_packed_code(entry) ? 1 : 0;
  }
  if (count == 0) {
    return std::nullopt;
  }
  std::vector<Unpacked> all(count);
  vision::Unpacker unpacker;
  for (auto next = all.begin(); const dht::Entry& entry : batch) {
    if (has_packed_code(entry)) {
      next->is_sound = read_packed(entry.value, unpacker, next->value);
      ++next;
    }
  }
  unpacker.finish();

  dht::Batch full;
  full.reserve(batch.bytes().size() + (count * sizeof(vision::Code) / 2));
  for (auto next = all.begin(); dht::Entry entry : batch) {
    if (has_packed_code(entry)) {
      entry.value = next->is_sound ? bytes_of(next->value) : entry.value;
      ++next;
    }
    full.add(entry);
  }
  return full;
}

Hit Hit::read(ByteReader& reader) {
  return {.image = reader.read<dht::Key>(),
          .version = reader.read<dht::Version>(),
          .ordinal = reader.read<uint16_t>(),
          .distance = reader.read<uint16_t>(),
          .keypoint = reader.read<vision::Keypoint>()};
}

void Hit::append_to(std::string& out) const {
  append(out, image);
  append(out, version);
  append(out, ordinal);
  append(out, distance);
  append(out, keypoint);
}

}  // namespace mosaic::storage
