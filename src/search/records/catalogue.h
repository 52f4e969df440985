// Each publisher's list of its own listings. It lives in the DHT, spread over many keys, so it needs no particular
// peer or disk, and no range takes all of a busy publisher's writes.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "dht/reads/reads.h"
#include "search/outcome.h"
#include "search/records/layout.h"
#include "search/records/record.h"
#include "search/records/repair_marks.h"
#include "storage/disk_store.h"

namespace mosaic::search {

// The question is the name of any entry. The answer is its version, or none.
inline constexpr dht::ServiceId kVersionService{20};

struct CatalogueItem {
  ImageId id;
  Label label;
  dht::Version version{};
  // A recovery has lost its record, or set that back to before this version: see CatalogueQuery::finds_lost. Or a
  // restore has brought only its texts.
  bool lost = false;
  layout::Tag name{};
  Stamp date = Stamp::none;
};

struct CataloguePage {
  std::vector<CatalogueItem> items;
  // Of their labels.
  size_t bytes = 0;
  // Pass it as `after` for the next page. Empty on the last.
  std::string next;
  // With a name: the latest claim to it, at the moment at which the items were read.
  dht::Version claim = dht::Version::none;
  // It may lack listings, or show some that are removed or lost. A rebuilt range is still getting its entries back, or
  // has not answered for its records.
  bool partial = false;
};

struct CatalogueQuery {
  static constexpr size_t kMaxItems = 1000;
  // Intents and removals have empty labels, and intents need a name.
  enum class Items : uint8_t {
    listings,
    // Publishes that have begun and have not been removed. Writes go by these, so they are never partial.
    open_intents,
    // Listings that were removed or replaced.
    removals,
    // Listings whose thumbnail is withdrawn.
    withdrawals,
  };

  PublisherId publisher{};
  // Only the listings with exactly this name, which must not be empty.
  std::optional<std::string> name;
  // In place of that, since an ended listing's name is forgotten.
  std::optional<layout::Tag> name_tag;
  std::string after;
  // From 1 to kMaxItems. A page may have fewer and still not be the last.
  size_t limit = kMaxItems;
  Items items = Items::listings;
  // Costs a read for each item that is older than the last recovery of its record's range.
  bool finds_lost = false;
};

struct ListingId {
  ImageId image;
  layout::Slot slot;
};

// Reads catalogues, and answers such reads from this peer's store.
class CatalogueReader {
 public:
  CatalogueReader(Clock& clock, dht::Dht& dht, storage::DiskStore& store, RepairMarks& marks);

  // The order is arbitrary, but the same on every peer. At the deadline the page ends with what has been read, and
  // only one that has made no progress is `busy`.
  Task<Outcome<CataloguePage>> list(CatalogueQuery query, Time deadline);
  // For each listing, the entry of its record that last ended it, or an empty batch. That is the signed tombstone, or
  // an empty listing if the removal was entered without one. Nothing if a shard did not answer.
  Task<std::optional<std::vector<dht::Batch>>> endings(std::vector<ListingId> listings, Time deadline);
  // Of their entries, or none.
  Task<std::optional<std::vector<dht::Version>>> versions(std::vector<ListingId> listings, Time deadline);

 private:
  Task<Outcome<CataloguePage>> read_page(CatalogueQuery query, Time deadline);
  Task<bool> find_lost(PublisherId publisher, std::span<CatalogueItem> items, Time deadline);

  Clock& clock_;
  dht::Dht& dht_;
  const RepairMarks& marks_;
};

}  // namespace mosaic::search
