#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>

#include "transport/messages.h"

namespace mosaic::transport {

// What was lately learned of each address: who listens there, and how far away it is. All of it is only a hint.
class Routes {
 public:
  static constexpr size_t kMaxRoutes = 53'000;

  void heard_from(Contact peer) { route_to(peer.address).incarnation = peer.incarnation; }
  void add_round_trip(Address to, Duration sample);

  // First-hand news beats the contact's, which may come from a stale directory.
  Incarnation incarnation_at(Contact contact) const;
  std::optional<Duration> round_trip(Address to) const;
  // How long a silence must last before it suggests a loss.
  Duration patience(Address to) const;

 private:
  struct Route {
    Incarnation incarnation = Incarnation::unknown;
    // Both in microseconds. A round trip of zero is unmeasured.
    int32_t round_trip = 0;
    int32_t deviation = 0;
  };

  Route& route_to(Address address);

  boost::unordered_flat_map<uint64_t, Route> routes_;
  uint64_t evictions_ = 0;
};

}  // namespace mosaic::transport
