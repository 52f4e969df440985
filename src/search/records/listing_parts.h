// Two forks can each change another part of one listing, so a merge goes part by part. Holders cannot sign the
// mixture. The later listing therefore carries the signed statements that lend it a part.
#pragma once

#include "dht/release.h"
#include "search/records/record.h"
#include "search/records/records.pb.h"

namespace mosaic::search {

// A tombstone, and a listing that states none, count as deciding every part.
PartStamps part_stamps_of(const wire::Statement& statement);
// None becomes later than the listing's own stamp.
void set_part_stamps(wire::Statement& listing, const PartStamps& stamps);
// The listing itself, or one of its lenders.
const wire::Statement& source_of(const wire::Statement& listing, size_t part);
const wire::Statement& source_of(wire::Statement&& listing, size_t part) = delete;
// The encoded label, with the texts and the withdrawal that a merge has added.
std::string shown_label(const wire::Statement& listing);

// REQUIRES, in these two: the statements are portable, and of one entry.
void borrow_later_parts(wire::Statement& listing, const wire::Statement& outranked);
// The listing was published after that removal. It gives up the texts that it has borrowed from before it, and will
// borrow no others.
void forget_parts_before(wire::Statement& listing, Stamp removal);

}  // namespace mosaic::search
