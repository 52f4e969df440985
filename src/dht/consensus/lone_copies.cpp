#include "dht/consensus/lone_copies.h"

#include <algorithm>

namespace mosaic::dht {
namespace {

// Longer than a peer that was slow is passed over.
constexpr Duration kLongestWaitToHold = 15min;

bool may_soon_hold(const Context& context, const Replica& replica) {
  return !context.leaving && context.store.room_bytes() > context.store.bytes_in(replica.config().range) &&
         replica.without_lease_for(context.now()) < kLongestWaitToHold;
}

}  // namespace

bool has_lone_copy(const Context& context, const Config& config) {
  if (config.history.empty()) {
    return false;
  }
  const DiskSet& whole = config.history.front();
  const auto is_beside_first = [&](const PeerInfo& peer) { return peer.machine == whole.front().machine; };
  // A smaller set is a recovery's, which lists every copy that it has use for.
  return whole.size() >= kMinCopies && !is_beside_first(context.self) && std::ranges::all_of(whole, is_beside_first) &&
         context.store.bytes_in(config.range) > 0;
}

bool must_keep_lone_copy(const Context& context, const Replica& replica) {
  return has_lone_copy(context, replica.config()) &&
         (context.needs_two_machines(replica.config()) || replica.holds() || may_soon_hold(context, replica));
}

}  // namespace mosaic::dht
