#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "dht/consensus/replicas.h"
#include "dht/liveness/opinions.h"

namespace mosaic::dht {

// Finds out whether a fellow holder that has kept something waiting is itself late. It is sent a probe: a full
// datagram, which it echoes after a sync. That tries its line, its datagrams' size and its disk. Unless the echo comes
// at once, referees probe it too.
class Inquests {
 public:
  // `on_verdict` runs when a Neighbour has been found late.
  Inquests(Context& context, const Replicas& replicas, std::function<void()> on_verdict);

  // A write is waiting for that run. Ignored unless it holds a range with this peer, and in an overload.
  void open(Incarnation suspect, bool is_silent);
  // For what all its fellow holders notice at once. The first to ask the others spares them an inquest.
  void open_in_turn(Incarnation suspect);
  // Call it with each beat. A queue that has yet to make anything overdue is cheapest to get round.
  void look_for_queues();

 private:
  using Finding = Opinions::Finding;
  using OnEcho = std::function<void(bool reached, Duration round_trip)>;

  // One in which both this peer and that run are holders.
  const Config* range_shared_with(Incarnation run) const;
  // It says itself that it lags, its queue holds up publishes, and so few machines have one that the others can do
  // without them. That needs no referee.
  bool is_swamped(const PeerInfo& suspect) const;
  // There and back.
  Duration queue_to(Incarnation run) const;
  Task<> open_after(Incarnation suspect, Duration wait);
  bool is_overloaded() const;
  Task<> hold(Config config, PeerInfo suspect, bool is_silent);
  transport::Rpc::Call probe_suspect(const PeerInfo& suspect, std::weak_ptr<std::function<void()>> on_echo);
  // After a doubted verdict, since an echo that comes at all tells a queue from a stalled disk.
  Task<> await_late_echo(transport::Rpc::Call call);
  Task<Finding> examine(Config config, PeerInfo suspect, bool is_silent);
  size_t machines_further_than(Duration round_trip) const;
  std::map<Incarnation, Duration> guess_paths(const std::vector<PeerInfo>& referees, const PeerInfo& suspect) const;
  // `on_echo` runs only if that very run answers.
  transport::Rpc::Call probe(const PeerInfo& peer, wire::Probe question, OnEcho on_echo);
  Task<wire::Echo> answer(wire::Probe question);

  Context& context_;
  const Replicas& replicas_;
  std::function<void()> on_verdict_;
  Time all_were_late_at_ = Time::min();
  TaskScope tasks_;
};

}  // namespace mosaic::dht
