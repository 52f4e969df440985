#pragma once

#include <functional>
#include <vector>

#include "dht/consensus/replicas.h"

namespace mosaic::dht {

// The members that `judge` asks for their opinion of `suspect`. Where they can be, they are on neither's machine, so
// that a bad line cannot vouch for itself or blame others.
std::vector<PeerInfo> referees_for(const Config& config, const PeerInfo& judge, const PeerInfo& suspect);

// Finds out whether a fellow holder that has kept something waiting is itself late. It is if this peer and several
// referees fail to get a full datagram synced and sent back by it, in far longer than the referees take to do that
// themselves. Nothing that is promised rests on the verdict. See docs/suspension.md.
class Inquests {
 public:
  // `on_verdict` runs when a Neighbour has been found late.
  Inquests(Context& context, const Replicas& replicas, std::function<void()> on_verdict);

  // A write is waiting for that run. Ignored unless it holds a range with this peer, and in an overload.
  void open(Incarnation suspect, bool is_silent);
  // For what all its fellow holders notice at once. The first to ask the others spares them an inquest.
  void open_in_turn(Incarnation suspect);

 private:
  enum class Finding : uint8_t { nothing, late, broken_path, all_are_late };
  using OnEcho = std::function<void(bool reached, Duration round_trip)>;

  // One in which both this peer and that run are holders.
  const Config* range_shared_with(Incarnation run) const;
  Task<> open_after(Incarnation suspect, Duration wait);
  Task<> hold(Config config, PeerInfo suspect, bool is_silent);
  Task<Finding> examine(Config config, PeerInfo suspect, bool is_silent);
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
