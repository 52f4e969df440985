// Two copies of a range are compared, and copied, in short stretches of their entries.
#pragma once

#include <optional>
#include <string>

#include "dht/replication.pb.h"
#include "dht/store.h"

namespace mosaic::dht {

// A stretch that a source outlines leaves it in one burst of datagrams.
inline constexpr size_t kOutlinedBytes = size_t{48} * 1024;
inline constexpr size_t kMaxPageBytes = size_t{64} * 1024;

struct Stretch {
  Range range;
  wire::Position from;
  // Exclusive. Nothing at the end of the range.
  std::optional<wire::Position> until = std::nullopt;
};

// What one copy has at the start of a stretch.
struct Summary {
  // Where the rest of the stretch begins, unless there is nothing more.
  std::optional<wire::Position> next;
  // Of the entries, 8 bytes each.
  std::string hashes;
  // Their sum.
  uint64_t digest = 0;
  size_t bytes = 0;
};

// Neither keeps a peer's thread from searches for long. This reads until it has passed `most_bytes`, or fewer.
Summary summarize(Store& store, const Stretch& stretch, size_t most_bytes);
// Sets the reply's `entries` to a page of those that have none of the request's hashes, and its `resume`.
void find_missing(Store& store, const Stretch& stretch, const wire::DifferenceRequest& request,
                  wire::DifferenceReply& reply);

}  // namespace mosaic::dht
