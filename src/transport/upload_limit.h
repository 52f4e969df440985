#pragma once

#include <array>
#include <deque>
#include <functional>
#include <optional>

#include "transport/frame.h"

namespace mosaic::transport {

inline constexpr size_t kIpAndUdpHeaderBytes = 28;

// A token bucket, and the datagrams that wait for it in order of priority. They wait unsealed, so that sequence numbers
// still leave in order.
class UploadLimit {
 public:
  struct Waiting {
    Contact to;
    Frame frame;
    std::string payload;
    Time since;
  };

  UploadLimit(Clock& clock, std::function<void(const Waiting&)> release)
      : clock_(clock), release_(std::move(release)), timer_(clock) {}

  // In bytes a second, or 0 for none. The lower of the two holds.
  void set_rate(uint64_t rate) { given_rate_ = rate; }
  void set_line_rate(uint64_t rate) { line_rate_ = rate; }
  uint64_t rate() const {
    return given_rate_ == 0 || (line_rate_ != 0 && line_rate_ < given_rate_) ? line_rate_ : given_rate_;
  }
  // This class and the later ones wait, with or without a rate. Call it with nothing to go on.
  void pause_from(std::optional<Priority> first);
  // When a datagram of a search or a write last left after a long wait.
  Time last_held_back() const { return held_back_at_; }
  bool applies_to(const Frame& frame) const {
    return (rate() != 0 || is_paused(frame.priority)) && frame.priority != Priority::control &&
           frame.kind != FrameKind::busy;
  }
  // The datagram is released now or later, or lost if too much is waiting.
  void add(Contact to, const Frame& frame, std::string_view payload);
  // For a datagram to which it does not apply. That takes no part of a given rate, but the line carries it too.
  void note_exempt(size_t payload_bytes);
  // How long the oldest datagram of the class has waited.
  Duration backlog(Priority priority) const;

 private:
  bool is_paused(Priority priority) const { return paused_from_ && priority >= *paused_from_; }
  void pay_for(size_t payload_bytes);
  void release_due();

  Clock& clock_;
  std::function<void(const Waiting&)> release_;
  uint64_t given_rate_ = 0;
  uint64_t line_rate_ = 0;
  std::optional<Priority> paused_from_;
  Time held_back_at_ = Time::min();
  // When everything sent so far is paid for.
  std::chrono::time_point<Time::clock, std::chrono::nanoseconds> paid_at_;
  std::array<std::deque<Waiting>, kPriorities> waiting_;
  Timer timer_;
};

}  // namespace mosaic::transport
