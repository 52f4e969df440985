// A search's answer, held to the rules that every answer must keep.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "search/image_id.h"

namespace mosaic::tools::load {

struct SearchAnswer {
  struct Result {
    search::ImageId id;
    // Whether the verdict is `identical` or `copy`.
    bool same_picture = false;
    std::vector<std::string> names;
  };

  bool has_on_top(search::ImageId id) const { return !results.empty() && results.front().id == id; }

  std::vector<Result> results;
  bool partial = false;
  uint64_t words_looked_up = 0;
  uint64_t words_pruned = 0;
};

struct BrokenRule {
  std::string rule;
};

std::variant<SearchAnswer, BrokenRule> read_search_answer(std::string_view body,
                                                          std::span<const vision::Descriptor> query,
                                                          size_t most_results);

}  // namespace mosaic::tools::load
