#include "search/records/layout.h"

#include <sodium.h>

#include <array>

#include "runtime/hash.h"
#include "search/records/records.pb.h"
#include "vision/packed_code.h"

namespace mosaic::search::layout {

namespace {

template <Packed T>
std::vector<T> unpack_all(std::string_view bytes) {
  std::vector<T> values(bytes.size() / sizeof(T));
  bytes.copy(reinterpret_cast<char*>(values.data()), values.size() * sizeof(T));
  return values;
}

std::string with_geometry(std::string codes, const Body& body) {
  codes.append(bytes_of_all(std::span(body.keypoints))).append(bytes_of_all(std::span(body.insets)));
  return codes;
}

}  // namespace

Tag tag_of(std::string_view bytes) {
  std::array<unsigned char, crypto_generichash_BYTES_MIN> hash{};
  crypto_generichash(hash.data(), hash.size(), reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
                     nullptr, 0);
  return ByteReader(bytes_of(hash)).read<Tag>();
}

Slot Slot::of(const PublisherId& publisher, std::string_view name) {
  return {tag_of(bytes_of(publisher)), tag_of(name)};
}

std::string part_name(char kind, ImageId id) {
  std::string name(1, kind);
  append(name, id.tail);
  return name;
}

std::string slot_name(char kind, ImageId id, Slot slot) { return part_name(kind, id).append(bytes_of(slot)); }

std::string tombstone_name(ImageId id, Tag publisher) {
  return part_name(kListingKind, id).append(bytes_of(publisher));
}

std::string seniority_name(ImageId id, Tag publisher) {
  return part_name(kSeniorityKind, id).append(bytes_of(publisher));
}

std::optional<ParsedName> parse_name(const dht::Entry& entry) {
  ByteReader reader(entry.name);
  reader.take(1);
  ParsedName parsed{.id = {entry.key, reader.read<uint64_t>()}};
  if (!reader.done()) {
    parsed.publisher = reader.read<Tag>();
  }
  if (!reader.done()) {
    parsed.name = reader.read<Tag>();
  }
  return reader.ok() && reader.done() ? std::optional(parsed) : std::nullopt;
}

std::string Seal::name() const { return slot_name(kSealKind, id, slot).append(bytes_of(read)); }

Seal Seal::parse(const dht::Entry& entry) {
  ByteReader reader(entry.name);
  reader.take(1);
  return {{entry.key, reader.read<uint64_t>()}, reader.read<Slot>(), reader.read<dht::Version>()};
}

Summary Summary::of(const Record& record) {
  return {record.width, record.height, static_cast<uint16_t>(record.body.codes.size()),
          static_cast<uint16_t>(record.body.keypoints.size())};
}

std::optional<Summary> Summary::parse(std::string_view bytes) {
  const auto summary = ByteReader(bytes).read<Summary>();
  const bool sound = bytes.size() == sizeof summary && summary.descriptor_count > 0 &&
                     summary.descriptor_count <= vision::kMaxDescriptors &&
                     (summary.keypoint_count == 0 || summary.keypoint_count == summary.descriptor_count);
  return sound ? std::optional(summary) : std::nullopt;
}

Tag Geometry::tag() const {
  return tag_of(std::string(bytes_of(summary))
                    .append(bytes_of_all(std::span(keypoints)))
                    .append(bytes_of_all(std::span(insets))));
}

std::string encode_body(const Body& body) {
  const size_t code_bytes = body.codes.size() * sizeof(vision::Code);
  std::string bytes;
  bytes.reserve(code_bytes);
  for (const vision::Code& code : body.codes) {
    bytes += vision::pack(code).bytes();
  }
  bytes = with_geometry(std::move(bytes), body);
  return bytes.size() < code_bytes ? std::move(bytes) : encode_body_in_full(body);
}

std::string encode_body_in_full(const Body& body) {
  return with_geometry(std::string(bytes_of_all(std::span(body.codes))), body);
}

std::optional<Body> parse_body(std::string_view bytes, const Summary& summary) {
  const size_t code_bytes = summary.descriptor_count * sizeof(vision::Code);
  ByteReader reader(bytes);
  Body body;
  if (bytes.size() < code_bytes) {
    body.codes.resize(summary.descriptor_count);
    vision::Unpacker unpacker;
    for (vision::Code& code : body.codes) {
      unpacker.read(reader, code);
    }
    unpacker.finish();
  } else {
    body.codes = unpack_all<vision::Code>(reader.take(code_bytes));
  }
  const size_t keypoint_bytes = reader.done() ? 0 : summary.descriptor_count * sizeof(vision::Keypoint);
  const std::string_view keypoints = reader.take(keypoint_bytes);
  const std::string_view insets = reader.rest();
  if (!reader.ok() || insets.size() % sizeof(vision::Inset) != 0 ||
      insets.size() > vision::kMaxInsets * sizeof(vision::Inset)) {
    return std::nullopt;
  }
  if (summary.keypoint_count > 0) {
    body.keypoints = unpack_all<vision::Keypoint>(keypoints);
    body.insets = unpack_all<vision::Inset>(insets);
  }
  return body;
}

std::string encode_label(const Label& label) {
  wire::Label encoded;
  encoded.set_name(label.name);
  encoded.set_title(label.title);
  encoded.set_url(label.url);
  encoded.set_rights(label.rights);
  encoded.set_thumbnail_withdrawn(label.thumbnail_withdrawn);
  return encoded.SerializeAsString();
}

std::optional<Label> parse_label(std::string_view bytes) {
  wire::Label label;
  if (!label.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return std::nullopt;
  }
  return Label{label.name(), label.title(), label.url(), label.rights(), label.thumbnail_withdrawn()};
}

dht::Key catalogue_key(Tag publisher, size_t shard) { return dht::Key{hash64(bytes_of(publisher), shard)}; }

size_t catalogue_shard(Tag name) { return static_cast<uint64_t>(name) % kCatalogueShards; }

std::string catalogue_prefix(char kind, Tag name) { return std::string(1, kind).append(bytes_of(name)); }

dht::Key catalogue_key(ImageId id, Slot slot) {
  static const Tag kUnnamed = tag_of("");
  return catalogue_key(slot.publisher, catalogue_shard(slot.name == kUnnamed ? Tag{id.tail} : slot.name));
}

std::string catalogue_name(char kind, ImageId id, Slot slot) {
  return catalogue_prefix(kind, slot.name).append(bytes_of(id));
}

void add_intent(dht::Batch& batch, ImageId id, Slot slot, dht::Version version) {
  batch.add({catalogue_key(id, slot), catalogue_name(kIntentKind, id, slot), version, {}});
}

void add_claim(dht::Batch& batch, Slot slot, dht::Version version) {
  batch.add({catalogue_key(slot.publisher, catalogue_shard(slot.name)),
             catalogue_prefix(kClaimKind, slot.name),
             version,
             {}});
}

std::string catalogue_name_of_intent(std::string_view intent_name) {
  return std::string(1, kCatalogueKind).append(intent_name.substr(1));
}

std::optional<ImageId> catalogue_image(std::string_view entry_name) {
  ByteReader reader(entry_name);
  reader.take(1 + sizeof(Tag));
  const auto id = reader.read<ImageId>();
  // A listing's name is just as long.
  const bool has_kind = entry_name.starts_with(kCatalogueKind) || entry_name.starts_with(kIntentKind);
  return has_kind && reader.ok() && reader.done() ? std::optional(id) : std::nullopt;
}

}  // namespace mosaic::search::layout
