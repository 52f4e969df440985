#include "index/postings/overruled_publishes.h"

#include "dht/directory/directory.h"
#include "dht/directory/route_table.h"
#include "dht/era.h"

namespace mosaic::index {
namespace {

// The repair's tombstone may still be on its way.
bool predates_rebuild_of_record(const dht::RouteTable& routes, const storage::Posting& posting) {
  const dht::RouteRow* route = routes.find(posting.id.image);
  return route != nullptr && posting.version < dht::dawn_of(dht::era_of(route->epoch));
}

// The route may be late too, and two recoveries can reach one era. Only within an epoch does a higher version prove
// that a removal came after the publish.
bool is_deleted_in_later_epoch(storage::DiskStore& store, dht::Key word, const storage::Posting& posting) {
  const std::optional<dht::Version> deletion = store.deletion_of(word, posting.id);
  return deletion && dht::epoch_of(*deletion) > dht::epoch_of(posting.version);
}

}  // namespace

void refuse_overruled_publishes(dht::Dht& dht, storage::DiskStore& store) {
  dht.add_foreground_write_guard([&dht, &store](const dht::Entry& entry) -> std::optional<std::string> {
    const std::optional<storage::PostingId> id = storage::PostingName::parse(entry.name);
    if (!id || entry.value.empty()) {
      return std::nullopt;
    }
    // Its code is not worth unpacking.
    const storage::Posting posting{.id = *id, .version = entry.version};
    const bool is_overruled = predates_rebuild_of_record(dht.directory().routes(), posting) ||
                              is_deleted_in_later_epoch(store, entry.key, posting);
    return is_overruled ? std::optional(std::string(kOverruled)) : std::nullopt;
  });
}

}  // namespace mosaic::index
