#include "dht/consensus/lone_copies.h"

#include <algorithm>
#include <set>

#include "dht/directory/peer_table.h"

namespace mosaic::dht {
namespace {

constexpr Duration kKnowsAllMachinesAfter = 60s;

// Machines that are away count, since those that return together each find the other gone.
bool has_only_two_machines(const Context& context) {
  const PeerTable& peers = context.directory.peers();
  if (peers.machine_count() != 2 || context.now() - context.started_at < kKnowsAllMachinesAfter) {
    return false;
  }
  std::set<uint32_t> machines;
  return peers.rows().ascend({}, [&](const PeerRow& row) {
    if (!row.condition.leaving) {
      machines.insert(row.info.machine);
    }
    return machines.size() <= 2;
  });
}

}  // namespace

bool has_lone_copy(const Context& context, const Config& config) {
  if (config.history.empty()) {
    return false;
  }
  const DiskSet& whole = config.history.front();
  const auto is_beside_first = [&](const PeerInfo& peer) { return peer.machine == whole.front().machine; };
  return !whole.empty() && !is_beside_first(context.self) && std::ranges::all_of(whole, is_beside_first) &&
         context.store.bytes_in(config.range) > 0;
}

bool must_keep_lone_copy(const Context& context, const Config& config) {
  return has_lone_copy(context, config) && !has_only_two_machines(context);
}

bool must_keep_stale_copy(const Context& context, const Config& config) {
  const bool is_full = context.store.room_bytes() == 0 && context.store.bytes_until_full() == 0;
  return (is_full || context.syncs_fail_since) && must_keep_lone_copy(context, config);
}

bool can_prune(const Context& context, const Config& config) {
  const auto rebuilds_range = [&](const Member& member) { return member.holds() && config.lists(member.peer); };
  return config.first_holder() != nullptr ||
         (!config.lists(context.self) && std::ranges::any_of(config.members, rebuilds_range));
}

}  // namespace mosaic::dht
