#pragma once

#include <functional>
#include <map>
#include <optional>

#include "dht/config.h"
#include "dht/timing.h"

namespace mosaic::dht {

// All that this peer has seen and heard of one run of another.
struct Neighbour {
  Time last_used{};

  // Silence.
  Time heard{};
  std::optional<Time> unanswered_since;
  Time called_at{};
  Time awaited_until{};
  // When other holders were last asked to try it, and when it last answered one.
  Time sought_at = Time::min();
  Time reached_by_others_at = Time::min();
  // Nothing unless its last heartbeat said that it has no room.
  std::optional<Time> full_since;

  // Its last reply to a heartbeat: when it was sent by its own clock, when it came, and its time on the way.
  uint64_t stamp = 0;
  std::optional<Time> replied_at;
  Duration round_trip{};
  // The same of its own last call, as its next heartbeat stated it.
  Duration stated_round_trip{};
  // When this peer sent the reply that the neighbour's last promises were for.
  std::optional<Time> promised_from;
  // How far it wants its ends to lie beyond their renewal.
  Duration margin{};

  // When it last kept a call waiting, and the longest that a late reply has taken, which fades.
  Time late_at = Time::min();
  Duration stall{};
  wire::Strain said;
  Time said_at = Time::min();
  Time next_inquest{};
  Time refereed_at = Time::min();
  Time doubted_at = Time::min();
  // The first of the inquests in a row that have got no echo.
  std::optional<Time> unechoed_since;
  Time found_late_at = Time::min();

  // Trials.
  Duration least_round_trip = kLongestReply;
  Time trial_answered_at = Time::min();
  Time on_time_since{};
  Time line_clear_since{};
  // When a reply was last lost or queued on the way, which a peer that merely stalls does not cause.
  Time line_failed_at = Time::min();
  // The same, but queued.
  Time queued_at = Time::min();
  // When it last lagged after a queue. It may pass its trials all the same, but writes would bring the queue
  // back.
  Time starved_at{};
  // When it had last been on time for kSteadyAfter.
  Time kept_up_at{};

  // That time on the way, unless it is long ago.
  Duration recent_round_trip(Time now) const { return replied_at > now - kLongestReply ? round_trip : 0s; }
  // For how long it has answered trials without being late or having a queue. Nothing if it has lately answered none.
  std::optional<Duration> on_time_for(Time now) const {
    return now < trial_answered_at + kLongestReply ? std::optional(now - on_time_since) : std::nullopt;
  }
  // The same, however late the trials' answers were. Only heartbeats count, which wait for no disk.
  Duration line_clear_for(Time now) const { return on_time_for(now) ? now - line_clear_since : 0s; }
};

// The record of who is slow or silent. It sends nothing and decides nothing.
class Neighbours {
 public:
  explicit Neighbours(Time now) : last_beat_(now), awake_since_(now) {}

  // Runs when writes come after an idle time, which may change a verdict.
  void on_demand(std::function<void()> handler) { on_demand_ = std::move(handler); }

  const std::map<Incarnation, Neighbour>& all() const { return all_; }
  // An empty record for a stranger.
  const Neighbour& operator[](Incarnation run) const;
  const Neighbour& operator[](const Member& member) const { return (*this)[member.peer.incarnation]; }
  Neighbour& edit(Incarnation run, Time now);

  // Call it before each round of heartbeats. See Context::scale.
  void tick(Time now, bool is_congested, double scale = 0);
  void note_round_trip(Duration took) { quickest_ = std::min(quickest_.value_or(took), took); }
  // Writes are coming in, or are waiting for a neighbour.
  void note_demand(Time now);

  // Time that this peer spent stalled counts in neither of these two.
  Duration unheard_for(const Member& member, Time now) const;
  Duration unanswered_for(Incarnation run, Time now) const;
  // The longer of that and its last round trip, beyond the usual. Behind a deep queue, replies keep coming but are
  // useless.
  Duration lateness(Incarnation run, Time now) const;
  Time last_beat() const { return last_beat_; }
  bool is_idle(Time now) const { return now >= idle_from_; }
  // Whether this peer has lately been congested.
  bool is_busy(Time now) const { return now < busy_until_; }
  // A wait that suits a quick network, with room for what even the quickest neighbour now takes.
  Duration stretch(Duration usual) const { return usual + (2 * round_trip_); }
  double scale() const { return scale_; }
  // Next to nothing in a small network.
  Duration scaled(Duration wait) const { return std::chrono::duration_cast<Duration>(scale_ * wait); }
  // A queue is no death. This is how much silence a recent overload explains, or a neighbour's recent `stall`.
  Duration excuse(Duration stall = {}) const;
  // Whether there is an overload, or one has just ended. Whatever can wait, should.
  bool has_queues() const { return excuse() > kLateAfter; }

 private:
  // Of the neighbours that were lately heard, with this peer among them.
  bool do_most_have_queues(Time now) const;
  bool has_stalled(Time now) const { return now - last_beat_ > 2 * kHeartbeatInterval; }

  std::function<void()> on_demand_ = [] {};
  std::map<Incarnation, Neighbour> all_;
  // The quickest of the last round of heartbeats, and of this one so far.
  Duration round_trip_{};
  std::optional<Duration> quickest_;
  // It grows while there are queues, and then fades.
  Duration overload_{};
  double scale_ = 0;
  Time last_beat_;
  Time awake_since_;
  Time busy_until_{};
  Time idle_from_{};
};

}  // namespace mosaic::dht
