#include "search/records/absorb_offer.h"

#include "search/records/catalogue_entry.h"

namespace mosaic::search {

namespace {

bool fits_limits(const wire::Statement& statement) {
  const Label label = layout::parse_label(statement.label()).value_or(Label());
  return label.name.size() <= kMaxListingNameBytes && label.title.size() <= kMaxTitleBytes &&
         label.url.size() <= kMaxUrlBytes && label.rights.size() <= kMaxRightsBytes &&
         statement.label().size() <= layout::encode_label(label).size();
}

// The entries of the record that a catalogue's entry tells of.
dht::Batch record_behind(const dht::Entry& catalogue_entry) {
  dht::Batch entries = statement_in_catalogue(catalogue_entry).value_or(dht::Batch());
  const std::optional<layout::ParsedName> name = entries.empty() ? std::nullopt : layout::parse_name(*entries.begin());
  if (name && name->publisher && !name->name) {
    const layout::Slot slot{*name->publisher, ByteReader(catalogue_entry.name.substr(1)).read<layout::Tag>()};
    entries.add({.key = name->id.key, .name = layout::slot_name(layout::kListingKind, name->id, slot)});
  }
  return entries;
}

std::optional<Offer> parse_record(const dht::Batch& entries, uint64_t lineage) {
  Offer offer;
  std::map<std::string, std::string_view> values;
  for (const dht::Entry& entry : entries) {
    const std::optional<layout::ParsedName> name = layout::parse_name(entry);
    if (!name || (!values.empty() && name->id != offer.id)) {
      return std::nullopt;
    }
    offer.id = name->id;
    values.emplace(entry.name, entry.value);
    if (!entry.name.starts_with(layout::kListingKind) || !name->publisher) {
      continue;
    }
    offer.publishers.insert(*name->publisher);
    if (name->name) {
      offer.slots.emplace(entry.name, layout::Slot{*name->publisher, *name->name});
    }
    if (const std::optional<wire::Statement> statement = genuine_statement(entry);
        statement && fits_limits(*statement)) {
      offer.statements.emplace(entry.name, LooseStatement(*statement, entry.version, lineage));
    } else if (!entry.value.empty()) {
      return std::nullopt;
    }
  }
  for (const auto& [name, slot] : offer.slots) {
    if (const auto found = offer.statements.find(name); found != offer.statements.end()) {
      found->second.offer_thumbnail(values[layout::slot_name(layout::kThumbnailKind, offer.id, slot)]);
    }
  }
  auto summary = layout::Summary::parse(values[layout::part_name(layout::kSummaryKind, offer.id)]);
  const std::string_view body_bytes = values[layout::part_name(layout::kBodyKind, offer.id)];
  if (std::optional<Body> body = summary ? layout::parse_body(body_bytes, *summary) : std::nullopt) {
    summary->keypoint_count = static_cast<uint16_t>(body->keypoints.size());
    offer.record = {.id = offer.id, .summary = *summary, .body = std::move(*body)};
  }
  return offer;
}

}  // namespace

std::optional<Offer> Offer::parse(const CopiedItem& item) {
  const dht::Entry first = *item.entries.begin();
  const bool is_of_catalogue = first.name.starts_with(layout::kCatalogueKind);
  std::optional<Offer> offer = parse_record(is_of_catalogue ? record_behind(first) : item.entries, item.lineage);
  if (offer) {
    offer->has_vouched_dates = !is_of_catalogue;
  }
  return offer;
}

}  // namespace mosaic::search
