// Remembers the ids of each file whose publish was acknowledged, so that an unchanged file need not be read again, and
// what each path has held, so that a changed file can be told from a namesake. It is only a cache: whether an image is
// listed is for the network to say.
#pragma once

#include <cstdint>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <span>
#include <unordered_map>
#include <vector>

#include "search/image_id.h"

namespace mosaic::app::client {

// Thread-safe. Questions are answered from earlier runs alone. If its file cannot be read or written, it remembers
// nothing.
class PublishedFiles {
 public:
  // What a file held at one time.
  struct State {
    // One for each page.
    std::vector<search::ImageId> ids;
    // Higher for a later one.
    size_t order = 0;
  };

  // In $XDG_CACHE_HOME/mosaic or ~/.cache/mosaic.
  PublishedFiles();

  // Changes whenever the file is written or replaced.
  static uint64_t fingerprint(const std::filesystem::path& file);

  // An id for each page, or none.
  std::vector<search::ImageId> find(uint64_t fingerprint) const;
  // The latest state of the file at this path that had the image, or null.
  const State* state_with(const std::filesystem::path& file, const std::string& id) const;
  const State* last_state(const std::filesystem::path& file) const { return state_with(file, ""); }

  // Before anything is written for the file. It is unknown to `find` from then until `acknowledge`.
  void begin(const std::filesystem::path& file, uint64_t fingerprint, std::span<const search::ImageId> state);
  void acknowledge(uint64_t fingerprint, std::span<const search::ImageId> ids);

 private:
  void load(const std::filesystem::path& log, bool has_current_ids);
  void append(const std::string& lines);

  std::vector<State> states_;
  // Positions in `states_`.
  std::unordered_map<uint64_t, size_t> by_fingerprint_;
  std::unordered_map<uint64_t, size_t> by_origin_;
  std::mutex mutex_;
  std::ofstream log_;
};

}  // namespace mosaic::app::client
