#pragma once

#include <array>
#include <boost/container/flat_map.hpp>
#include <boost/container/static_vector.hpp>

#include "transport/messages.h"
#include "transport/retry_account.h"

namespace mosaic::transport {

// The one signal of overload: how long messages queue at this peer and on its paths, and what other peers say of
// theirs. Every datagram feeds it, so it works in a peer that starts nothing itself. A stall that drains, a few slow
// peers, one bad machine and mere distance do not move it. See journal/door.md.
class CongestionMeter {
 public:
  CongestionMeter(const Clock& clock, const RetryAccount& retries) : clock_(clock), retries_(retries) {}

  // Something waited this long for this peer's thread.
  void add_own_wait(Duration waited);
  // It leaves out the waits for both peers' threads. Only a path that is used regularly is worth a place.
  void add_round_trip(Address to, Duration round_trip, bool is_regular);
  // Another peer's `report`, which came with the last wait.
  void add_report(Address from, Duration queue) {
    reports_[from.packed() % reports_.size()] = {from, {last_wait_at_, queue}};
  }
  void set_machines(Machines machines) { machines_ = std::move(machines); }

  // The mean of the last moment's waits here.
  Duration own_wait() const;
  // The queue that stands at this peer, and along its middling path.
  Duration report() const;
  // What a good part of the others report at least.
  Duration elsewhere() const { return is_stale() ? 0us : elsewhere_; }
  Duration congestion() const;
  bool is_congested() const;
  // Whether that would explain all the signs, whatever the retry account holds. REQUIRES: is_congested().
  bool may_be_a_longer_path() const;
  // How much longer than usual the middling path's very last round trip took. It may be a queue, or anything else.
  Duration latest_excess() const;

 private:
  static constexpr size_t kMaxPaths = 32;

  using Delays = boost::container::static_vector<std::pair<Duration, Address>, kMaxPaths>;
  struct Sample {
    Time taken = Time::min();
    Duration delay{};
  };
  struct Report {
    Address from;
    Sample sample;
  };
  struct Path {
    Sample last;
    // The quickest round trip, which creeps up for as long as none is as quick.
    Duration distance{};
    // How much longer the last two took, and how much of that behaves like a queue.
    Duration excess{};
    Duration queue{};
    Duration latest_excess{};
  };

  // The longest that `enough` of them reach, or a majority. Of three machines or more, none decides that alone.
  Duration reached_by(Delays delays, size_t enough = kMaxPaths) const;
  void end_period(Time now);
  bool is_stale() const;
  Duration standing_wait() const;
  Duration on_the_way() const;

  const Clock& clock_;
  const RetryAccount& retries_;
  Time period_began_{};
  Time last_wait_at_{};
  Duration period_sum_{};
  int64_t period_waits_ = 0;
  int64_t waits_in_a_row_ = 0;
  // The mean of the last period that had any waits.
  Duration earlier_wait_{};
  // A peer has one place however much it sends, and shares it with others if there are many.
  std::array<Report, 31> reports_;
  Machines machines_;
  boost::container::flat_map<Address, Path> paths_;
  // As of the last period's end.
  Duration elsewhere_{};
  Duration path_excess_{};
  Duration path_queue_{};
};

}  // namespace mosaic::transport
