// What a record's first holder checks before it stores an entry, and what it tells the writer.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "search/records/layout.h"
#include "storage/disk_store.h"

namespace mosaic::search {

struct Objection {
  enum class Kind : char {
    // A clean-up has claimed the version, and may be deleting postings at a higher one. Take a new version.
    below_fence = 'f',
    // The listing is not the one that the writer amended. Amend this one, and take a new version.
    listing_differs = 'l',
    // A replacement has taken over the listing's texts without this write. Take a new version.
    sealed = 'x',
    // The listing was removed, and the writer asked not to bring it back.
    removed = 'r',
    // A removal by id, of this version, has overtaken the listing. Send it as it is, and keep it out of the catalogue.
    ended = 't',
    // The tombstone would miss an edit of a listing that it is to end. Take a new version.
    edited_since = 'e',
    // The image's postings are filed already, and nobody would find those left behind. Send that filing.
    filing_stays = 'a',
    // The image keeps its geometry. Send that, with a new version.
    geometry_stays = 'k',
    // The writer's geometry should win, but a racing publish has a higher version. Take a new one.
    geometry_overtaken = 'o',
    // The first holder has several publishes that it cannot finish. Try later.
    in_debt = 'd',
    // It has had them for long, so a range may be lost. Try those that the publish needs, and take a new version.
    in_lasting_debt = 'n',
    // Another image has the same key, and postings know no more of an id. It is listed, or has yet to be cleaned up.
    key_taken = 'c',
    key_not_free_yet = 'w',
    too_many_listings = 'm',
    bad_signature = 's',
  };

  Kind kind{};
  // With `filing_stays`.
  index::Filing filing;
  // With `geometry_stays`.
  layout::Geometry geometry;
  // With `listing_differs`: the live listing. The version is none if there is none.
  dht::Version version = dht::Version::none;
  dht::Version origin = dht::Version::none;
  Label label;
  // The tombstones of those that it replaces. Unless it is done, they may not have been sent.
  dht::Batch replaces;
  Label::Texts inherited;
  Label::Texts never_given;
  Edits edits;
  bool done = false;
  std::string thumbnail;
  // No other listing shows the shared thumbnail, so the writer should delete it.
  bool frees_shared_thumbnail = false;

  static Objection parse(std::string_view reason);
  std::string reason() const;
  OwnListing listing() const {
    return {.label = label,
            .version = version,
            .replaces = replaces,
            .inherited = inherited,
            .never_given = never_given,
            .origin = origin,
            .edits = edits};
  }
};

// Nothing for an entry that may be stored, or that is not part of a record. `epoch` is this first holder's: an older
// listing was admitted by another, and its writer is no longer there to meet an objection.
std::optional<Objection> object_to(storage::DiskStore& store, const dht::Entry& entry, std::optional<dht::Epoch> epoch);

}  // namespace mosaic::search
