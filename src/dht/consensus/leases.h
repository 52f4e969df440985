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
// While all are on time, only one of two holders calls. The other listens: its reply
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
  // Whether this peer is the one that calls, and promises unasked.
  bool calls(const Config& config, Incarnation other);
  void choose_margin();
  bool is_passed_over() const;
  // Whether the member's next heartbeat can be relied on to renew its promise in time.
  bool can_listen_to(const Replica& replica, size_t member) const;
  void claim(Round& round, Replica& replica, transport::Contact to);
  // When the lease will be so old, or so near its end, that a heartbeat must have gone missing.
  Time short_from(const Replica& replica) const;
  void watch_leases();
  void renew_short_leases();
  // Sends the round, and as many of the extras as the account pays for, to the quickest first.
  void send(Round round, Round extras, ControlAccount::Need need);
  Task<> exchange(Message message);
  void hear(transport::Contact from, const wire::Strain& strain, const wire::Load& load);
  wire::HeartbeatReply answer(transport::Contact from, const wire::Heartbeat& heartbeat);

  Context& context_;
  Replicas& replicas_;
  Probes& probes_;
  Neighbours& neighbours_ = context_.neighbours;
  LoadExchange loads_;
  // The lowest of the neighbours that the last beat left to call.
  std::optional<Incarnation> caller_;
  // How far this peer wants its ends to lie beyond their renewal, and the part of that for recent delays, which fades.
  Duration margin_ = kLease;
  Duration for_delays_{};
  Time last_beat_ = context_.now();
  Time last_retry_{};
  Time next_retry_{};
  Duration retry_after_;
  Timer retry_;
  Metronome metronome_;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
