// The layout of a segment, which docs/formats/store.md describes. In order: posting rows, tombstone rows, padding,
// cells, the cell table, the image filter, overriding rows, hidden rows, settled segments, the tables of sums and the
// trailers.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "storage/row.h"
#include "storage/sealed.h"
#include "storage/store_files.h"

namespace mosaic::storage {

// Every section after the rows starts at a multiple of this.
inline constexpr size_t kSegmentAlignment = alignof(uint32_t);

struct [[gnu::packed]] SegmentTrailer {
  dht::Key word{};
  FileNumber tree_file = 0;
  // Zero for twigs and one for leaves.
  uint32_t grain = 0;
  uint32_t cell_count = 0;
  uint32_t posting_count = 0;
  uint32_t tombstone_count = 0;
  uint32_t image_count = 0;
  uint32_t filter_blocks = 0;
  uint32_t overriding_count = 0;
  uint32_t overriding_checksum = 0;
  // The greatest `stored_at` of a tombstone.
  uint32_t last_tombstone_at = 0;
};

// The rows of one kind fall into 2 ^ `depth` buckets, by the leading bits of their images' keys.
struct [[gnu::packed]] RowSumsHead {
  // Of all their hashes.
  uint64_t sum = 0;
  uint32_t depth = 0;

  // The last bucket needs no entry.
  uint64_t table_size() const { return (uint64_t{1} << depth) - 1; }
};

// Of all the rows in a bucket and in those before it.
struct [[gnu::packed]] BucketEnd {
  uint64_t sum = 0;
  uint32_t rows = 0;
  uint32_t checksum = 0;

  uint32_t expected_checksum(uint64_t bucket) const {
    return static_cast<uint32_t>(hash64(bytes_of(*this).substr(0, offsetof(BucketEnd, checksum)), bucket));
  }
};

// A row of another segment that one of this segment's overrides, with all that it takes to supersede it unread.
struct [[gnu::packed]] HiddenRow {
  static HiddenRow of(const Row& row, Place place, dht::Key word) {
    return {row.hash(word), std::bit_cast<uint32_t>(place),
            static_cast<uint32_t>(static_cast<uint64_t>(row.image) >> 32)};
  }
  Place place() const { return std::bit_cast<Place>(uint32_t{place_bits}); }
  dht::Key image_start() const { return dht::Key{uint64_t{image_bits} << 32}; }

  uint64_t hash = 0;
  uint32_t place_bits = 0;
  // The leading ones.
  uint32_t image_bits = 0;
};

// A segment that the list had when this one was planned. It hides none of this one's rows.
struct SettledSegment {
  FileNumber file = 0;
  uint32_t end = 0;
  // Its hidden rows follow those of the segment before it.
  uint32_t hidden_count = 0;
  uint32_t hidden_checksum = 0;
};

// Comes just before the trailer, under the same seal. Segments of store format 1 lack it, and the sections that it
// counts.
struct [[gnu::packed]] SumsTrailer {
  RowSumsHead postings;
  RowSumsHead tombstones;
  uint32_t hidden_count = 0;
  uint32_t settled_count = 0;
  uint32_t settled_checksum = 0;
};

struct SegmentTrailers {
  std::optional<SumsTrailer> sums;
  SegmentTrailer main;

  size_t sealed_bytes() const { return (sums ? sizeof(SumsTrailer) : 0) + sizeof main + kSealBytes; }
};

template <Packed T>
uint32_t array_checksum(std::span<const T> values) {
  return static_cast<uint32_t>(hash64(bytes_of_all(values)));
}

// The table has one for each cell, and one more to end the last.
struct CellTableEntry {
  // How many postings the earlier cells hold.
  uint32_t first = 0;
  uint32_t checksum = 0;
};

inline uint32_t cell_checksum(uint32_t first, uint32_t end, uint64_t signature_sum) {
  return static_cast<uint32_t>(hash64(bytes_of(std::array<uint64_t, 2>{(uint64_t{first} << 32) | end, signature_sum})));
}

// One block of a Bloom filter over image keys, which spares a new image's postings a search through the rows.
struct FilterBlock {
  // For each block, when writing. A false match costs a search through rows that may be on the disk, and every new
  // posting is tried against all the segments of its list.
  static constexpr uint32_t kImages = 10;

  // Each image sets one bit in each.
  std::array<uint32_t, 7> words{};
  uint32_t checksum = 0;

  // The low bits of an image's hash choose its bits in the block, and the high bits the block.
  static size_t block_of(uint64_t hash, size_t blocks) { return ((hash >> 35) * blocks) >> 29; }
  static uint32_t bit_of(uint64_t hash, size_t word) { return 1U << ((hash >> (5 * word)) & 31); }

  uint32_t expected_checksum() const {
    uint32_t sum = 1;
    for (const uint32_t word : words) {
      sum += word;
    }
    return sum;
  }
};

}  // namespace mosaic::storage
