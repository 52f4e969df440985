#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <string>
#include <string_view>

#include "dht/gossip/gossip.h"
#include "dht/gossip/news_log.h"

namespace mosaic::dht {

using Topics = std::bitset<kTopicCount>;

inline constexpr uint8_t kSliceDepth = 10;
inline constexpr size_t kSlices = size_t{1} << kSliceDepth;

void pack_fact(std::string& out, TopicId topic, std::string_view fact, bool is_abridged = false);
// Removes up to that many packed facts from the front, and returns them.
std::string_view take_facts(std::string_view& packed, size_t count);

inline uint32_t source_tag(transport::Incarnation run) {
  return static_cast<uint32_t>(static_cast<uint64_t>(run) >> 35) | 1;
}
uint32_t short_hash(std::string_view fact);

// A topic, and what gossip keeps beside it.
struct Shelf {
  // Null until the topic's owner has registered it.
  Topic* topic = nullptr;
  // For each slice of the ring, the XOR of its facts' hashes.
  std::array<uint32_t, kSlices> digests{};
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
  void added(TopicId id, Key place, std::string_view fact, Kinship kinship);
  void removed(TopicId id, Key place, std::string_view fact);
  void announce(TopicId id, Key place, std::string_view fact, Kinship kinship);
  void merge(TopicId id, std::string_view fact, transport::Incarnation source);
  void hear(TopicId id, std::string_view fact, const Telling& telling);
  // Returns the topics that could not restore some fact.
  Topics hear(std::string_view packed, const Telling& telling);
  uint64_t received() const { return received_; }

  void set_screen(Screen* screen) { screen_ = screen; }
  std::vector<Address> sources() const { return screen_ != nullptr ? screen_->sources() : std::vector<Address>(); }
  size_t held_back() const { return screen_ != nullptr ? screen_->fresh_count() : 0; }

 private:
  uint32_t source_of(std::string_view fact) const { return fact == merging_ ? merging_source_ : 0; }

  const Clock& clock_;
  std::array<Shelf, kTopicCount> shelves_;
  std::string_view merging_;
  uint32_t merging_source_ = 0;
  uint64_t received_ = 0;
  Screen* screen_ = nullptr;
};

}  // namespace mosaic::dht
