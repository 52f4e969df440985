#pragma once

#include <functional>
#include <map>
#include <optional>

#include "dht/consensus/metronome.h"
#include "dht/consensus/replicas.h"
#include "dht/liveness/probes.h"

namespace mosaic::dht {

// Heartbeats: one exchange with each neighbour renews the leases of all the ranges that the two share, shows who is
// silent, and brings whichever of them is behind up to date.
//
// While all are on time, only the one of two holders with the lower incarnation calls. The other listens: its reply
// asks for promises too, and the next heartbeat brings them.
//
// A beat calls as many voters as make a majority, passing over those that are late. Other calls are paid for.
class Leases {
 public:
  // Heartbeats carry loads both ways, since neighbours are a free sample of the network.
  struct LoadExchange {
    std::function<wire::Load()> own;
    std::function<void(Address, const wire::Load&)> heard;
  };

  Leases(Context& context, Replicas& replicas, Probes& probes, LoadExchange loads);

  // Call it about every kHeartbeatInterval, when `next_beat` says.
  void beat();
  Future<> next_beat() { return metronome_.next_beat(); }
  // Asks every voter, soon, for the leases that are missing or about to end.
  void hurry();
  // Another peer has found the neighbour late, so this one times it for itself, unless it is overloaded.
  void suspect(Incarnation neighbour);
  // Call it when a strike may have been counted. A verdict needs those of all the holders, so they are gathered and
  // told at once, and not a beat for each step.
  void follow_up_soon();

 private:
  struct Message {
    transport::Contact to;
    wire::Heartbeat heartbeat;
  };
  // Two members may be named at one address, and only one of them can be there.
  using Round = std::map<std::pair<Address, Incarnation>, Message>;

  Duration unanswered_for(const Member& member) const {
    return neighbours_.unanswered_for(member.peer.incarnation, context_.now());
  }
  void add_routine_claims(Round& round, Round& extras, Replica& replica);
  void probe_first_holder(const PeerInfo& first);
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
  // Sends the round, and as many of the extras as the account pays for, to the quickest first.
  void send(Round round, Round extras, ControlAccount::Need need);
  Task<> exchange(Message message);
  void hear(transport::Contact from, const wire::Strikes& strikes, const wire::Load& load);
  wire::HeartbeatReply answer(transport::Contact from, const wire::Heartbeat& heartbeat);

  Context& context_;
  Replicas& replicas_;
  Probes& probes_;
  Neighbours& neighbours_ = context_.neighbours;
  LoadExchange loads_;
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
