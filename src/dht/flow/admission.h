#pragma once

#include <cstddef>
#include <cstdint>

#include "dht/flow/search_pace.h"
#include "dht/flow/ticket.h"
#include "runtime/runtime.h"
#include "transport/rpc.h"

namespace mosaic::dht {

// The door. While the transport sees congestion it turns away a share of new work, whole and before any of it is done.
// A share binds even at a peer that runs one search in 12 s, where a limit could not. Publishes yield first.
class Admission {
 public:
  // Publishes, removals and audits together, whether they run or wait at the door. Each holds about 100 KB.
  static constexpr size_t kMaxWrites = 128;

  struct Counters {
    uint64_t searches_admitted = 0;
    uint64_t searches_refused = 0;
    uint64_t writes_refused = 0;
  };

  Admission(Runtime& runtime, transport::Rpc& rpc) : clock_(runtime.clock), random_(runtime.random), rpc_(rpc) {}

  // Call it before any work on a search. After a refusal the whole search must be answered `busy`. It waits only
  // while many run here and a queue has just appeared, and never past the deadline.
  Task<Ticket> admit_search(Time deadline = Time::max());
  // It may wait a few seconds for queues to shorten, so that a bulk publisher is slowed down and not sent errors.
  Task<Ticket> admit_write(Time deadline);
  // A removal is small and may be urgent, so it yields to nothing.
  Ticket admit_removal();
  // Takes on only as many requests at once as the link can send in time. Zero is no limit.
  void limit_upload(uint64_t bytes_per_second) { upload_bytes_per_second_ = bytes_per_second; }
  uint64_t upload_limit() const { return upload_bytes_per_second_; }

  const Counters& counters() const { return counters_; }

 private:
  // Lets a share through that halves with each so much excess.
  bool draws_place(Duration excess, Duration that_halves);
  // The congestion beyond what searches bear.
  Duration excess_for_searches() const;
  // How many have lately been running, on average over time. So a steady load becomes usual, in batches or not.
  double usual_searches() const;
  void before_searches_change();
  // Whether far more searches run here than did a moment ago, beyond the few that may meet by chance.
  bool is_surge(size_t by_chance) const;
  Task<Ticket> wait_for_room(Time deadline);
  size_t writes_in_flight() const { return writes_ + waiting_writes_ + removals_; }
  void adapt_write_limit(Time admitted_at);
  bool fills_upload(size_t requests, uint64_t bytes_per_second_each) const;

  Clock& clock_;
  Random& random_;
  transport::Rpc& rpc_;
  size_t searches_ = 0;
  double usual_before_change_ = 0;
  Time searches_changed_at_{};
  Time search_admitted_at_{};
  SearchPace pace_;
  size_t writes_ = 0;
  // The first and the latest time of a spell in which searches have found no room.
  Time crowded_from_ = Time::min();
  Time crowded_at_ = Time::min();
  Time search_refused_at_ = Time::min();
  size_t waiting_writes_ = 0;
  size_t removals_ = 0;
  // How many writes may run. Waits for disks are no queue that the transport sees.
  double write_limit_ = kMaxWrites;
  Time write_limit_cut_at_ = Time::min();
  uint64_t upload_bytes_per_second_ = 0;
  Counters counters_;
};

}  // namespace mosaic::dht
