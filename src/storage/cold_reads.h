// Lets the disk work on many scattered reads at once, where touching their pages in turn would wait for each.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>

#include "runtime/disk.h"

namespace mosaic::storage {

// Watches one kind of read. Asking the disk ahead takes a system call, which costs more than reading what is cached, so
// it is done only while spot checks find pages missing.
class ColdReads {
 public:
  // Call it for all the parts that are wanted together, and only then touch them.
  void announce(const MappedFile& file, std::string_view part) {
    if (++reads_ % (cold_reads_left_ > 0 ? kCheckedWhenCold : kCheckedWhenWarm) == 0 && !file.is_cached(part.data())) {
      cold_reads_left_ = kColdReadsAfterAMiss;
    }
    if (cold_reads_left_ > 0) {
      --cold_reads_left_;
      file.read_ahead(part);
    }
  }

  bool is_cold() const { return cold_reads_left_ > 0; }
  // For a thread that takes over from one that has met missing pages.
  void expect_misses() { cold_reads_left_ = std::max(cold_reads_left_, kColdReadsOnHearsay); }

 private:
  // Primes, so that the checks do not keep falling on the same run of a list.
  static constexpr uint32_t kCheckedWhenWarm = 251;
  static constexpr uint32_t kCheckedWhenCold = 17;
  // So it stays cold while about one read in a hundred misses, which is where the calls pay for themselves.
  static constexpr uint32_t kColdReadsAfterAMiss = 2048;
  static constexpr uint32_t kColdReadsOnHearsay = 256;

  uint32_t reads_ = 0;
  uint32_t cold_reads_left_ = 0;
};

}  // namespace mosaic::storage
