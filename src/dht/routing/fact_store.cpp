#include "dht/routing/fact_store.h"

#include <algorithm>
#include <span>

#include "runtime/bytes.h"
#include "runtime/check.h"
#include "runtime/hash.h"

namespace mosaic::dht {

void pack_fact(std::string& out, TopicId topic, std::string_view fact) {
  check(fact.size() <= kMaxFactBytes, "a fact fits its limit");
  append(out, topic);
  append(out, static_cast<uint16_t>(fact.size()));
  out.append(fact);
}

void DigestTree::toggle(Key place, uint64_t hash) {
  const auto leaf = static_cast<uint32_t>(static_cast<uint64_t>(place) >> (64 - kLeafDepth));
  digests_[0] ^= hash;
  digests_[1 + (leaf / kFanOut)] ^= hash;
  digests_[kFirstLeaf + leaf] ^= hash;
}

std::string_view DigestTree::children(uint32_t node) const {
  return bytes_of_all(std::span<const uint64_t>(digests_).subspan(first_child(node), kFanOut));
}

void Echoes::add(uint64_t hash) {
  if (hashes_.size() < kMaxHashes) {
    hashes_.push_back(hash);
    sorted_ = false;
  }
}

bool Echoes::contains(uint64_t hash) {
  if (!sorted_) {
    std::ranges::sort(hashes_);
    sorted_ = true;
  }
  return std::ranges::binary_search(hashes_, hash);
}

void NewsLog::add(TopicId topic, std::string_view fact, uint64_t hash) {
  Item& item = items_.emplace_back(Item{hash, {}});
  pack_fact(item.packed, topic, fact);
  bytes_ += item.packed.size();
  while (bytes_ > kMaxBytes) {
    bytes_ -= items_.front().packed.size();
    items_.pop_front();
    ++first_;
  }
}

bool NewsLog::has_news(uint64_t from, Echoes& echoes) const {
  for (size_t index = from - first_; index < items_.size(); ++index) {
    if (!echoes.contains(items_[index].hash)) {
      return true;
    }
  }
  return false;
}

void NewsLog::pack_news(uint64_t from, Echoes& echoes, std::string& out) const {
  for (size_t index = from - first_; index < items_.size(); ++index) {
    if (!echoes.contains(items_[index].hash)) {
      out += items_[index].packed;
    }
  }
}

void FactStore::merge(std::string_view packed, Echoes* echoes) {
  ByteReader reader(packed);
  while (!reader.done()) {
    Topic* owner = topic(reader.read<uint8_t>());
    const std::string_view fact = reader.take(reader.read<uint16_t>());
    if (owner != nullptr && reader.ok() && fact.size() <= kMaxFactBytes) {
      ++counters.facts_received;
      if (echoes != nullptr) {
        echoes->add(hash64(fact));
      }
      owner->merge(fact);
    }
  }
}

}  // namespace mosaic::dht
