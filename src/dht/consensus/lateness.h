#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "dht/context.h"

namespace mosaic::dht {

// Tells which of a range's holders are slow. A peer counts a strike against a neighbour for each late heartbeat, probe,
// trial or batch, and heartbeats carry the counts, so every holder judges by what all of them have seen. Nothing that
// is promised rests on the verdict.
class Lateness {
 public:
  // Strikes count for this long.
  static constexpr Duration kMemory = 8s;

  // Times the holders that were handed one flush of writes against the quickest of them.
  class Race {
   public:
    explicit Race(Lateness& lateness) : lateness_(lateness) {}

    // With the size of a message to the holder.
    void enter(const PeerInfo& holder, size_t bytes);
    void finish(const PeerInfo& holder, size_t bytes, bool synced);

   private:
    bool sets_pace(const PeerInfo& holder) const;
    void strike_if_own_line_works(const PeerInfo& holder, bool is_pace_fresh);
    void strike_the_rest_after(Duration wait, bool is_pace_fresh);

    Lateness& lateness_;
    Time began_ = lateness_.context_.now();
    // With the sizes of their messages.
    std::vector<std::pair<PeerInfo, size_t>> running_;
    std::set<uint32_t> other_machines_;
    // The first to have set the pace, and one of another machine if there is any.
    std::optional<PeerInfo> pacer_;
    Time late_from_{};
    // The largest message that has set the pace.
    size_t bytes_passed_ = 0;
    Timer overdue_{lateness_.context_.clock()};
  };

  // `on_news` runs when a verdict may have changed.
  Lateness(Context& context, std::function<void()> on_news);

  // Writes are coming in, or are waiting for a neighbour. Without any, a slow holder does no harm.
  void note_demand();
  // A peer that returns from a suspension takes back its strikes for batches, which were probably its own fault.
  void epoch_changed(const Member* me);
  // Call it once for each round of heartbeats.
  void tick();
  // Calls the neighbour once, and counts a strike if the reply is late, and another if it then comes after all.
  // The reply of another run at its address is returned too, but says nothing of the neighbour.
  Task<std::optional<transport::Reply>> timed_call(transport::Contact to, transport::Method method, std::string body);
  // Tries, now and then, whether a full datagram gets to a first holder and back as a write would. Heartbeats are too
  // small and too urgent to show that.
  void probe(const Member& member);
  // Whether there are strikes between this holder and another that answers. Then it times all the voters, since only
  // the others can show whose line is at fault.
  bool is_in_dispute(const Config& config) const;
  // As `probe`, but even if this peer is idle, and not if it is overloaded.
  void probe_for_dispute(const Member& member);
  // REQUIRES: the trial fills a datagram.
  void try_out(transport::Contact suspended, std::string trial) {
    tasks_.spawn(send_trial(suspended, std::move(trial)));
  }

  wire::Strikes own_strikes() const;
  // This peer's strikes against the neighbour's line, up to as many as a verdict needs.
  size_t evidence_against(Incarnation neighbour) const;
  // Whether writes may be waiting for a verdict, and this peer would be one of its judges.
  bool is_verdict_urgent() const { return !is_idle() && !context_.rpc.is_congested(); }
  void hear(Incarnation neighbour, const wire::Strikes& strikes);

