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

}  // namespace

std::set<dht::Key> WordSweep::read_on(dht::Version below, size_t most_images) {
  std::set<dht::Key> images;
  kept_.clear();
  size_t seen = 0;
  store_.scan(
      word_, storage::PostingName(std::exchange(next_, std::nullopt).value()).view(), word_,
      [&](const dht::Entry& entry) {
        const std::optional<storage::Posting> posting = storage::Posting::parse(entry);
        if (!posting || !images_.contains(posting->id.image)) {
          return false;
        }
        if (seen++ == kPostingsPerTurn || (images.size() == most_images && !images.contains(posting->id.image))) {
          next_ = posting->id;
        } else if (posting->value && posting->version < below) {
          kept_.push_back(*posting);
          images.insert(posting->id.image);
        }
        return !next_;
      });
  return images;
}

Task<bool> WordSweep::erase(DeadBelow dead_below) {
  std::map<dht::Key, std::vector<index::FoundPosting>> dead;
  for (const storage::Posting& posting : kept_) {
    if (posting.version < dead_below(posting.id.image)) {
      dead[posting.id.image].push_back({posting.id.ordinal, posting.value.value().code, word_});
    }
  }
  std::vector<Task<bool>> erasures;
  erasures.reserve(dead.size());
  for (auto& [image, postings] : dead) {
    erasures.push_back(index_.erase_found(image, dead_below(image), std::move(postings), {.background = true}));
  }
  co_await when_all(clock_, std::move(erasures));
  co_await Sleep(clock_, kPauseBetweenTurns);
  co_return !dead.empty();
}

Task<std::map<dht::Key, dht::Version>> ask_dead_below(dht::Reads* reads, dht::ServiceId service,
                                                      std::set<dht::Key> images, Time deadline) {
  std::map<dht::Key, dht::Version> dead;
  dht::ReadSession session(*reads, deadline, [&dead](uint64_t image, std::optional<std::string_view> answer) {
    if (answer && answer->size() == sizeof(dht::Version)) {
      dead[dht::Key{image}] = ByteReader(*answer).read<dht::Version>();
    }
  });
  for (const dht::Key image : images) {
    session.add(service, image, {}, static_cast<uint64_t>(image));
  }
  co_await session.finish();
  co_return dead;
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
      for (WordSweep sweep(*clock, *store, *index, list.word, {}); !sweep.has_ended();) {
        sweep.read_on(dht::Version::final);
        again |= co_await sweep.erase([store](dht::Key image) { return cleaned_at(*store, image); });
      }
    }
  }
}

}  // namespace mosaic::search
