// Keeps a guest from changing the unsigned parts of a record, from which its postings follow, under others' listings.
#pragma once

#include "dht/dht.h"
#include "storage/disk_store.h"

namespace mosaic::search {

// It refuses nothing that an unmodified guest sends and the other guards let pass.
void guard_against_guests(dht::Dht& dht, storage::DiskStore& store);

// Whether that guard must see the entry. A hub would hide whose it is.
bool is_guarded_against_guests(const dht::Entry& entry);

}  // namespace mosaic::search
