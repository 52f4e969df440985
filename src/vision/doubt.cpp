#include "vision/doubt.h"

#include <algorithm>
#include <initializer_list>

namespace mosaic::vision {

// Each line is one way to be another picture, as the logarithm of its odds. bench/pictures/fit_doubt.py prints them,
// and journal/copy-verdict.md says from which pictures.
float doubt_from(const Signs& signs) {
  struct Term {
    Sign sign;
    float weight;
  };
  const auto odds = [&](float sum, std::initializer_list<Term> terms) {
    for (const auto& [sign, weight] : terms) {
      sum += weight * signs[sign];
    }
    return sum;
  };
  const float another_shot = odds(-20.04, {{kLargestSureGap, 6.26},
                                           {kDrift, 39.46},
                                           {kStrays, 7.41},
                                           {kLowDistance, 0.63},
                                           {kKin, -1.37},
                                           {kHighMisfit, 2.25},
                                           {kSquareness, 8.26},
                                           {kMisfitInLine, 19.70},
                                           {kInliers, -1.14},
                                           {kBlankness, -12.21}});
  const float moved_thing = odds(-10.23, {{kMoved, 10.73}, {kLargestGap, 3.75}, {kKin, -1.15}, {kInliers, -5.34}});
  const float another_inset = odds(-41.09, {{kLargestGap, 3.71},
                                            {kSquareness, 15.94},
                                            {kHighMisfit, 0.28},
                                            {kLowDistance, 4.22},
                                            {kPatchyDistance, 7.11},
                                            {kBlankness, -5.49},
                                            {kUsualMisfit, -4.56},
                                            {kGapBlankness, -4.93},
                                            {kKin, 1.37},
                                            {kUnrepeated, 5.93},
                                            {kLostInGaps, 0.45},
                                            {kHighDistance, -1.67}});
  const float inset_in_print = odds(-34.01, {{kLargestGap, 11.78},
                                             {kKin, -2.07},
                                             {kGapBlankness, 17.91},
                                             {kLowDistance, 3.52},
                                             {kUnrepeated, -11.61},
                                             {kInliers, 1.02},
                                             {kLostInGaps, -5.64}});
  const float another_print = odds(-105.01, {{kUsualMisfit, 4.58},
                                             {kSquareness, 28.90},
                                             {kUnrepeated, -16.18},
                                             {kBlankness, -22.24},
                                             {kInliers, 7.91},
                                             {kHighDistance, 4.79},
                                             {kDrift, 47.43},
                                             {kLowDistance, 2.90},
                                             {kKin, 3.27},
                                             {kLostInGaps, 2.24}});
  const float other_entries =
      odds(-64.15, {{kLostInGaps, 5.37}, {kSquareness, 30.14}, {kKin, 1.53}, {kLargestGap, 4.36}});
  const float shared_overlay = odds(-13.43, {{kSpareSpread, -57.20},
                                             {kUnrepeated, -15.35},
                                             {kInliers, 2.79},
                                             {kLowDistance, 3.98},
                                             {kLostInGaps, -2.18},
                                             {kHighDistance, 0.09},
                                             {kGapBlankness, 4.16},
                                             {kHighMisfit, -1.53},
                                             {kPatchyDistance, 12.02},
                                             {kLargestSureGap, 0.88},
                                             {kSquareness, 5.26},
                                             {kKin, -2.58},
                                             {kDrift, 24.94},
                                             {kBlankness, -5.74}});
  return std::max(
      {another_shot, moved_thing, another_inset, inset_in_print, another_print, other_entries, shared_overlay});
}

}  // namespace mosaic::vision
