#include "search/records/statement.h"

#include "search/records/layout.h"
#include "search/records/records.pb.h"

namespace mosaic::search {

namespace {

std::string signed_bytes(const dht::Entry& entry, const wire::Statement& statement) {
  std::string bytes = "mosaic statement 1";
  append(bytes, entry.key);
  append(bytes, entry.version);
  append(bytes, static_cast<uint8_t>(statement.removed()));
  append(bytes, static_cast<uint8_t>(entry.name.size()));
  return bytes.append(entry.name).append(statement.label());
}

void add_signed(dht::Batch& batch, const PublisherKey& key, dht::Entry entry, wire::Statement statement) {
  statement.set_publisher(std::string(bytes_of(key.id())));
  statement.set_signature(key.sign(signed_bytes(entry, statement)));
  const std::string value = statement.SerializeAsString();
  entry.value = value;
  batch.add(entry);
}

}  // namespace

void add_listing(dht::Batch& batch, const PublisherKey& key, ImageId id, dht::Version version, const Label& label) {
  wire::Statement statement;
  statement.set_label(layout::encode_label(label));
  const std::string name = layout::slot_name(layout::kListingKind, id, layout::Slot::of(key.id(), label.name));
  add_signed(batch, key, {.key = id.key, .name = name, .version = version}, std::move(statement));
}

void add_tombstone(dht::Batch& batch, const PublisherKey& key, ImageId id, dht::Version version,
                   const std::optional<std::string>& name) {
  wire::Statement statement;
  statement.set_removed(true);
  const auto slot = layout::Slot::of(key.id(), name.value_or(""));
  const std::string entry_name =
      name ? layout::slot_name(layout::kListingKind, id, slot) : layout::tombstone_name(id, slot.publisher);
  add_signed(batch, key, {.key = id.key, .name = entry_name, .version = version}, std::move(statement));
}

bool is_genuine_statement(const dht::Entry& entry) {
  const std::optional<layout::ParsedName> name = layout::parse_name(entry);
  wire::Statement statement;
  if (!name || !statement.ParseFromArray(entry.value.data(), static_cast<int>(entry.value.size())) ||
      statement.publisher().size() != sizeof(PublisherId) || name->publisher != layout::tag_of(statement.publisher()) ||
      !is_signed_by(ByteReader(statement.publisher()).read<PublisherId>(), signed_bytes(entry, statement),
                    statement.signature())) {
    return false;
  }
  if (statement.removed()) {
    return true;
  }
  const std::optional<Label> label = layout::parse_label(statement.label());
  return label && name->name == layout::tag_of(label->name);
}

bool is_tombstone(const dht::Entry& entry) {
  wire::Statement statement;
  return statement.ParseFromArray(entry.value.data(), static_cast<int>(entry.value.size())) && statement.removed();
}

}  // namespace mosaic::search
