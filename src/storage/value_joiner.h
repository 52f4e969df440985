// Writes the live entries of some value files into one. That gives space back, finds out what a damaged file has lost,
// and keeps the files few, since each takes one of the process's mappings and a few reads of every start.
#pragma once

#include "storage/file_writer.h"
#include "storage/value_table.h"

namespace mosaic::storage {

class ValueJoiner {
 public:
  struct Conditions {
    // No joined file has more, unless it has a single input.
    uint64_t max_file_bytes = 0;
    uint64_t free_bytes = 0;
    bool only_to_shrink = false;
  };

  ValueJoiner(Clock& clock, ValueTable& table, FileWriter& writer, const StoreOptions& options)
      : clock_(clock), table_(table), writer_(writer), options_(options) {}

  // One call at a time. True if it has emptied files, which are removed with the next manifest.
  Task<bool> join_some(Conditions conditions);

 private:
  std::vector<std::shared_ptr<const StoredFile>> choose(const Conditions& conditions) const;

  Clock& clock_;
  ValueTable& table_;
  FileWriter& writer_;
  const StoreOptions& options_;
};

}  // namespace mosaic::storage
