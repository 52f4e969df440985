#include "search/query/shortlist.h"

#include <algorithm>
#include <utility>

#include "search/query/probes.h"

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
// For a search that reads widely and has no sure candidate, whatever votes chance gives.
constexpr size_t kWideWeakPlaces = 4;
constexpr size_t kExhaustiveWeakPlaces = 8;
// Each weak candidate that proves to be a copy earns this many more a reading.
constexpr size_t kPlacesPerWeakCopy = 8;
// Votes order candidates only roughly, and an overlay can outvote the original.
constexpr size_t kSpareCandidates = 10;
constexpr size_t kMostReadBeforeRoll = 12;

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

// A withheld image may be one of many that hide a live copy, so it earns further reads. But in a takedown most
// strangers are withheld too. So each live stranger that those reads meet takes more away.
constexpr size_t kReadsPerWithheld = 2;
constexpr size_t kWithheldPerStranger = 2;
// Whatever `k` is, it takes so many copies to tell a crowd.
constexpr size_t kLeastCopiesOfCrowd = 8;

size_t unmatched_withheld(size_t withheld, size_t strangers) {
  return withheld - std::min(withheld, kWithheldPerStranger * strangers);
}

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
  size_t withheld = 0;
  size_t strangers = 0;
  for (const Candidate& candidate : candidates) {
    const Standing known = standing(candidate.image);
    if (candidate.votes >= reach.likely_votes) {
      has_likely = has_likely || known == Standing::unreadable || known == Standing::convincing ||
                   (is_awaited(known) && candidate.votes >= kPlainCopyVotes);
    } else if (known == Standing::convincing) {
      reach.places += kPlacesPerWeakCopy;
    } else {
      withheld += is_withheld(known) ? 1 : 0;
      strangers += known == Standing::unlike ? 1 : 0;
    }
  }
  // So a long run of them takes few rounds. Each also gives its own place back.
  reach.places += (kReadsPerWithheld - 1) * unmatched_withheld(withheld, strangers);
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
  } else if (reads_widely_ && !copies_may_abound && !has_likely &&
             (candidates.empty() || candidates.front().votes < kSureVotes)) {
    reach.least_votes = kPossibleVotes;
    reach.places += kWideWeakPlaces;
  } else if (copies_may_abound || !has_likely) {
    reach.places += kWeakPlaces;
  }
  return reach;
}

size_t Shortlist::count_possible_copies() const {
  return count(Standing::convincing) + unmatched_withheld(count_withheld(), count(Standing::unlike));
}

size_t Shortlist::places() const { return wanted_results_ + kSpareCandidates + places_for_withheld(); }

size_t Shortlist::count_lacking() const {
  const size_t wanted = std::max(wanted_results_, kLeastCopiesOfCrowd);
  const size_t copies = count(Standing::convincing);
  if (copies >= wanted) {
    return 0;
  }
  // The more reads have failed, the more are tried at once.
  const size_t reads =
      wanted - copies + std::min(kWeakPlaces + count(Standing::unlike), kSpareCandidates) + places_for_withheld();
  return reads - std::min(reads, count(Standing::reading));
}

size_t Shortlist::places_for_withheld() const { return std::min(count_withheld() / 2, kMostPlacesForWithheld); }

std::vector<dht::Key> Shortlist::worth_reading(std::span<const Candidate> candidates,
                                               std::span<const Findings> findings) const {
  Reach weak = reach(candidates, findings);
  size_t places = this->places();
  // Images that proved unlike the query give their places back, but only while copies are lacking and keep turning up.
  size_t refunds = has_enough() ? 0 : count(Standing::convincing);
  // Copies that keep turning up are a crowd's, whose best the votes do not tell. Wider lookups also reorder them.
  const bool has_crowd = count(Standing::convincing) > kMaxObvious + 1;
  size_t most = has_crowd ? count_lacking() : places;
  // If those that fill the lookups prove a crowd, its roll will tell better ones.
  if (4 * std::ranges::count_if(findings, &Findings::is_all_near) >= std::ssize(findings) &&
      std::ranges::none_of(findings, &Findings::is_rolled)) {
    most = std::min(most, kMostReadBeforeRoll - std::min(kMostReadBeforeRoll, count(Standing::reading)));
  }
  std::vector<dht::Key> images;
  for (size_t rank = 0; const Candidate& candidate : candidates) {
    const bool likely = candidate.votes >= weak.likely_votes;
    if (places == 0 || (++rank > kWeakPlaces && images.size() >= most) ||
        (!likely && (weak.places == 0 || candidate.votes < weak.least_votes))) {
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

size_t Shortlist::ProbeTally::earned() const {
  return (kPlacesPerWeakCopy * copies) + (kReadsPerWithheld * unmatched_withheld(withheld, strangers));
}

// A sample lets many a stranger pass, so it takes several withheld images.
bool Shortlist::ProbeTally::have_paid() const { return copies > 0 || withheld >= kLeastCopiesOfCrowd; }

Shortlist::ProbeTally Shortlist::tally_probes() const {
  ProbeTally tally;
  for (const auto& [key, image] : images_) {
    if (image.is_probed) {
      ++tally.all;
      tally.copies += image.standing == Standing::convincing ? 1 : 0;
      tally.withheld += is_withheld(image.standing) ? 1 : 0;
      tally.strangers += image.is_probed_whole && image.standing == Standing::unlike ? 1 : 0;
    }
  }
  return tally;
}

bool Shortlist::has_probes_left() const { return tally_probes().all < kWeakPlaces; }

std::vector<dht::Key> Shortlist::take_probes(std::span<const Findings> findings, bool is_last_resort) {
  const ProbeTally tally = tally_probes();
  const size_t earned = tally.earned();
  if ((has_enough() && earned == 0) || tally.all >= kWeakPlaces + earned) {
    return {};
  }
  const size_t most = std::min(earned > 0 ? count_lacking() : kWeakPlaces, kWeakPlaces + earned - tally.all);
  const auto is_unread = [this](dht::Key image) { return standing(image) == Standing::unread; };
  const auto has_paid = [this](dht::Key key) {
    const auto image = images_.find(key);
    return image != images_.end() && image->second.is_probed && may_be_copy(image->second.standing);
  };
  std::vector<dht::Key> probes;
  for (const dht::Key key : earned > 0 ? further_suspects(findings, is_unread, has_paid)
                                       : first_suspects(findings, is_unread, is_last_resort)) {
    if (probes.size() == most) {
      break;
    }
    // One that a sample has dismissed is read whole once the probes have paid.
    if (Image& image = images_[key]; tally.have_paid() ? !image.is_probed_whole : !image.is_probed) {
      image.is_probed = true;
      image.is_probed_whole = tally.have_paid();
      probes.push_back(key);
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
    return may_be_copy(known) || known == Standing::reading;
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
  // Each step costs a round, so it starts from the images that are known to crowd it.
  const size_t too_few = std::max<size_t>(found.wanted_hits, count(Standing::convincing) + count(Standing::overlay));
  if (too_few >= storage::kMaxHits) {
    return kWidestHits;
  }
  return std::min<size_t>(std::max(too_few * kHitsGrowth, wanted_results_ + kSpareCandidates), storage::kMaxHits);
}

}  // namespace mosaic::search
