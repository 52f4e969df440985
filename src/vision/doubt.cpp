#include "vision/doubt.h"

#include <algorithm>
#include <initializer_list>

namespace mosaic::vision {
namespace {

// That of six keypoints. However much a picture looks like print, it is no other picture for that alone.
constexpr float kLeastGapSign = 2.35;

// That of a picture at 64% of its width.
constexpr float kLeastSqueezeSign = 0.45;

// A stretch blurs what tells two pictures apart, and is what another viewpoint gives. So it must not excuse them.
constexpr float kDoubtPerStretch = 4;

struct Odds {
  struct Term {
    Sign sign;
    float weight;
  };

  float operator()(float sum, std::initializer_list<Term> terms) const {
    for (const auto& [sign, weight] : terms) {
      sum += weight * signs[sign];
    }
    return sum;
  }

  const Signs& signs;
};

// A squeezed copy is the whole picture or a crop of it, where a neighbouring shot is shifted as well.
float doubt_of_squeeze(const Signs& signs) {
  return std::min(Odds{signs}(-1.2, {{kOverhang, 100}}), 10 * (signs[kStretch] - kLeastSqueezeSign));
}

}  // namespace

// Each line is one way to be another picture, as the logarithm of its odds. bench/pictures/fit_doubt.py prints them,
// and journal/copy-verdict.md and the pages that it links to say from which pictures.
float doubt_from(const Signs& signs) {
  const Odds odds{signs};
  const float another_shot = odds(-12.67, {{kLargestSureGap, 5.46},
                                           {kDrift, 35.91},
                                           {kStrays, 10.06},
                                           {kKin, -0.78},
                                           {kHighMisfit, 2.24},
                                           {kSquareness, 6.64},
                                           {kMisfitInLine, 22.33},
                                           {kInliers, -1.42},
                                           {kBlankness, -18.27}});
  const float moved_thing = odds(-9.78, {{kMoved, 10.78}, {kLargestGap, 3.66}, {kKin, -1.10}, {kInliers, -5.44}});
  const float gap_with_inset = odds(-11.35, {{kLargestGap, 3.43},
                                             {kSquareness, 16.86},
                                             {kLowDistance, -5.19},
                                             {kPatchyDistance, 6.69},
                                             {kBlankness, -11.57},
                                             {kUsualMisfit, -3.95},
                                             {kKin, 2.11},
                                             {kUnrepeated, 7.11},
                                             {kHighDistance, -1.96},
                                             {kMostGapBlankness, -12.20},
                                             {kMostGapSquareness, -3.37},
                                             {kSpareSpread, -10.94},
                                             {kSwappedClarity, 4.51},
                                             {kPasted, -5.56}});
  const float gap_in_page = odds(-31.20, {{kLargestGap, 10.50},
                                          {kKin, -4.27},
                                          {kLowDistance, 3.90},
                                          {kUnrepeated, -14.24},
                                          {kLostInGaps, -4.95},
                                          {kMostGapSquareness, 8.53},
                                          {kLargestSureGap, 1.00},
                                          {kSwappedClarity, 1.92},
                                          {kPasted, -0.52}});
  const float another_print = odds(-114.78, {{kUsualMisfit, 4.89},
                                             {kSquareness, 25.12},
                                             {kUnrepeated, -17.93},
                                             {kBlankness, -28.30},
                                             {kInliers, 8.99},
                                             {kHighDistance, 6.35},
                                             {kDrift, 54.52},
                                             {kLowDistance, 3.49},
                                             {kKin, 3.42},
                                             {kLostInGaps, 1.42}});
  const float gap_with_entries = odds(-78.66, {{kSquareness, 12.22},
                                               {kKin, 2.52},
                                               {kLargestGap, 6.24},
                                               {kLowDistance, 5.70},
                                               {kPatchyDistance, 17.15},
                                               {kInliers, 3.16},
                                               {kLostInGaps, 1.34},
                                               {kSwappedClarity, 7.07},
                                               {kPasted, -1.76}});
  const float gap_in_each_field = odds(-76.90, {{kUnrepeated, -35.98},
                                                {kLostInGaps, 5.44},
                                                {kMoved, 4.15},
                                                {kMostGapSquareness, 5.89},
                                                {kPasted, -1.00},
                                                {kPatchyDistance, 1.15},
                                                {kGapBlankness, 53.27},
                                                {kMostGapBlankness, -33.89},
                                                {kLargestSureGap, 0.77},
                                                {kDrift, 23.35},
                                                {kLowDistance, -1.45},
                                                {kInliers, 6.75},
                                                {kSpareSpread, -28.77},
                                                {kHighDistance, 4.53},
                                                {kBlankness, 27.63}});
  const float gap_on_stand = odds(-26.83, {{kUnrepeated, -25.77},
                                           {kBlankness, 46.02},
                                           {kMostGapBlankness, 18.02},
                                           {kKin, -5.18},
                                           {kMostGapSquareness, -19.47},
                                           {kSquareness, 9.68},
                                           {kLargestGap, 4.03},
                                           {kGapBlankness, 32.77},
                                           {kLowDistance, 2.40},
                                           {kLostInGaps, 1.76},
                                           {kPasted, -2.97},
                                           {kInliers, 0.57}});
  const float shared_overlay = odds(-24.15, {{kSpareSpread, -57.40},
                                             {kUnrepeated, -7.87},
                                             {kInliers, 2.89},
                                             {kLowDistance, 4.66},
                                             {kLostInGaps, -2.59},
                                             {kGapBlankness, 15.79},
                                             {kHighMisfit, -2.46},
                                             {kPatchyDistance, 14.68},
                                             {kLargestSureGap, 1.05},
                                             {kSquareness, 5.74},
                                             {kKin, 1.02},
                                             {kDrift, 29.26},
                                             {kSwappedClarity, 8.42}});
  const float swapped_inset = odds(-31.29, {{kSwappedLack, 3.07}, {kSwappedClarity, 8.92}, {kInliers, 3.07}});
  const float anywhere = std::max({another_shot, moved_thing, another_print, shared_overlay, swapped_inset});
  const bool has_gap = signs[kLargestGap] >= kLeastGapSign;
  const float in_gap = std::max({gap_with_inset, gap_in_page, gap_with_entries, gap_in_each_field, gap_on_stand});
  const float fitted = has_gap ? std::max(anywhere, in_gap) : anywhere;
  return std::max(fitted + (kDoubtPerStretch * signs[kStretch]), doubt_of_squeeze(signs));
}

// bench/pictures/fit_photographs.py prints these lines. See journal/photographs-of-works.md.
float doubt_of_photograph(const Signs& signs) {
  const Odds odds{signs};
  const float another_shot = odds(-6.77, {{kHighMisfit, 5.45},
                                          {kInliers, -3.86},
                                          {kDrift, 44.19},
                                          {kMoved, 3.11},
                                          {kLargestSureGap, 2.54},
                                          {kUnrepeated, -1.97},
                                          {kMisfitInLine, 15.84},
                                          {kMostGapBlankness, -20.24},
                                          {kBlankness, -15.70},
                                          {kStretch, -6.71},
                                          {kMostGapSquareness, 4.33},
                                          {kLowDistance, 1.58}});
  const float another_print = odds(-9.90, {{kSquareness, 9.53},
                                           {kMostGapSquareness, 12.26},
                                           {kKin, 2.71},
                                           {kLostInGaps, -1.83},
                                           {kSpareSpread, -15.38},
                                           {kDrift, 23.68},
                                           {kMoved, 3.96},
                                           {kSwappedClarity, 7.06},
                                           {kBlankness, -8.05}});
  const float another_object = odds(-5.09, {{kSquareness, 13.91},
                                            {kUnrepeated, -16.96},
                                            {kStretch, -7.59},
                                            {kSpareSpread, -13.34},
                                            {kInliers, 1.59},
                                            {kKin, -3.92},
                                            {kMoved, 3.36},
                                            {kGapBlankness, 16.29},
                                            {kLargestSureGap, -3.20},
                                            {kLargestGap, 2.16}});
  const float shared_overlay = odds(1.29, {{kSpareSpread, -43.69},
                                           {kInliers, 1.93},
                                           {kUnrepeated, -14.06},
                                           {kMoved, 4.07},
                                           {kKin, -4.18},
                                           {kSquareness, 3.86},
                                           {kSwappedClarity, 5.23},
                                           {kLostInGaps, -1.34},
                                           {kUsualMisfit, -1.69},
                                           {kDrift, 21.62}});
  // These are not fitted. The lines above let through pages unlike those that they were fitted to.
  const float same_pixels = odds(3.5, {{kLowDistance, -1}});
  const float swapped_inset = odds(-0.5, {{kSwappedLack, 1}});
  const float any_print = signs[kStretch] < kLeastSqueezeSign ? odds(-4.2, {{kSquareness, 10}}) : another_print + 1;
  return std::max({another_shot, another_print, another_object, shared_overlay, same_pixels, swapped_inset, any_print,
                   doubt_of_squeeze(signs)});
}

}  // namespace mosaic::vision
