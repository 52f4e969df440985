#pragma once

#include <cstddef>
#include <optional>

#include "dht/routing/gossip.h"
#include "transport/rpc.h"

namespace mosaic::dht {

// What gossip needs to know about the peers that it could talk to. None of these is this peer.
class Partners {
 public:
  virtual ~Partners() = default;

  virtual size_t network_size() const = 0;
  // A peer that is believed to be alive.
  virtual std::optional<transport::Contact> random_partner() = 0;
  // An address from the invite or from an earlier run.
  virtual std::optional<transport::Contact> seed() = 0;
  // An address that is believed dead, and so may lie beyond a partition.
  virtual std::optional<transport::Contact> long_shot() = 0;
  // This run stayed silent while others answered.
  virtual void unreachable(transport::Contact contact) = 0;
  // Visits the facts of the peers topic for this peer and up to `others` more.
  virtual void introduce(size_t others, const Topic::Visitor& visit) = 0;
};

}  // namespace mosaic::dht
