// The one way to merge a copy of a record into the network: from a backup, from another past, or from a catalogue.
#pragma once

#include "dht/dht.h"
#include "search/outcome.h"
#include "search/records/absorb.pb.h"
#include "search/records/absorb_item.h"
#include "search/records/absorb_run.h"
#include "search/records/finisher.h"
#include "search/records/repair_marks.h"

namespace mosaic::search {

// A merge does not count what an earlier try of it has saved. A dry run saves nothing, so its counts are whole however
// often it is tried.
enum class Absorbing : uint8_t { merge, dry_run };

class Absorber {
 public:
  static constexpr transport::Method kAbsorb{62, transport::Priority::write};

  // Registers its handlers.
  Absorber(Runtime& runtime, transport::Rpc& rpc, dht::Dht& dht, storage::DiskStore& store, index::Index& index,
           Finisher& finisher, RepairMarks& marks);

  // Has the first holder merge statements of one record, with any of their thumbnails, its summary and its body. A
  // catalogue's entry does for the statement that it keeps. On success the result is saved, and the postings and the
  // catalogue reflect it. After `busy` any part may take effect, and a repeat is safe. Any other failure is for good.
  Task<Outcome<Absorbed>> absorb(CopiedItem item, Time deadline, Absorbing mode = Absorbing::merge);

 private:
  Task<wire::AbsorbReply> serve(wire::AbsorbRequest request);
  Task<std::optional<AbsorbRun::CatalogueEntries>> read_catalogues(const Offer* offer, Time deadline);

  Runtime& runtime_;
  transport::Rpc& rpc_;
  dht::Dht& dht_;
  storage::DiskStore& store_;
  index::Index& index_;
  Finisher& finisher_;
  RepairMarks& marks_;
  TaskScope serving_;
};

}  // namespace mosaic::search
