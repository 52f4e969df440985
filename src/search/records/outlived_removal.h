// A removal that was answered `busy` can arrive beneath a later edit. Its version then spares the listing, while its
// rank would end it in any merge, since an edit keeps `published`.
#pragma once

#include "search/records/statement.h"
#include "storage/disk_store.h"

namespace mosaic::search {

// The statement of a stored entry. If that is a listing which has outlived the removal of all its publisher's, it
// counts as published just after that. Nothing for an empty value.
std::optional<wire::Statement> statement_to_merge(storage::DiskStore& store, const dht::Entry& entry);

}  // namespace mosaic::search
