#pragma once

#include <functional>

#include "dht/context.h"

namespace mosaic::dht {

// The calls that time neighbours. What they show goes into the Neighbours.
class Probes {
 public:
  // `on_overdue` runs when a neighbour has kept a call waiting.
  Probes(Context& context, std::function<void(Incarnation)> on_overdue);

  // Calls the neighbour once, and notes whether its reply is late. The reply of another run at its address is returned
  // too, but says nothing of the neighbour.
  Task<std::optional<transport::Reply>> timed_call(transport::Contact to, transport::Method method, std::string body);
  // The neighbour says that it is holding up writes.
  void suspect(Incarnation run) const { on_overdue_(run); }
  // REQUIRES: the trial fills a datagram.
  void try_out(transport::Contact suspended, std::string trial) {
    tasks_.spawn(send_trial(suspended, std::move(trial)));
  }
  // Only a first holder calls the members that hold nothing. This has other holders try one that does not answer it, so
  // that one broken path costs nobody a vote. It is paced for each run.
  void seek(const PeerInfo& silent, const Config& config);

 private:
  void note_late(Incarnation run);
  Task<> send_trial(transport::Contact suspended, std::string trial);
  Task<bool> reaches(PeerInfo silent, PeerInfo through);
  Task<> seek_through(PeerInfo silent, PeerInfo holder);
  Task<> seek_for_another(transport::Request request);

  Context& context_;
  Neighbours& neighbours_ = context_.neighbours;
  std::function<void(Incarnation)> on_overdue_;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
