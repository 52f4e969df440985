// Only a record's first holder knows what a tombstone ends, since any read of the writer's may be outdated by then.
#pragma once

#include <optional>
#include <string>

#include "dht/dht.h"
#include "search/records/cleanups.h"
#include "search/records/records.pb.h"
#include "storage/disk_store.h"

namespace mosaic::search {

// Nothing unless the entry is a coordinator's tombstone. REQUIRES: it is about to be stored.
std::optional<std::string> receipt_for(storage::DiskStore& store, const dht::Entry& entry, const Cleanups& cleanups);

// Nothing if the first holder did not say. The writer's own read is then the best guess.
std::optional<wire::TombstoneReceipt> find_receipt(const dht::Receipts& receipts, dht::Key key);

}  // namespace mosaic::search
