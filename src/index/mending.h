// What the index needs to know of ranges that a recovery has rebuilt, and what their repair needs of the index.
#pragma once

#include <functional>
#include <vector>

#include "index/vocabulary/word.h"
#include "storage/posting.h"

namespace mosaic::index {

// Whether this peer's copy of the word's list may still lack postings of live images. Lookups say so, and the word
// neither takes a plan nor retires, since lookups would then pass over it.
using IsMending = std::function<bool(Word)>;

// One that a live record says should be stored.
struct WantedPosting {
  // With the version at which it is saved if it is lacking. REQUIRES: it has a value.
  storage::Posting posting;
  // A stored posting of at least this version will do.
  dht::Version since{};
  Word word = kFirstWord;
};

// Where the postings of a word that is ending, or has retired, go.
struct Succession {
  Word word{};
  std::vector<Word> successors;
};

}  // namespace mosaic::index
