#include "dht/directory/live_routes.h"

#include <algorithm>
#include <ranges>

namespace mosaic::dht {
namespace {

// Nothing tells a stranger that a holder is back, since the others answer as before.
constexpr Duration kLife = 10s;
constexpr int kSweptForEachNew = 2;

}  // namespace

bool LiveRoutes::has_expired(const Entry& entry) const { return clock_.now() >= entry.heard_at + kLife; }

const LiveRoutes::Entry* LiveRoutes::find(const RouteRow& row) const {
  const auto found = entries_.find(row.range());
  return found == entries_.end() || found->second.epoch < row.epoch || has_expired(found->second) ? nullptr
                                                                                                  : &found->second;
}

const LiveRoutes::Entry& LiveRoutes::hear(const RouteRow& row, Epoch epoch, std::vector<PeerId> holders) {
  const Time now = clock_.now();
  if (find(row) == nullptr) {
    auto old = entries_.lower_bound(swept_to_);
    for (int swept = 0; swept < kSweptForEachNew && old != entries_.end(); ++swept) {
      old = has_expired(old->second) ? entries_.erase(old) : std::next(old);
    }
    swept_to_ = old == entries_.end() ? Range{} : old->first;
    entries_[row.range()] = {.agreed_at = now};
  }
  Entry& entry = entries_.at(row.range());
  if (epoch >= entry.epoch) {
    const auto serves = [&](PeerId id) { return std::ranges::count(holders, id) > 0; };
    const bool agrees = std::ranges::equal(holders, routes_.holders(row) | std::views::filter(serves));
    entry = {epoch, std::move(holders), now, agrees ? now : entry.agreed_at};
  }
  return entry;
}

}  // namespace mosaic::dht
