#pragma once

#include <cstdint>
#include <deque>

#include "dht/gossip/gossip.h"

namespace mosaic::dht {

// Names the facts that were news to this peer, for as long as some link has yet to pass them on. Positions count them
// from 1. The facts themselves stay with their topic, so one that is outdated before its turn is never sent.
class NewsLog {
 public:
  struct Item {
    Key place;
    uint32_t hash;
    // See `source_tag`. Zero if no partner sent it.
    uint32_t source : 29;
    // It made a table that is being filled larger than ever.
    bool fills : 1;
    Kinship kinship : 2;
  };

  void add(Item item) {
    items_.push_back(item);
    keep_from(end(), kMostItems);
  }
  uint64_t end() const { return first_ + items_.size(); }
  bool reaches(uint64_t position) const { return first_ <= position && position <= end(); }
  // REQUIRES: reaches(position), and it is not the end.
  const Item& at(uint64_t position) const { return items_[position - first_]; }
  // Forgets all before the position but the last `spare`, which are for clients and for messages that were lost.
  void keep_from(uint64_t position, size_t spare = 2048) {
    for (; first_ + spare < position; ++first_) {
      items_.pop_front();
    }
  }
  // Makes every partner catch up by difference.
  void cut() {
    keep_from(end(), 0);
    ++first_;
  }

 private:
  // A partner that is further behind than this catches up by difference.
  static constexpr size_t kMostItems = size_t{1} << 18;

  std::deque<Item> items_;
  uint64_t first_ = 1;
};

}  // namespace mosaic::dht
