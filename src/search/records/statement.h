// Signed entries: listings and tombstones. A signature covers the entry's key, name and version too, so it cannot be
// moved to another image or replayed after a removal.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "dht/entry.h"
#include "search/records/new_record.h"
#include "search/records/records.pb.h"

namespace mosaic::search {

struct NewListing {
  Label label;
  std::string thumbnail;
  // Of the live listing from which it keeps what was left out.
  dht::Version amends = dht::Version::none;
  // Of that listing too.
  dht::Version origin = dht::Version::none;
  // The record's geometry was copied from the stored one, and is no correction of it.
  bool keeps_geometry = false;
  bool unless_removed = false;
  // The write deletes the shared thumbnail.
  bool frees_shared_thumbnail = false;
  // Tombstones for whoever finishes the publish to send, since no other peer could sign them.
  dht::Batch replaces;
  // The texts that it only took over from those listings.
  Label::Texts inherited;
  // Those that no write of this listing has given, whichever replacement took them over.
  Label::Texts never_given;
  Turn turn;
  Edits edits;
  // Every range that its postings need has just taken a write, so the first holder's debt does not bar it.
  bool ranges_tried = false;
  // The writer has been told that a removal has overtaken it.
  bool known_to_be_ended = false;
};

// Adds its thumbnail too. `record` must be sent in the same write.
void add_listing(dht::Batch& batch, const PublisherKey& key, const NewRecord& record, dht::Version version,
                 const NewListing& listing);
// Covers the publisher's lower versions of the listing of that name, or without a name of all its listings.
void add_tombstone(dht::Batch& batch, const PublisherKey& key, ImageId id, dht::Version version,
                   const std::optional<std::string>& name);

using EncodedEdits = google::protobuf::RepeatedField<uint64_t>;
EncodedEdits encode_edits(const Edits& edits);
Edits parse_edits(const EncodedEdits& encoded);

// Nothing unless the entry was made by one of the above, with the key of the publisher that its name gives.
std::optional<wire::Statement> genuine_statement(const dht::Entry& entry);
bool is_tombstone(const dht::Entry& entry);
bool has_tried_ranges(const dht::Entry& entry);

}  // namespace mosaic::search
