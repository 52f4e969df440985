// Postings and tombstones as they lie in memory and in files.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <vector>

#include "dht/digest.h"
#include "runtime/hash.h"
#include "storage/posting.h"

namespace mosaic::storage {

enum class RowKind : uint8_t { posting, tombstone };
inline constexpr std::array kRowKinds{RowKind::posting, RowKind::tombstone};

template <typename T>
struct ByRowKind : std::array<T, kRowKinds.size()> {
  T& operator[](RowKind kind) { return this->data()[static_cast<size_t>(kind)]; }
  constexpr const T& operator[](RowKind kind) const { return this->data()[static_cast<size_t>(kind)]; }
};

// How both kinds of row begin.
struct [[gnu::packed]] Row {
  // Of the rest of the row, seeded with the word's key.
  uint32_t checksum = 0;
  dht::Key image{};
  dht::Version version{};
  uint16_t ordinal = 0;

  PostingId id() const { return {image, ordinal}; }
  // As its entry counts in a digest.
  uint64_t hash(dht::Key word) const { return dht::entry_hash(word, PostingName(id()).view(), version); }
};

struct PostingRow : Row {
  PostingValue value;
};

struct [[gnu::packed]] TombstoneRow : Row {
  // When this peer stored it, by Contents::running_seconds.
  uint32_t stored_at = 0;
};

static_assert(sizeof(PostingRow) == 92 && sizeof(TombstoneRow) == 26);

constexpr size_t row_bytes(RowKind kind) {
  return kind == RowKind::posting ? sizeof(PostingRow) : sizeof(TombstoneRow);
}

// What a row takes as an entry.
inline constexpr ByRowKind<size_t> kEntryBytes{
    {dht::entry_bytes(PostingName::kBytes, sizeof(PostingValue)), dht::entry_bytes(PostingName::kBytes, 0)}};

template <typename KindOfRow>
uint32_t row_checksum(const KindOfRow& row, dht::Key word) {
  return static_cast<uint32_t>(hash64(bytes_of(row).substr(sizeof row.checksum), static_cast<uint64_t>(word)));
}

// When tombstones may be forgotten, in running seconds.
struct Expiry {
  uint32_t lifetime = 0;
  uint32_t now = 0;

  bool has_passed_for(uint32_t stored_at) const { return uint64_t{stored_at} + lifetime <= now; }
};

// A row's position in its run.
class Place {
 public:
  Place() = default;
  Place(RowKind kind, uint32_t index) : bits_((index << 1) | static_cast<uint32_t>(kind)) {}

  RowKind kind() const { return static_cast<RowKind>(bits_ & 1); }
  uint32_t index() const { return bits_ >> 1; }
  bool operator==(const Place&) const = default;

 private:
  uint32_t bits_ = 0;
};

// Takes a bit for each row, and nothing while it is empty.
class RowSet {
 public:
  bool contains(Place place) const { return (word(place.kind(), place.index() / kWordBits) & bit_of(place)) != 0; }

  void insert(Place place) {
    if (!contains(place)) {
      std::vector<uint64_t>& words = words_[place.kind()];
      words.resize(std::max<size_t>(words.size(), (place.index() / kWordBits) + 1));
      words[place.index() / kWordBits] |= bit_of(place);
      ++counts_[place.kind()];
    }
  }

  uint32_t count(RowKind kind) const { return counts_[kind]; }
  // Among the indexes from `first` to just before `end`.
  uint32_t count(RowKind kind, uint32_t first, uint32_t end) const {
    const auto below = [&](uint32_t index) {
      return std::popcount(word(kind, index / kWordBits) & (bit_of({kind, index}) - 1));
    };
    uint32_t count = below(end) - below(first);
    for (size_t at = first / kWordBits; at < std::min<size_t>(end / kWordBits, words_[kind].size()); ++at) {
      count += std::popcount(words_[kind][at]);
    }
    return count;
  }

  template <typename Visit>
  void for_each_not_in(const RowSet& other, Visit visit) const {
    for (const RowKind kind : kRowKinds) {
      for (uint32_t at = 0; at < words_[kind].size(); ++at) {
        for (uint64_t bits = words_[kind][at] & ~other.word(kind, at); bits != 0; bits &= bits - 1) {
          visit(Place(kind, (at * kWordBits) + std::countr_zero(bits)));
        }
      }
    }
  }

 private:
  static constexpr uint32_t kWordBits = 64;

  static uint64_t bit_of(Place place) { return uint64_t{1} << (place.index() % kWordBits); }
  uint64_t word(RowKind kind, size_t at) const { return at < words_[kind].size() ? words_[kind][at] : 0; }

  ByRowKind<std::vector<uint64_t>> words_;
  ByRowKind<uint32_t> counts_{};
};

}  // namespace mosaic::storage
