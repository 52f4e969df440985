#include "search/records/dates.h"

#include "search/records/statement.h"
#include "search/records/stored_record.h"

namespace mosaic::search {
namespace {

// By so much a new listing's date may lie before its arrival. It is well over a write's time limit.
constexpr uint64_t kMostLatenessMs = 60'000;
// A further name is sent twice to learn its publisher's date. A placeholder with thousands of names is not worth that.
constexpr size_t kMostNamesOfOneDate = 64;

// The date of the live listing that it overwrites, or else of another of its publisher, so that a rename keeps it.
std::optional<Stamp> date_to_keep(storage::DiskStore& store, ImageId id, layout::Slot slot) {
  const auto stored = store.get(id.key, layout::slot_name(layout::kListingKind, id, slot));
  const auto listing = stored ? parse_statement(stored->value) : std::nullopt;
  if (listing && !listing->removed() && is_still_live(store, id, {.slot = slot, .version = stored->version})) {
    return date_of(*listing);
  }
  const std::string own = layout::tombstone_name(id, slot.publisher);
  size_t names = 0;
  store.scan_names(layout::kListingKind, id.key, id.key, [&](const dht::Entry& entry) {
    names += entry.name.starts_with(own) && entry.name != own ? 1 : 0;
    return names < kMostNamesOfOneDate;
  });
  if (names == 0 || names == kMostNamesOfOneDate) {
    return std::nullopt;
  }
  for (const StoredListing& other : StoredRecord::read_page(store, id, bytes_of(slot.publisher), 0).listings) {
    if (other.live && other.slot.publisher == slot.publisher) {
      return other.date;
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<Objection> object_to_date(storage::DiskStore& store, const dht::Entry& entry, Stamp date,
                                        const Clock& clock) {
  if (store.version_of(entry.key, entry.name) >= entry.version) {
    return std::nullopt;
  }
  const layout::ParsedName name = layout::parse_name(entry).value();
  const std::optional<Stamp> kept = date_to_keep(store, name.id, {name.publisher.value(), name.name.value()});
  const Stamp now = stamp_after(Stamp::none, clock);
  const bool fits = kept ? date == *kept : Stamp{static_cast<uint64_t>(date) + kMostLatenessMs} >= now;
  return fits ? std::nullopt : std::optional(Objection{.kind = Objection::Kind::misdated, .stamp = kept.value_or(now)});
}

LooseStatements with_believable_dates(LooseStatements claimed, const LooseStatements& vouched, Stamp present) {
  std::map<std::string_view, Stamp> earliest;
  for (const auto& [name, any] : vouched) {
    if (any.is_listing()) {
      Stamp& date = earliest.try_emplace(wide_name_of(name), present).first->second;
      date = std::min(date, date_of(any.statement));
    }
  }
  for (auto& [name, any] : claimed) {
    if (any.is_listing()) {
      const Stamp least = earliest.try_emplace(wide_name_of(name), present).first->second;
      set_date(any.statement, std::max(date_of(any.statement), least));
    }
  }
  return claimed;
}

}  // namespace mosaic::search
