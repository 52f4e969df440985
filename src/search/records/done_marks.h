// Tells records' first holders which publishes need no finishing. The marks travel late and together.
#pragma once

#include <set>
#include <utility>

#include "dht/dht.h"
#include "search/records/layout.h"

namespace mosaic::search {

class DoneMarks {
 public:
  DoneMarks(Clock& clock, dht::Dht& dht) : clock_(clock), dht_(dht) {}

  // `have_hit` has the packed tombstones that the listing carries, if none of them has missed an edit.
  void add(ImageId id, layout::Slot slot, dht::Version version, bool at_once, std::string_view have_hit);
  // The versions of the image's marks that its holders may not have yet.
  std::set<dht::Version> unsaved(ImageId id) const;

 private:
  Task<> send_soon();
  Task<> save(dht::Batch marks, bool through_hubs);

  Clock& clock_;
  dht::Dht& dht_;
  dht::Batch waiting_;
  std::set<std::pair<dht::Key, dht::Version>> unsaved_;
  TaskScope tasks_;
};

}  // namespace mosaic::search
