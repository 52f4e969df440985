// The removals that a first holder has yet to clean up. One is quick to acknowledge, but its clean-up costs as much as
// a publish, and until then searches read its record in vain. See journal/pacing-a-takedown.md.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "dht/dht.h"
#include "search/records/layout.h"
#include "storage/disk_store.h"

namespace mosaic::search {

// Begins them in small batches, with a gap that follows the queues. The gap has a bound, so no overload stops them.
class Cleanups {
 public:
  static constexpr Duration kGrace = 1s;

  // It returns false if no further one can begin just now.
  using Begin = std::function<bool(ImageId)>;

  Cleanups(Runtime& runtime, dht::Admission& admission, const storage::DiskStore& store, Begin begin)
      : runtime_(runtime), admission_(admission), store_(store), begin_(std::move(begin)) {}

  void add(ImageId id, layout::Tag publisher);
  size_t size() const { return waiting_.size(); }
  // For how long the oldest has been due.
  Duration lateness() const;
  // How long this publisher should wait before it removes more. Zero unless it has a backlog of its own.
  Duration pause_for(layout::Tag publisher) const;

 private:
  struct Waiting {
    ImageId id;
    layout::Tag publisher{};
    Time due;
  };

  bool begin_batch();
  Task<> begin_in_turn();

  Runtime& runtime_;
  dht::Admission& admission_;
  const storage::DiskStore& store_;
  Begin begin_;
  std::deque<Waiting> waiting_;
  std::map<layout::Tag, size_t> counts_;
  Duration gap_{};
  Time began_at_ = Time::min();
  uint64_t search_traffic_ = 0;
  Time searched_at_{};
  TaskScope beginning_;
};

}  // namespace mosaic::search
