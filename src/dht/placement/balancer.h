#pragma once

#include "dht/placement/team_balancer.h"

namespace mosaic::dht {

// Splits ranges as the network grows, moves them from busy or full peers to idle ones, and gives hot ones more holders.
// In a large network it leaves that to `TeamBalancer`, unless this peer is full or in no team.
class Balancer {
 public:
  Balancer(Context& context, Replicas& replicas, Loads& loads, Reconfigurer& reconfigurer)
      : context_(context),
        replicas_(replicas),
        loads_(loads),
        reconfigurer_(reconfigurer),
        teams_(context, replicas, loads, reconfigurer) {}

  // Call it about once a second.
  void tick();

 private:
  // For the first holder: the change of shape that the range needs, if any.
  std::optional<Wish> reshape(const Replica& replica) const;
  std::vector<const Replica*> settled() const;
  double own_share() const;
  bool wants_to_shed() const;
  Task<> shed(Config config);
  // How much more even the load would be if the offer's peer took the seat's range from this one.
  double gain(const Replica& replica, const wire::Offer& offer) const;

  Context& context_;
  Replicas& replicas_;
  Loads& loads_;
  Reconfigurer& reconfigurer_;
  TeamBalancer teams_;
  bool shedding_ = false;
  Time rest_until_{};
  int fruitless_tries_ = 0;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
