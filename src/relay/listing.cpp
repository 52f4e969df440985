#include "relay/listing.h"

#include <algorithm>

namespace mosaic::relay {
namespace {

constexpr size_t kRelaysToDrawFrom = 64;

}  // namespace

std::vector<dht::PeerInfo> draw_relays(const dht::PeerTable& peers, Random& random, size_t count,
                                       const std::function<bool(const dht::PeerRow&)>& is_wanted) {
  std::vector<dht::PeerInfo> found;
  peers.walk(dht::Key{random()}, [&](const dht::PeerRow& row) {
    if (row.relays() && is_wanted(row)) {
      found.push_back(row.info);
    }
    return found.size() < kRelaysToDrawFrom;
  });
  std::ranges::shuffle(found, random);
  std::set<uint32_t> areas;
  std::vector<dht::PeerInfo> drawn;
  std::vector<dht::PeerInfo> others;
  for (const dht::PeerInfo& relay : found) {
    (areas.insert(relay.area).second ? drawn : others).push_back(relay);
  }
  drawn.insert(drawn.end(), others.begin(), others.end());
  drawn.resize(std::min(drawn.size(), count));
  return drawn;
}

std::optional<Ipv6Host> ipv6_host_at(const dht::PeerTable& peers, Address relay) {
  const std::optional<dht::PeerInfo> peer = peers.at_address(relay);
  return peer ? peers.find(peer->id)->ipv6_host() : std::nullopt;
}

}  // namespace mosaic::relay
