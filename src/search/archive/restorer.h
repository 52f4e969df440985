// Merges the items of an archive into the network, from any peer.
#pragma once

#include "search/notes/notes.h"
#include "search/records/absorb.h"
#include "search/records/catalogue.h"
#include "search/records/record_reader.h"

namespace mosaic::search {

class Restorer {
 public:
  Restorer(dht::Dht& dht, Absorber& records, Notes& notes, CatalogueReader& catalogues, const PublisherId& own)
      : dht_(dht), records_(records), notes_(notes), catalogues_(catalogues), own_(own) {}

  // Takes any item that was exported. It costs about as much as a publish, and waits at the same door. After `busy` any
  // part may take effect, and a repeat is safe. Any other failure is for good.
  Task<Outcome<Absorbed>> absorb(CopiedItem item, Time deadline, Absorbing mode = Absorbing::merge);
  // The same, and then publishes anew those of the item's listings that are this key's and have been removed. Those
  // that have had a successor stay ended. A name with an empty entry in the item counts as none. The pointers must
  // outlive the task. A dry run sees only the removals that the record has, so merge the item first.
  Task<Outcome<Absorbed>> bring_back(CopiedItem item, const PublisherKey* key, RecordReader* reader, WriteLimit limit,
                                     Absorbing mode = Absorbing::merge, bool withdraws_thumbnails = false);

 private:
  Task<bool> keep_texts(CopiedItem item, Time deadline);
  // Whether another image has the name, or has had it since that ending.
  Task<Outcome<bool>> was_replaced(ImageId id, std::string name, Stamp ended_at, Time deadline);

  dht::Dht& dht_;
  Absorber& records_;
  Notes& notes_;
  CatalogueReader& catalogues_;
  PublisherId own_;
};

}  // namespace mosaic::search
