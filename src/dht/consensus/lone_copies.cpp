#include "dht/consensus/lone_copies.h"

#include <algorithm>

namespace mosaic::dht {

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

bool must_keep_lone_copy(const Context& context, const Config& config) {
  return context.needs_two_machines(config) && has_lone_copy(context, config);
}

}  // namespace mosaic::dht
