#pragma once

#include <boost/container/flat_map.hpp>
#include <functional>
#include <optional>

#include "transport/messages.h"
#include "transport/retry_account.h"

namespace mosaic::transport {

// The one signal of overload: how long messages queue, at this peer, at a middling other one, and on the way there.
// Every datagram feeds it, so it works in a peer that starts nothing itself. A stall that drains, one slow peer and
// mere distance do not move it. See journal/retries-and-overload.md.
class CongestionMeter {
 public:
  CongestionMeter(const Clock& clock, const RetryAccount& retries) : clock_(clock), retries_(retries) {}

  // Something waited this long for this peer's thread.
  void add_own_wait(Duration waited);
  // `round_trip` leaves out the waits for both peers' threads.
  void add_reply(Address from, Duration queue_delay, Duration round_trip);
  // `on_change` runs whenever `congestion` may have changed, at most 20 times a second.
  void watch(std::function<void()> on_change) { on_change_ = std::move(on_change); }

  // The mean of the last moment's waits here.
  Duration own_wait() const;
  Duration congestion() const;
  bool is_congested() const;

 private:
  struct Peer {
    Time heard_at;
    // Of its last reply, and the lesser of its last two. No path is known until it has replied twice.
    Duration last_wait{};
    Duration wait{};
    Duration last_trip{};
    std::optional<Duration> trip{};
    // The length of the path: the quickest round trip, which rises when a whole window has had none as quick.
    Duration distance{};
    Duration quickest_in_window{};
    Time window_began;
  };

  void end_period(Time now);
  Duration queues(Duration excused_on_the_way) const;

  const Clock& clock_;
  const RetryAccount& retries_;
  std::function<void()> on_change_;
  Time period_began_{};
  Time last_wait_at_{};
  Duration period_sum_{};
  int64_t period_waits_ = 0;
  // The mean of the last period that had any waits.
  Duration earlier_wait_{};
  // Peers that reply regularly keep their places, and others come and go.
  boost::container::flat_map<Address, Peer> peers_;
  Duration last_strangers_wait_{};
  // As of the last period's end: the middling peer's queue delay, and the queues on the middling path.
  Duration elsewhere_{};
  Duration on_the_way_{};
};

}  // namespace mosaic::transport
