#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "dht/directory/ring_table.h"
#include "dht/directory/route_name.h"
#include "dht/directory/table_watcher.h"
#include "dht/era.h"
#include "dht/gossip/gossip.h"
#include "dht/peer_info.h"

namespace mosaic::dht {

// A route lists no more holders than this.
inline constexpr size_t kMaxRouteHolders = 64;
// One peer's word is enough for so many epochs. If it is false, the range decides as many, and so outbids it.
inline constexpr Epoch kOrdinaryStep = 32;

struct RouteRow {
  Key first{};
  Epoch epoch = 0;
  uint8_t depth = 0;
  uint8_t holder_count = 0;
  // Unused if there are more: see RouteTable::holders.
  std::array<PeerId, 4> few_holders{};

  Range range() const { return {first, depth}; }
  RingOrder order() const { return {static_cast<uint64_t>(first), depth}; }
};

// The routes topic. A row stays for as long as it is the newest for some key, so a row inside another is never older.
class RouteTable : public Topic {
 public:
  explicit RouteTable(Gossip& gossip);

  void merge(std::string_view fact) override;
  void scan(Range places, const Visitor& visit) const override;
  // An ordinary change keeps a holder, widens nothing, and takes few epochs.
  std::optional<Surprise> surprise_in(std::string_view fact) const override;
  Stance stance_on(std::string_view gist, Address teller) const override;

  // Returns whether the route was news.
  bool learn(Range range, Epoch epoch, std::span<const PeerId> holders);
  // Returns whether the table had it.
  bool revoke(RouteName name);
  bool is_revoked(RouteName name) const { return revoked_.contains(name); }

  // The newest row for the key, or null. It and its holders are valid until the table changes.
  const RouteRow* find(Key key) const { return deepest_around(key, Range::kMaxDepth); }
  std::span<const PeerId> holders(const RouteRow& row) const;
  std::string fact(const RouteRow& row) const;
  const RingTable<RouteRow>& rows() const { return rows_; }
  // Whether any row that is narrower than the range, and inside it, passes the test.
  bool any_inside(Range range, const std::function<bool(const RouteRow&)>& test) const;
  bool covers_ring() const;
  // Whether any range is known to have been rebuilt.
  bool knows_later_era() const { return highest_era_ > 0; }
  Era highest_era() const { return highest_era_; }
  // `handler` runs whenever a route puts a key in a later era. It must not use the table.
  void on_later_era(std::function<void()> handler) { on_later_era_ = std::move(handler); }
  void set_watcher(TableWatcher* watcher) { watcher_ = watcher; }

 private:
  bool is_news(Range range, Epoch epoch, std::span<const PeerId> ids) const;
  const RouteRow* deepest_around(Key key, uint8_t max_depth) const;
  // Whether rows of at least `depth` and `epoch` cover the whole range.
  bool covered(Range range, uint8_t depth, Epoch epoch) const;
  void erase_older_inside(Range range, Epoch epoch);
  void erase_if_covered_around(Range range);
  void erase(RouteRow row);

  Gossip& gossip_;
  RingTable<RouteRow> rows_;
  std::map<Range, std::vector<PeerId>> many_holders_;
  std::set<RouteName> revoked_;
  TableWatcher* watcher_ = nullptr;
  Era highest_era_ = 0;
  std::function<void()> on_later_era_;
  // No row has ever been wider.
  uint8_t shallowest_ = Range::kMaxDepth;
  // Once true, it stays so until a route is revoked.
  mutable bool covers_ring_ = false;
};

}  // namespace mosaic::dht
