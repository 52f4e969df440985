#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "dht/reads/reads.h"
#include "index/mending.h"
#include "index/postings/traffic_meter.h"
#include "index/vocabulary/vocabulary.h"
#include "storage/disk_store.h"

namespace mosaic::index {

// A holder's side of a lookup.
class LookupService {
 public:
  LookupService(dht::Reads& reads, storage::DiskStore& store, const Vocabulary& vocabulary, TrafficMeter& traffic,
                const IsMending& is_mending);

 private:
  // Looks a message's questions up together, so that their reads of memory overlap.
  void prepare(std::span<const dht::Question> questions);
  Task<> prepare_aside(std::span<const dht::Question> questions);
  bool count(const dht::Question& question);
  void answer(Word word, std::string_view question, std::string& out);

  storage::DiskStore& store_;
  const Vocabulary& vocabulary_;
  TrafficMeter& traffic_;
  const IsMending& is_mending_;
  std::vector<storage::Lookup> prepared_;
  std::vector<storage::Nearest> answers_;
  size_t next_prepared_ = 0;
  // The words whose plan this message's answers already hold. A plan takes up to 4 KB.
  std::set<Word> told_;
  // The words that were mending when a spare core began to read this message's lists.
  std::set<Word> were_mending_;
};

}  // namespace mosaic::index
