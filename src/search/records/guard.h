// What a record's first holder checks before it stores an entry.
#pragma once

#include <optional>

#include "search/records/objection.h"
#include "storage/disk_store.h"

namespace mosaic::search {

// An intent of this version loses to every other. It only asks for a refusal if a restore has left the listing's texts
// in the catalogue without a record, which saves every other publish a read.
inline constexpr dht::Version kAskingVersion{1};

// Nothing for an entry that may be stored, or that is not part of a record. `epoch` is this first holder's: an older
// listing was admitted by another, and its writer is no longer there to meet an objection.
std::optional<Objection> object_to(storage::DiskStore& store, const dht::Entry& entry, std::optional<dht::Epoch> epoch,
                                   const Clock& clock);

}  // namespace mosaic::search
