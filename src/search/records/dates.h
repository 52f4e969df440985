// Since when a publisher has listed an image. The record's first holder vouches for that, so a guest cannot set it
// back.
#pragma once

#include <optional>

#include "runtime/clock.h"
#include "search/records/absorb_merge.h"
#include "search/records/objection.h"
#include "storage/disk_store.h"

namespace mosaic::search {

// For a listing whose writer is there to meet the objection.
std::optional<Objection> object_to_date(storage::DiskStore& store, const dht::Entry& entry, Stamp date,
                                        const Clock& clock);

// Raises each date to the earliest that its publisher has among the `vouched` listings, or else to the present.
LooseStatements with_believable_dates(LooseStatements claimed, const LooseStatements& vouched, Stamp present);

}  // namespace mosaic::search
