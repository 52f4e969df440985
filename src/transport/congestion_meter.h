#pragma once

#include <array>
#include <boost/container/flat_map.hpp>
#include <boost/container/static_vector.hpp>

#include "transport/messages.h"
#include "transport/pressure.h"

namespace mosaic::transport {

// The one signal of overload: how long messages queue at this peer and on its paths, and what other peers say of
// theirs. Every datagram feeds it, so it works in a peer that starts nothing itself. A stall that drains, a few slow
// peers, one bad machine and mere distance do not move it. See journal/door.md.
class CongestionMeter {
 public:
  explicit CongestionMeter(const Clock& clock) : clock_(clock), pressure_(clock) {}

  // Something waited this long for this peer's thread.
  void add_own_wait(Duration waited);
  // It leaves out the waits for both peers' threads. Only a path that is used regularly is worth a place.
  void add_round_trip(Address to, Duration round_trip, bool is_regular);
  // Another peer's `report` and `Pace::level`.
  void add_report(Address from, Duration queue, double level = 0) {
    reports_[from.packed() % reports_.size()] = {from, {last_wait_at_, queue}};
    pressure_.pace().hear(level);
  }
  void add_request(Priority priority) { pressure_.pace().count(priority == Priority::search); }
  // A call that is sent again if need be has got further: at once, or only by making up for a lost datagram.
  void add_delivery(bool was_lost);
  void set_peer_count(size_t peers) { pressure_.set_peer_count(peers); }
  void set_machines(Machines machines) { machines_ = std::move(machines); }

  // The mean of the last moment's waits here.
  Duration own_wait() const;
  // The queue that stands at this peer, and along its middling path.
  Duration report() const;
  Duration congestion() const;
  bool is_congested() const;
  const Pressure& pressure() const { return pressure_; }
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
  bool has_long_queue() const;
  Duration period_wait(Time until) const;
  Duration standing_wait() const;
  Duration on_the_way() const;

  const Clock& clock_;
  Time period_began_{};
  Time last_wait_at_{};
  Duration period_sum_{};
  int64_t period_waits_ = 0;
  int64_t waits_in_a_row_ = 0;
  // Of the last two periods that had any waits, the latest first.
  std::array<Duration, 2> earlier_waits_{};
  double share_lost_ = 0;
  Pressure pressure_;
  // A peer has one place however much it sends, and shares it with others if there are many.
  std::array<Report, 31> reports_;
  Machines machines_;
  boost::container::flat_map<Address, Path> paths_;
  // As of the last period's end.
  Duration reported_{};
  Duration elsewhere_{};
  Duration path_excess_{};
  Duration path_queue_{};
};

}  // namespace mosaic::transport
