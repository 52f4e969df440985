#include "transport/routes.h"

#include <algorithm>

#include "runtime/bytes.h"
#include "runtime/hash.h"

namespace mosaic::transport {
namespace {

constexpr Duration kUnmeasuredPatience = 100ms;
constexpr Duration kLongestRoundTrip = 2s;
// One pause must not make a near peer look far for long.
constexpr Duration kLargestRise = 20ms;

}  // namespace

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
  const auto route = routes_.find(contact.address.packed());
  const bool known = route != routes_.end() && route->second.incarnation != Incarnation::unknown;
  return known ? route->second.incarnation : contact.incarnation;
}

std::optional<Duration> Routes::round_trip(Address to) const {
  const auto route = routes_.find(to.packed());
  if (route == routes_.end() || route->second.round_trip == 0) {
    return std::nullopt;
  }
  return Duration(route->second.round_trip);
}

Duration Routes::patience(Address to) const {
  const auto route = routes_.find(to.packed());
  if (route == routes_.end() || route->second.round_trip == 0) {
    return kUnmeasuredPatience;
  }
  return Duration(route->second.round_trip + (4 * route->second.deviation));
}

Routes::Route& Routes::route_to(Address address) {
  if (routes_.size() >= kMaxRoutes && !routes_.contains(address.packed())) {
    // An arbitrary eighth goes. Busy routes are learned again at once.
    ++evictions_;
    erase_if(routes_, [this](const auto& entry) { return hash64(bytes_of(entry.first), evictions_) % 8 == 0; });
  }
  return routes_[address.packed()];
}

}  // namespace mosaic::transport
