#pragma once

#include <array>
#include <optional>

#include "transport/line_queue.h"
#include "transport/messages.h"
#include "transport/pressure.h"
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

  explicit CongestionMeter(const Clock& clock) : clock_(clock), thread_(clock), line_(clock), pressure_(clock) {}

  // Something waited this long for this peer's thread.
  void add_own_wait(Duration waited);
  // Both leave out the waits for threads. Only a path that is used regularly tells of the distance.
  void add_age(Address from, Duration age) { line_.add_age(place_of(from), age); }
  void add_round_trip(Address to, Duration round_trip, bool is_regular);
  void add_search(Duration took);
  void add_report(Address from, const Report& report);
  void set_machines(Machines machines) { machines_ = std::move(machines); }
  LineQueue& line() { return line_; }
  Pressure& pressure() { return pressure_; }
  const Pressure& pressure() const { return pressure_; }

  // The mean of the last moment's waits here.
  Duration own_wait() const { return thread_.latest(); }
  Report report() const;
  Duration congestion() const;
  bool is_congested() const;

 private:
  static constexpr size_t kPeersHeard = 31;

  struct Heard {
    Address from;
    Time at = Time::min();
    Report report;
  };

  // All the neighbours on one machine have one place, and so one voice.
  Address place_of(Address peer) const;
  // Leaving out the very worst place.
  double strain_at_worst() const;
  bool suspects_queue() const;
  // The figure that enough of the others have reached for it to be the network's.
  template <typename Figure>
  Figure reached_elsewhere(Figure Report::* figure) const;

  const Clock& clock_;
  ThreadQueue thread_;
  LineQueue line_;
  Pressure pressure_;
  // A peer has one place however much it sends, and shares it with others if there are many.
  std::array<Heard, kPeersHeard> heard_;
  Machines machines_;
  LatestFigures<double> lateness_;
  double own_lateness_ = 0;
  Time answered_at_ = Time::min();
  // As of the last period's start.
  Time judged_at_{};
  Duration in_line_{};
  Time line_was_clear_at_{};
  Duration elsewhere_{};
};

}  // namespace mosaic::transport
