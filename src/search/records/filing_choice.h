#pragma once

#include <span>

#include "index/postings/filing.h"
#include "index/vocabulary/vocabulary.h"
#include "vision/code.h"

namespace mosaic::search {

// Files each posting under the word in which searches are likeliest to look for it. See journal/filing.md.
// Which word that is depends on how much of the vocabulary a peer knows, so the anchors stay. The codes come by
// ordinal.
index::Filing choose_filing(std::span<const vision::Code> codes, const index::Vocabulary& vocabulary);

}  // namespace mosaic::search
