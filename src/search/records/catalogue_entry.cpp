#include "search/records/catalogue_entry.h"

#include <algorithm>

#include "search/records/statement.h"

namespace mosaic::search {

namespace {

// A value's first byte. An empty value is a removal.
constexpr char kBareLabelMark = 1;
constexpr char kListingMark = 2;
constexpr char kNamedTombstoneMark = 3;
constexpr char kWideTombstoneMark = 4;

}  // namespace

void add_to_catalogue(dht::Batch& batch, layout::Slot slot, const dht::Entry& statement) {
  const std::optional<layout::ParsedName> name = layout::parse_name(statement);
  check(name.has_value(), "a statement is an entry of a record");
  std::string value;
  if (const std::optional<wire::Statement> parsed = parse_statement(statement.value)) {
    const char tombstone_mark = name->name ? kNamedTombstoneMark : kWideTombstoneMark;
    value += parsed->removed() ? tombstone_mark : kListingMark;
    portable(*parsed, statement.version).AppendToString(&value);
  }
  batch.add({layout::catalogue_key(name->id, slot), layout::catalogue_name(layout::kCatalogueKind, name->id, slot),
             statement.version, value});
}

dht::Version version_without_record(Stamp stamp) {
  // Even, like a ticket. Steps of 8 ms last until the year 2109.
  constexpr uint64_t kLastStep = (uint64_t{1} << (dht::kUnissuedBits - 1)) - 1;
  return dht::Version{2 * std::min(1 + (static_cast<uint64_t>(stamp) / 8), kLastStep)};
}

std::optional<std::string> listed_label(std::string_view catalogue_value) {
  if (catalogue_value.starts_with(kBareLabelMark)) {
    return std::string(catalogue_value.substr(1));
  }
  const std::optional<wire::Statement> listing =
      catalogue_value.starts_with(kListingMark) ? parse_statement(catalogue_value.substr(1)) : std::nullopt;
  return listing ? std::optional(shown_label(*listing)) : std::nullopt;
}

wire::Statement listed_statement(std::string_view catalogue_value) {
  if (catalogue_value.empty() || catalogue_value.starts_with(kBareLabelMark)) {
    return {};
  }
  return parse_statement(catalogue_value.substr(1)).value_or(wire::Statement());
}

std::optional<dht::Batch> statement_in_catalogue(const dht::Entry& entry) {
  const std::optional<ImageId> id = layout::catalogue_image(entry.name);
  if (!id || entry.value.empty() || entry.value.starts_with(kBareLabelMark)) {
    return std::nullopt;
  }
  const std::string_view value = entry.value.substr(1);
  const std::optional<wire::Statement> statement = parse_statement(value);
  if (!statement) {
    return std::nullopt;
  }
  const layout::Slot slot{layout::tag_of(statement->publisher()), ByteReader(entry.name.substr(1)).read<layout::Tag>()};
  const std::string name = entry.value.starts_with(kWideTombstoneMark)
                               ? layout::tombstone_name(*id, slot.publisher)
                               : layout::slot_name(layout::kListingKind, *id, slot);
  dht::Batch batch;
  batch.add({id->key, name, entry.version, value});
  return batch;
}

}  // namespace mosaic::search
