#pragma once

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

#include "app/client/sync/plan.h"

namespace mosaic::app::client::sync {

// Finds files by a key. A map of vectors would take six times the memory.
template <typename By>
class FileIndex {
 public:
  // `keys_of(file, add)` calls `add` with each of the file's keys.
  template <typename KeysOf>
  FileIndex(std::span<const File> files, const KeysOf& keys_of) {
    std::vector<std::pair<By, const File*>> pairs;
    pairs.reserve(files.size());
    for (const File& file : files) {
      keys_of(file, [&](By key) { pairs.emplace_back(key, &file); });
    }
    std::ranges::sort(pairs);
    keys_.reserve(pairs.size());
    files_.reserve(pairs.size());
    for (const auto& [key, file] : pairs) {
      keys_.push_back(key);
      files_.push_back(file);
    }
  }

  // In their order.
  std::span<const File* const> at(By key) const {
    const auto found = std::ranges::equal_range(keys_, key);
    return std::span(files_).subspan(found.begin() - keys_.begin(), found.size());
  }
  // Sorted, with repeats.
  std::span<const By> keys() const { return keys_; }
  // In the order of the keys.
  std::span<const File* const> files() const { return files_; }

 private:
  std::vector<By> keys_;
  std::vector<const File*> files_;
};

}  // namespace mosaic::app::client::sync
