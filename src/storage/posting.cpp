#include "storage/posting.h"

namespace mosaic::storage {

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
  if (entry.value.size() != sizeof(PostingValue)) {
    return std::nullopt;
  }
  return Posting{*id, entry.version, ByteReader(entry.value).read<PostingValue>()};
}

void Posting::add_to(dht::Batch& batch, dht::Key word) const {
  batch.add({word, PostingName(id).view(), version, value ? bytes_of(*value) : std::string_view()});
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
