// One file of a copy set: int32 n, int32 count[n], int32 truth[n], then every image's descriptors.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <vector>

#include "vision/features.h"

namespace mosaic::tools::load {

// Thread-safe. Failures throw std::runtime_error.
class CopySetFile {
 public:
  explicit CopySetFile(std::filesystem::path path);

  // Each image's truth is its own position.
  static void write(const std::filesystem::path& path, size_t images,
                    const std::function<vision::Features(uint64_t)>& image_at);

  size_t size() const { return truth_.size(); }
  vision::Features image(size_t position) const;
  // The position of the image's original in the file `collection`.
  uint64_t truth(size_t position) const { return truth_[position]; }

 private:
  std::filesystem::path path_;
  std::vector<uint32_t> truth_;
  // Byte offsets of each image, and of the end.
  std::vector<uint64_t> starts_;
};

}  // namespace mosaic::tools::load
