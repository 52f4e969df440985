// What hosts queue for: a line to the network, a drive and a processor. All are boundless until a test says otherwise.
#pragma once

#include <array>
#include <optional>

#include "runtime/clock.h"
#include "runtime/simulated/seeded_random.h"

namespace mosaic::simulated {

// Does one job at a time, in the order of asking.
class Server {
 public:
  explicit Server(const Clock& timeline) : timeline_(timeline) {}

  // Zero is no limit.
  void set_rate(double units_per_second) { rate_ = units_per_second; }
  // How long from now until a job is done that arrives `after` from now.
  Duration serve(size_t units, Duration after = {});
  // How long from now until the jobs so far are done.
  Duration backlog() const { return std::max(free_at_ - timeline_.now(), Duration::zero()); }
  uint64_t units_served() const { return units_served_; }

 private:
  const Clock& timeline_;
  double rate_ = 0;
  Time free_at_;
  uint64_t units_served_ = 0;
};

// A connection to the network, with a queue each way. Sizes include the headers of IP and UDP.
class Line {
 public:
  enum class Way : uint8_t { up, down };
  struct Quality {
    // Zero is no limit.
    double bytes_per_second_up = 0;
    double bytes_per_second_down = 0;
    // A datagram that would wait longer is dropped.
    Duration longest_queue = 500ms;
    // Smaller packets take as long as one of this size.
    size_t least_bytes = 0;
    // These two apply each way.
    double loss = 0;
    Duration delay{};
    // Larger packets vanish.
    size_t mtu = SIZE_MAX;
  };

  explicit Line(const Clock& timeline) : queues_{Server(timeline), Server(timeline)} {}

  void set_quality(const Quality& quality);
  // How long from now until a datagram is through that comes `after` from now. Nothing if it is dropped.
  std::optional<Duration> carry(Way way, size_t datagram_bytes, Duration after, SeededRandom& random);
  uint64_t bytes_carried(Way way) const { return queues_.at(static_cast<size_t>(way)).units_served(); }

 private:
  Quality quality_;
  std::array<Server, 2> queues_;
};

// What the hosts of one machine share.
struct Machine {
  explicit Machine(const Clock& timeline) : line(timeline), drive(timeline), processor(timeline) {}

  // Datagrams between two of its hosts do not pass it.
  Line line;
  // A unit is a sync or a replacement.
  Server drive;
  // A unit is a datagram sent or received. Its host does nothing else until that is done.
  Server processor;
};

}  // namespace mosaic::simulated
