// What the network keeps of each invite that runs out, since its sponsor may be cut off or put back from an old disk.
// docs/formats/members.md has the entries.
#pragma once

#include <set>

#include "dht/dht.h"
#include "members/card.h"
#include "storage/disk_store.h"

namespace mosaic::members {

inline constexpr char kInviteUseKind = 'I';

struct InviteUses {
  std::set<MemberId> members;
  // One of them has been expelled.
  bool has_ended = false;
};

class InviteBook {
 public:
  InviteBook(dht::Dht& dht, storage::DiskStore& store);

  // All that was saved before the call. Nothing if the deadline passed.
  Task<std::optional<InviteUses>> read(InviteId invite, Time deadline);
  Task<bool> save_uses(InviteId invite, std::vector<MemberId> members, Time deadline);
  Task<bool> save_expelled(std::vector<Standing> expelled, Time deadline);

 private:
  Task<bool> save(dht::Batch entries, Time deadline);

  dht::Dht& dht_;
};

}  // namespace mosaic::members
