// The pictures of the measurement: edited copies, their originals, and strangers.
#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "search/query/verdicts.h"
#include "vision/synthetic/generator.h"

namespace mosaic::bench {

using Codes = std::vector<vision::Code>;
using vision::synthetic::Edit;

inline constexpr uint64_t kFullImages = 400'000'000;

struct Picture {
  // Views of one photograph share it. A query never meets its own photograph among the strangers.
  uint64_t subject = 0;
  bool is_negative = false;
  uint32_t width = 0;
  uint32_t height = 0;
  search::Body body;
};

struct Copy {
  Picture query;
  Picture original;
};

// Thread-safe.
class Collection {
 public:
  // Each half has other copies, so that one can be kept from tuning.
  static std::unique_ptr<Collection> synthetic(size_t half);
  // `folder` is from make_features.py.
  static std::unique_ptr<Collection> photographs(const std::filesystem::path& folder, size_t half);
  virtual ~Collection() = default;

  virtual size_t copies(Edit edit) const = 0;
  virtual Copy copy(Edit edit, size_t number) const = 0;
  // The first so many strangers are all the images that were published with the originals, and share their fashions.
  // The others are a sample of the whole collection.
  virtual size_t companions() const = 0;
  virtual size_t strangers() const = 0;
  virtual Picture stranger(size_t number) const = 0;
  // For the vocabulary. None is of an original, which would pull the centres towards itself.
  virtual Codes training_codes() const = 0;
};

}  // namespace mosaic::bench
