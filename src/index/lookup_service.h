#pragma once

#include <span>
#include <string>
#include <vector>

#include "dht/routing/reads.h"
#include "index/store/disk_store.h"
#include "index/traffic_meter.h"

namespace mosaic::index {

// A holder's side of a lookup.
class LookupService {
 public:
  LookupService(dht::Reads& reads, DiskStore& store, TrafficMeter& traffic);

 private:
  // Looks a message's questions up together, so that their reads of memory overlap.
  void prepare(std::span<const dht::Question> questions);
  Task<> prepare_aside(std::span<const dht::Question> questions);
  void answer(Word word, std::string_view question, std::string& out);

  DiskStore& store_;
  TrafficMeter& traffic_;
  std::vector<Lookup> prepared_;
  std::vector<Nearest> answers_;
  size_t next_prepared_ = 0;
};

}  // namespace mosaic::index
