// Two copies of a range are compared, and copied, in stretches of their entries.
#pragma once

#include <optional>
#include <string>

#include "dht/replication.pb.h"
#include "dht/store.h"

namespace mosaic::dht {

// A stretch that is outlined to be fetched leaves its source in one burst of datagrams.
inline constexpr size_t kOutlinedBytes = size_t{48} * 1024;
inline constexpr size_t kMaxPageBytes = size_t{64} * 1024;

Position from_wire(const wire::Position& position);
wire::Position to_wire(const Position& position);
// A stretch of an outline, with its end as `next`.
Digest from_wire(const wire::DifferenceReply::Stretch& outlined);
wire::DifferenceReply::Stretch to_wire(const Digest& digest);

// The part of the range that the request is about.
Stretch stretch_of(const wire::DifferenceRequest& request, Range range);
wire::DifferenceRequest request_for(const Stretch& stretch, Range range);

// What one copy has at the start of a stretch.
struct Summary {
  // Where the rest of the stretch begins, unless there is nothing more.
  std::optional<Position> next;
  // Of the entries, 8 bytes each.
  std::string hashes;
  size_t bytes = 0;
};

// None of these keeps a peer's thread from searches for long. This reads until it has passed `most_bytes`, or fewer.
Summary summarize(Store& store, const Stretch& stretch, bool only_deletions, size_t most_bytes);
// The first stretch of an outline. With no `stretch_bytes` it is read, so that it fills one page exactly.
Digest outline_first(Store& store, const Stretch& stretch, uint64_t stretch_bytes);
// Sets the reply's `entries` to a page of those that have none of the request's hashes, and its `resume`.
void find_missing(Store& store, const Stretch& stretch, const wire::DifferenceRequest& request,
                  wire::DifferenceReply& reply);

}  // namespace mosaic::dht
