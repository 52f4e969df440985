// Signed entries: listings and tombstones. A signature covers the entry's key and name and its rank too, so it cannot
// be moved to another image or replayed after a removal.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "dht/entry.h"
#include "search/records/listing_parts.h"
#include "search/records/new_record.h"
#include "search/records/records.pb.h"

namespace mosaic::search {

struct NewListing {
  Label label;
  std::string thumbnail;
  Stamp stamp = Stamp::none;
  // Of the last write that would have made the listing if it had been removed. Nothing if this is one.
  std::optional<Rank> published;
  // Of the last write that decided whether the thumbnail is withdrawn.
  Stamp withdrawal_stamp = Stamp::none;
  // Without them it counts as giving every part.
  std::optional<PartStamps> part_stamps;
  // Of the live listing from which it keeps what was left out.
  dht::Version amends = dht::Version::none;
  // Of that listing too.
  dht::Version origin = dht::Version::none;
  // The record's geometry was copied from the stored one, and is no correction of it.
  bool keeps_geometry = false;
  // Of a stored geometry, all of whose parts the record's has kept.
  layout::Tag completes{};
  bool unless_removed = false;
  std::optional<Rank> unless_removed_after;
  // With that: later tombstones that end only an intent do not count.
  dht::Version first_intent = dht::Version::none;
  // The write deletes the shared thumbnail.
  bool frees_shared_thumbnail = false;
  // Tombstones for whoever finishes the publish to send, since no other peer could sign them.
  dht::Batch replaces;
  // What a merge has kept of earlier ones.
  std::vector<uint64_t> replaced_keys;
  // The texts that it only took over from those listings.
  Label::Texts inherited;
  // Likewise whether the thumbnail is withdrawn.
  bool inherited_withdrawal = false;
  Turn turn;
  // The latest claim, of all the replacements that led to it, whose turn found no live listing of the name.
  dht::Version emptied_at = dht::Version::none;
  Edits edits;
  // Every range that its postings need has just taken a write, so the first holder's debt does not bar it.
  bool ranges_tried = false;
  // The writer has been told that a removal has overtaken it.
  bool known_to_be_ended = false;
  // It would be the same if the listing that it amends had been removed.
  bool keeps_nothing = false;
  // It only renews that listing, whose replacement by the image with this key is being backed out of.
  std::optional<dht::Key> spared_from;
  // The slot's stored thumbnail is this one, and is not sent again.
  bool leaves_thumbnail = false;
  // As in a Listing. Nothing for the time at which it was `published`.
  std::optional<Stamp> date;
};

// What a removal knows of the listings that its tombstone ends.
struct Reading {
  // Those that it will take out of the catalogue.
  std::set<layout::Tag> names;
  // The versions of the unfinished replacements whose tombstones it has made harmless.
  std::set<dht::Version> backed_out;
};

struct NewTombstone {
  Stamp stamp = Stamp::none;
  // Of the replacement whose coordinator sends it. It is then refused if it would miss.
  dht::Version claim = dht::Version::none;
  // It is refused if a listing of another rank is live.
  std::optional<Rank> only_after;
  bool without_successor = false;
  // It is refused if it would end more than this.
  std::optional<Reading> reading;
  // It travels with the listing that replaces the one that it ends.
  bool carried = false;
  // With that: the latest stamp that its replacement had read.
  Stamp read_until = Stamp::none;
  // It is refused if that is outdated.
  std::optional<Beneath> beneath;
};

// Adds its thumbnail too. `record` must be sent in the same write.
void add_listing(dht::Batch& batch, const PublisherKey& key, const NewRecord& record, dht::Version version,
                 const NewListing& listing);
// Covers the publisher's lower versions of the listing of that name, or without a name of all its listings.
void add_tombstone(dht::Batch& batch, const PublisherKey& key, ImageId id, dht::Version version,
                   const std::optional<std::string>& name, const NewTombstone& tombstone);
inline void add_tombstone(dht::Batch& batch, const PublisherKey& key, ImageId id, dht::Version version,
                          const std::optional<std::string>& name, Stamp stamp = Stamp::none) {
  add_tombstone(batch, key, id, version, name, NewTombstone{.stamp = stamp});
}

using EncodedEdits = google::protobuf::RepeatedField<uint64_t>;
EncodedEdits encode_edits(const Edits& edits);
Edits parse_edits(const EncodedEdits& encoded);
// What was edited before a merge counts as edited by the merge. REQUIRES: the listing is portable.
EncodedEdits edits_by_merge(const wire::Statement& listing, dht::Version stored_at);

wire::Rank encode_rank(Rank rank);
Rank parse_rank(const wire::Rank& encoded);
wire::Beneath encode_beneath(const Beneath& beneath);
Beneath parse_beneath(const wire::Beneath& encoded);

// Checks no signature. Nothing for an empty value, which is what clean-up leaves of a dead listing.
std::optional<wire::Statement> parse_statement(std::string_view value);
// In these, `stored_at` is the version of the statement's entry.
Rank rank_of(const wire::Statement& statement, dht::Version stored_at);
// By this a listing ranks against another fork's tombstones, so that an edit undoes no removal.
Rank published_rank_of(const wire::Statement& listing, dht::Version stored_at);
// As in a Listing.
Stamp date_of(const wire::Statement& listing);
// REQUIRES: its stamp and `published` stay as they are.
void set_date(wire::Statement& listing, Stamp date);
// The statement as it may be stored under any version of any network: without all that speaks of this network's
// versions, or of the one write that brought it.
wire::Statement portable(const wire::Statement& statement, dht::Version stored_at);

// Nothing unless the entry was made by one of the above, with the key of the publisher that its name gives.
std::optional<wire::Statement> genuine_statement(const dht::Entry& entry);
bool is_tombstone(const dht::Entry& entry);
bool has_tried_ranges(const dht::Entry& entry);

}  // namespace mosaic::search
