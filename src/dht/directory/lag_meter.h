#pragma once

#include <array>
#include <boost/container/flat_map.hpp>

#include "runtime/clock.h"
#include "runtime/network.h"

namespace mosaic::dht {

// How much longer a request to this peer takes than the distance explains: the mean wait for its thread, and the delay
// on the way, which no socket shows. The ages of requests tell of that within seconds, but only of the way in. What the
// paths to all its neighbours have in common also tells of a full uplink, of loss, and of a delay that never varies.
class LagMeter {
 public:
  explicit LagMeter(const Clock& clock) : clock_(clock) {}

  void add_wait(Duration waited) { waits_.add(waited); }
  // The rest are for peers on other machines, and this one for those that are near. `its_lag` is zero unless the
  // sender says that it is slow.
  void add_age(Address from, Duration age, Duration its_lag);
  void add_round_trip(Address other, Duration round_trip);
  void add_loss(Address other);
  // Or the only quick peer of a team would take the others' lag for its own.
  void note_whether_slow(Address other, bool is_slow);

  // Call it every second or more often.
  Duration read();
  // The part that has held up all the last requests, beyond their senders' lags.
  Duration queue() const;

 private:
  // Since the last reading, or over several if they had few samples. Without any it fades.
  class Mean {
   public:
    void add(Duration sample);
    // Afterwards the samples so far count only by that share.
    Duration read(double kept);
    Duration last_read() const { return last_read_; }

   private:
    Duration last_read_{};
    double micros_ = 0;
    double samples_ = 0;
    double new_samples_ = 0;
  };

  struct Path {
    Time timed_at;
    uint32_t samples = 0;
    bool ends_at_slow_peer = false;
    // The quickest round trip, which creeps up for as long as none is as quick.
    Duration distance{};
    // The running mean of what the round trips took beyond that.
    Duration excess{};

    void add_excess(Duration sample);
  };

  struct Arrival {
    Address from;
    Time at = Time::min();
    Duration delay{};
  };

  const Clock& clock_;
  // From different senders.
  std::array<Arrival, 4> arrivals_;
  boost::container::flat_map<Address, Path> paths_;
  Time read_at_ = clock_.now();
  Duration on_paths_{};
  Mean ages_;
  Mean waits_;
};

}  // namespace mosaic::dht
