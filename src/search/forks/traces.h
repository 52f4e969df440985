// Postings, catalogue entries and intents follow from records, so those of an overruled copy are never merged. But
// their records may lie in other ranges, where they count as finished. So the copy keeps a **trace** of each, which is
// its key, name and version, and the images whose traces the range lacks are finished again.
// A word that was frozen there has sent postings on to its plan's successors, which are then gone through likewise.
#pragma once

#include <set>
#include <span>

#include "dht/dht.h"
#include "search/forks/forks.pb.h"
#include "search/records/recovery_repair.h"

namespace mosaic::search {

// Does nothing for an entry of another kind.
void add_trace(const dht::Entry& entry, dht::Batch& traces);

// Both the side that has traces and the holders that it asks.
class Traces {
 public:
  static constexpr transport::Method kFinishAgain{61, transport::Priority::background};

  Traces(Runtime& runtime, transport::Rpc& rpc, dht::Dht& dht, storage::DiskStore& store, const index::Index& index,
         RecoveryRepair& repair, RepairMarks& marks);

  // Ends only once the range has all that the traces stand for, as far as the records still call for it.
  Task<> hand_in(dht::Batch traces);

 private:
  // Returns the plans among the traces.
  Task<std::vector<index::Plan>> compare_all(dht::Batch traces, std::set<dht::Key>* unfinished);
  Task<> compare_successors(index::Plan plan, std::set<dht::Key>* unfinished);
  // As if they were of `word`.
  Task<dht::Batch> fetch_traces(index::Word successor, index::Word word);
  // Adds the images that the range lacks something of, and deletes there what the copy had deleted. False if it must be
  // tried again.
  Task<bool> compare(std::span<const dht::Entry> page, std::set<dht::Key>* unfinished);
  Task<> ask_first_holder(dht::Key image, std::set<dht::Key>* unfinished);
  Task<wire::FinishAgainReply> finish_here(wire::FinishAgain request);

  Runtime& runtime_;
  transport::Rpc& rpc_;
  dht::Dht& dht_;
  const index::Index& index_;
  RecoveryRepair& repair_;
  TaskScope finishing_;
};

}  // namespace mosaic::search
