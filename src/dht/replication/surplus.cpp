#include "dht/replication/surplus.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "dht/entry_hash.h"

namespace mosaic::dht {
namespace {

constexpr uint8_t kNarrowestDepth = 63;
constexpr size_t kBatchBytes = size_t{64} * 1024;
// An entry is logged, and then copied into a file. What was dropped is freed only later.
constexpr size_t kRoomForEachByte = 3;

}  // namespace

void Surplus::add(const Entry& entry, const std::optional<Entry>& older) {
  Part& part = parts_[Range::around(entry.key, kNarrowestDepth)];
  if (part.hashes.insert(hash_of(entry)).second && older) {
    part.older.add(*older);
  }
}

Surplus::Outcome Surplus::erase(Store& store, const Hashes& spared, std::optional<Key> unfinished) {
  while (!parts_.empty()) {
    const auto& [range, part] = *parts_.begin();
    if (unfinished && range.last() >= *unfinished) {
      break;
    }
    if (const Outcome outcome = erase(store, range, part, spared); outcome != Outcome::erased) {
      return outcome;
    }
    parts_.erase(parts_.begin());
  }
  return Outcome::erased;
}

Surplus::Outcome Surplus::erase(Store& store, Range range, const Part& part, const Hashes& spared) {
  std::vector<Batch> rest{part.older};
  bool has_surplus = false;
  store.scan(range.first, {}, range.last(), [&](const Entry& entry) {
    if (const uint64_t hash = hash_of(entry); part.hashes.contains(hash) && !spared.contains(hash)) {
      has_surplus = true;
    } else {
      (rest.back().bytes().size() < kBatchBytes ? rest.back() : rest.emplace_back()).add(entry);
    }
    return true;
  });
  if (!has_surplus) {
    return Outcome::erased;
  }
  size_t bytes = 0;
  for (const Batch& batch : rest) {
    bytes += batch.bytes().size();
  }
  // A store that has failed or stalled refuses even an empty batch.
  if (bytes > 0 && !store.apply({})) {
    return Outcome::postponed;
  }
  if (store.bytes_until_full() < kRoomForEachByte * bytes) {
    return Outcome::no_room;
  }
  store.drop(range);
  bytes_rewritten_ += bytes;
  const auto is_stored = [&](const Batch& batch) { return batch.empty() || store.apply_from_reserve(batch); };
  return std::ranges::all_of(rest, is_stored) ? Outcome::erased : Outcome::lost;
}

size_t Surplus::take_bytes_rewritten() { return std::exchange(bytes_rewritten_, 0); }

}  // namespace mosaic::dht
