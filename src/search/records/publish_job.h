// A publish in progress, with what the record's first holder has told it so far, and the listing that follows from it.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "dht/flow/ticket.h"
#include "search/outcome.h"
#include "search/records/names.h"
#include "search/records/objection.h"
#include "search/records/statement.h"
#include "search/records/write_limit.h"

namespace mosaic::search {

struct PublishJob {
  // A renewal sends the live listing again, unchanged, and of the record only the id is set.
  enum class Purpose : uint8_t { add, replace, amend, renew };

  NewRecord record;
  ListingEdit edit;
  Purpose purpose;
  WriteLimit limit;
  dht::Ticket ticket;
  Stopwatch stopwatch{};
  // The record's geometry was copied from the stored one.
  bool keeps_geometry = false;
  // As in NewListing.
  layout::Tag completes{};
  // Of the geometry that the request had.
  uint32_t brought_detail = 0;
  // The live listing of this image and name, as far as it is known.
  OwnListing stored;
  KeptThumbnail stored_thumbnail;
  LostListing lost;
  // Since when its publisher lists the image, if the first holder wants that marked.
  dht::Version seniority = dht::Version::none;
  // Of its latest try, or the one that the next must pass.
  Stamp stamp = Stamp::none;
  // The one that the first holder has asked for, under the version that is being sent.
  std::optional<Stamp> given_date;
  // Of a removal or a listing that it follows without amending it.
  PartStamps least_part_stamps{};
  bool ranges_tried = false;
  dht::Version first_intent = dht::Version::none;
  // Of its latest try that was saved, and of the first since then whose epoch ended before it was.
  dht::Version saved_at = dht::Version::none;
  dht::Version cut_short_at = dht::Version::none;
  Stamp cut_short_stamp = Stamp::none;
  // The tombstone of a removal that has overtaken its listing.
  dht::Batch ended_by;
  // What the catalogue is to say of its latest try.
  dht::Batch catalogue_entry;
  // For a renewal: as in NewListing.
  std::optional<dht::Key> spared_from;

  // For a replacement: the listings of other images.
  std::optional<std::set<ImageId>> only;
  // See Publisher::replace.
  std::set<ImageId> moves_from;
  Namesakes replaced;
  // Listings that it spares, though one of those had replaced them. They must still count as the older.
  Namesakes replaced_earlier;
  Legacy legacy;
  // Of the listing that it has sent last.
  struct Sent {
    std::string tombstones;
    std::string thumbnail;
  } sent;
  // What lets a later round begin afresh.
  struct EarlierRounds {
    // As in Heir.
    std::map<ImageId, OwnListing> before;
    std::string thumbnail_before;
    Sent saved;
    // What other writes did to its own listing between those rounds. They count as later than all of them.
    ListingEdit overlay;
    std::optional<std::string> overlaid_thumbnail;
  } earlier;
  bool knows_legacy = false;
  // The images whose listings its own tombstones have ended, in all its rounds.
  std::set<ImageId> ended;
  // Of the try that has gone ahead last.
  dht::Version claim = dht::Version::none;
  Turn turn;
  // Of all its tries, once one has gone ahead.
  std::optional<dht::Version> first_claim;
  // With `unless_removed`: the version at which the name listed this image when it began.
  dht::Version listed_at = dht::Version::none;
  bool has_rivals = false;
  // A rival has done all that it would have, so it sends no listing.
  bool is_superseded = false;

  // One of its tries may have taken effect, so a refusal can no longer promise that nothing changed.
  bool may_be_stored() const { return std::max(saved_at, cut_short_at) != dht::Version::none; }
  // A rival that went just before it would have left images that it spares, or made `unless_removed` refuse it.
  bool can_stand_in() const;
  // Whether all would be as it is now if this replacement had taken its turn just before the winner.
  bool leaves_no_trace_on(const Winner& winner) const;
  // Those that it is to end.
  Namesakes without_spared(Namesakes namesakes) const;
  Heir heir() const;
  // It carries on the tombstone of a listing which it spares, and which may have outlived that.
  bool spares_an_outliver() const;
  // Its listing is saved at that version, but a tombstone has missed.
  void end_round(dht::Version version);
  Label label() const;
  // The tombstones of an unfinished replacement, which would be lost with the listing that this one overwrites.
  dht::Batch owed_tombstones() const;
  // Those of a finished one stay too, since they tell which listings are older, should an edit have kept those alive.
  dht::Batch kept_tombstones() const;
  // All but the tombstones that it carries.
  NewListing listing(dht::Version version) const;
  // Notes in that listing when each part was decided. Otherwise a merge takes all for decided by this write.
  void stamp_parts(NewListing& listing) const;
  // Nothing if another try can meet the objection.
  std::optional<Failure> meet(Objection objection);
};

}  // namespace mosaic::search
