#pragma once

#include <map>
#include <set>

#include "search/records/repair_steps.h"

namespace mosaic::search {

// Too few survivors of a recovery can save none of the removals that only the catalogues have kept, and must still be
// able to read what they have. So each of them finds out by itself which of its records lack such a removal.
class UnsavedRemovals {
 public:
  UnsavedRemovals(Clock& clock, storage::DiskStore& store, RepairSteps& steps, RepairMarks& marks)
      : clock_(clock), store_(store), steps_(steps), marks_(marks) {}

  // Does nothing a second time. REQUIRES: this peer's copy of the range is whole.
  void look_into(const Rebuild& rebuild);
  bool are_known_to_spare(const Rebuild& rebuild, dht::Key key) const;

 private:
  struct Progress {
    // Nothing before the first keys have been checked.
    std::optional<dht::Key> checked_through;
    std::set<dht::Key> lacking;
  };

  Task<> check_records(Rebuild rebuild, Progress* progress);

  Clock& clock_;
  storage::DiskStore& store_;
  RepairSteps& steps_;
  RepairMarks& marks_;
  std::map<Rebuild, Progress> progress_;
  TaskScope tasks_;
};

}  // namespace mosaic::search
