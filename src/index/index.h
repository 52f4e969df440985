// The inverted index as search/ sees it. journal/handover.md explains how it changes.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "dht/dht.h"
#include "index/index_options.h"
#include "index/mending.h"
#include "index/postings/filing.h"
#include "index/reports.h"
#include "index/vocabulary/vocabulary.h"
#include "runtime/lender.h"
#include "storage/disk_store.h"

namespace mosaic::index {

class SharedVocabulary;

// A hit, and the lookup that met it.
struct FoundPosting {
  uint16_t ordinal = 0;
  vision::Code near{};
  Word word = kFirstWord;
};

class Index {
 public:
  // Registers its write guards (for 'p' entries only), read services and gossip topic. `store` is the one under `dht`.
  Index(Runtime& runtime, transport::Rpc& rpc, dht::Dht& dht, storage::DiskStore& store, IndexOptions options = {});
  ~Index();

  // For `quantize`. However far behind it is, lookups and writes end at the right words. See also lookups.h.
  const Vocabulary& vocabulary() const;
  // For spare cores, which must not ask it for its `word_count`.
  Lender<Vocabulary>::Loan lend_vocabulary() const;

  // Saves one posting for each value, with its index as the ordinal. True once all are saved. False if the deadline
  // passed or a word finds the publish overruled, and then any of them may still take effect. `only_in_epoch` is
  // ignored.
  Task<bool> save(dht::Key image, dht::Version version, const std::vector<storage::PostingValue>& values,
                  const Filing& filing, dht::WriteOptions options);
  // `save` leaves its work to this.
  using Delegate = std::function<Task<bool>(dht::Key image, dht::Version version, Time deadline)>;
  void save_through(Delegate delegate);
  // Like `save`, but writes the postings' tombstones.
  Task<bool> erase(dht::Key image, dht::Version version, const std::vector<vision::Code>& codes, const Filing& filing,
                   dht::WriteOptions options);
  // Like `erase`, for postings whose own codes are no longer known. Each tombstone goes the way that its lookup went,
  // so it misses a posting that a split has moved elsewhere since.
  Task<bool> erase_found(dht::Key image, dht::Version version, std::vector<FoundPosting> found,
                         dht::WriteOptions options);
  // Asks every holder which of the image's postings it stores. Nothing if no holder of some word answered.
  Task<std::optional<Audit>> audit(dht::Key image, std::vector<vision::Code> codes, Filing filing, Time deadline);

  void set_mending(IsMending is_mending);
  // Asks a holder of each word which of the postings it lacks, and saves those. Returns how many they were, or nothing
  // if the write was given up.
  Task<std::optional<size_t>> save_lacking(std::vector<WantedPosting> wanted, dht::WriteOptions options);
  // Of the first `count` words from `first` to `last` that this peer stores as ending or knows as retired, in order.
  std::vector<Succession> successions(Word first, Word last, size_t count) const;

  IndexStatus status() const;
  // The `count` largest and busiest words and as many handovers, asked of every peer, or of a sample in a large
  // network.
  Task<WordsReport> report_words(size_t count, Time deadline);

  // Offers each plan to its word's first holder. True once every word has a plan, this one or an earlier one; the
  // handovers then go on by themselves. Offering another network's vocabulary seeds this one, and is safe at any time.
  Task<bool> propose(std::vector<Plan> plans, Time deadline);

 private:
  friend class Lookups;
  SharedVocabulary& shared_vocabulary();

  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace mosaic::index
