#pragma once

#include <map>
#include <optional>
#include <unordered_set>

#include "dht/store.h"

namespace mosaic::dht {

// The entries of a stale copy that a serving holder lacks, from when they are found until they are erased. A store can
// only drop whole ranges, so the narrowest one around them is dropped, and the rest of it is stored again at once.
class Surplus {
 public:
  using Hashes = std::unordered_set<uint64_t>;

  enum class Outcome : uint8_t {
    erased,
    // The rest would not fit again, so nothing more was dropped.
    no_room,
    // The store has failed or stalled, so nothing more was dropped.
    postponed,
    // It refused the rest after the drop.
    lost,
  };

  // `older` is the holder's entry of that key and name, if it has one.
  void add(const Entry& entry, const std::optional<Entry>& older);
  // Erases those that are not `spared`. It waits with the keys around `unfinished`, of which more is to be compared,
  // so that a long list is rewritten only once.
  Outcome erase(Store& store, const Hashes& spared, std::optional<Key> unfinished);
  // Since the last call.
  size_t take_bytes_rewritten();

 private:
  struct Part {
    Hashes hashes;
    Batch older;
  };

  Outcome erase(Store& store, Range range, const Part& part, const Hashes& spared);

  std::map<Range, Part> parts_;
  size_t bytes_rewritten_ = 0;
};

}  // namespace mosaic::dht
