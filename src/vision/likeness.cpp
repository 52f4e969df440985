#include "vision/likeness.h"

#include <algorithm>
#include <array>

#include "runtime/check.h"

namespace mosaic::vision {
namespace {

constexpr int16_t kFarthestMatch = 500;

}  // namespace

std::vector<CodeMatch> match_codes(std::span<const Code> query, std::span<const Code> stored) {
  check(query.size() <= kMaxDescriptors && stored.size() <= kMaxDescriptors, "images have a bounded size");
  // Signed 16-bit arrays and no branches, so that the loop over them becomes vector instructions on any processor.
  std::array<uint16_t, kMaxDescriptors> row;
  std::array<int16_t, kMaxDescriptors> nearest;
  std::array<int16_t, kMaxDescriptors> second;
  std::array<int16_t, kMaxDescriptors> partner;
  nearest.fill(kFarthestMatch);
  second.fill(kFarthestMatch);
  partner.fill(-1);

  const auto count = static_cast<int16_t>(stored.size());
  for (size_t q = 0; q < query.size(); ++q) {
    distances(query[q], stored, row);
    for (int16_t s = 0; s < count; ++s) {
      const auto gap = static_cast<int16_t>(row[s]);
      const int16_t best = nearest[s];
      const int16_t chosen = partner[s];
      second[s] = std::min(second[s], std::max(best, gap));
      partner[s] = gap < best ? static_cast<int16_t>(q) : chosen;
      nearest[s] = std::min(best, gap);
    }
  }

  // Few stored codes have a partner that stands out, and only those need the partner's own two nearest.
  std::vector<CodeMatch> matches;
  for (int16_t s = 0; s < count; ++s) {
    if (partner[s] < 0 || (nearest[s] == second[s] && nearest[s] > 0)) {
      continue;
    }
    distances(query[partner[s]], stored, row);
    row[s] = kFarthestMatch;
    int16_t rival = second[s];
    for (int16_t other = 0; other < count; ++other) {
      rival = std::min(rival, static_cast<int16_t>(row[other]));
    }
    if (nearest[s] < rival) {
      const float clearance = 1 - (static_cast<float>(nearest[s]) / static_cast<float>(rival));
      matches.push_back({.query = static_cast<uint16_t>(partner[s]), .weight = clearance * clearance});
    } else if (nearest[s] == 0) {
      matches.push_back({.query = static_cast<uint16_t>(partner[s]), .weight = 1});
    }
  }
  std::ranges::sort(matches, {}, [](const CodeMatch& match) { return std::pair(match.query, -match.weight); });
  matches.erase(std::ranges::unique(matches, {}, &CodeMatch::query).begin(), matches.end());
  return matches;
}

}  // namespace mosaic::vision
