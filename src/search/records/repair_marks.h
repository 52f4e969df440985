// How far a range that a recovery has rebuilt has got with its repair. docs/formats/repair.md has the entries.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <utility>

#include "dht/dht.h"
#include "dht/era.h"
#include "storage/disk_store.h"

namespace mosaic::search {

// The numbers are stored. Lower ones are those of an earlier release.
enum class RepairStep : uint8_t {
  // Its catalogue shards have an intent for every live listing that has a name, and its records have the names and the
  // removals that the catalogues kept.
  names = 8,
  // They have every listing's entry.
  catalogue,
  // Its live listings have the removals that only their own catalogue entries kept.
  removals,
  // They have all else that outranks their listings there, such as later texts.
  edits,
  // Finds the words that lead into it. It is a part of the next, and has no mark.
  feeders,
  // Its words have every live image's postings.
  postings,
  // All words have those of its own records, which may have missed a clean-up.
  own_postings,
  // No posting is left of the records that it lost.
  leftovers,
};

inline bool asks_only_itself(RepairStep step) {
  return step == RepairStep::removals || step == RepairStep::edits || step == RepairStep::own_postings;
}

// A range, as one recovery rebuilt it or one around it.
struct Rebuild {
  dht::Range range;
  dht::Era era = 0;
  uint64_t id = 0;

  auto operator<=>(const Rebuild&) const = default;
};

class RepairMarks {
 public:
  RepairMarks(dht::Dht& dht, storage::DiskStore& store) : dht_(dht), store_(store) {}

  // Nothing unless this peer has a part in the key's range, and that has ever been rebuilt.
  std::optional<Rebuild> rebuild_at(dht::Key key) const;
  // Whether this peer's copy of the key may lack what the step brings.
  bool lacks(RepairStep step, dht::Key key);
  // Whether its records may lack names and removals that only the catalogues have. A hand-in does not count.
  bool awaits_names(dht::Key key);
  // Such keys lack everything, since an overruled copy is being handed in. It is asked at every lookup.
  void also_mend_while(std::function<bool(dht::Range)> is_awaited) { is_awaited_ = std::move(is_awaited); }
  bool awaits_hand_in(dht::Range keys) const { return is_awaited_ && is_awaited_(keys); }
  bool awaits_hand_in(dht::Key key) const { return awaits_hand_in(dht::Range::around(key, dht::Range::kMaxDepth)); }

  // Whether this store has the mark of the range, or of one around it.
  bool has_taken(RepairStep step, const Rebuild& rebuild);
  static dht::Batch mark(RepairStep step, const Rebuild& rebuild);

 private:
  dht::Dht& dht_;
  storage::DiskStore& store_;
  std::function<bool(dht::Range)> is_awaited_;
  // A step is never undone, so lookups need not search the store.
  std::set<std::pair<Rebuild, RepairStep>> taken_;
};

}  // namespace mosaic::search
