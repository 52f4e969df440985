// Why a record's first holder refuses a write, and what the writer needs for another try.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "search/records/layout.h"

namespace mosaic::search {

// A live listing's thumbnail, for the write that amends it.
struct KeptThumbnail {
  std::string bytes;
  // It is stored as the image's one shared thumbnail.
  bool is_shared = false;
  // No other listing shows the shared thumbnail, so the writer should delete it.
  bool frees_shared = false;
};

struct Objection {
  enum class Kind : char {
    // A clean-up has claimed the version, and may be deleting postings at a higher one. Take a new version.
    below_fence = 'f',
    // The listing is not the one that the writer amended. Amend this one, and take a new version.
    listing_differs = 'l',
    // A replacement has taken over the listing's texts without this write. Or it was overtaken, by the removal of
    // another version, or while it carries tombstones. Take a new version.
    sealed = 'x',
    // The listing was removed, and the writer asked not to bring it back.
    removed = 'r',
    // A removal by id has overtaken the listing. Send it as it is, and keep it out of the catalogue.
    ended = 't',
    // The tombstone would miss an edit of a listing that it is to end. Take a new version.
    edited_since = 'e',
    // The tombstone would end or overwrite what its writer has not read. Add that, and send it again.
    unread = 'u',
    // A statement with a lower version outranks this one. Sign it with a later stamp.
    stamp_too_low = 'p',
    // The write would cost its publisher its place among the image's others. Send its seniority along.
    loses_seniority = 'y',
    // It outranks the statement that has overtaken it. Keep the version, and sign it with that one's stamp.
    stamp_too_high = 'h',
    // The listing would change its publisher's date, or begin in the past. Keep the version, and send this date.
    misdated = 'b',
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
    // See RightOfWay. Ask again shortly.
    removal_goes_first = 'g',
    too_many_listings = 'm',
    bad_signature = 's',
  };

  Kind kind{};
  // With `filing_stays`.
  index::Filing filing;
  // With `geometry_stays`.
  layout::Geometry geometry;
  // With `listing_differs` the live listing, and with `unread` one that owes tombstones. Its version is none if there
  // is none. With `loses_seniority` it has only the origin of the publisher's oldest.
  OwnListing listing;
  KeptThumbnail thumbnail;
  // The next try must have a later one, or this one after `stamp_too_high`. With `misdated` it is the date.
  Stamp stamp = Stamp::none;
  // With `ended`: that removal's one entry.
  dht::Batch tombstone;
  // With `unread`.
  std::vector<layout::Tag> names;
  bool ends_withdrawn = false;
  // With `edited_since`: as in the NewListing that the tombstone would miss.
  std::optional<dht::Key> spared_from;
  // With `in_debt`: the true reason is that another copy of the record is on its way. Ask again.
  bool awaits_hand_in = false;

  static Objection parse(std::string_view reason);
  std::string reason() const;
};

}  // namespace mosaic::search
