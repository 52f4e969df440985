// A record that was lost or set back no longer knows under which names its publisher listed and removed it. Only the
// catalogue's shards do, and nothing leads from the record to those. So the shards remind the record.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "dht/dht.h"
#include "dht/reads/reads.h"
#include "search/records/layout.h"
#include "search/records/records.pb.h"
#include "storage/disk_store.h"

namespace mosaic::search {

// What a record should store if its entry of that name has a lower version than these.
struct Reminder {
  std::string listing_name;
  // For a removal, the very entries that were lost. For a live listing a seal, which shows the name and ends nothing.
  dht::Batch entries;

  // Nothing for an entry from before stamps, which does not say whose it is.
  static std::optional<Reminder> of(const dht::Entry& catalogue_entry);
};

// The publisher's names that are sealed above all that the record has of them. Its catalogue may list those.
std::vector<layout::Tag> lost_names(storage::DiskStore& store, ImageId id, layout::Tag publisher);

// Whether a lost listing was published after the publisher's removal of all names: of this name, or without one of any.
bool lost_listing_follows_removal(storage::DiskStore& store, ImageId id, layout::Tag publisher,
                                  std::optional<layout::Tag> name);

// A probe for a lost listing without a name gets a receipt. Its writer sends no intent, so nothing else would tell it
// to look in the catalogue.
std::optional<std::string> receipt_for_probe(storage::DiskStore& store, const dht::Entry& probe);

// The live listings that the catalogue has under these names. Nothing if a shard did not answer.
Task<std::optional<std::map<layout::Tag, wire::Statement>>> read_listed(dht::Reads* reads, ImageId id,
                                                                        layout::Tag publisher,
                                                                        std::vector<layout::Tag> names, Time deadline);

// A merge stores a removal of all names at a new version, and a restore seals a name at a low one. So this seals again,
// above the removal, each lost name that the catalogue shows to be later. False unless that is saved, at the record's
// first holder.
Task<bool> lift_later_lost_names(dht::Dht* dht, storage::DiskStore* store, ImageId id, layout::Tag publisher,
                                 Time deadline);

}  // namespace mosaic::search
