#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "transport/caller.h"

namespace mosaic::transport {

// Any peer answers it with the time of its arrival, by its own clock.
inline constexpr Method kTimeArrival{77, Priority::control};

// Sets the upload limit to what the line carries, once this peer's own sending has made a queue there. It sends nothing
// unless the peer sends in bulk. See journal/upload-gauge.md.
class UploadGauge {
 public:
  UploadGauge(Runtime& runtime, Channel& channel, Caller& caller, CongestionMeter& meter,
              std::function<void()> on_change);

 private:
  // A peer that tells how long the way out takes.
  struct Witness {
    // The least so far, plus the difference between the two clocks.
    std::optional<Duration> way_out;
    Incarnation run{};
    Time timed_at{};
    int misses = 0;
  };
  struct Moment {
    Time at{};
    uint64_t bytes_before = 0;
  };
  // A question to each of a few witnesses, at one moment.
  struct Round {
    Time at = Time::min();
    uint64_t bytes_before = 0;
    size_t asked = 0;
    // What each answer shows, and what most agree on.
    std::vector<Duration> delays{};
    Duration queue{};
  };
  // A queue that stands is drained by a pause, and the round after that checks that it has gone.
  enum class Phase : uint8_t { watching, draining, checking };

  void note_sent(Address to, size_t bytes);
  void leak();
  void tick();
  std::vector<LineQueue::Distance> candidates() const;
  void ask();
  void hear(Round& round, Address from, Duration distance, const std::optional<Reply>& reply);
  void judge(const Round& round);
  std::optional<double> delivered_before(const Round& round) const;
  void watch(const Round& round);
  void pause_for(double rate);
  void drain(const Round& round);
  void check(const Round& round);
  void enter(Phase phase);
  void set_rate(double bytes_per_second);

  Clock& clock_;
  Log& log_;
  UploadLimit& limit_;
  const Routes& routes_;
  Caller& caller_;
  const LineQueue& line_;
  const Pressure& pressure_;
  const uint32_t own_host_;
  std::function<void()> on_change_;

  uint64_t bytes_sent_ = 0;
  // In bytes a second: what the line has lately carried without a queue. It fades.
  double harmless_ = 0;
  // What has been sent beyond that, or beyond what the thinnest line carries.
  double backlog_ = 0;
  Time leaked_at_{};
  // When the line was last known to be empty.
  Moment clear_;

  // A client that has just started has timed the path to hardly anybody else.
  std::array<Address, 16> receivers_{};
  bool lacks_distances_ = false;
  std::map<Address, Witness> witnesses_;
  std::shared_ptr<Round> asked_ = std::make_shared<Round>();
  Round judged_{.at = clock_.now()};
  Phase phase_ = Phase::watching;
  Time phase_began_{};
  uint64_t bytes_at_pause_ = 0;
  Duration rest_{};
  Time heeds_queues_from_{};

  // Zero for none. The second is restored if the queue proves to be another's.
  double rate_ = 0;
  double rate_before_ = 0;
  int clear_rounds_ = 0;
  Timer ticker_{clock_};
  Timer first_look_{clock_};
  Timer lapse_{clock_};
};

}  // namespace mosaic::transport
