// What a record's first holder checks before it stores a tombstone. Only that holder has every write that may yet be
// acknowledged, so only it can tell what a tombstone ends.
#pragma once

#include <optional>

#include "search/records/objection.h"
#include "search/records/records.pb.h"
#include "storage/disk_store.h"

namespace mosaic::search {

// REQUIRES: `tombstone` is the entry's genuine statement, and its writer is there to meet an objection.
std::optional<Objection> object_to_tombstone(storage::DiskStore& store, const dht::Entry& entry,
                                             const wire::Statement& tombstone);

}  // namespace mosaic::search
