#include "dht/regions/first_areas.h"

#include <algorithm>

#include "dht/gather.h"
#include "dht/regions/area_finder.h"
#include "dht/routing_methods.h"

namespace mosaic::dht {
namespace {

// It misses a seventh of the peers once in 20,000 foundings.
constexpr ptrdiff_t kSampled = 64;
constexpr size_t kMostGroups = 12;
// Fewer find their areas by themselves, which spares one site a call to every peer.
constexpr size_t kPartsForAGroup = 32;
// Two, so that one slow machine keeps nobody from its group.
constexpr size_t kLandmarksOfAGroup = 2;
constexpr size_t kCalledAtOnce = 1024;
constexpr Duration kTimeout = 10s;

// Its peers have the group's area.
using Group = std::vector<PeerInfo>;

std::vector<PeerInfo> without_a_common_label(const PeerTable& table) {
  std::vector<PeerInfo> peers = table.near(Key{}, table.count());
  std::erase_if(peers, [&](const PeerInfo& peer) {
    // A provider's peers do not begin in an area of its name.
    return peer.region != no_region() && peer.area == peer.region &&
           is_large(table.regions().of(peer.region), table.count(), false);
  });
  return peers;
}

// Each group is a peer, with all that it finds not far among those that earlier groups have left. The largest comes
// first, and has the area in which peers without a label begin.
Task<std::vector<Group>> group_by_distance(Context& context, std::vector<PeerInfo> left) {
  const size_t sampled = left.size();
  std::vector<Group> groups;
  for (size_t round = 0; round < kMostGroups && !left.empty(); ++round) {
    const std::optional<wire::DiskSet> reply =
        co_await context.rpc.ask<wire::DiskSet>(left.front().contact(), kWhoIsFarMethod, to_wire(left), kTimeout);
    if (!reply) {
      left.erase(left.begin());
      continue;
    }
    std::vector<PeerInfo> far = peers_of(*reply);
    std::erase_if(left, [&](const PeerInfo& peer) { return std::ranges::count(far, peer) > 0; });
    groups.push_back(std::exchange(left, std::move(far)));
  }
  std::erase_if(groups, [&](const Group& group) { return group.size() * kPartsForAGroup <= sampled; });
  std::ranges::sort(groups, std::greater(), &Group::size);
  for (Group& group : groups) {
    const uint32_t area = &group == groups.data() ? no_region() : area_named_after(group.front().id);
    std::ranges::for_each(group, [area](PeerInfo& peer) { peer.area = area; });
  }
  co_return groups;
}

// A peer that is its own landmark is near it, so one that is alone in its group ends up there.
Task<> send_to_nearest(Context& context, PeerInfo peer, const std::vector<Group>& groups) {
  std::vector<PeerInfo> landmarks;
  for (const Group& group : groups) {
    std::ranges::sample(group, std::back_inserter(landmarks), kLandmarksOfAGroup, context.runtime.random);
  }
  co_await context.rpc.ask<wire::Empty>(peer.contact(), kJoinNearestMethod, to_wire(landmarks), kTimeout);
}

Task<wire::DiskSet> find_far(Context& context, std::vector<PeerInfo> peers) {
  co_return to_wire(co_await far_among(context, std::move(peers)));
}

}  // namespace

Task<> assign_first_areas(Context& context) {
  std::vector<PeerInfo> peers = without_a_common_label(context.directory.peers());
  std::ranges::shuffle(peers, context.runtime.random);
  // The founder, if it is among them, makes the first group, which saves a round trip and cannot be silent.
  std::ranges::partition(peers, [&](const PeerInfo& peer) { return peer.id == context.self.id; });
  std::vector<Group> groups =
      co_await group_by_distance(context, {peers.begin(), peers.begin() + std::min(std::ssize(peers), kSampled)});
  if (groups.size() == 1) {
    std::erase_if(peers, [](const PeerInfo& peer) { return peer.area == no_region(); });
  }
  co_await in_turns(context.clock(), groups.empty() ? 0 : peers.size(), kCalledAtOnce,
                    [&](size_t peer) { return send_to_nearest(context, peers[peer], groups); });
}

Pivot::Pivot(Context& context) {
  context.rpc.answer<wire::DiskSet>(kWhoIsFarMethod, answering_, [&context](auto /*from*/, const wire::DiskSet& peers) {
    return find_far(context, peers_of(peers));
  });
}

}  // namespace mosaic::dht
