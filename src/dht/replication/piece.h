// What a pull does next about a stretch of the range, once it has both copies' digests of it.
#pragma once

#include <optional>

#include "dht/digest.h"

namespace mosaic::dht {

// A stretch in which a source may have entries that this peer lacks.
struct Piece {
  // After `latest` it needs an outline.
  enum class Need : uint8_t { latest, outline, entries, deletions };

  // Outlines begin with stretches of this length, if a store can sum as much at once.
  static constexpr uint64_t kCoarsestBytes = uint64_t{512} << 20;

  // What is left of it.
  Stretch stretch;
  Need need = Need::entries;
  // Of the outline's stretches. Zero for whole pages, where much is missing.
  uint64_t stretch_bytes = 0;
  // Roughly, of the entries in question. Huge if no source has told.
  uint64_t bytes = uint64_t{1} << 48;
  // A peer that was away lacks what came last. That is strewn all over the stretch, but the source may have it
  // together.
  struct Latest {
    float share = 0;
    // Of those that are yet to be fetched.
    Position from;
  };
  // It stays, so that the piece's parts do not ask again.
  std::optional<Latest> latest = std::nullopt;

  // For one stretch of this piece's outline. Nothing if the source has nothing there that this peer needs.
  std::optional<Piece> part(Stretch outlined, const Digest& source, const Digest& own) const;
  // Takes in the next piece, if one page can serve both.
  bool absorb(const Piece& next);
  // How many stretches its outline is likely to have, at most.
  uint64_t most_stretches() const;
};

}  // namespace mosaic::dht
