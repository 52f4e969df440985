#include "vision/kinship.h"

#include <algorithm>
#include <array>
#include <boost/container/static_vector.hpp>
#include <cmath>
#include <cstdlib>
#include <iterator>

#include "runtime/check.h"
#include "vision/placement.h"
#include "vision/spread.h"

namespace mosaic::vision {
namespace {

// In the units of keypoints: two matches may differ by 25 degrees and by half in size.
constexpr int kMostTurnApart = 18;
constexpr int kMostGrowthApart = 9;
// One may miss the place that the other gives it by this share of their distance, and this of their diameter.
constexpr float kSlackPerDistance = 0.45F;
constexpr float kSlackPerDiameter = 0.3F;
// Keypoints nearer than this share of their diameter are one point found twice.
constexpr float kLeastSeparation = 0.5F;
// Matches so far apart, in the picture's longer side, bear each other out half as much.
constexpr float kReach = 0.5F;
// Most pictures are upright and unmirrored, while chance matches turn any way.
constexpr int kMostUprightTurn = 15;
constexpr float kWeightIfTurned = 1.0F / 3;
constexpr float kStrengthIfMirrored = 0.75F;
// Fewer agree with one match by chance.
constexpr size_t kLeastOutlined = 6;
// Far from a small motif the slack is wide, and chance matches agree with it. Its outline leaves those out.
constexpr float kOutlineOverMedian = 2.2F;
// What a match counts for by itself, for each unit of its squared weight.
constexpr float kLoneStrength = 0.35F;

// A match, and the turn and scaling that take its query spot to its stored one.
struct Move {
  Point from;
  Point to;
  // A complex factor.
  Point factor;
  float diameter_squared = 0;
  float weight = 0;
  // Of the moves that agree with it.
  float support = 0;
  int growth = 0;
  int8_t turn = 0;
};
using Moves = boost::container::static_vector<Move, kMostWeakMatches>;

Point times(Point a, Point b) { return {(a.x * b.x) - (a.y * b.y), (a.x * b.y) + (a.y * b.x)}; }

// As Spot::of, whose sines would take most of the time.
Spot spot_of(const Keypoint& keypoint) {
  struct Tables {
    std::array<Point, 256> directions;
    std::array<float, 256> diameters;
  };
  static const Tables kTables = [] {
    constexpr uint8_t kWholeSide = 255;
    Tables tables{};
    for (int i = 0; i < 256; ++i) {
      const Point arrow = Spot::of({.log_size = kWholeSide, .angle = static_cast<uint8_t>(i)}).arrow;
      tables.directions.at(i) = arrow * (1 / arrow.length());
      tables.diameters.at(i) = Spot::of({.log_size = static_cast<uint8_t>(i)}).arrow.x;
    }
    return tables;
  }();
  return {.centre = Point{static_cast<float>(keypoint.x), static_cast<float>(keypoint.y)} * (1.0F / 65536),
          .arrow = kTables.directions.at(keypoint.angle) * kTables.diameters.at(keypoint.log_size)};
}

Move move_of(const WeakMatch& match, bool mirrored) {
  const auto& [query, stored] = match.keypoints;
  const Spot from = spot_of(query);
  const Spot to = spot_of(stored);
  const float flip = mirrored ? -1 : 1;
  const auto turn = static_cast<int8_t>(stored.angle - (mirrored ? 128 - query.angle : query.angle));
  return {.from = {flip * from.centre.x, from.centre.y},
          .to = to.centre,
          .factor = times(to.arrow, {flip * from.arrow.x, -from.arrow.y}) * (1 / from.arrow.squared_length()),
          .diameter_squared = to.arrow.squared_length(),
          .weight = match.weight * (std::abs(turn) <= kMostUprightTurn ? 1 : kWeightIfTurned),
          .growth = stored.log_size - query.log_size,
          .turn = turn};
}

// From 0 to 1.
float agreement(const Move& a, const Move& b) {
  if (std::abs(static_cast<int8_t>(a.turn - b.turn)) > kMostTurnApart ||
      std::abs(a.growth - b.growth) > kMostGrowthApart) {
    return 0;
  }
  const Point apart = a.to - b.to;
  const float distance_squared = apart.squared_length();
  const float diameter_squared = std::min(a.diameter_squared, b.diameter_squared);
  if (distance_squared <= kLeastSeparation * kLeastSeparation * diameter_squared) {
    return 0;
  }
  const float miss = (times((a.factor + b.factor) * 0.5F, a.from - b.from) - apart).squared_length();
  const float slack = (kSlackPerDistance * kSlackPerDistance * distance_squared) +
                      (kSlackPerDiameter * kSlackPerDiameter * diameter_squared);
  return std::max(0.0F, 1 - (miss / slack)) / (1 + (distance_squared / (kReach * kReach)));
}

std::optional<Kinship::Outline> outline_of(const Moves& moves, bool mirrored) {
  const Move& best = *std::ranges::max_element(moves, {}, &Move::support);
  Moves agreeing;
  std::ranges::copy_if(moves, std::back_inserter(agreeing),
                       [&](const Move& move) { return &move == &best || agreement(move, best) > 0; });
  if (agreeing.size() < kLeastOutlined) {
    return std::nullopt;
  }

  const auto middle = agreeing.begin() + (std::ssize(agreeing) / 2);
  const auto median = [&](auto measure) {
    std::ranges::nth_element(agreeing, middle, {}, measure);
    return measure(*middle);
  };
  const Point centre{median([](const Move& move) { return move.to.x; }),
                     median([](const Move& move) { return move.to.y; })};
  const auto off_centre = [&](const Move& move) { return (move.to - centre).length(); };
  const float radius = kOutlineOverMedian * median(off_centre);
  Box query;
  Box stored;
  for (const Move& move : agreeing) {
    if (off_centre(move) <= radius) {
      query.include({std::abs(move.from.x), move.from.y});
      stored.include(move.to);
    }
  }
  return Kinship::Outline{.mirrored = mirrored, .query_area = area_of(query), .stored_area = area_of(stored)};
}

Kinship kinship_if(bool mirrored, std::span<const WeakMatch> matches) {
  Kinship kinship;
  Moves moves;
  for (const WeakMatch& match : matches) {
    const bool is_placed = match.keypoints.query.known() && match.keypoints.stored.known();
    const float weight = is_placed ? moves.emplace_back(move_of(match, mirrored)).weight : match.weight;
    kinship.strength += kLoneStrength * weight * match.weight;
  }
  size_t agreeing_pairs = 0;
  for (size_t i = 0; i < moves.size(); ++i) {
    for (size_t j = 0; j < i; ++j) {
      if (const float agreed = agreement(moves[i], moves[j]); agreed > 0) {
        moves[i].support += agreed * moves[j].weight;
        moves[j].support += agreed * moves[i].weight;
        ++agreeing_pairs;
      }
    }
  }
  for (const Move& move : moves) {
    kinship.strength += move.weight * std::sqrt(move.support);
  }
  if (agreeing_pairs >= kLeastOutlined - 1) {
    kinship.outline = outline_of(moves, mirrored);
  }
  kinship.strength *= mirrored ? kStrengthIfMirrored : 1;
  return kinship;
}

}  // namespace

Kinship kinship_of(std::span<const WeakMatch> matches) {
  check(matches.size() <= kMostWeakMatches, "the caller has chosen among the matches");
  return std::ranges::max(kinship_if(/*mirrored=*/false, matches), kinship_if(/*mirrored=*/true, matches), {},
                          &Kinship::strength);
}

}  // namespace mosaic::vision
