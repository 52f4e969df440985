// Two copies are compared by sums of their entries' hashes. A sum depends only on which entries there are, so a store
// can keep those of its parts, however it lays them out. Stores do keep them, so the hash is part of their format.
#pragma once

#include <optional>
#include <string>

#include "dht/entry.h"
#include "runtime/hash.h"

namespace mosaic::dht {

// Where an entry lies, or would lie, in a store's order.
struct Position {
  Key key{};
  std::string name;

  // Above all of the key's entries.
  static Position after(Key key) { return {key, std::string(kMaxNameBytes + 1, '\xff')}; }
  auto operator<=>(const Position&) const = default;
};

struct Stretch {
  Position from;
  // Exclusive.
  Position until;

  bool ends_before(const Entry& entry) const {
    return std::pair(entry.key, entry.name) >= std::pair(until.key, std::string_view(until.name));
  }
};

// Stands for an entry. The value follows from the rest.
inline uint64_t entry_hash(Key key, std::string_view name, Version version) {
  return hash64(name, hash64(bytes_of(version), static_cast<uint64_t>(key)));
}

// What an entry takes in a Batch.
constexpr size_t entry_bytes(size_t name_bytes, size_t value_bytes) {
  return sizeof(Key) + sizeof(Version) + sizeof(uint32_t) + name_bytes + value_bytes;
}

struct Digest {
  struct Part {
    uint64_t sum = 0;
    uint64_t bytes = 0;

    void add(Part other) { *this = {sum + other.sum, bytes + other.bytes}; }
    bool operator==(const Part&) const = default;
  };

  Part lasting;
  // The entries that a store may forget, and which equal copies therefore differ in. Those that it may have forgotten
  // by now can be left out of the sum, but not of the bytes.
  Part deletions;
  // Of entries whose sums the store did not have at hand.
  uint64_t bytes_read = 0;
  // Where the rest of the stretch begins, if this covers only its start.
  std::optional<Position> next;

  uint64_t bytes() const { return lasting.bytes + deletions.bytes; }
  // Appends the digest of what follows.
  void add(Digest rest) {
    lasting.add(rest.lasting);
    deletions.add(rest.deletions);
    bytes_read += rest.bytes_read;
    next = std::move(rest.next);
  }
};

}  // namespace mosaic::dht
