#include "search/query/kin.h"

#include <algorithm>
#include <functional>

#include "search/query/verdicts.h"

namespace mosaic::search {
namespace {

// Twice what makes a copy, which strangers can reach.
constexpr double kLeastWeightOfKin = 10;

}  // namespace

void Kin::note(std::vector<vision::Code> codes, std::vector<vision::CodeMatch> matches, double weight) {
  likest_.push_back({std::move(codes), std::move(matches), weight});
  std::ranges::stable_sort(likest_, std::greater(), &Image::weight);
  likest_.resize(std::min<size_t>(likest_.size(), 2));
}

bool Kin::are_copies_of_each_other() const {
  return has_two() && total_weight(vision::match_codes(likest_[0].codes, likest_[1].codes)) >= kLeastWeightOfKin;
}

std::optional<uint16_t> Kin::distance_at(uint16_t descriptor) const {
  std::optional<uint16_t> nearest;
  for (const Image& image : likest_) {
    if (const auto match = std::ranges::find(image.matches, descriptor, &vision::CodeMatch::query);
        match != image.matches.end()) {
      nearest = std::min(nearest.value_or(match->distance), match->distance);
    }
  }
  return nearest;
}

}  // namespace mosaic::search
