#pragma once

#include <cstddef>
#include <optional>

#include "dht/gossip/gossip.h"
#include "transport/rpc.h"

namespace mosaic::dht {

// What gossip needs to know about the peers that it could talk to. None of these is this peer.
class Partners {
 public:
  virtual ~Partners() = default;

  virtual size_t network_size() const = 0;
  // A peer that is believed to be alive.
  virtual std::optional<transport::Contact> random_partner() = 0;
  // Any, but sooner one whose unnoticed death would keep all searches partial.
  virtual std::optional<transport::Contact> peer_to_probe() { return random_partner(); }
  // An address from the invite or from an earlier run.
  virtual std::optional<transport::Contact> seed() = 0;
  // An address that is believed dead, and so may lie beyond a partition.
  virtual std::optional<transport::Contact> long_shot() = 0;
  // This run stayed silent while others answered.
  virtual void unreachable(transport::Contact contact) = 0;
  // Visits the fact of the peers topic for this peer.
  virtual void introduce(const Topic::Visitor& visit) = 0;
  // Visits those of a few peers that a newcomer on that machine might turn to.
  virtual void refer(uint32_t machine, const Topic::Visitor& visit) = 0;

  // The peers of a machine, its mates, are ranked by address. The first is its gateway.
  virtual uint32_t machine() const = 0;
  virtual size_t machine_count() const = 0;
  // With this peer.
  virtual size_t mate_count() const = 0;
  virtual bool is_gateway() const = 0;
  // The mate above this peer in an even tree, or else any that ranks before it. Nothing for a gateway.
  virtual std::optional<transport::Contact> parent(bool any) = 0;
  // That of another machine.
  virtual std::optional<transport::Contact> random_gateway() = 0;
};

}  // namespace mosaic::dht
