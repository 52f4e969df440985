#pragma once

#include <map>
#include <vector>

#include "dht/dht.h"
#include "index/postings/ending.h"
#include "index/vocabulary/shared_vocabulary.h"

namespace mosaic::index {

struct RoutedPosting {
  storage::Posting posting;
  // A tombstone has no code of its own, but must take the same way as its posting.
  vision::Code code{};
  // The posting belongs under this word.
  Word word = kFirstWord;
};

// Saves postings at the words that take them now. A word that is ending refuses them and hands back its ending.
class PostingWriter {
 public:
  PostingWriter(Runtime& runtime, dht::Dht& dht, SharedVocabulary& vocabulary)
      : runtime_(runtime), dht_(dht), vocabulary_(vocabulary) {}

  // True once all are saved, false if the deadline passed or a word has refused them as kOverruled.
  Task<bool> write(std::vector<RoutedPosting> postings, dht::WriteOptions options);
  // Saves tombstones, whose codes are not known, at every word that now takes postings of the plan's word.
  Task<bool> spread(std::vector<storage::Posting> tombstones, Plan plan, dht::WriteOptions options);
  // See Index::propose.
  Task<bool> propose(std::vector<Plan> plans, Time deadline);
  // The plans of frozen words that have not been heard of lately, and are not known to have retired.
  std::vector<Plan> stale_plans() const;

 private:
  struct Frozen {
    Plan plan;
    // Only the word's holders store the plan, and `recover` may rebuild the word without it. Lookups then no longer
    // go on to the successors, so writes may skip the word only while its holders' answer is fresh.
    Time trusted_until;
    // So its first holder says, and no other peer yet.
    bool has_retired = false;
  };

  // Takes plans from `waiting`, which several of these may share, until each one's word is ending.
  Task<bool> offer_in_turn(std::vector<Plan>& waiting, Time deadline);
  // Adds a tombstone to `for_frozen` for each frozen word that it passes.
  Word word_for(const RoutedPosting& routed, dht::Batch& for_frozen) const;
  // A frozen list takes no postings, but what is removed from it need be neither kept nor copied. A full peer may have
  // no other way to finish the handover. The successors' tombstones do not depend on these.
  Task<> thin_frozen_lists(dht::Batch tombstones, dht::WriteOptions options);
  const Plan* frozen_plan_of(Word word) const;
  // Null unless the word is known to be frozen or retired.
  const Plan* ending_of(Word word) const;
  // Learns the plans, and waits, longer each time, if some word's plan is not decided yet. False past the deadline.
  Task<bool> heed(std::vector<dht::Refusal> refusals, dht::WriteOptions options, int& waits);

  Runtime& runtime_;
  dht::Dht& dht_;
  SharedVocabulary& vocabulary_;
  // The plans of frozen words. They spare writes a refusal, but lookups must not skip these words yet.
  std::map<Word, Frozen> frozen_;
};

}  // namespace mosaic::index
