// A small sketch of a picture, by which its rescans are known after the picture itself has been removed.
// journal/sync-as-a-plan.md has the measurements behind the thresholds.
#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "app/client/sync/likeness.h"
#include "vision/features.h"

namespace mosaic::app::client::sync {

struct Look {
  static constexpr size_t kMostMarks = 64;

  struct Mark {
    // For each number of the descriptor, whether it is above their median. Number n is bit n / 8 of word (n + n / 8) %
    // 8, so that each word draws on every cell and direction.
    std::array<uint16_t, 8> words{};
    vision::Keypoint point;

    bool operator==(const Mark&) const = default;
  };

  // Of the largest features. Bare descriptors have none.
  std::vector<Mark> marks;

  static Look of(const vision::Features& features);
  // Takes as many whole marks as there are, up to the most.
  static Look parse(std::string_view bytes);
  std::string_view bytes() const;
};

Resemblance compare_looks(const Look& page, const Look& other);

// Finds a look's likes among many without comparing it with each.
class LookIndex {
 public:
  // The looks must outlive it.
  explicit LookIndex(std::vector<const Look*> looks);

  // The places of those that are alike. One is missed only if no two matching marks have a word in common.
  std::vector<size_t> find(const Look& page) const;

 private:
  std::vector<const Look*> looks_;
  // For each place of a word in a mark and each value, where its marks begin in `marks_`.
  std::vector<size_t> starts_;
  // The look's place times kMostMarks, plus the mark's.
  std::vector<uint32_t> marks_;
};

}  // namespace mosaic::app::client::sync
