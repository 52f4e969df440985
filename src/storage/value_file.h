// The values of entries other than postings, in order of arrival, followed by a directory of their names. A value file
// is built in memory, and written to the disk whole.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "dht/entry.h"
#include "storage/store_files.h"

namespace mosaic::storage {

struct [[gnu::packed]] ValueExtent {
  uint32_t offset = 0;
  uint32_t size = 0;
};

class ValueFile {
 public:
  // The entry's value is empty.
  using DirectoryVisitor = std::function<void(const dht::Entry&, ValueExtent)>;

  struct Draft {
    std::string values;
    dht::Batch directory;

    // What follows the values in the file.
    std::string ending(FileNumber number) const;
  };

  // An empty one in memory, which is expected to grow to about `expected_bytes`.
  ValueFile(FileNumber number, size_t expected_bytes);
  explicit ValueFile(std::shared_ptr<const StoredFile> stored) : number_(stored->number), stored_(std::move(stored)) {}

  // What an entry takes in a file.
  static uint64_t entry_bytes(size_t name_size, size_t value_size);
  // False if the directory is damaged.
  static bool read_directory(const StoredFile& file, const DirectoryVisitor& visit);
  static bool is_intact(const StoredFile& file);

  // REQUIRES: it is in memory, and nobody is writing its draft.
  ValueExtent add(const dht::Entry& entry);
  // Nothing if the value is damaged.
  std::optional<std::string_view> read(dht::Key key, dht::Version version, ValueExtent extent) const;
  // The draft is now on the disk.
  void adopt(std::shared_ptr<const StoredFile> stored);

  FileNumber number() const { return number_; }
  // Exactly one of these is null.
  std::shared_ptr<const Draft> draft() const { return draft_; }
  const std::shared_ptr<const StoredFile>& stored() const { return stored_; }

 private:
  FileNumber number_;
  size_t expected_bytes_ = 0;
  std::shared_ptr<Draft> draft_;
  std::shared_ptr<const StoredFile> stored_;
};

}  // namespace mosaic::storage
