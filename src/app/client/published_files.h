// Remembers the ids of each file whose publish was acknowledged, so that an unchanged file need not be read again, and
// a changed one can be told from a namesake. It is only a cache: whether the image is still listed is for the network
// to say.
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

// Thread-safe. If its file cannot be read or written, it remembers nothing.
class PublishedFiles {
 public:
  // In $XDG_CACHE_HOME/mosaic or ~/.cache/mosaic.
  PublishedFiles();

  // Changes whenever the file is written or replaced.
  static uint64_t fingerprint(const std::filesystem::path& file);

  // Among those remembered by earlier runs: an id for each page, or none.
  std::vector<search::ImageId> find(uint64_t fingerprint) const;
  // Whether an earlier run published that image from this place, whatever the file holds now.
  bool came_from(const std::filesystem::path& file, const std::string& id) const;
  void remember(const std::filesystem::path& file, uint64_t fingerprint, std::span<const search::ImageId> ids);

 private:
  std::unordered_map<uint64_t, std::vector<search::ImageId>> earlier_;
  std::mutex mutex_;
  std::ofstream log_;
};

}  // namespace mosaic::app::client
