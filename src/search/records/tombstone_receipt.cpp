#include "search/records/tombstone_receipt.h"

#include <algorithm>

#include "search/records/statement.h"
#include "search/records/stored_record.h"

namespace mosaic::search {

namespace {

// A former first holder may have passed it on, or the new listing's finisher may have sent its carried copy.
// Beneath a removal of all names, that may have ended nothing.
bool has_come_before(storage::DiskStore& store, const dht::Entry& entry, const wire::Statement& tombstone) {
  const std::optional<storage::StoredValue> stored = store.get(entry.key, entry.name);
  const layout::ParsedName name = *layout::parse_name(entry);
  return stored && stored->version == entry.version &&
         (!name.name ||
          store.version_of(entry.key, layout::tombstone_name(name.id, *name.publisher)) < entry.version) &&
         parse_statement(stored->value).value_or(wire::Statement()).stamp() == tombstone.stamp();
}

}  // namespace

std::optional<std::string> receipt_for(storage::DiskStore& store, const dht::Entry& entry, const Cleanups& cleanups) {
  const auto tombstone = entry.name.starts_with(layout::kListingKind) ? parse_statement(entry.value) : std::nullopt;
  const std::optional<layout::ParsedName> name = tombstone ? layout::parse_name(entry) : std::nullopt;
  if (!name || !name->publisher || !tombstone->has_beneath() || tombstone->carried() ||
      tombstone->signed_version() != 0 || has_come_before(store, entry, *tombstone)) {
    return std::nullopt;
  }
  StoredRecord record = StoredRecord::read_for(store, name->id, {*name->publisher});
  wire::TombstoneReceipt receipt;
  ptrdiff_t covered = 0;
  for (const StoredListing& listing : record.listings) {
    if (listing.live && listing.slot.publisher == name->publisher && (!name->name || listing.slot.name == name->name)) {
      ++covered;
      // One that has overtaken the tombstone counts as published after it, in the place of one that it ended.
      receipt.set_ended(receipt.ended() + (listing.origin < entry.version ? 1 : 0));
    }
  }
  if (tombstone->claim() == 0) {
    if (record.is_sample) {
      record = StoredRecord::read_page(store, name->id, {}, kMaxCountedListingBytes);
    }
    const ptrdiff_t live = std::ranges::count_if(record.listings, &StoredListing::live);
    receipt.set_other_listings(std::max(live, covered) - covered);
    receipt.set_has_uncounted_listings(record.is_sample);
    receipt.set_pause_ms(std::min<Duration>(cleanups.pause_for(*name->publisher), 1h) / 1ms);
  }
  return receipt.SerializeAsString();
}

std::optional<wire::TombstoneReceipt> find_receipt(const dht::Receipts& receipts, dht::Key key) {
  const auto found = receipts.find(key);
  wire::TombstoneReceipt receipt;
  return found != receipts.end() && receipt.ParseFromString(found->second) ? std::optional(receipt) : std::nullopt;
}

}  // namespace mosaic::search
