#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "dht/routing/gossip.h"

namespace mosaic::dht {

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

// The facts that a partner has lately sent, and that therefore need not be sent to it.
class Echoes {
 public:
  void add(uint64_t hash);
  bool contains(uint64_t hash);
  void clear() { hashes_ = {}; }

 private:
  static constexpr size_t kMaxHashes = 2048;

  std::vector<uint64_t> hashes_;
  bool sorted_ = true;
};

// The latest facts that were news to this peer. Positions count them from 1.
class NewsLog {
 public:
  void add(TopicId topic, std::string_view fact, uint64_t hash);
  uint64_t end() const { return first_ + items_.size(); }
  bool reaches(uint64_t position) const { return first_ <= position && position <= end(); }
  // Both REQUIRE: reaches(from).
  bool has_news(uint64_t from, Echoes& echoes) const;
  void pack_news(uint64_t from, Echoes& echoes, std::string& out) const;

 private:
  // A partner that is further behind than this catches up by difference.
  static constexpr size_t kMaxBytes = size_t{48} * 1024;

  struct Item {
    uint64_t hash;
    std::string packed;
  };

  std::deque<Item> items_;
  uint64_t first_ = 1;
  size_t bytes_ = 0;
};

// The topics, and what gossip keeps beside them.
struct FactStore {
  // Null until the topic's owner has registered it.
  std::array<Topic*, kTopicCount> topics{};
  std::array<DigestTree, kTopicCount> digests;
  NewsLog log;
  Gossip::Counters counters;

  Topic* topic(uint32_t id) const { return id < kTopicCount ? topics[id] : nullptr; }
  // Hands packed facts to their topics, and notes them in `echoes` unless it is null.
  void merge(std::string_view packed, Echoes* echoes);
};

}  // namespace mosaic::dht
