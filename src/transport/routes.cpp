#include "transport/routes.h"

#include <algorithm>

namespace mosaic::transport {
namespace {

constexpr Duration kUnmeasuredPatience = 100ms;
constexpr Duration kLongestRoundTrip = 2s;
// One pause must not make a near peer look far for long.
constexpr Duration kLargestRise = 20ms;

}  // namespace

void Routes::heard_from(Contact peer) {
  Route& route = route_to(peer.address);
  route.incarnation = peer.incarnation;
  route.resends_unheard = 0;
}

void Routes::add_round_trip(Address to, Duration sample) {
  const auto measured = static_cast<int32_t>(std::clamp(sample, 1us, kLongestRoundTrip).count());
  Route& route = route_to(to);
  if (route.round_trip == 0) {
    route.round_trip = measured;
    route.deviation = measured / 8;
    return;
  }
  const int32_t error = std::min<int32_t>(measured - route.round_trip, (4 * route.round_trip) + kLargestRise.count());
  route.deviation += (std::abs(error) - route.deviation) / 4;
  route.round_trip += error / (error > 0 ? 8 : 4);
}

Incarnation Routes::incarnation_at(Contact contact) const {
  const Incarnation known = routes_.get(contact.address.packed()).incarnation;
  return known != Incarnation::unknown ? known : contact.incarnation;
}

std::optional<Duration> Routes::round_trip(Address to) const {
  const Duration measured(routes_.get(to.packed()).round_trip);
  return measured > 0us ? std::optional(measured) : std::nullopt;
}

Duration Routes::patience(Address to) const {
  const Route route = routes_.get(to.packed());
  return route.round_trip == 0 ? kUnmeasuredPatience : Duration(route.round_trip + (4 * route.deviation));
}

Routes::Route& Routes::route_to(Address address) {
  auto& part = routes_.part_for(address.packed());
  // Busy routes are learned again at once.
  if (part.size() >= kMaxPeersInPart && !part.contains(address.packed())) {
    part.clear();
  }
  return part[address.packed()];
}

}  // namespace mosaic::transport
