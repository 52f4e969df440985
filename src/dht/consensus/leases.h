#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "dht/consensus/lateness.h"
#include "dht/consensus/metronome.h"
#include "dht/consensus/replicas.h"

namespace mosaic::dht {

// Heartbeats: one exchange with each neighbour renews the leases of all the ranges that the two share, shows who is
// silent, and brings whichever of them is behind up to date.
class Leases {
 public:
  // Replies carry the replier's load, since neighbours are a free sample of the network.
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

  // When the member was last known to be there. Time that this peer spent stalled does not count as silence.
  Time last_heard(const Replica& replica, size_t member) const;
  // How long heartbeats to the member have gone unanswered. Only the first holder sends them to every witness.
  Duration unanswered_for(const Member& member) const;
  // Nothing unless its last heartbeat said that it has no room.
  std::optional<Time> full_since(const Member& member) const;

 private:
  struct Claim {
    Range range;
    Epoch epoch;
  };
  struct Message {
    transport::Contact to;
    std::vector<Claim> claims;
  };
  using Round = std::map<Address, Message>;
  struct Neighbour {
    Time heard{};
    Time last_used{};
    std::optional<Time> unanswered_since;
    Time awaited_until{};
    std::optional<Time> full_since;
  };

  void add_routine_claims(Round& round, Replica& replica);
  // Asks as many witnesses as it takes to make up a majority.
  void add_witness_claims(Round& round, const Replica& replica);
  void claim(Round& round, const Replica& replica, transport::Contact to);
  void renew_short_leases();
  bool is_short(const Replica& replica) const;
  void send(Round round);
  Task<> exchange(Message message);
  bool leads_team(Incarnation neighbour);
  wire::HeartbeatReply answer(Incarnation from, const wire::Heartbeat& heartbeat);

  Context& context_;
  Replicas& replicas_;
  Lateness& lateness_;
  LoadExchange loads_;
  std::map<Incarnation, Neighbour> neighbours_;
  Time last_beat_;
  Time awake_since_;
  Time last_hurried_{};
  Duration retry_after_;
  Timer retry_;
  Metronome metronome_;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
