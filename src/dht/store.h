#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "dht/digest.h"
#include "dht/entry.h"
#include "runtime/future.h"
#include "runtime/task.h"

namespace mosaic::dht {

// One peer's copy of its ranges. The layer above supplies it, because only that layer knows how to lay entries out.
class Store {
 public:
  // Returns whether to go on. The entry is valid during the call only, and the visitor must not change the store.
  using Visitor = std::function<bool(const Entry&)>;

  static constexpr uint64_t kAnyBytes = ~uint64_t{0};

  virtual ~Store() = default;

  // Merges the entries in. They are visible at once, and durable after the next successful `sync`.
  // False if the disk is full or has failed; some entries may have been merged even so.
  [[nodiscard]] virtual bool apply(const Batch& batch) = 0;
  // The same, for a copy that its range cannot do without. A store that has just become full still takes these.
  [[nodiscard]] virtual bool apply_from_reserve(const Batch& batch) = 0;
  // A full store refuses the batches that need room. Removals need none, and nor does what the store has already.
  virtual uint64_t bytes_until_full() const = 0;
  virtual bool needs_room(const Batch& batch) = 0;
  // True once all entries and notes given before the call are durable. Concurrent calls share disk syncs.
  virtual Future<bool> sync() = 0;

  // Visits the winning entries in order of key, then name (as unsigned bytes), from (`key`, `name`) inclusive to the
  // end of key `last`. Starting costs a seek, not a pass over the key's entries.
  virtual void scan(Key key, std::string_view name, Key last, const Visitor& visit) = 0;
  // The same for the entries that only delete others, and which it may not yet forget.
  virtual void scan_deletions(const Stretch& stretch, const Visitor& visit) = 0;
  // The same for a guess at the entries that came last, and make up this share of the stretch's bytes. It may leave out
  // any of those, and give a few times as many others. It reads no more than it gives.
  virtual void scan_latest(const Stretch& stretch, float share, const Visitor& visit) = 0;
  // Of the stretch, or of its start: about `most_bytes`, or less if that would keep the peer's thread for long. It
  // always gets further. It need not read the entries, so it may count some that will turn out to be damaged.
  virtual Digest digest(const Stretch& stretch, uint64_t most_bytes) = 0;
  // Forgets every entry in the range, and gives the space back. A power cut may bring some of them back.
  virtual void drop(Range range) = 0;

  // It may forget an entry that only deletes another after this long. The same for all of a network's stores.
  virtual Duration keeps_deletions_for() const = 0;

  // Roughly what the range takes on disk. Cheap enough to call for every held range each second.
  virtual uint64_t bytes_in(Range range) const = 0;
  // How many more bytes of entries this peer should take on. At zero it sheds ranges.
  virtual uint64_t room_bytes() const = 0;

  // `handler` runs as soon as entries in the range turn out to be lost to damage, even in the middle of a scan or a
  // lookup. It does not change the store. What is lost before the store opens needs no report.
  virtual void on_loss(std::function<void(Range)> handler) = 0;

  // Marks the store as having all that it was given up to the end of this run, if the disk allows.
  // REQUIRES: the run acknowledges no entry that it applies after the call.
  virtual Task<> close(uint64_t run) = 0;
  // The run whose mark the store was opened with. Zero if it had none, or if anything has been lost since it was made.
  virtual uint64_t closed_by() const = 0;

  // Notes are small facts that stay on this peer, such as its votes. An empty value erases the note.
  virtual void put_note(std::string_view name, std::string_view value) = 0;
  virtual const std::map<std::string, std::string, std::less<>>& notes() const = 0;
};

}  // namespace mosaic::dht
