// Removing listings, coordinated by whichever peer was asked.
#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <string>

#include "dht/dht.h"
#include "search/records/listing_writer.h"
#include "search/records/names.h"
#include "search/records/record_reader.h"
#include "search/records/right_of_way.h"
#include "search/records/write_limit.h"

namespace mosaic::search {

struct Removal {
  // This publisher's listings that were live just before.
  size_t removed = 0;
  // The image's listings that are left.
  size_t other_listings = 0;
  bool has_uncounted_listings = false;
  // False if a removal by name found no listing and no unfinished publish, and so wrote nothing.
  bool wrote = true;
  // What the first holder has asked for. See Cleanups.
  Duration pause{};
};

// Each image's tombstone takes a new version, and is saved in that version's epoch. So it outranks every edit that an
// earlier first holder took, and the present one objects if it has taken a later edit.
class Remover {
 public:
  struct Target {
    ImageId id;
    // Without one, all of the publisher's listings.
    std::optional<std::string> name;
    // As in `Publisher::supersede`.
    std::optional<Rank> only_at;
    bool without_successor = false;
    // The name's other images are being removed too, so none is to be spared from a replacement.
    bool with_namesakes = false;
    // It is known to have a withdrawn thumbnail.
    bool is_withdrawn = false;
  };

  Remover(Clock& clock, dht::Dht& dht, RecordReader& records, Names& names, ListingWriter& writer,
          const PublisherKey& key)
      : clock_(clock), dht_(dht), records_(records), names_(names), writer_(writer), key_(key) {}

  Task<Outcome<Removal>> remove(Target target, WriteLimit limit);
  Task<Outcome<Removal>> remove_named(std::string name, WriteLimit limit);

 private:
  using Removals = std::map<ImageId, Removal>;

  // The removal has taken effect, but its answer waits, so that a bulk remover does not outrun its clean-ups.
  Task<> pause(Duration asked, Time deadline);
  // Whether one of them stems from a replacement that found the name empty, after that claim. No earlier text lives on
  // then. One record proves it, so the reads need not be a snapshot.
  Task<bool> was_emptied_since(dht::Version claim, std::string name, Namesakes namesakes, Time deadline);
  // Whether these intents have brought no listing, and can bring none with a text from before.
  Task<bool> are_only_intents(std::string name, Namesakes namesakes, Time deadline);
  Task<std::optional<Failure>> remove_from_all(Namesakes namesakes, std::string name, WriteLimit limit,
                                               Removals* removals);
  Task<Outcome<Removal>> remove_from(Target target, WriteLimit limit);
  // Returns its one entry. Afterwards, `reading` has every name that it has ended, and `counts` are corrected.
  Task<Outcome<dht::Batch>> save_tombstone(Target target, Stamp latest, Reading* reading, Removal* counts,
                                           WriteLimit limit);
  // Afterwards, each listing that this unfinished replacement was to end has ended, or is safe from it for good.
  Task<bool> back_out(ImageId id, OwnListing replacement, WriteLimit limit);
  // The same for one of the tombstones that it carries.
  Task<bool> disarm(dht::Batch tombstone, std::string name, ImageId carrier, WriteLimit limit);

  Clock& clock_;
  dht::Dht& dht_;
  RecordReader& records_;
  Names& names_;
  ListingWriter& writer_;
  const PublisherKey& key_;
  RightOfWay right_of_way_{clock_, dht_};
};

}  // namespace mosaic::search
