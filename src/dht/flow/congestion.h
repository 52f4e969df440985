#pragma once

#include <cstddef>

#include "runtime/clock.h"

namespace mosaic::dht {

// How long datagrams queue on their way to this peer's neighbours and back, whether for a core or for a link. Repairs
// cost datagrams, late heartbeats look like deaths, and deaths call for repairs, so each of those gives way to this.
class Congestion {
 public:
  explicit Congestion(const Clock& clock);

  // To any peer, as the transport knows it: without the time for which that peer was paused or busy.
  void observe_round_trip(Duration round_trip);
  void observe_heartbeat(Duration round_trip);
  // How long this peer's store took to sync. Peers often share a disk, or the cause of its slowness.
  void observe_sync(Duration took);
  // Once a second: how long the heartbeats to a middling neighbour have queued.
  void observe_queueing(Duration excess);
  // The delay at a random holder. It takes two in a row to count, since one may be alone in its trouble.
  void hear_report(Duration delay);
  // Takes the place of `observe_queueing` at a peer that holds nothing, and so sends no heartbeats.
  void go_by_reports();
  // A founding saturates every machine before any has been measured, for a time that grows with the tables to spread.
  void expect_founding(size_t peers);

  // Zero in a healthy network.
  Duration delay() const;
  bool allows_balancing() const { return delay() == 0s && !is_founding(); }
  // A wait that suits a healthy network, with room for the queues there and back.
  Duration stretch(Duration usual) const { return usual + (2 * delay()); }
  // The same for a wait after which a live peer is given up, which must outlast even a slow path's round trip.
  Duration timeout(Duration usual) const;
  // The same for a wait during which other peers sync.
  Duration with_sync(Duration usual) const;
  // How much longer than a lease a holder must be silent to count as dead.
  Duration benefit_of_doubt() const;
  // The least time between this peer's efforts to change an epoch, or to catch up with a flood of news.
  Duration gap_between_efforts() const;
  // It outlasts the congestion by some seconds, or all that had waited would start in the first lull.
  Duration gap_between_background_writes() const;

 private:
  class FadingPeak {
   public:
    FadingPeak(const Clock& clock, Duration half_life) : clock_(clock), half_life_(half_life) {}

    Duration value() const;
    void raise(Duration sample);

   private:
    const Clock& clock_;
    Duration half_life_;
    Duration peak_{};
    Time raised_at_{};
  };

  bool is_founding() const { return clock_.now() < founding_until_; }

  const Clock& clock_;
  Duration smoothed_{};
  Duration reported_{};
  Duration last_report_{};
  FadingPeak recent_delay_;
  FadingPeak slowest_heartbeat_;
  FadingPeak slowest_exchange_;
  FadingPeak slowest_sync_;
  Time founding_until_ = Time::min();
};

}  // namespace mosaic::dht
