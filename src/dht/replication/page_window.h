#pragma once

#include <array>

#include "dht/replication/stretch.h"
#include "runtime/clock.h"

namespace mosaic::dht {

// How many bytes may be on their way from one source. It opens until pages begin to take longer than the quickest did,
// so it fills the path and leaves no queue for searches to wait in. See journal/quick-fills.md.
class PageWindow {
 public:
  // When the next page may be asked for. Time::max() until another has ended.
  Time free_at() const;
  size_t under_way() const { return under_way_; }
  bool is_idle_since(Time then) const { return under_way_ == 0 && next_at_ < then; }

  // Returns how many bytes to ask for.
  size_t begin(Time now);
  // `own_queue` is how long searches wait at this peer, for which storing pages is work.
  void measure(size_t asked_bytes, Duration took, Duration own_queue);
  // Whether or not it was answered.
  void end(size_t asked_bytes) { under_way_ -= asked_bytes; }

 private:
  double bytes_ = 3 * kOutlinedBytes;
  size_t under_way_ = 0;
  Time next_at_ = Time::min();
  bool has_met_a_queue_ = false;
  // How many times over the window has been answered with under half of the queue that it may have.
  double clear_windows_ = 0;
  Duration quickest_ = Duration::max();
  // What the latest answers took beyond that.
  std::array<Duration, 3> excess_{};
  size_t answers_ = 0;
  Duration shut_for_{};
};

}  // namespace mosaic::dht
