#pragma once

#include <vector>

#include "dht/placement/survey.h"

namespace mosaic::dht {

// Tells the network, through this peer's row in the directory, when it is slow, full, stalled or refilling. So every
// peer can name those in trouble, and nothing is sent while nothing changes.
//
// What this peer alone misses may be the fault of one path, so a range is stalled only if its members agree.
class SelfCheck {
 public:
  SelfCheck(Context& context, Replicas& replicas, Surveyor& surveyor)
      : context_(context), replicas_(replicas), surveyor_(surveyor) {}

  // Call it every kHeartbeatInterval.
  void tick();
  bool is_stalled() const;
  // The members that stalled ranges are waiting for.
  std::vector<PeerInfo> awaited() const;
  // Holders that do not answer this peer, but that other holders hear.
  std::vector<PeerInfo> behind_broken_paths() const;

 private:
  // What a survey showed of a range that seemed held up.
  struct Finding {
    Range range;
    Epoch epoch = 0;
    bool is_stalled = false;
    // Members that neither answered nor are heard by a holder that did.
    std::vector<Member> missing{};
    std::vector<Member> heard_by_others{};
  };

  // Whether it is suspended, and among teams not just for a stall.
  bool is_out_of(const Replica& replica) const;
  bool is_refilling(const Replica& replica) const;
  bool lacks_holders(const Replica& replica) const;
  bool seems_held_up(const Replica& replica) const;
  bool still_holds(const Finding& finding) const;
  size_t ranges_in_a_look() const;
  // The anchor comes first, since its survey upholds the lineage for peers that return on old or empty disks. Then come
  // those that were stalled at the last look, and those without a lease.
  std::vector<Config> choose_suspects() const;
  Task<> look_into(std::vector<Config> suspects);
  Task<Finding> examine(Config config);

  Context& context_;
  Replicas& replicas_;
  Surveyor& surveyor_;
  Time slow_until_{};
  Time full_until_{};
  Time refuses_writes_until_{};
  // In a row. Time that this peer spent stopped does not count.
  int held_up_ticks_ = 0;
  int refilling_ticks_ = 0;
  std::vector<Finding> findings_;
  Time next_look_{};
  TaskScope tasks_;
};

}  // namespace mosaic::dht
