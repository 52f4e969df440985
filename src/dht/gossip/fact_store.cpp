#include "dht/gossip/fact_store.h"

#include <algorithm>

#include "runtime/bytes.h"
#include "runtime/check.h"
#include "runtime/hash.h"

namespace mosaic::dht {
namespace {

constexpr Duration kFillingTime = 3min;
// Beside a packed fact's topic.
constexpr uint8_t kAbridgedBit = 0x80;

size_t slice_of(Key place) { return static_cast<uint64_t>(place) >> (64 - kSliceDepth); }

}  // namespace

void pack_fact(std::string& out, TopicId topic, std::string_view fact, bool is_abridged) {
  check(fact.size() <= kMaxFactBytes, "a fact fits its limit");
  append(out, static_cast<uint8_t>(static_cast<uint8_t>(topic) | (is_abridged ? kAbridgedBit : 0)));
  append(out, static_cast<uint16_t>(fact.size()));
  out.append(fact);
}

std::string_view take_facts(std::string_view& packed, size_t count) {
  ByteReader reader(packed);
  for (; count > 0 && !reader.done(); --count) {
    reader.read<TopicId>();
    reader.take(reader.read<uint16_t>());
  }
  const std::string_view front = packed.substr(0, packed.size() - reader.rest().size());
  packed.remove_prefix(front.size());
  return front;
}

uint32_t short_hash(std::string_view fact) { return static_cast<uint32_t>(hash64(fact)); }

void FactStore::added(TopicId id, Key place, std::string_view fact, Kinship kinship) {
  Shelf& shelf = (*this)[static_cast<size_t>(id)];
  const uint32_t hash = short_hash(fact);
  shelf.digests.at(slice_of(place)) ^= hash;
  const bool grows = ++shelf.count > shelf.highest_count;
  shelf.highest_count = std::max(shelf.highest_count, shelf.count);
  if (shelf.count >= 2 * shelf.count_when_doubled) {
    shelf.count_when_doubled = shelf.count;
    shelf.filling_until = clock_.now() + kFillingTime;
  }
  shelf.log.add({place, hash, source_of(fact), grows && is_filling(static_cast<size_t>(id)), kinship});
}

void FactStore::removed(TopicId id, Key place, std::string_view fact) {
  Shelf& shelf = (*this)[static_cast<size_t>(id)];
  shelf.digests.at(slice_of(place)) ^= short_hash(fact);
  --shelf.count;
}

void FactStore::announce(TopicId id, Key place, std::string_view fact, Kinship kinship) {
  (*this)[static_cast<size_t>(id)].log.add({place, short_hash(fact), source_of(fact), false, kinship});
}

void FactStore::merge(TopicId id, std::string_view fact, transport::Incarnation source) {
  merging_source_ = source_tag(source);
  merging_ = fact;
  topic(static_cast<uint32_t>(id))->merge(fact);
  merging_ = {};
}

void FactStore::hear(TopicId id, std::string_view fact, const Telling& telling) {
  if (screen_ == nullptr || !screen_->holds_back(id, fact, telling)) {
    merge(id, fact, telling.teller.value_or(transport::Contact{}).incarnation);
  }
}

Topics FactStore::hear(std::string_view packed, const Telling& telling) {
  Topics missed;
  for (ByteReader reader(packed); !reader.done();) {
    const auto head = reader.read<uint8_t>();
    const auto id = static_cast<uint8_t>(head & ~kAbridgedBit);
    const std::string_view fact = reader.take(reader.read<uint16_t>());
    if (topic(id) == nullptr || !reader.ok() || fact.size() > kMaxFactBytes) {
      continue;
    }
    ++received_;
    if (head == id) {
      hear(TopicId{id}, fact, telling);
    } else if (const std::optional<std::string> whole = topic(id)->restore(fact)) {
      hear(TopicId{id}, *whole, telling);
    } else {
      missed.set(id);
    }
  }
  return missed;
}

}  // namespace mosaic::dht
