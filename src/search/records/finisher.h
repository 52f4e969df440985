// The work that falls to a record's first holder: finishing what a coordinator left undone, and clean-up.
#pragma once

#include <cstddef>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "dht/dht.h"
#include "index/index.h"
#include "search/records/cleanups.h"
#include "search/records/stored_record.h"

namespace mosaic::search {

// It learns of work from the writes that pass its guard, and looks through a range's records only when it begins to
// lead that range, or after a repair. Every step may be repeated, by this peer or the next first holder. Each is
// written once, and the DHT retries what is unsaved. While several records wait for that, it refuses new publishes that
// may need the same.
//
// A first holder that is replaced may have passed an unacknowledged write to some holders, and not to its successor. So
// the others look through their records too whenever the first holder changes, and send it those that stay unfinished.
class Finisher {
 public:
  // Registers the records' write guard.
  Finisher(Runtime& runtime, dht::Dht& dht, storage::DiskStore& store, index::Index& index);

  size_t backlog() const { return due_.size() + cleanups_.size() + workers_.size() + errands_.size(); }
  // Visits the record at once, or after the visit that is under way. True if this peer led it to the end of the visit,
  // which goes on even if nobody waits for it.
  Future<bool> finish(ImageId id);
  // Queues the range's untidy records. It follows writes that have passed no guard.
  Task<> sweep(dht::Range range, Duration extra_wait = 0s);

 private:
  struct Visit {
    Time began;
    bool finishes_publish = false;
  };

  std::optional<std::string> guard(const dht::Entry& entry);
  // Records that this peer leads, and has been unable to finish for that long. A clean-up counts only once it lasts:
  // many come at once in plain use, and they wait for their turn on purpose.
  size_t debt(Duration stuck_for) const;
  size_t workers_allowed() const;
  void adjust_pace();
  bool begin_cleanup(ImageId id);
  Task<> clean_up_urgently(ImageId id);
  void check_later(ImageId id, Duration wait);
  Task<> watch_ranges();
  void start_workers();
  Task<> work();
  Task<> run_errand(ImageId id, Promise<bool> finished);
  // These return false if the record needs another visit.
  Task<bool> visit(ImageId id);
  Task<bool> tidy(ImageId id);
  Task<bool> send_to_first_holder(ImageId id);
  Task<bool> delete_image(StoredRecord record);
  Task<bool> restore_others_postings(ImageId erased);
  Task<bool> settle_listings(StoredRecord record);
  Task<bool> save_postings(StoredRecord record, StoredBody stored);
  // Sends the tombstones that the listing carries, but only while it is live.
  Task<bool> end_replaced(ImageId id, StoredListing listing);
  // Saves the listings at every holder: live ones with their record, and dead ones without text or thumbnail.
  Task<bool> save_as_they_stand(StoredRecord record, std::vector<StoredListing> listings);
  // For this first holder's own entries, which no guard need judge. REQUIRES: they have one key.
  Task<bool> save_everywhere(dht::Batch batch);
  Task<bool> save_in_turn(std::vector<dht::Batch> batches);
  Task<bool> save(dht::Batch batch, dht::WriteOptions options);
  dht::Era era_at(dht::Key key) const;
  dht::WriteOptions while_leading(dht::Key key) const;

  Runtime& runtime_;
  dht::Dht& dht_;
  storage::DiskStore& store_;
  index::Index& index_;
  // Visits that wait for their turn after an overload are not stuck.
  Time held_back_at_ = Time::min();
  // How many records it works on at once, besides stuck ones.
  size_t pace_;
  // The same records, by id and by time.
  std::map<ImageId, Time> due_;
  std::set<std::pair<Time, ImageId>> queue_;
  // The records being worked on.
  std::map<ImageId, Visit> visits_;
  // Hashes of the records that were saved through a first holder, with that holder.
  std::set<std::pair<dht::Incarnation, uint64_t>> sent_;
  // Set when a record did not fit the queue, so that only a sweep can find it.
  bool overflowed_ = false;
  // While background work is held back, one clean-up at a time passes it.
  std::optional<ImageId> urgent_cleanup_;
  Cleanups cleanups_;
  TaskScope workers_;
  TaskScope errands_;
  TaskScope watcher_;
};

}  // namespace mosaic::search
