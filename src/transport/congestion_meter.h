#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <optional>

#include "transport/line_queue.h"
#include "transport/loss_meter.h"
#include "transport/messages.h"
#include "transport/pressure.h"
#include "transport/surge.h"
#include "transport/thread_queue.h"

namespace mosaic::transport {

// The one signal of overload: how long messages queue at this peer and on its line, and what other peers say of
// theirs. Every datagram feeds it, so it works in a peer that starts nothing itself. A stall that drains, a few slow
// peers, one bad machine and mere distance do not move it.
class CongestionMeter {
 public:
  // What stands at one peer.
  struct Report {
    Duration queue{};
    // See `Pressure`.
    double strain = 0;
    // How long its last search took, over what is bearable. Nothing unless that was a moment ago.
    std::optional<double> lateness;
  };

  // How long a datagram took, and its sender's `LineQueue::own_reach`.
  struct Way {
    Duration age{};
    Duration reach{};
    bool is_reply = false;
  };

  CongestionMeter(const Clock& clock, Address self)
      : clock_(clock), self_(self), thread_(clock), line_(clock), losses_(clock), pressure_(clock) {}

  // Something waited this long for this peer's thread.
  void add_own_wait(Duration waited);
  // Both leave out the waits for threads. Only a path that is used regularly tells of the distance.
  void add_request(Address from, Duration age);
  void add_round_trip(Address to, Duration round_trip, bool is_regular);
  // See LossMeter::add.
  void add_arrival(Address from, int64_t missing) { losses_.add(place_of(from), missing); }
  void add_search(Duration took);
  void add_report(Address from, Report report, Way way);
  void set_machines(Machines machines) { machines_ = std::move(machines); }
  LineQueue& line() { return line_; }
  Pressure& pressure() { return pressure_; }
  const Pressure& pressure() const { return pressure_; }

  // The mean of the last moment's waits here.
  Duration own_wait() const { return thread_.latest(); }
  Report report() const;
  Duration congestion() const;
  bool is_congested() const;
  bool do_several_queue() const { return clock_.now() < several_queue_until_; }
  bool are_several_swamped() const { return clock_.now() < several_swamped_until_; }
  // See LossMeter.
  double share_lost() const { return lost_.lost; }
  Duration queue_of_a_surge() const { return surge_.is_on() ? line_.standing() : 0us; }

 private:
  static constexpr size_t kPeersHeard = 31;

  using Strains = boost::container::static_vector<double, kPeersHeard>;

  struct Heard {
    Address from;
    Address place;
    Time at = Time::min();
    Report report;
    // With a delay that may be only a longer path.
    double suspected_strain = 0;
  };

  // All the peers on one machine have one place, and so one voice.
  Address place_of(Address peer) const;
  // The highest strain at each other place that has just been heard, the highest first.
  Strains strains_by_place() const;
  // As long as the queue that would do the harm of the datagrams that are being lost.
  Duration queue_like_losses(double of_searches) const;
  bool suspects_queue() const;
  // The figure that enough of the others have reached for it to be the network's.
  template <typename Figure>
  Figure reached_elsewhere(Figure Report::* figure) const;

  const Clock& clock_;
  Address self_;
  ThreadQueue thread_;
  LineQueue line_;
  LossMeter losses_;
  Surge surge_;
  Pressure pressure_;
  // A peer has one place however much it sends, and shares it with others if there are many.
  std::array<Heard, kPeersHeard> heard_;
  Machines machines_ = [](Address /*peer*/) { return std::nullopt; };
  // Where this peer is, as of the last period's start.
  Address own_place_ = self_;
  LatestFigures<double> lateness_;
  double own_lateness_ = 0;
  Time answered_at_ = Time::min();
  // As of the last period's start.
  Time judged_at_{};
  Duration in_line_{};
  Duration like_losses_{};
  LossMeter::Shares lost_;
  Duration elsewhere_{};
  Time several_queue_until_{};
  Time several_swamped_until_{};
};

}  // namespace mosaic::transport
