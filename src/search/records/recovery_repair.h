// A forced recovery sets some ranges back, or empties them, and leaves the others as they are. The records then say
// what is published, and each first holder puts back the catalogue entries and postings of those in its ranges.
#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "index/index.h"
#include "search/records/repair_marks.h"
#include "search/records/stored_record.h"

namespace mosaic::search {

// Its intents and postings for a listing of an earlier era have the present era's dawn for their version. So they
// outrank what the lost holders wrote, and lose to every write since, in whichever order they arrive. It erases only
// postings. It sends nothing until a range has been rebuilt, and takes each step once for each recovery.
class RecoveryRepair {
 public:
  RecoveryRepair(Runtime& runtime, dht::Dht& dht, storage::DiskStore& store, index::Index& index, RepairMarks& marks);
  ~RecoveryRepair();

 private:
  // One step in one range. It ends with the epoch, and another goes on from there.
  struct Job {
    RepairStep step{};
    dht::Range range;
    dht::Epoch epoch = 0;
    uint64_t level = 0;

    dht::Era era() const { return dht::era_of(epoch); }
  };
  using Place = std::tuple<RepairStep, dht::Range, dht::Era>;

  void start();
  std::vector<Job> jobs_for(RepairStep step);
  bool is_current(const Job& job);
  // Users wait for this step, so it never queues behind the others.
  Task<> keep_names_repaired();
  Task<> keep_the_rest_repaired();
  // Gives the halves of a range that has split their own marks, before they move.
  Task<> pass_on_marks();
  // These return false if they must be tried again.
  Task<bool> take_everywhere(RepairStep step);
  Task<bool> take(Job job, bool is_provisional);
  Task<bool> take_at(Job job, std::vector<dht::Key> keys);
  Task<bool> announce_names(Job job, std::vector<ImageId> ids);
  Task<bool> enter_listings(Job job, std::vector<ImageId> ids);
  Task<bool> save_postings(Job job, ImageId id);
  Task<bool> erase_leftovers(Job job, index::Word word);
  // Until the listings that are unfinished now have been finished, or cannot be.
  Task<bool> await_finisher(Job job, ImageId id);
  Task<bool> save(Job job, dht::Batch batch);

  std::vector<dht::Key> next_keys(const Job& job, dht::Key from) const;
  std::vector<ImageId> images_at(const std::vector<dht::Key>& keys) const;
  dht::WriteOptions while_leading(dht::Key key) const;

  Runtime& runtime_;
  dht::Dht& dht_;
  storage::DiskStore& store_;
  index::Index& index_;
  RepairMarks& marks_;
  // For jobs that were cut short: their level, and the first key that is left.
  std::map<Place, std::pair<uint64_t, dht::Key>> left_at_;
  Time last_sweep_{};
  int sweeps_ = 0;
  // The digest of the vocabulary when the last sweep began.
  uint64_t swept_vocabulary_ = 0;
  TaskScope tasks_;
};

}  // namespace mosaic::search
