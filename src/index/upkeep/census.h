#pragma once

#include <map>
#include <optional>

#include "dht/dht.h"
#include "index/postings/traffic_meter.h"
#include "index/reports.h"
#include "index/upkeep/handovers.h"
#include "index/upkeep/word_policy.h"

namespace mosaic::index {

namespace wire {
class WordList;
class WordLoad;
}  // namespace wire

// Asks other peers how large and how busy their words are, and answers them.
class Census {
 public:
  Census(Clock& clock, transport::Rpc& rpc, dht::Dht& dht, storage::DiskStore& store, const TrafficMeter& traffic,
         const Handovers& handovers);

  // The most that any holder reports. Nothing if none answered, or if the word is ending.
  Task<std::optional<WordLoad>> load_of(Word word, Time deadline);
  // About `count` codes of the word's postings, or none if no holder answered.
  Task<std::vector<vision::Code>> sample_of(Word word, uint16_t count, Time deadline);
  // What a few random peers store at this moment, on average. Zero if none answered.
  Task<double> mean_postings();
  // The bytes that each of up to `count` peers could still store. Those that do not answer are left out.
  Task<std::map<dht::PeerId, uint64_t>> room_at_peers(size_t count);
  // See Index::report_words.
  Task<WordsReport> report(size_t count, Time deadline);

 private:
  wire::WordLoad describe(Word word);
  wire::WordList list_words(size_t count);
  // Each peer's totals, without its words.
  Task<std::vector<std::optional<wire::WordList>>> poll(std::vector<dht::PeerInfo> peers, Duration timeout);

  Clock& clock_;
  transport::Rpc& rpc_;
  dht::Dht& dht_;
  storage::DiskStore& store_;
  const TrafficMeter& traffic_;
  const Handovers& handovers_;
};

}  // namespace mosaic::index
