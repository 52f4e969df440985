// The names at the end of a value file. Every start reads them all, so an entry leaves out what the one before it has.
#pragma once

#include <array>
#include <functional>
#include <string>

#include "dht/entry.h"
#include "storage/store_files.h"

namespace mosaic::storage {

class ValueDirectory {
 public:
  // The entry's value is empty. Returns whether to go on.
  using Visitor = std::function<bool(const dht::Entry&, uint32_t value_size)>;

  // What the file has of a directory, which may be damaged.
  static std::string_view sealed_part_of(const StoredFile& file);
  // False if it is damaged, or the visitor stops it.
  static bool read(const StoredFile& file, const Visitor& visit);

  // Ignores the entry's value.
  void add(const dht::Entry& entry, uint32_t value_size);
  size_t size() const { return bytes_.size(); }
  // What follows the values in the file.
  std::string ending(FileNumber number) const;

 private:
  struct Last {
    dht::Key key{};
    dht::Version version{};
    // A short name leaves the end of a longer one before it in place.
    std::array<char, dht::kMaxNameBytes> name{};
  };

  std::string bytes_;
  Last last_;
};

}  // namespace mosaic::storage
