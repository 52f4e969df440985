// Two edits of one picture may be only `similar` to each other, and strangers in a dense collection come as near. But
// no two strangers are copies of each other. If two of the images that are like a bare query are, they may stand for
// many, behind which their original hides. See journal/bugs/edits-hide-their-original.md.
#pragma once

#include <optional>
#include <vector>

#include "vision/likeness.h"

namespace mosaic::search {

class Kin {
 public:
  // Takes an image with its matches in the query, and their weight. It keeps the two that weigh most.
  void note(std::vector<vision::Code> codes, std::vector<vision::CodeMatch> matches, double weight);
  bool has_two() const { return likest_.size() == 2; }
  bool are_copies_of_each_other() const;
  // How near the nearer of them has this descriptor of the query, if either does.
  std::optional<uint16_t> distance_at(uint16_t descriptor) const;

 private:
  struct Image {
    std::vector<vision::Code> codes;
    std::vector<vision::CodeMatch> matches;
    double weight = 0;
  };

  std::vector<Image> likest_;
};

}  // namespace mosaic::search
