#pragma once

#include <cstddef>

#include "transport/latest_figures.h"
#include "transport/messages.h"

namespace mosaic::transport {

// The one rule by which a late network does less work. A **strain** is a wait over the one that is bearable. For as
// long as the network's is over one, its **level** rises, and each step of that halves the share of requests that get
// in. See journal/door-by-age.md.
class Pressure {
 public:
  static constexpr Duration kBearableQueue = 50ms;

  struct Strains {
    // Of this peer's queue. It shuts this door while it stands, but may be another program's doing and raises no level.
    double here = 0;
    // Of the queues at the worst of the other machines, the second worst, and about a third of them.
    double at_very_worst = 0;
    double at_worst = 0;
    double at_many = 0;
    // Of the time that most searches take.
    double of_searches = 0;
    // That is enough to hold background work back.
    bool suspects_queue = false;

    // While searches are late, even a few peers' queues are the network's. Without any queue, the cause is something
    // that no refusal mends, such as a partition.
    double of_network() const { return std::max(at_many, std::min(of_searches, at_worst)); }
  };

  explicit Pressure(const Clock& clock) : clock_(clock) {}

  void set_peer_count(size_t peers);
  size_t peer_count() const { return peers_; }
  // At one peer. In a large network a wait for the thread weighs more, since a search waits for the worst of hundreds.
  double strain_of(Duration in_line, Duration in_thread) const;

  // They hold until the next, or for a moment.
  void note(Strains strains);
  // A request has come here.
  void count(Priority priority);
  // Each peer's level moves towards that of most others, or those that see least would let all their requests in.
  void hear_level(Address from, double level) { levels_heard_.add(from, level, clock_.now()); }
  double level_to_tell() const { return lasting_.level; }

  double level() const { return lasting().level; }
  // In steps. Each kind bears its part while it makes its usual share of the traffic, and less beside the other's
  // flood. Publishes cannot go round a machine with a deep queue, so in an overload they bear more for that.
  double on_searches() const;
  double on_publishes() const;
  // Until then it may be chance, and is worth waiting out.
  bool has_lasted() const;
  // Whether the network has lately been near its limit. The lulls of an overload do not end that.
  bool is_strained() const;
  // Whether so many peers have long queues that going to another would only lengthen them.
  bool is_swamped() const;
  // The least time between two of this peer's background messages.
  Duration background_gap() const;
  // How long to wait before lateness is answered with more work. Under pressure all are late, and nobody is to blame.
  Duration stretched(Duration usual) const;

 private:
  // What builds up and ebbs over seconds.
  struct Lasting {
    double level = 0;
    double on_background = 0;
    double seconds_without_queues = 0;
  };

  Strains strains() const;
  Lasting after(Lasting before, Strains strains, Duration length) const;
  Lasting lasting() const;
  double under(double strain) const;
  double whole() const;

  const Clock& clock_;
  size_t peers_ = 1;
  Duration bearable_in_thread_ = kBearableQueue;
  Time noted_at_{};
  Strains strains_;
  Lasting lasting_;
  LatestFigures<double> levels_heard_;
  // Requests: since the last note, a second of late, and a second when the network was last strained.
  double counted_ = 0;
  double rate_ = 0;
  double full_rate_ = 0;
  double share_of_writes_ = 0;
};

}  // namespace mosaic::transport
