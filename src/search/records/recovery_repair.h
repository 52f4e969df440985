// A forced recovery sets some ranges back, or empties them, and leaves the others as they are. The records then say
// what is published. So the first holder of a rebuilt range asks every range for what its records owe to that one.
#pragma once

#include <functional>
#include <set>
#include <span>
#include <tuple>

#include "search/records/repair_jobs.h"
#include "search/records/repair_questions.h"
#include "search/records/spot_checks.h"
#include "search/records/unsaved_removals.h"

namespace mosaic::search {

// It sends nothing until a range has been rebuilt, and takes each step once for each recovery.
class RecoveryRepair {
 public:
  RecoveryRepair(Runtime& runtime, dht::Dht& dht, storage::DiskStore& store, index::Index& index,
                 CatalogueReader& catalogues, Absorber& absorber, Finisher& finisher, RepairMarks& marks);
  ~RecoveryRepair();

  // Saves whichever intents, catalogue entries and postings of the images under the key are lacking. False if this
  // peer does not lead the key, or ceases to.
  Task<bool> finish_again(dht::Key image);

  // From now on, this peer's row says whether any range that it holds is mending.
  void watch();

  const RepairCounters& counters() const { return steps_.counters(); }

 private:
  // Steps that are taken in turn.
  using Course = std::span<const RepairStep>;
  // It stays the same for the lower half of a split.
  using CourseId = std::tuple<dht::Key, dht::Era, uint64_t, RepairStep>;
  using OnReply = std::function<void(const wire::RepairReply&)>;

  // They may have listings whose removals were lost.
  bool must_withhold_records(dht::Key key);
  void look_for_unsaved_removals(const Rebuild& rebuild);
  void start();
  Task<> watch_ranges();
  bool leads(const Rebuild& rebuild) const;
  Task<> follow(Course course, Rebuild rebuild, CourseId id);
  // These return false if this peer has ceased to lead the range.
  Task<bool> take(RepairStep step, Rebuild rebuild);
  Task<bool> gather_postings(Rebuild rebuild);
  Task<bool> erase_leftovers(Rebuild rebuild);
  // Until the first holders of all keys in `asked` have said that they are done.
  Task<bool> ask(Rebuild rebuild, dht::Range asked, wire::RepairRequest request, OnReply on_done = nullptr);

  Runtime& runtime_;
  dht::Dht& dht_;
  storage::DiskStore& store_;
  index::Index& index_;
  Finisher& finisher_;
  RepairMarks& marks_;
  RepairSteps steps_;
  RepairJobs jobs_;
  RepairQuestions questions_{runtime_.clock, dht_};
  SpotChecks spot_checks_;
  UnsavedRemovals unsaved_removals_{runtime_.clock, store_, steps_, marks_};
  // Those that are being followed, or whose marks this run has saved.
  std::set<CourseId> begun_;
  TaskScope tasks_;
  TaskScope watching_;
  TaskScope checking_;
};

}  // namespace mosaic::search
