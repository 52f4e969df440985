#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "dht/dht.h"
#include "index/mending.h"
#include "index/postings/ending.h"
#include "index/postings/posting_writer.h"
#include "index/reports.h"

namespace mosaic::index {

// Carries out the plans of the words whose first holder this peer is: freeze the list, copy it, retire the word.
// All that a later first holder needs in order to go on is in the word's ending.
class Handovers {
 public:
  Handovers(Runtime& runtime, dht::Dht& dht, storage::DiskStore& store, SharedVocabulary& vocabulary,
            PostingWriter& writer, const IsMending& is_mending, uint64_t postings_per_second);

  // Starts a handover, unless this peer is not the word's first holder. A plan that the word already has comes first.
  // A word that is mending takes no new one.
  void begin(Plan plan);
  // Goes through the stored endings: resumes what has stalled or has been left to this peer, deletes the lists of words
  // known to have retired, and spreads retirements that only the store knows.
  void review();

  size_t running() const { return running_.size(); }
  // Nothing unless this peer is handing the word over.
  std::optional<HandoverReport> report(Word word) const;
  std::vector<Word> running_words() const;
  uint64_t postings_copied() const { return postings_copied_; }

 private:
  // See SharedVocabulary::HoldersWord.
  bool seconds(Word word, uint64_t plan, Address teller);
  struct Chunk {
    std::vector<RoutedPosting> postings;
    // The newest go on too, because a delayed write or another handover may yet bring their postings to a successor.
    std::vector<storage::Posting> tombstones;
    // The first image of the next chunk.
    std::optional<dht::Key> next;
  };

  std::optional<std::string> guard(const dht::Entry& entry);
  Task<> run(Word word);
  // Those that this peer knows of the words that it leads. False if some must wait for a later call.
  bool store_retirements();
  Task<> save_rival(dht::Batch entry);
  // Offers a plan to the first holder again. That lacks it if the proposal reached only some holders, or if `recover`
  // has rebuilt the word, and then this brings what lies at the successors back within reach.
  Task<> remind(Plan plan);
  // Holders that a recovery overruled may have carried out the same plan, with a list that lacks what this one has
  // taken since. So in a rebuilt range only its own holders can say that the list has been copied.
  bool may_have_retired_apart(Word word) const;
  Task<> follow_other_holders(Plan plan);
  // Across regions, a search that learns of a retirement waits for a second far clock. So there a list is kept until
  // gossip has told nearly everyone. That time runs from the first call.
  bool keeps_list_for_now(Word retired);
  void delete_list(Plan plan);
  Task<bool> hand_over(Ending& ending);
  Future<bool> record(const Ending& ending);
  // In order of id.
  std::vector<storage::PostingId> tombstones_to_hand_over(const Plan& plan);
  Task<bool> copy_list(Ending& ending);
  // Takes only these tombstones, which are sorted.
  Chunk read_chunk(const Plan& plan, dht::Key from, std::span<const storage::PostingId> tombstones);
  Task<> wait_for_turn();
  Task<> save_chunk(Plan plan, Chunk chunk, Promise<bool> saved);

  Runtime& runtime_;
  dht::Dht& dht_;
  storage::DiskStore& store_;
  SharedVocabulary& vocabulary_;
  PostingWriter& writer_;
  const IsMending& is_mending_;
  uint64_t postings_per_second_;
  // Ahead of the stored endings: a word is frozen here as soon as its proposal is saved.
  std::map<Word, Ending> running_;
  // Each stored retirement is read at least once, since it may be a rival of the known one.
  std::set<Word> retirements_read_;
  std::map<Word, Time> kept_until_;
  size_t chunks_in_flight_ = 0;
  std::vector<Promise<>> awaiting_room_;
  Time next_turn_{};
  Time next_reminder_{};
  // The last result of `store_retirements`.
  bool has_begun_all_ = true;
  uint64_t postings_copied_ = 0;
  TaskScope scope_;
};

}  // namespace mosaic::index
