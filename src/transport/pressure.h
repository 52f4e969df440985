#pragma once

#include <cstddef>

#include "transport/pace.h"

namespace mosaic::transport {

// The rule that a late network does less work, and never more. From the queues it tells how much to shed: background
// work first, then publishes, and searches last. A pressure of zero sheds nothing, and each step up halves the share
// that gets in. See journal/pressure.md.
class Pressure {
 public:
  // That of a small network.
  static constexpr Duration kLongestBearable = 25ms;

  struct Signs {
    // What stands at much of the network.
    Duration queue{};
    // Whether anything else, such as this peer's own line, asks for less background work.
    bool is_congested = false;
  };

  explicit Pressure(const Clock& clock) : clock_(clock), pace_(clock) {}

  void set_peer_count(size_t peers);
  size_t peer_count() const { return peers_; }
  // Publishes are shed to keep the queue at this, and searches to keep it at twice this.
  Duration bearable_queue() const { return bearable_; }

  // They hold until the next, or for a moment.
  void note(Signs signs);
  Pace& pace() { return pace_; }
  const Pace& pace() const { return pace_; }

  double on_searches() const;
  double on_publishes() const;
  // Until then it may be chance, and is worth waiting out.
  bool has_lasted() const;
  // Whether there has lately been pressure for more than a moment. The lulls of an overload do not end it.
  bool is_strained() const;
  // The least time between two of this peer's background messages.
  Duration background_gap() const;
  // How long to wait before lateness is answered with more work. Under pressure all are late, and nobody is to blame.
  Duration stretched(Duration usual) const;

 private:
  // What builds up and ebbs over seconds.
  struct Lasting {
    double on_publishes = 0;
    double on_background = 0;
    double strain = 0;
  };

  Duration queue_at(Time now) const;
  double excess_for_searches(Duration queue) const;
  double on_publishes(Lasting lasting, Duration queue) const;
  Lasting after(Lasting before, Signs signs, Duration length) const;
  Lasting lasting_at(Time now) const;

  const Clock& clock_;
  size_t peers_ = 1;
  Duration bearable_ = kLongestBearable;
  Time noted_at_{};
  Signs signs_;
  Lasting lasting_;
  Pace pace_;
};

}  // namespace mosaic::transport
