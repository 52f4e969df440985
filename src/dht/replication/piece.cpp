#include "dht/replication/piece.h"

#include <algorithm>

#include "dht/replication/stretch.h"

namespace mosaic::dht {
namespace {

// A few pages of a disk, which is the least that a store reads anyway.
constexpr uint64_t kFinestBytes = uint64_t{16} * 1024;
constexpr uint64_t kRefinement = 8;
// Where one part in this many is missing, few pages are whole, and narrowing down would only cost round trips.
constexpr uint64_t kMissingShareForPages = 32;
// Narrowing down reads little of a shorter stretch.
constexpr uint64_t kLeastBytesForLatest = uint64_t{1} << 20;

uint64_t lack_of(Digest::Part own, Digest::Part source) { return source.bytes - std::min(own.bytes, source.bytes); }

}  // namespace

std::optional<Piece> Piece::part(Stretch outlined, const Digest& source, const Digest& own) const {
  const bool only_deletions = source.lasting == own.lasting;
  const bool has_deletions = source.deletions.sum == 0 || source.deletions.sum == own.deletions.sum;
  if (source.bytes() == 0 || (only_deletions && has_deletions)) {
    return std::nullopt;
  }
  Piece part{.stretch = std::move(outlined),
             .need = only_deletions ? Need::deletions : Need::entries,
             .bytes = only_deletions ? std::max(source.deletions.bytes, own.deletions.bytes) : source.bytes()};
  const bool lacks_much = own.lasting.bytes + (source.lasting.bytes / kMissingShareForPages) < source.lasting.bytes;
  if (stretch_bytes <= kFinestBytes || part.bytes <= (lacks_much ? kOutlinedBytes : kFinestBytes)) {
    return part;
  }
  part.need = Need::outline;
  part.bytes = source.bytes();
  part.stretch_bytes = lacks_much ? 0 : stretch_bytes / kRefinement;
  while (part.stretch_bytes > kFinestBytes && part.stretch_bytes >= part.bytes) {
    part.stretch_bytes /= kRefinement;
  }
  part.latest = latest;
  const uint64_t lack = lack_of(own.lasting, source.lasting) + lack_of(own.deletions, source.deletions);
  if (!latest && !lacks_much && !only_deletions && lack > 0 && part.bytes >= kLeastBytesForLatest) {
    part.need = Need::latest;
    part.latest = {static_cast<float>(lack) / static_cast<float>(part.bytes), part.stretch.from};
  }
  return part;
}

bool Piece::absorb(const Piece& next) {
  if (need == Need::outline || need != next.need || stretch.until != next.stretch.from ||
      bytes + next.bytes > kOutlinedBytes) {
    return false;
  }
  stretch.until = next.stretch.until;
  bytes += next.bytes;
  return true;
}

uint64_t Piece::most_stretches() const {
  // A store may stop at half of what it is asked for.
  return 2 * std::max(bytes / (stretch_bytes > 0 ? stretch_bytes : kOutlinedBytes), kRefinement);
}

}  // namespace mosaic::dht
