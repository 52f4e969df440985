#pragma once

#include <vector>

#include "runtime/simulated/seeded_random.h"
#include "search/records/new_record.h"

namespace mosaic::simulator {

struct Picture {
  vision::Features features;
  search::ImageId id;
  // By ordinal.
  std::vector<vision::Code> codes;
  // Then a lookup may be filled with the others' postings.
  bool has_near_twins = false;
};

// Small synthetic pictures whose descriptors fall into clusters. Some carry one and the same watermark, which no split
// can divide, so that words are striped too.
class Painter {
 public:
  explicit Painter(uint64_t seed);

  // Besides any watermark.
  Picture paint(size_t descriptors);
  // Each of the others differs from the first in one descriptor of its own, which is never the last.
  // REQUIRES: members < descriptors.
  std::vector<Picture> paint_family(size_t members, size_t descriptors);
  // All its descriptors are a little blurred, and others take the places of that share.
  Picture paint_copy(const Picture& original, double share_lost);
  // It has another id, so only the postings can lead from it to the original.
  vision::Features with_one_descriptor_changed(const Picture& picture);
  // Now and then with keypoints and a thumbnail, which leave its id the same and its record another.
  vision::Features as_published(const Picture& picture);
  bool is_watermark(const vision::Code& code) const { return code == watermark_code_; }

 private:
  vision::Descriptor near(const vision::Descriptor& centre, int spread);
  vision::Descriptor next_descriptor();
  vision::Descriptor retouched(const vision::Descriptor& original);

  simulated::SeededRandom random_;
  std::vector<vision::Descriptor> clusters_;
  vision::Descriptor watermark_{};
  vision::Code watermark_code_{};
};

}  // namespace mosaic::simulator