  // By their places. None unless two other holders are on time with each other and are not overloaded, or this peer
  // is on time with two other voters.
  std::vector<size_t> late_holders(const Config& config) const;
  // The same, but none unless there are writes for them to hold up.
  std::vector<size_t> slow_holders(const Config& config) const {
    return is_idle() ? std::vector<size_t>() : late_holders(config);
  }
  // How much longer than usual a member must be silent to count as dead. Zero unless the network is congested, all the
  // holders keep stalling, or no write is waiting and a stall is likely.
  Duration doubt(const Config& config) const;
  // Whether every pair of serving holders has lately seen a stall, and some pair still has strikes.
  bool all_stall(const Config& config) const;
  // For how long the neighbour has answered trials with no strike or queue. Nothing if it has lately answered none.
  std::optional<Duration> on_time_for(Incarnation neighbour) const;
  // The same, however late the trials' answers were. Only heartbeats count, which wait for no disk.
  Duration line_clear_for(Incarnation neighbour) const;
  Time last_answered_trial(Incarnation neighbour) const { return known(neighbour).trial_answered_at; }
  // When it had last been on time for kMemory.
  Time last_kept_up(Incarnation neighbour) const { return known(neighbour).kept_up_at; }
  // Whether this peer finds most of its neighbours on time.
  bool is_calm() const;
  // A wait that suits a quick network, with room for what even the quickest neighbour now takes.
  Duration stretch(Duration usual) const { return usual + (2 * round_trip_); }

 private:
  struct Neighbour {
    // This peer's strikes against it, oldest first.
    std::deque<Time> line;
    std::deque<Time> batches;
    Duration stall{};
    Duration least_round_trip = kMemory;
    Time next_probe{};
    Time probe_passed_at = Time::min();
    Time on_time_since{};
    Time line_clear_since{};
    Time trial_answered_at = Time::min();
    Time kept_up_at{};
    Time last_used{};
    // Its own strikes against others.
    wire::Strikes said;
    Time said_at = Time::min();
  };
  // A time without a break in which one of two peers had strikes against the other.
  struct Spell {
    Time from = Time::max();
    Time until = Time::min();
    // The last strike was counted then, or later.
    Time struck_at = Time::min();
  };
  // A voting holder, with the strikes that it has counted.
  struct Judge {
    const Member* member;
    wire::Strikes said;
  };

  bool is_idle() const { return context_.now() >= idle_from_; }
  Neighbour& neighbour(Incarnation run);
  const Neighbour& known(Incarnation run) const;
  void strike(Incarnation run, std::deque<Time> Neighbour::* kind);
  void probe_if_due(const Member& member);
  void probe_unless_under_way(const PeerInfo& peer);
  Task<> send_probe(transport::Contact to);
  Task<> send_trial(transport::Contact suspended, std::string trial);
  // None if nobody has counted anything.
  std::vector<Judge> judges(const Config& config) const;
  static bool is_late(const Member& holder, const std::vector<Judge>& judges);
  // Whether the other judges share one machine, whose own line may be at fault for all that this peer has seen of the
  // voters elsewhere. Never without a voter on a third machine, since nothing else tells the two ends of a path apart.
  bool may_be_fault_of_judges(const Member& holder, const std::vector<Judge>& judges, const Config& config) const;
  Time start_of_dispute_with(const Member& holder, const Config& config) const;
  // Whether it has lately passed a probe, and has no strikes on its line.
  bool is_line_proven(const Member& voter) const;
  // Whether the holder has long been late for this peer, and itself has strikes against voters that this peer finds on
  // time. That needs no second sound holder, and no holder on the same bad line can vouch for it.
  bool is_shown_late(const Member& holder, const Config& config) const;
  // Whether the holder is held back by an upload limit much like this peer's, which would do no better in its place.
  bool shares_upload_limit(const Member& holder) const;
  // The latest, or an empty one.
  Spell spell_between(const Member& one, const Member& other) const;
  // Whether the holder has been late for longer than one such stall explains, while the others have got on.
  bool outlasts(Duration stall, const Member& holder, const Config& config) const;
  // The stall that every pair of serving holders has lately seen.
  static Duration common_stall(const Config& config, const std::vector<Judge>& judges);

  Context& context_;
  std::function<void()> on_news_;
  std::map<Incarnation, Neighbour> neighbours_;
  // By the lower incarnation and the higher.
  std::map<std::pair<Incarnation, Incarnation>, Spell> spells_;
  // The quickest of the last round of heartbeats, and of this one so far.
  Duration round_trip_{};
  std::optional<Duration> quickest_;
  Time busy_until_{};
  Time idle_from_{};
  Time new_until_;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
