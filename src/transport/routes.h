#pragma once

#include <optional>

#include "transport/messages.h"
#include "transport/peer_map.h"

namespace mosaic::transport {

// What was lately learned of each address: who listens there, and how far away it is. All of it is only a hint.
class Routes {
 public:
  void heard_from(Contact peer);
  void note_resend(Address to) { route_to(to).resends_unheard += is_silent(to) ? 0 : 1; }
  void add_round_trip(Address to, Duration sample);

  // First-hand news beats the contact's, which may come from a stale directory.
  Incarnation incarnation_at(Contact contact) const;
  std::optional<Duration> round_trip(Address to) const;
  // How long a silence must last before it suggests a loss.
  Duration patience(Address to) const;
  // Whether it has sent nothing at all through more resends than loss would explain.
  bool is_silent(Address to) const { return routes_.get(to.packed()).resends_unheard == kResendsForSilence; }

 private:
  static constexpr uint8_t kResendsForSilence = 8;

  struct Route {
    Incarnation incarnation = Incarnation::unknown;
    // Both in microseconds. A round trip of zero is unmeasured.
    int32_t round_trip = 0;
    int32_t deviation : 24 = 0;
    uint8_t resends_unheard = 0;
  };

  Route& route_to(Address address);

  PeerMap<uint64_t, Route> routes_;
};

}  // namespace mosaic::transport
