#pragma once

#include <map>
#include <set>

#include "dht/dht.h"
#include "index/upkeep/census.h"
#include "index/upkeep/handovers.h"
#include "index/upkeep/word_policy.h"

namespace mosaic::index {

// Watches this peer's words and starts the handovers that word_policy.h calls for. A word's first holder watches its
// length, and every holder its own share of the traffic. The first holder of a word that was divided watches whether
// the successors should merge again.
class WordPlanner {
 public:
  struct Tools {
    dht::Dht& dht;
    storage::DiskStore& store;
    const Vocabulary& vocabulary;
    PostingWriter& writer;
    Handovers& handovers;
    TrafficMeter& traffic;
    Census& census;
  };

  WordPlanner(Runtime& runtime, Tools tools, const IndexOptions& options);

  Limits limits() const;

 private:
  struct Heat {
    Time since;
    Time next_try;
    // A burst may have ended anywhere between two looks, so only a surge is known to last until the later one.
    Duration lasted{};
  };

  Task<> tend_lists();
  // Ends early if a word swamps this peer.
  Task<> rest(bool busy);
  // Those whose first holder this peer is, longest first.
  std::vector<storage::ListSummary> long_lists() const;
  Task<> divide_long_words();
  // Divides this peer's longest list if two polls in a row find that it overloads the team.
  Task<> relieve_team();
  // Splits or stripes the word, together with a neighbour if their border is crowded.
  Task<> divide(storage::ListSummary list);
  Task<> divide_hot_words();
  // The mean peer's, or the rate that is harmless in a network of this size.
  double typical_reads() const;
  // As a multiple of those.
  double share_of(double reads_per_second) const;
  // The share of the word's holders. Their smoothed rates take seconds to show a surge, so that counts by itself.
  double reads_share_at(Word word) const;
  // Whether its holders cannot cope unless the word splits.
  bool needs_relief_from(Word word, Heat heat, double reads_share) const;
  Task<> tend_families();
  Task<std::vector<Word>> members_to_merge_now(const Plan* division);
  bool is_live(Word word) const;
  // Whether there is room for a second copy of so many postings, beside those that this peer is copying. A handover
  // cannot be called off, and one that lacks room takes whatever removals give back.
  Task<bool> has_room_to_copy(Word word, uint64_t postings);
  // Whether the peers together could store `bytes` of the word's successors, as often as a write needs.
  Task<bool> network_has_room(Word word, uint64_t bytes);

  Runtime& runtime_;
  Tools tools_;
  IndexOptions options_;
  double polled_mean_postings_ = 0;
  Time polled_at_{};
  struct {
    Time at{};
    uint64_t postings = 0;
    bool was_overloaded = false;
  } weighed_;
  std::map<dht::PeerId, uint64_t> polled_room_;
  Time room_is_known_until_{};
  std::map<Word, Heat> hot_;
  Time looked_at_{};
  // By the divided word.
  std::map<Word, Time> shrunk_since_;
  TaskScope scope_;
};

}  // namespace mosaic::index
