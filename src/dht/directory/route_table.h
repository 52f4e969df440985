#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "dht/directory/ring_table.h"
#include "dht/directory/table_watcher.h"
#include "dht/era.h"
#include "dht/gossip/gossip.h"
#include "dht/peer_info.h"

namespace mosaic::dht {

// A route lists no more holders than this.
inline constexpr size_t kMaxRouteHolders = 64;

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

  // Returns whether the route was news.
  bool learn(Range range, Epoch epoch, std::span<const PeerId> holders);

  // The newest row for the key, or null. It and its holders are valid until the table changes.
  const RouteRow* find(Key key) const { return deepest_around(key, Range::kMaxDepth); }
  std::span<const PeerId> holders(const RouteRow& row) const;
  std::string fact(const RouteRow& row) const;
  const RingTable<RouteRow>& rows() const { return rows_; }
  bool covers_ring() const;
  // Whether any range is known to have been rebuilt.
  bool knows_later_era() const { return highest_era_ > 0; }
  Era highest_era() const { return highest_era_; }
  // `handler` runs whenever a route puts a key in a later era. It must not use the table.
  void on_later_era(std::function<void()> handler) { on_later_era_ = std::move(handler); }
  void set_watcher(TableWatcher* watcher) { watcher_ = watcher; }

 private:
  const RouteRow* deepest_around(Key key, uint8_t max_depth) const;
  // Whether rows of at least `depth` and `epoch` cover the whole range.
  bool covered(Range range, uint8_t depth, Epoch epoch) const;
  void erase_older_inside(Range range, Epoch epoch);
  void erase_if_covered_around(Range range);
  void erase(RouteRow row);

  Gossip& gossip_;
  RingTable<RouteRow> rows_;
  std::map<Range, std::vector<PeerId>> many_holders_;
  TableWatcher* watcher_ = nullptr;
  Era highest_era_ = 0;
  std::function<void()> on_later_era_;
  // No row has ever been wider.
  uint8_t shallowest_ = Range::kMaxDepth;
  // Once true, it stays so.
  mutable bool covers_ring_ = false;
};

}  // namespace mosaic::dht
