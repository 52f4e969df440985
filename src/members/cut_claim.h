// Makes cuts take turns, so that no two count on each other's holder. docs/formats/members.md has the entry.
#pragma once

#include <set>

#include "dht/dht.h"
#include "storage/disk_store.h"

namespace mosaic::members {

inline constexpr char kCutClaimKind = 'X';

// The holders that some warden may have shut out, though its key has yet to arrive.
struct CutClaim {
  dht::Version version = dht::Version::none;
  std::set<dht::PeerId> holders;
};

enum class Claiming : uint8_t { won, overtaken, busy };

void guard_cut_claims(dht::Dht& dht, storage::DiskStore& store);

// Replaces the network's claim, if that is still `last`. Otherwise it is `overtaken`, and updates `last`.
// After `busy` the claim may stand or not.
Task<Claiming> claim_cut(dht::Dht* dht, CutClaim* last, std::set<dht::PeerId> holders, Time deadline);

}  // namespace mosaic::members
