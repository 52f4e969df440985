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
constexpr uint8_t kResendsForSilence = 8;

}  // namespace

void Routes::heard_from(Contact peer) {
  Route& route = route_to(peer.address);
  route.incarnation = peer.incarnation;
  route.resends_unheard = 0;
}

void Routes::note_resend(Address to) {
  uint8_t& resends = route_to(to).resends_unheard;
  resends = std::min<uint8_t>(resends + 1, kResendsForSilence);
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
  const Route* route = routes_.find(contact.address.packed());
  const bool known = route != nullptr && route->incarnation != Incarnation::unknown;
  return known ? route->incarnation : contact.incarnation;
}

std::optional<Duration> Routes::round_trip(Address to) const {
  const Route* route = routes_.find(to.packed());
  if (route == nullptr || route->round_trip == 0) {
    return std::nullopt;
  }
  return Duration(route->round_trip);
}

Duration Routes::patience(Address to) const {
  const Route* route = routes_.find(to.packed());
  if (route == nullptr || route->round_trip == 0) {
    return kUnmeasuredPatience;
  }
  return Duration(route->round_trip + (4 * route->deviation));
}

bool Routes::is_silent(Address to) const {
  const Route* route = routes_.find(to.packed());
  return route != nullptr && route->resends_unheard == kResendsForSilence;
}

Routes::Route& Routes::route_to(Address address) {
  auto& part = routes_.part_for(address.packed());
  if (part.size() >= kMaxPeersInPart && !part.contains(address.packed())) {
    // An arbitrary eighth goes. Busy routes are learned again at once.
    ++evictions_;
    erase_if(part, [this](const auto& entry) { return hash64(bytes_of(entry.first), evictions_) % 8 == 0; });
  }
  return part[address.packed()];
}

}  // namespace mosaic::transport
