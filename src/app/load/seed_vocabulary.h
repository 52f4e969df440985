#pragma once

#include <cstdint>

#include "app/load/corpus.h"
#include "index/vocabulary/vocabulary.h"

namespace mosaic::app::load {

// The words that the preload would make if each were split, by the peers' own rule, on reaching `split_at` postings.
// It holds all the preload's codes in memory.
index::Vocabulary train_seed_vocabulary(const Corpus& corpus, uint64_t split_at);

}  // namespace mosaic::app::load
