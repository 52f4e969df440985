#include "search/records/leftover_sweep.h"

#include <algorithm>
#include <map>

#include "dht/config.h"
#include "dht/directory/directory.h"
#include "search/records/stored_record.h"

namespace mosaic::search {

namespace {

// Together they leave nearly all of the peer's thread to searches.
constexpr size_t kPostingsPerTurn = 256;
constexpr Duration kPauseBetweenTurns = 4ms;

struct Findings {
  std::map<dht::Key, std::vector<index::FoundPosting>> leftovers_by_image;
  // The name at which the word's next turn begins.
  std::optional<std::string> next;
};

Findings find_leftovers(storage::DiskStore& store, index::Word word, std::string_view from,
                        const DeadBelow& dead_below) {
  Findings turn;
  std::vector<storage::Posting> postings;
  store.scan(word, from, word, [&](const dht::Entry& entry) {
    const std::optional<storage::Posting> posting = storage::Posting::parse(entry);
    if (posting && postings.size() == kPostingsPerTurn) {
      turn.next = entry.name;
    } else if (posting) {
      postings.push_back(*posting);
    }
    return posting && !turn.next;
  });
  for (const storage::Posting& posting : postings) {
    if (posting.value && posting.version < dead_below(posting.id.image)) {
      turn.leftovers_by_image[posting.id.image].push_back({posting.id.ordinal, posting.value->code, word});
    }
  }
  return turn;
}

}  // namespace

Task<bool> sweep_word(Clock* clock, storage::DiskStore* store, index::Index* index, index::Word word,
                      DeadBelow dead_below) {
  bool found = false;
  for (std::optional<std::string> from = std::string(1, storage::kPostingKind); from;) {
    Findings turn = find_leftovers(*store, word, *from, dead_below);
    from = std::move(turn.next);
    std::vector<Task<bool>> erasures;
    for (auto& [image, postings] : turn.leftovers_by_image) {
      found = true;
      erasures.push_back(index->erase_found(image, dead_below(image), std::move(postings), {.background = true}));
    }
    co_await when_all(*clock, std::move(erasures));
    co_await Sleep(*clock, kPauseBetweenTurns);
  }
  co_return found;
}

Task<> sweep_leftovers(Clock* clock, dht::Dht* dht, storage::DiskStore* store, index::Index* index) {
  // Handovers move postings, so only a pass that finds nothing is the last.
  for (bool again = true; again;) {
    co_await Sleep(*clock, kLeftoverSweepDelay);
    if (dht->directory().peer_count() > dht::kHolders) {
      co_return;
    }
    // Until this peer has caught up, its records are as old as its postings.
    if (!dht->status().ready) {
      continue;
    }
    again = false;
    for (const storage::ListSummary& list : store->lists_in(dht::Range{})) {
      again |= co_await sweep_word(clock, store, index, list.word,
                                   [store](dht::Key image) { return cleaned_at(*store, image); });
    }
  }
}

}  // namespace mosaic::search
