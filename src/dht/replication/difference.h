#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "dht/consensus/replicas.h"
#include "dht/replication/page_window.h"

namespace mosaic::dht {

// Copies from other peers' stores what this one's lacks. A source outlines the range as long stretches with a digest of
// each, and those that differ here again as shorter ones. The shortest are asked for by the hashes of their entries,
// many at a time and from all sources. So a peer that is nearly up to date reads and receives little, and distance does
// not slow one that has nothing.
class Difference {
 public:
  Difference(Context& context, Replicas& replicas) : context_(context), replicas_(replicas) {}

  // Pulls the range, for as long as this peer's admission as a holder lasts, or else the epoch. The sources are serving
  // holders, or a disk that the history lists. Several share the work, unless the range is only being moved for
  // balance. The pull fails if the first does at once, or if all do. It starts at `cursor` if there is one, and moves
  // that past what has been compared. Returns the disk that was read if it reached the end. What it stores is not
  // synced.
  Task<std::optional<DiskRead>> pull(Config config, std::vector<transport::Contact> from, Position* cursor = nullptr);
  // Takes the holder's recent batches of epoch `since` and later that this peer lacks, and returns the last reply. What
  // it stores is not synced.
  Task<std::optional<wire::RecentReply>> pull_recent(Config config, transport::Contact from, Epoch since);

  uint64_t bytes_received() const { return bytes_received_; }

 private:
  class Pull;

  // The replica, unless this peer's admission in `config` has ended, or the epoch if it has none.
  Replica* admitted_in(const Config& config);
  // Stores what a source has granted, while that admission lasts. Teaches a source that is behind.
  bool take(const Config& config, transport::Contact from, wire::Verdict verdict, std::string_view entries);
  // Until when to rest after reading that much of this peer's own copy. The source reads about as much, so this paces
  // both.
  Time pay_for_reading(const Config& config, size_t bytes);
  // Syncs as the pulls go, and holds them all up while the store is behind. That keeps its logs, its memory and the
  // next writer's sync small.
  bool waits_for_disk();
  Task<> sync();
  // Waits for a source to answer any pull, or for that sync, at most until then.
  Task<> any_answer(Time until);
  void wake_pulls();

  Context& context_;
  Replicas& replicas_;
  uint64_t bytes_received_ = 0;
  // When what pulls have read here fits within the repair rate.
  Time read_until_{};
  // All pulls from one source share its path.
  std::map<Address, PageWindow> windows_;
  std::vector<Promise<>> sleepers_;
  // Since the last sync began.
  uint64_t unsynced_bytes_ = 0;
  TaskScope syncing_;
};

}  // namespace mosaic::dht
