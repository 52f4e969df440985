#include "search/query/crowd.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <iterator>
#include <ranges>

namespace mosaic::search {
namespace {

// With fewer, a lookup may be filled by a common texture, which has no end.
constexpr size_t kLeastCopiesInLookup = 2;
// Other pictures with the query's frame or form fill most lookups. A copy shows in the rest, unless hardly any is left.
constexpr double kLeastShareOfOthers = 0.9;
// A copy that is worth finding is in several of so many lookups.
constexpr size_t kFollowedLookups = 40;
// Bounds the answers that are under way at once, at 19 KB a picture.
constexpr size_t kMostReadsInRound = 400;

bool is_share(size_t part, size_t whole, double least) {
  return static_cast<double>(part) >= least * static_cast<double>(whole);
}

// Those of the `filled` lookups that lie on a part which many copies share.
std::vector<size_t> on_copied_part(std::vector<size_t> filled, std::span<const Findings> findings,
                                   const Shortlist& shortlist) {
  const auto copies_in = [&](size_t i) -> size_t {
    return std::ranges::count_if(findings[i].hits | std::views::take(kFirstHits), [&](const storage::Hit& hit) {
      const Standing known = shortlist.standing(hit.image);
      return known == Standing::convincing || is_withheld(known);
    });
  };
  const size_t surely_on_it =
      std::ranges::count_if(filled, [&](size_t i) { return copies_in(i) >= kLeastCopiesInLookup; });
  std::erase_if(filled, [&](size_t i) { return surely_on_it < kLeastRecurrence || copies_in(i) == 0; });
  return filled;
}

}  // namespace

Crowd Crowd::in(std::span<const Findings> findings, const Shortlist& shortlist, bool wants_small_parts) {
  const size_t possible_copies = shortlist.count(Standing::convincing) + shortlist.count_withheld();
  if (possible_copies + shortlist.count(Standing::overlay) + shortlist.count(Standing::unlike) < kFirstHits) {
    return {};
  }
  const std::vector<dht::Key> members = recurring_matches(findings);
  const boost::unordered_flat_set<dht::Key, std::hash<dht::Key>> member_set(members.begin(), members.end());
  const auto fills = [&](const Findings& found, size_t hits) {
    if (found.hits.size() < hits) {
      return false;
    }
    const storage::Hit& last = found.hits[hits - 1];
    // Thousands of copies do not recur in short answers, but are all near.
    return found.closeness(last) > 0 || last.distance < found.limit_of_near() ||
           (found.may_match(last) && member_set.contains(last.image));
  };

  std::vector<size_t> filled;
  for (size_t i = 0; i < findings.size(); ++i) {
    if (fills(findings[i], kFirstHits)) {
      filled.push_back(i);
    }
  }
  const auto ends_in_member = [&](size_t i) { return member_set.contains(findings[i].hits[kFirstHits - 1].image); };
  if (possible_copies >= kFirstHits
          ? !is_share(filled.size(), findings.size(), kLeastFilledShare)
          : !is_share(std::ranges::count_if(filled, ends_in_member), findings.size(), kLeastShareOfOthers)) {
    filled = wants_small_parts ? on_copied_part(std::move(filled), findings, shortlist) : std::vector<size_t>();
  }
  if (filled.empty()) {
    return {};
  }
  const size_t followed = std::min(filled.size(), kFollowedLookups);
  filled.resize(followed);
  std::erase_if(filled, [&](size_t i) { return !fills(findings[i], findings[i].wanted_hits); });

  Crowd crowd{.is_cut_short = members.size() > Shortlist::kWidestHits};
  if (is_share(filled.size(), followed, kLeastFilledShare)) {
    crowd.is_cut_short = true;
    std::ranges::copy_if(filled, std::back_inserter(crowd.to_widen),
                         [&](size_t i) { return findings[i].wanted_hits < Shortlist::kWidestHits; });
  }
  if (crowd.to_widen.empty()) {
    // An answer that stays partial is worth only the likeliest.
    for (const dht::Key image : members | std::views::take(crowd.is_cut_short ? shortlist.places() : members.size())) {
      if (shortlist.standing(image) == Standing::unread && crowd.to_read.size() < kMostReadsInRound) {
        crowd.to_read.push_back(image);
      }
    }
  }
  return crowd;
}

}  // namespace mosaic::search
