#include "search/query/shortlist.h"

#include <algorithm>

namespace mosaic::search {
namespace {

// An image is obvious with this many hits of this distinction.
constexpr uint8_t kClearHits = 3;
constexpr float kClearDistinction = 0.45F;
constexpr size_t kMaxObvious = 4;

// A likely candidate is worth reading. If there is none, the best few possible ones are. journal/scores.md has the
// share of copies and of noise above each.
constexpr float kLikelyVotes = 0.33F;
constexpr float kPossibleVotes = 0.16F;
// Chance seldom gives so many.
constexpr float kSureVotes = 0.7F;
// One with fewer may well prove no copy, so the possible ones are read beside it, and not a round later.
constexpr float kPlainCopyVotes = 3;
// Chance gives more votes in some collections and to some pictures than others. Both thresholds rise with the votes of
// the candidate at this rank, unless those are too many for chance.
constexpr size_t kChanceRank = 5;
constexpr float kMostChanceVotes = 0.3F;
constexpr float kLikelyOverChance = 2.2F;
constexpr float kPossibleOverChance = 1.2F;
constexpr size_t kWeakPlaces = 2;
constexpr size_t kExhaustiveWeakPlaces = 8;
// Each weak candidate that proves to be a copy earns this many more a reading.
constexpr size_t kPlacesPerWeakCopy = 8;
// Votes order candidates only roughly, and an overlay can outvote the original.
constexpr size_t kSpareCandidates = 10;

// Where copies abound, every lookup returns different ones and none gathers votes. The lookups' mean crowding betrays
// that. Beside a likely candidate it must be higher, since common textures crowd lookups too.
constexpr float kCrowdingOfCopies = 0.04F;
constexpr float kCrowdingBesideLikely = 0.12F;
constexpr size_t kManyImages = 4;
constexpr size_t kPlacesAmongManyCopies = 16;
constexpr size_t kPlacesPerMiss = kPlacesAmongManyCopies / kWeakPlaces;

// Bounds the answers that are under way at once, at 26 bytes a hit. Other lookups wait for the next round.
constexpr size_t kMostWidenedHitsInRound = 6000;
constexpr size_t kHitsGrowth = 6;
// A long run of withheld images is read in ever larger rounds.
constexpr size_t kMostPlacesForWithheld = 200;

// Dozens of copies recur in the lookups that they fill. Thousands do not, but they fill this share of the lookups.
constexpr double kFilledShare = 1.0 / 3;
constexpr size_t kProbesPerWithheld = 2;

bool is_awaited(Standing standing) { return standing == Standing::unread || standing == Standing::reading; }

}  // namespace

Standing Shortlist::standing(dht::Key image) const {
  const auto found = images_.find(image);
  return found == images_.end() ? Standing::unread : found->second.standing;
}

size_t Shortlist::count(Standing standing) const {
  return std::ranges::count_if(images_, [&](const auto& image) { return image.second.standing == standing; });
}

std::vector<dht::Key> Shortlist::obvious_after(const Findings& found) {
  std::vector<dht::Key> obvious;
  for (const storage::Hit& hit : found.hits) {
    if (obvious_ == kMaxObvious || found.distinction(hit) < kClearDistinction) {
      break;
    }
    Image& image = images_[hit.image];
    if (image.standing == Standing::unread && ++image.clear_hits == kClearHits) {
      ++obvious_;
      obvious.push_back(hit.image);
    }
  }
  return obvious;
}

bool Shortlist::mark_overlays(std::span<Findings> findings) const {
  if (count(Standing::overlay) == 0) {
    return false;
  }
  bool changed = false;
  for (Findings& found : findings) {
    const auto is_overlay = [&](const storage::Hit& hit) {
      const bool is_match = found.closeness(hit) > 0 || hit == found.hits.front();
      return is_match && standing(hit.image) == Standing::overlay;
    };
    if (!found.on_overlay && std::ranges::any_of(found.hits, is_overlay)) {
      found.on_overlay = changed = true;
    }
  }
  return changed;
}

Shortlist::Reach Shortlist::reach(std::span<const Candidate> candidates, std::span<const Findings> findings) const {
  const float chance = candidates.size() > kChanceRank ? std::min(candidates[kChanceRank].votes, kMostChanceVotes) : 0;
  Reach reach{.likely_votes = std::max(kLikelyVotes, kLikelyOverChance * chance),
              .least_votes = std::max(kPossibleVotes, kPossibleOverChance * chance)};
  bool has_likely = false;
  for (const Candidate& candidate : candidates) {
    const Standing known = standing(candidate.image);
    if (candidate.votes >= reach.likely_votes) {
      has_likely = has_likely || known == Standing::unreadable || known == Standing::convincing ||
                   (is_awaited(known) && candidate.votes >= kPlainCopyVotes);
    } else if (known == Standing::convincing) {
      reach.places += kPlacesPerWeakCopy;
    } else if (is_withheld(known)) {
      // So a long run of them takes few rounds.
      ++reach.places;
    }
  }
  float crowding = 0;
  for (const Findings& found : findings) {
    crowding += found.crowding() / static_cast<float>(findings.size());
  }
  const bool has_many_copies = expected_copies(candidates) >= kManyImages;
  const bool copies_may_abound =
      has_many_copies || crowding >= (has_likely ? kCrowdingBesideLikely : kCrowdingOfCopies);

  if (copies_may_abound || exhaustive_) {
    reach.least_votes = copies_may_abound ? kFaintVotes : kPossibleVotes;
  }
  if (has_many_copies && !exhaustive_) {
    // Some are sure to be weak. Wider lookups reorder the rest, which is no reason to try anew.
    reach.places += kPlacesAmongManyCopies - std::min(kPlacesAmongManyCopies, kPlacesPerMiss * count(Standing::unlike));
  } else if (exhaustive_) {
    reach.places += kExhaustiveWeakPlaces;
  } else if (copies_may_abound || !has_likely) {
    reach.places += kWeakPlaces;
  }
  return reach;
}

size_t Shortlist::places() const {
  return wanted_results_ + kSpareCandidates + std::min(count_withheld() / 2, kMostPlacesForWithheld);
}

std::vector<dht::Key> Shortlist::worth_reading(std::span<const Candidate> candidates,
                                               std::span<const Findings> findings) const {
  Reach weak = reach(candidates, findings);
  size_t places = this->places();
  // Images that proved unlike the query give their places back, but only while copies are lacking and keep turning up.
  size_t refunds = has_enough() ? 0 : count(Standing::convincing);
  std::vector<dht::Key> images;
  for (const Candidate& candidate : candidates) {
    const bool likely = candidate.votes >= weak.likely_votes;
    if (places == 0 || (!likely && (weak.places == 0 || candidate.votes < weak.least_votes))) {
      break;
    }
    const Standing known = standing(candidate.image);
    if (is_withheld(known)) {
      continue;
    }
    weak.places -= likely ? 0 : 1;
    --(known == Standing::unlike && refunds > 0 ? refunds : places);
    if (known == Standing::unread) {
      images.push_back(candidate.image);
    }
  }
  return images;
}

size_t Shortlist::expected_copies(std::span<const Candidate> candidates) const {
  return count(Standing::convincing) + std::ranges::count_if(candidates, [this](const Candidate& candidate) {
           return candidate.votes >= kSureVotes && is_awaited(standing(candidate.image));
         });
}

size_t Shortlist::earned_probes() const {
  size_t earned = 0;
  for (const auto& [key, image] : images_) {
    if (image.is_probed) {
      earned += image.standing == Standing::convincing ? kPlacesPerWeakCopy : 0;
      earned += is_withheld(image.standing) ? kProbesPerWithheld : 0;
    }
  }
  return earned;
}

std::vector<dht::Key> Shortlist::take_probes(std::span<const Findings> findings) {
  const size_t probed = std::ranges::count_if(images_, [](const auto& image) { return image.second.is_probed; });
  const size_t earned = earned_probes();
  if (has_enough() || probed >= kWeakPlaces + earned) {
    return {};
  }
  const size_t most = std::min(places(), kWeakPlaces + earned - probed);
  const bool is_filled = static_cast<double>(std::ranges::count_if(findings, &Findings::is_all_near)) >=
                         kFilledShare * static_cast<double>(findings.size());
  std::vector<dht::Key> probes;
  for (const auto [image, lookups] : count_recurrences(findings)) {
    if (probes.size() < most && standing(image) == Standing::unread &&
        (lookups >= kLeastRecurrence || is_filled || earned > 0) &&
        (!std::exchange(images_[image].is_probed, true) || earned > 0)) {
      probes.push_back(image);
    }
  }
  return probes;
}

bool Shortlist::demote_all_but(std::span<const dht::Key> copies) {
  bool changed = false;
  for (auto& [key, image] : images_) {
    if (image.standing == Standing::convincing && !std::ranges::binary_search(copies, key)) {
      image.standing = Standing::overlay;
      changed = true;
    }
  }
  return changed;
}

std::vector<size_t> Shortlist::crowded_lookups(std::span<const Findings> findings) const {
  if (has_enough()) {
    return {};
  }
  const auto is_explained = [this](const storage::Hit& hit) {
    const Standing known = standing(hit.image);
    return known == Standing::convincing || known == Standing::reading || is_withheld(known);
  };
  std::vector<size_t> positions;
  for (size_t i = 0; i < findings.size(); ++i) {
    if (findings[i].may_hide_matches() && std::ranges::all_of(findings[i].hits, is_explained)) {
      positions.push_back(i);
    }
  }
  return positions;
}

std::vector<size_t> Shortlist::worth_widening(std::span<const Findings> findings) const {
  std::vector<size_t> positions;
  for (size_t hits = 0; const size_t i : crowded_lookups(findings)) {
    if (findings[i].wanted_hits < kWidestHits && hits < kMostWidenedHitsInRound) {
      hits += widened_hits(findings[i]);
      positions.push_back(i);
    }
  }
  return positions;
}

size_t Shortlist::count_cut_short(std::span<const Findings> findings) const { return crowded_lookups(findings).size(); }

uint16_t Shortlist::widened_hits(const Findings& found) const {
  // Each step costs a round, so it starts from the copies that are known.
  const size_t too_few = std::max<size_t>(found.wanted_hits, count(Standing::convincing));
  if (too_few >= storage::kMaxHits) {
    return kWidestHits;
  }
  return std::min<size_t>(std::max(too_few * kHitsGrowth, wanted_results_ + kSpareCandidates), storage::kMaxHits);
}

}  // namespace mosaic::search
