// Chooses which of a query's descriptors to look up. It looks only at the query and the vocabulary, never at load.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/word.h"
#include "search/records/record.h"

namespace mosaic::search {

// How many descriptors of this query a search looks up unless told otherwise.
size_t default_word_budget(const Body& query);

// The positions of at most `budget` descriptors, and of at least one: those likeliest to be found again in an edited
// copy, without repeats and, if the query has enough others, without stop words.
// `words[i]` is where `query.codes[i]` belongs.
std::vector<uint16_t> choose_descriptors(const Body& query, std::span<const index::Quantized> words, size_t budget);

}  // namespace mosaic::search
