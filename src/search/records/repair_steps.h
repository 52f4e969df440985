// What a first holder does for a rebuilt range, for one record or word at a time. It works out from its own records
// what the range should have, and saves what is lacking.
#pragma once

#include <vector>

#include "index/index.h"
#include "search/records/absorb.h"
#include "search/records/catalogue.h"
#include "search/records/repair_marks.h"
#include "search/records/stored_record.h"

namespace mosaic::search {

// Since the start.
struct RepairCounters {
  uint64_t postings_checked = 0;
  uint64_t postings_resent = 0;
  uint64_t lists_swept = 0;
};

using EntryId = std::pair<dht::Key, std::string>;

// What one step has to do for some of this peer's keys.
struct RepairLoad {
  std::vector<ImageId> images;
  std::vector<index::WantedPosting> postings;
  std::vector<index::Word> words;
  std::vector<EntryId> catalogue_entries;

  // Unless it was the last to be added.
  void add(ImageId id) {
    if (images.empty() || images.back() != id) {
      images.push_back(id);
    }
  }
};

// Everything keeps its own version, except that a posting of a record from before its range's era gets that era's
// dawn. So it outranks the tombstones of a clean-up that the record has lost, and loses to every write since.
class RepairSteps {
 public:
  RepairSteps(Clock& clock, dht::Dht& dht, storage::DiskStore& store, index::Index& index, CatalogueReader& catalogues,
              Absorber& absorber, RepairMarks& marks);

  // At the words that take them now. None unless the image is live.
  std::vector<index::WantedPosting> wanted_postings(ImageId id) const;
  // Waits as long as it must. False if this peer has ceased to lead `led`, around which the load's keys lie.
  Task<bool> take(RepairStep step, Rebuild rebuild, dht::Key led, RepairLoad load);
  // The tombstones that only the catalogues have of these images' listings. Nothing if a catalogue does not answer.
  Task<std::optional<std::vector<dht::Batch>>> lost_removals(std::vector<ImageId> images, dht::Era era);
  // The version below which the postings of a rebuilt range's key are dead. Nothing if it is too early to say.
  std::optional<dht::Version> dead_below(dht::Key image) const;

  const RepairCounters& counters() const { return counters_; }

 private:
  Task<bool> announce_names(dht::Key led, std::vector<ImageId> images);
  Task<bool> remind_records(dht::Key led, std::vector<EntryId> catalogue_entries);
  // False if it must be repeated.
  Task<bool> remind_some(dht::Key led, std::span<const EntryId> catalogue_entries);
  Task<bool> enter_listings(dht::Key led, std::vector<ImageId> images);
  Task<bool> end_revived(dht::Key led, std::vector<ImageId> images, dht::Era era);
  Task<bool> merge_edits(std::vector<ImageId> images, dht::Era era);
  Task<bool> save_postings(dht::Key led, RepairLoad load);
  Task<bool> erase_leftovers(std::vector<index::Word> words, Rebuild rebuild);

  // Reading may reveal damage, which ends this peer's lead. So ask afterwards.
  bool leads_all(const std::vector<ImageId>& images) const;
  // For parts of records. An ordinary write could follow a new route, to a rebuilt range that lacks the other parts.
  Task<bool> save_in_this_epoch(std::vector<dht::Batch> batches);
  Task<bool> save(dht::Batch batch, dht::WriteOptions options);
  dht::WriteOptions while_leading(dht::Key key) const;

  Clock& clock_;
  dht::Dht& dht_;
  storage::DiskStore& store_;
  index::Index& index_;
  CatalogueReader& catalogues_;
  Absorber& absorber_;
  RepairMarks& marks_;
  RepairCounters counters_;
};

}  // namespace mosaic::search
