#pragma once

#include <cstddef>
#include <cstdint>

#include "dht/flow/ticket.h"
#include "runtime/runtime.h"

namespace mosaic::dht {

// The door. It turns away a share of new work that grows with the time that reads spend in queues, here and at the
// holders. Writes yield first. A burst or a stall that drains by itself never closes it.
class Admission {
 public:
  // Publishes, removals and audits together, whether they run or wait at the door. Each holds about 100 KB.
  static constexpr size_t kMaxWrites = 128;

  Admission(Clock& clock, Random& random) : clock_(clock), random_(random) {}

  Ticket admit_search(size_t network_size);
  // Waits a while for queues to shorten, unless searches are being refused too.
  Task<Ticket> admit_write(Time deadline);
  // A removal is small and may be urgent, so it yields to nothing.
  Ticket admit_removal();
  // Takes on only as many requests at once as the link can send in time. Zero is no limit.
  void limit_upload(uint64_t bytes_per_second) { upload_bytes_per_second_ = bytes_per_second; }

  // How long one read lately waited in some peer's queue.
  void observe(Duration queue_delay);
  // What dht/flow/congestion.h makes of this peer's heartbeats. In a large network a peer starts too little work to see
  // queues by itself, and nothing would be refused.
  void set_congestion(Duration delay) { congestion_ = delay; }
  // The recent mean of the observed waits.
  Duration delay() const;
  // Whether a search was refused a moment ago.
  bool overloaded() const;
  // True now and then while searches run and nothing is observed, as when this peer holds every range itself.
  bool take_turn_to_probe();

 private:
  struct Lane {
    // Refusals begin at this delay while nothing else runs here, when the cause probably lies elsewhere...
    Duration alone;
    // ...and ever earlier the more is running, down to this.
    Duration crowded;
    // They also begin at this congestion.
    Duration congested;
    size_t running = 0;
  };

  size_t writes_in_flight() const { return writes_.running + waiting_writes_ + removals_; }
  bool is_at_write_limit() const;
  void adapt_write_limit(Time admitted_at);
  bool fills_upload(size_t requests, uint64_t bytes_per_second_each) const;
  // The share rises from none at the threshold to all at three times that.
  bool draws_refusal(Duration delay, Duration threshold);
  bool refuses(const Lane& lane, size_t running_elsewhere);

  Clock& clock_;
  Random& random_;
  Lane searches_{80ms, 12ms, 150ms};
  Lane writes_{20ms, 3ms, 25ms};
  size_t waiting_writes_ = 0;
  size_t removals_ = 0;
  // How many writes may run while they have lately been slow.
  double write_limit_ = kMaxWrites;
  Time write_limit_cut_at_ = Time::min();
  uint64_t upload_bytes_per_second_ = 0;
  size_t searches_unobserved_ = 0;

  Duration congestion_{};
  Duration smoothed_delay_{};
  Time observed_at_;
  // Since when there has been a queue worth the name.
  Time queue_since_;
  size_t queued_samples_ = 0;
  Time queue_seen_at_ = Time::min();
  Time search_refused_at_ = Time::min();
};

}  // namespace mosaic::dht
