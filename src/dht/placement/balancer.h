#pragma once

#include "dht/placement/steward.h"

namespace mosaic::dht {

// The depth that gives a network of this size about two ranges for each peer.
uint8_t natural_depth(size_t peers);

// Splits ranges as the network grows, moves them from busy or full peers to idle ones, and gives hot ones more holders.
class Balancer {
 public:
  Balancer(Context& context, Seats& seats, Loads& loads, Steward& steward)
      : context_(context), seats_(seats), loads_(loads), steward_(steward) {}

  // Call it about once a second.
  void tick();

 private:
  // For the first holder: the change of shape that the range needs, if any.
  std::optional<Wish> reshape(const Seat& seat) const;
  bool may_split_for_load(const Config& config) const;
  void split_heaviest();
  double own_share() const;
  bool wants_to_shed() const;
  Task<> shed(Config config);
  // How much more even the load would be if the offer's peer took the seat's range from this one.
  double gain(const Seat& seat, const wire::Offer& offer) const;

  Context& context_;
  Seats& seats_;
  Loads& loads_;
  Steward& steward_;
  bool shedding_ = false;
  Time rest_until_{};
  int fruitless_tries_ = 0;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
