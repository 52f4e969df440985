#pragma once

#include <optional>

#include "dht/timing.h"
#include "runtime/future.h"

namespace mosaic::dht {

// Times a peer's heartbeats. Those of a team fall together, since the first message after a sleep finds the processor's
// caches cold and costs several times as much as the next.
class Metronome {
 public:
  explicit Metronome(Clock& clock) : clock_(clock), timer_(clock) {}

  // Call it after each beat.
  Future<> next_beat() {
    last_beat_ = clock_.now();
    due_.emplace(clock_);
    // A follower's own beats slip until the leader's come just before them.
    const Duration slip = std::exchange(has_leader_, false) ? kSlip : 0s;
    timer_.set(last_beat_ + kHeartbeatInterval + slip, [this] { due_->set(); });
    return due_->future();
  }

  void hear_leader() {
    has_leader_ = true;
    if (due_ && clock_.now() - last_beat_ >= kShortestInterval) {
      due_->set();
    }
  }

 private:
  static constexpr Duration kSlip = kHeartbeatInterval / 25;
  static constexpr Duration kShortestInterval = kHeartbeatInterval * 3 / 4;

  Clock& clock_;
  Time last_beat_{};
  bool has_leader_ = false;
  std::optional<Promise<>> due_;
  Timer timer_;
};

}  // namespace mosaic::dht
