#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <deque>
#include <string>
#include <string_view>

#include "dht/routing/gossip.h"

namespace mosaic::dht {

using Topics = std::bitset<kTopicCount>;

void pack_fact(std::string& out, TopicId topic, std::string_view fact);

// A three-level tree over the ring. A node's digest is the XOR of the hashes of the facts below it.
class DigestTree {
 public:
  static constexpr uint32_t kFanOut = 32;
  static constexpr uint32_t kFirstLeaf = 1 + kFanOut;
  static constexpr uint32_t kNodeCount = kFirstLeaf + (kFanOut * kFanOut);

  static uint32_t first_child(uint32_t node) { return (node * kFanOut) + 1; }
  static bool is_leaf(uint32_t node) { return node >= kFirstLeaf && node < kNodeCount; }
  static Range places_of(uint32_t leaf) { return {Key{uint64_t{leaf - kFirstLeaf} << (64 - kLeafDepth)}, kLeafDepth}; }

  // Adds a fact, or removes one that was added.
  void toggle(Key place, uint64_t hash);
  uint64_t digest(uint32_t node) const { return digests_[node]; }
  // REQUIRES: node < kFirstLeaf.
  std::string_view children(uint32_t node) const;

 private:
  static constexpr uint8_t kLeafDepth = 10;

  std::array<uint64_t, kNodeCount> digests_{};
};

// Names the facts that were news to this peer, for as long as some link has yet to pass them on. Positions count them
// from 1. The facts themselves stay with their topic, so one that is outdated before its turn is never sent.
class NewsLog {
 public:
  struct Item {
    Key place;
    uint32_t hash;
    // See `source_tag`. Zero if no partner sent it.
    uint32_t source : 31;
    // It made a table that is being filled larger than ever.
    bool fills : 1;
  };

  void add(Item item);
  uint64_t end() const { return first_ + items_.size(); }
  bool reaches(uint64_t position) const { return first_ <= position && position <= end(); }
  // REQUIRES: reaches(position), and it is not the end.
  const Item& at(uint64_t position) const { return items_[position - first_]; }
  // Keeps a few earlier items, for clients and for messages that were lost.
  void forget_before(uint64_t position);
  // Makes every partner catch up by difference.
  void cut();

 private:
  // A partner that is further behind than this catches up by difference.
  static constexpr size_t kMostItems = size_t{1} << 18;
  static constexpr size_t kSpareItems = 2048;

  std::deque<Item> items_;
  uint64_t first_ = 1;
};

inline uint32_t source_tag(transport::Incarnation run) {
  return static_cast<uint32_t>(static_cast<uint64_t>(run) >> 33) | 1;
}
uint32_t short_hash(std::string_view fact);

// A topic, and what gossip keeps beside it.
struct Shelf {
  // Null until the topic's owner has registered it.
  Topic* topic = nullptr;
  DigestTree digests;
  NewsLog log;
  size_t count = 0;
  size_t highest_count = 0;
  size_t count_when_doubled = 0;
  Time filling_until = Time::min();
  // A pull is bringing so much that it cannot be news to the rest of the network.
  bool in_bulk = false;
};

class FactStore {
 public:
  explicit FactStore(const Clock& clock) : clock_(clock) {}

  // REQUIRES: id < kTopicCount.
  Shelf& operator[](size_t id) { return shelves_.at(id); }
  Topic* topic(uint32_t id) const { return id < kTopicCount ? shelves_.at(id).topic : nullptr; }
  // Whether the table has lately doubled, as when a peer or a network starts. That cannot happen often, so budgets
  // make an exception for it.
  bool is_filling(size_t id) const { return clock_.now() < shelves_.at(id).filling_until; }

  // As in Gossip.
  void added(TopicId id, Key place, std::string_view fact);
  void removed(TopicId id, Key place, std::string_view fact);
  void announce(TopicId id, Key place, std::string_view fact);

  // Hands packed facts to their topics, and returns how many there were.
  size_t merge(std::string_view packed, transport::Incarnation source);

  Gossip::Counters& counters() { return counters_; }

 private:
  uint32_t source_of(std::string_view fact) const { return fact == merging_ ? merging_source_ : 0; }

  const Clock& clock_;
  std::array<Shelf, kTopicCount> shelves_;
  std::string_view merging_;
  uint32_t merging_source_ = 0;
  Gossip::Counters counters_;
};

}  // namespace mosaic::dht
