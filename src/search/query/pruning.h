// Chooses which of a query's descriptors to look up. It looks only at the query and the vocabulary, never at load.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "index/word.h"
#include "search/records/record.h"

namespace mosaic::search {

// How many descriptors of this query a search looks up unless told otherwise.
size_t default_word_budget(const Body& query, size_t vocabulary_words);

struct PlacedDescriptor {
  // In the query.
  uint16_t position = 0;
  index::Quantized place;
};

using Quantizer = std::function<index::Quantized(const vision::Code&)>;

// At most `budget` descriptors, and at least one: those likeliest to be found again in an edited copy, without repeats
// and, if the query has enough others, without stop words.
std::vector<PlacedDescriptor> choose_descriptors(std::span<const vision::Code> codes, size_t budget,
                                                 const Quantizer& quantize);

}  // namespace mosaic::search
