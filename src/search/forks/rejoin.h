// How a folder that a network turns away joins it all the same: it sets its records aside, forgets all else, and hands
// them in as a new peer. Only an operator may ask for that. Otherwise a network in a power cut could defect to one peer
// that ran a recovery alone.
#pragma once

#include <functional>
#include <vector>

#include "dht/dht.h"
#include "storage/disk_store.h"

namespace mosaic::search {

// Knocks at the invite's `contacts`. False as soon as one accepts the folder. True once they have turned it away, or it
// is an outcast, and the folder is marked as rejoining: then stop the node. `is_parted` tells of a contact that is
// of another lineage and cannot say so here, since it has another key.
Task<bool> begin_rejoining_if_refused(
    Runtime* runtime, transport::Rpc* rpc, dht::Dht* dht, std::vector<Address> contacts,
    std::function<bool()> is_parted = [] { return false; });

// Its digest, if the folder is so marked. No node may then run on it, since a part of the store may be gone.
std::optional<uint32_t> lineage_being_left(Disk& disk);
// False if the disk failed or is full. After that, or a crash, call it again. The store is the folder's, and no node
// may be using it.
Task<bool> finish_rejoining(Runtime* runtime, storage::DiskStore* store, uint32_t lineage);

}  // namespace mosaic::search
