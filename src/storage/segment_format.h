// The layout of a segment, which docs/formats/store.md describes. In order: posting rows, tombstone rows, padding,
// cells, the cell table, the image filter, overriding rows and the trailer.
#pragma once

#include <array>
#include <cstdint>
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

inline constexpr size_t kSealedTrailerBytes = sizeof(SegmentTrailer) + kSealBytes;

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
