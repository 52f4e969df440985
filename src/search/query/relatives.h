// Ranks the images that a search for related pictures meets. It needs only their hits, which say where they lie, and
// so reads no image's codes. See journal/related-pictures.md.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "storage/posting.h"
#include "vision/kinship.h"

namespace mosaic::search {

struct Relative {
  dht::Key image{};
  uint32_t matched_descriptors = 0;
  vision::Kinship kinship;

  // Below kFaintScore.
  double score() const;
  // Chance seldom gives as much.
  bool is_beyond_chance() const;
};

// All the hits of one search.
class Neighbourhoods {
 public:
  Neighbourhoods(size_t descriptors, size_t vocabulary_words);

  // The least that each lookup should ask for.
  uint8_t wanted_hits() const { return wanted_hits_; }
  // `descriptor` is a position in the query. A lookup that is repeated may be added again.
  void add(uint16_t descriptor, std::span<const storage::Hit> hits);
  // Leaves out images that are accounted for, such as copies, beside which no other would stand out.
  void leave_out(const std::function<bool(dht::Key)>& is_left_out);
  // Best first, and at most `most`. `keypoints` are the query's, or none. Any thread may call it.
  std::vector<Relative> relatives(std::span<const vision::Keypoint> keypoints, size_t most) &&;

 private:
  struct Neighbour {
    dht::Key image{};
    uint16_t ordinal = 0;
    uint16_t distance = 0;
    vision::Keypoint keypoint;
  };

  struct Neighbourhood {
    std::vector<Neighbour> neighbours;
    // The index may hold more.
    bool is_full = false;
  };

  // Where a neighbour's weight falls to zero. Sorts them, and drops repeats.
  float horizon_of(Neighbourhood& around) const;

  uint8_t wanted_hits_;
  // One for each of the query's descriptors.
  std::vector<Neighbourhood> neighbourhoods_;
};

}  // namespace mosaic::search
