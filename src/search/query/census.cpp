#include "search/query/census.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <ranges>
#include <utility>

namespace mosaic::search {
namespace {

// With fewer, a lookup may be filled by a common texture, which has no end.
constexpr size_t kLeastKnownInLookup = 2;
// A known image is also among the hits of other lookups, by chance. Bare verdicts tell which descriptors are the
// crowd's: those that so many images match, and at least this share of the most that any has.
constexpr size_t kLeastSharers = 3;
constexpr size_t kLeastSharersPercent = 12;
// Once so many strays have been met again, the members of their crowd recur too, and those tell its end.
constexpr size_t kLeastMetAgainPercent = 75;
// A few strays can be met by luck while most members do not recur yet. But one of so many hits does.
constexpr size_t kTellingLastHits = 8;

}  // namespace

Census::Census(std::span<const Findings> findings, const Shortlist& shortlist, Standing kind,
               std::vector<uint16_t> sharers)
    : findings_(findings), shortlist_(shortlist), kind_(kind), sharers_(std::move(sharers)) {
  if (const size_t most = std::ranges::max(sharers_); most >= kLeastSharers) {
    least_sharers_ = std::max(kLeastSharers, most * kLeastSharersPercent / 100);
  }
  find_strays();
  find_members();
  surely_filled_ = lookups_where([this](size_t i, const storage::Hit&) { return is_surely_filled(findings_[i]); });
  if (surely_filled_.size() < kLeastRecurrence) {
    surely_filled_.clear();
    strays_.clear();
    return;
  }
  std::vector<uint16_t> ends(surely_filled_.size());
  std::ranges::transform(surely_filled_, ends.begin(),
                         [&](size_t i) { return findings[i].first_hits().back().distance; });
  usual_end_ = median_of(std::move(ends));
  if (!strays_.empty()) {
    find_members();
  }
}

std::vector<size_t> Census::filled() const {
  // Withheld images have had no verdict, so they speak only for the lookups that they are in.
  const bool is_proven = !surely_filled_.empty() && shortlist_.count(kind_) >= kFirstHits;
  return lookups_where([&](size_t i, const storage::Hit& last) {
    const bool looks_alike =
        is_proven && may_be_shared(findings_[i]) && (is_bare() || is_about_as_near(last.distance, usual_end_));
    return is_sure(i) || (looks_alike && may_be_in_crowd(findings_[i], last));
  });
}

std::vector<size_t> Census::filled_by_members() const {
  return lookups_where([this](size_t i, const storage::Hit& last) {
    return member_set_.contains(last.image) && is_in_crowd(findings_[i], last);
  });
}

std::vector<size_t> Census::unfinished(std::vector<size_t> followed) const {
  const bool lacks_strays = 100 * count_strays_met_again() < kLeastMetAgainPercent * strays_.size();
  std::erase_if(followed, [&](size_t i) {
    const Findings& found = findings_[i];
    const auto last_hits = found.hits | std::views::reverse | std::views::take(strays_.empty() ? 1 : kTellingLastHits);
    const auto belongs = [&](const storage::Hit& hit) { return is_in_crowd(found, hit); };
    return !found.may_hide_matches() || !(lacks_strays || std::ranges::any_of(last_hits, belongs));
  });
  return followed;
}

bool Census::may_match(const Findings& found, const storage::Hit& hit) const {
  return found.may_match(hit) || is_as_near_as_strays(hit);
}

bool Census::is_as_near_as_strays(const storage::Hit& hit) const {
  return !strays_.empty() && is_about_as_near(hit.distance, usual_end_);
}

bool Census::is_in_crowd(const Findings& found, const storage::Hit& hit) const {
  return found.closeness(hit) > 0 || hit.distance < found.limit_of_near() ||
         (may_match(found, hit) && member_set_.contains(hit.image));
}

bool Census::is_surely_filled(const Findings& found) const {
  const std::span<const storage::Hit> first = found.first_hits();
  const bool is_filled = is_in_crowd(found, first.back());
  size_t known = 0;
  for (const storage::Hit& hit : first) {
    if (strays_.contains(hit.image) && may_be_shared(found) &&
        (is_filled || is_about_as_near(first.back().distance, hit.distance))) {
      return true;
    }
    const Standing standing = shortlist_.standing(hit.image);
    known += (standing == kind_ && may_be_shared(found)) || is_withheld(standing) ? 1 : 0;
  }
  return is_filled && known >= kLeastKnownInLookup;
}

std::vector<size_t> Census::lookups_where(const std::function<bool(size_t, const storage::Hit&)>& counts) const {
  std::vector<size_t> positions;
  for (size_t i = 0; i < findings_.size(); ++i) {
    if (const auto first = findings_[i].first_hits(); first.size() == kFirstHits && counts(i, first.back())) {
      positions.push_back(i);
    }
  }
  return positions;
}

void Census::find_strays() {
  boost::unordered_flat_map<dht::Key, size_t, std::hash<dht::Key>> lookups;
  for (const Findings& found : findings_) {
    const std::span<const storage::Hit> first = found.first_hits();
    for (const storage::Hit& hit : first) {
      if (shortlist_.standing(hit.image) != kind_) {
        continue;
      }
      ++lookups[hit.image];
      // A heavy edit is in few lookups too, but it stands out there.
      if (first.size() == kFirstHits && may_be_shared(found) &&
          (is_about_as_near(first.back().distance, hit.distance) || found.closeness(first.back()) > 0)) {
        strays_.insert(hit.image);
      }
    }
  }
  erase_if(strays_, [&](dht::Key image) { return lookups[image] >= kLeastRecurrence; });
  if (strays_.size() < kFirstHits) {
    strays_.clear();
  }
}

void Census::find_members() {
  members_.clear();
  for (const auto [image, lookups] : count_recurrences(findings_, std::bind_front(&Census::may_match, this))) {
    if (lookups >= kLeastRecurrence) {
      members_.push_back(image);
    }
  }
  member_set_ = Images(members_.begin(), members_.end());
}

size_t Census::count_strays_met_again() const {
  Images met;
  for (const Findings& found : findings_) {
    for (const storage::Hit& hit : found.hits) {
      if (strays_.contains(hit.image) && std::ranges::count(found.first_hits(), hit.image, &storage::Hit::image) == 0) {
        met.insert(hit.image);
      }
    }
  }
  return met.size();
}

}  // namespace mosaic::search
