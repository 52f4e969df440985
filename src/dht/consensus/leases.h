#pragma once

#include <functional>
#include <map>
#include <optional>

#include "dht/consensus/lateness.h"
#include "dht/consensus/metronome.h"
#include "dht/consensus/replicas.h"

namespace mosaic::dht {

// The first holder calls a witness that it has not heard for this long. So the witnesses miss a team that dies whole.
inline constexpr Duration kWitnessCheckInterval = 5s;

// Heartbeats: one exchange with each neighbour renews the leases of all the ranges that the two share, shows who is
// silent, and brings whichever of them is behind up to date.
//
// While all are on time, only the one of two holders with the lower incarnation calls. The other listens: its reply
// asks for promises too, and the next heartbeat brings them.
class Leases {
 public:
  // Heartbeats carry loads both ways, since neighbours are a free sample of the network.
  struct LoadExchange {
    std::function<wire::Load()> own;
    std::function<void(Address, const wire::Load&)> heard;
  };

  Leases(Context& context, Replicas& replicas, Lateness& lateness, LoadExchange loads);

  // Call it about every kHeartbeatInterval, when `next_beat` says.
  void beat();
  Future<> next_beat() { return metronome_.next_beat(); }
  // Asks every voter, soon, for the leases that are missing or about to end.
  void hurry();
  // Another peer has found the neighbour late, so this one times it for itself.
  void suspect(Incarnation neighbour);
  // Call it when a strike may have been counted. A verdict needs those of all the holders, so they are gathered and
  // told at once, and not a beat for each step.
  void follow_up_soon();

  // When the member was last known to be there. Time that this peer spent stalled does not count as silence.
  Time last_heard(const Replica& replica, size_t member) const;
  Time last_heard_a_holder(const Replica& replica) const;
  // Whether this peer is a witness, and the first holder's check on it is overdue.
  bool misses_holders(const Replica& replica) const;
  // How long heartbeats to the member have gone unanswered. Only the first holder sends them to every witness.
  Duration unanswered_for(const Member& member) const;
  // Nothing unless its last heartbeat said that it has no room.
  std::optional<Time> full_since(const Member& member) const { return known(member.peer.incarnation).full_since; }

 private:
  struct Message {
    transport::Contact to;
    wire::Heartbeat heartbeat;
  };
  // Two members may be named at one address, and only one of them can be there.
  using Round = std::map<std::pair<Address, Incarnation>, Message>;
  struct Neighbour {
    Time heard{};
    Time last_used{};
    std::optional<Time> unanswered_since;
    Time awaited_until{};
    std::optional<Time> full_since;
    // Its last reply: when it was sent by the neighbour's clock, when it came, and its time on the way.
    uint64_t stamp = 0;
    Duration round_trip{};
    std::optional<Time> replied_at;
    // When this peer sent the reply that the neighbour's last promises were for.
    std::optional<Time> promised_from;
    Time suspect_until{};
    // As of the last follow-up.
    bool was_suspect = false;
    size_t evidence = 0;
  };

  const Neighbour& known(Incarnation run) const;
  void add_routine_claims(Round& round, Replica& replica);
  void time_all_voters(Round& round, Replica& replica);
  // Whether the member's next heartbeat can be relied on to renew its promise in time.
  bool can_listen_to(const Replica& replica, size_t member) const;
  void claim(Round& round, Replica& replica, transport::Contact to);
  // When the lease will be so old that a heartbeat must have gone missing.
  Time short_from(const Replica& replica) const;
  void watch_leases();
  void renew_short_leases();
  // Those that have become suspects since the last call, and for each whether this peer has new evidence to tell.
  std::map<Incarnation, bool> take_new_suspects();
  void follow_up();
  void send(Round round);
  Task<> exchange(Message message);
  void hear(transport::Contact from, const wire::Strikes& strikes, const wire::Load& load);
  wire::HeartbeatReply answer(transport::Contact from, const wire::Heartbeat& heartbeat);

  Context& context_;
  Replicas& replicas_;
  Lateness& lateness_;
  LoadExchange loads_;
  std::map<Incarnation, Neighbour> neighbours_;
  Time last_beat_;
  Time awake_since_;
  // The lowest of the neighbours that the last beat left to call.
  std::optional<Incarnation> caller_;
  Time last_retry_{};
  Time next_retry_{};
  Duration retry_after_;
  Timer retry_;
  Timer follow_up_{context_.clock()};
  Metronome metronome_;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
