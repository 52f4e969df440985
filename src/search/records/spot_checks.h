// A recovery can leave postings where no removal reaches them: under the successors of a handover that it ended, or
// wherever the overruled side put them. Nothing records those places, so the lists themselves must ask.
#pragma once

#include <optional>

#include "search/records/repair_steps.h"

namespace mosaic::search {

// Now and then a first holder asks the records of a few images, at a random spot of one of its lists. It erases the
// postings of those that are gone, and goes on for as long as it finds any. So the work follows the room that is
// wasted, and a list that is all dead goes at its first check.
class SpotChecks {
 public:
  // Answers other peers' checks from now on.
  SpotChecks(Runtime& runtime, dht::Dht& dht, storage::DiskStore& store, index::Index& index, const RepairSteps& steps,
             RepairMarks& marks);

  Task<> keep_checking();

 private:
  enum class Finding : uint8_t { no_postings, none_dead, some_erased };

  // Among those that this peer leads, that have postings and that are not being handed over.
  std::optional<index::Word> random_word();
  bool may_check(index::Word word) const;
  Task<Finding> check(index::Word word, dht::Key first_image);

  Runtime& runtime_;
  dht::Dht& dht_;
  storage::DiskStore& store_;
  index::Index& index_;
};

}  // namespace mosaic::search
