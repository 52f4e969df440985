// Each publisher's list of its own listings. It lives in the DHT, spread over many keys, so it needs no particular
// peer or disk, and no range takes all of a busy publisher's writes.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "dht/reads/reads.h"
#include "search/outcome.h"
#include "search/records/record.h"
#include "storage/disk_store.h"

namespace mosaic::search {

struct CatalogueItem {
  ImageId id;
  Label label;
  dht::Version version{};
};

struct CataloguePage {
  std::vector<CatalogueItem> items;
  // Of their labels.
  size_t bytes = 0;
  // Pass it as `after` for the next page. Empty on the last.
  std::string next;
  // With a name: the latest claim to it, at the moment at which the items were read.
  dht::Version claim = dht::Version::none;
};

struct CatalogueQuery {
  static constexpr size_t kMaxItems = 1000;
  // All but listings need a name, and have empty labels.
  enum class Items : uint8_t {
    listings,
    // Publishes that have begun and have not been removed.
    open_intents,
    // Listings that were removed or replaced.
    removals,
  };

  PublisherId publisher{};
  // Only the listings with exactly this name, which must not be empty.
  std::optional<std::string> name;
  std::string after;
  // From 1 to kMaxItems. A page may have fewer and still not be the last.
  size_t limit = kMaxItems;
  Items items = Items::listings;
};

// Reads catalogues, and answers such reads from this peer's store.
class CatalogueReader {
 public:
  CatalogueReader(dht::Reads& reads, storage::DiskStore& store);

  // The order is arbitrary, but the same on every peer. At the deadline the page ends with what has been read, and
  // only one that has made no progress is `busy`.
  Task<Outcome<CataloguePage>> list(CatalogueQuery query, Time deadline);

 private:
  dht::Reads& reads_;
};

}  // namespace mosaic::search
