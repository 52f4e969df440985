#pragma once

#include <cstdint>
#include <string>

#include "dht/store.h"
#include "runtime/clock.h"

namespace mosaic::storage {

struct StoreOptions {
  // What the store's files may take in all (--max-disk). The disk's free space limits them too.
  uint64_t max_disk_bytes = uint64_t{20} << 30;
  // What the store leaves free on the disk for others.
  uint64_t min_free_bytes = uint64_t{256} << 20;
  // A log file ends at this size, and the postings in memory then move to a list file. Simulations use a few
  // kilobytes, so that short runs reach merging and compaction.
  uint64_t log_file_bytes = uint64_t{4} << 20;
  // How long a posting's tombstone is kept, at least. A peer that is away for nearly as long must fetch its copies
  // anew, so it outlasts a night.
  Duration tombstone_lifetime = 24h;
  // How often every file is read through, to find damage before a search does.
  Duration scrub_interval = 24h;
  // The kinds of the entries that a removal may have to write. A full store takes them whatever their size.
  std::string kinds_of_removals;

  uint32_t tombstone_seconds() const { return std::chrono::ceil<std::chrono::seconds>(tombstone_lifetime).count(); }
};

}  // namespace mosaic::storage
