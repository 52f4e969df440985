#pragma once

#include <functional>
#include <set>

#include "dht/store.h"

namespace mosaic::dht {

// The parts of this peer's store that a forced recovery did without. They may have acknowledged writes that the range
// lacks, yet cannot be merged into it entry by entry. So nothing is stored, served or deleted there until the layer
// above has set aside what it needs. The store's notes keep them through a restart.
class OverruledCopies {
 public:
  explicit OverruledCopies(Store& store);

  // They never overlap.
  const std::set<Range>& all() const { return copies_; }
  bool overlap(Range range) const { return first_overlapping(range) != copies_.end(); }
  // `handler` runs inside `add`, and must not use the DHT.
  void on_added(std::function<void()> handler) { on_added_ = std::move(handler); }

  // These are durable after the store's next sync. Parts that are empty, or overruled already, are not added.
  void add(Range range);
  // REQUIRES: the range is one of `all`, or lies inside one.
  void erase(Range range);

 private:
  std::set<Range>::const_iterator first_overlapping(Range range) const;
  void save();

  Store& store_;
  std::set<Range> copies_;
  std::function<void()> on_added_;
};

}  // namespace mosaic::dht
