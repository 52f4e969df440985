// The values of entries other than postings, followed by a directory of their names. A value file is built in memory
// and written to the disk whole, or joined from others.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "dht/digest.h"
#include "storage/store_files.h"
#include "storage/value_directory.h"

namespace mosaic::storage {

struct [[gnu::packed]] ValueExtent {
  uint32_t offset = 0;
  uint32_t size = 0;
};

struct [[gnu::packed]] ValueSlot {
  dht::Version version{};
  // Zero if there is no value, or it is lost.
  FileNumber file = 0;
  ValueExtent extent;
};

class ValueFile {
 public:
  // The entry's value is empty.
  using DirectoryVisitor = std::function<void(const dht::Entry&, ValueExtent)>;

  struct Draft {
    std::string values;
    ValueDirectory directory;
  };

  // An empty one in memory, which is expected to grow to about `expected_bytes`.
  ValueFile(FileNumber number, size_t expected_bytes);
  explicit ValueFile(std::shared_ptr<const StoredFile> stored) : number_(stored->number), stored_(std::move(stored)) {}

  // What an entry takes in a file, at most.
  static uint64_t entry_bytes(size_t name_size, size_t value_size);
  // False if the directory is damaged.
  static bool read_directory(const StoredFile& file, const DirectoryVisitor& visit);
  // Reads it all, and lists the damaged values. False if anything is damaged.
  static bool verify(const StoredFile& file, std::vector<dht::Position>& damaged);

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

// Copies values of stored files into a new one, in short steps on a worker.
struct ValueJoin {
  struct Value {
    dht::Key key{};
    std::string name;
    ValueSlot slot;
    // In the new file, once it has been copied. A damaged value is left out.
    std::optional<uint32_t> new_offset = std::nullopt;
  };

  // In order of number.
  std::vector<std::shared_ptr<const StoredFile>> inputs;
  std::vector<Value> values = {};

  uint64_t expected_bytes() const;
  // Returns a function that appends the next part of the file to its argument, and says whether more will follow.
  static std::function<bool(std::string&)> copier(std::shared_ptr<ValueJoin> join, FileNumber number);
};

}  // namespace mosaic::storage
