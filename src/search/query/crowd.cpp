#include "search/query/crowd.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>
#include <functional>
#include <iterator>
#include <ranges>
#include <tuple>

#include "search/query/census.h"

namespace mosaic::search {
namespace {

// An image that hides in a smaller share of the lookups shows in the others, or has only a small part of the query.
constexpr double kLeastFilledShare = 0.25;
// Images that fill this share of the lookups are copies of the picture, and not of something in it.
constexpr double kLeastShareOfPicture = 0.5;
// Other pictures with the query's frame or form fill most lookups. A copy shows in the rest, unless hardly any is left.
constexpr double kLeastShareOfOthers = 0.9;
// A copy that is worth finding is in several of so many lookups.
constexpr size_t kFollowedLookups = 40;
// Bounds the answers that are under way at once, at 19 KB a picture.
constexpr size_t kMostReadsInRound = 400;
// A promise is too rough to tell smaller leads, which are about 0.02 of a score.
constexpr float kLeastLeadOfPromise = 1.25F;
constexpr float kSizeStepsInOctave = 16;

bool is_share(size_t part, size_t whole, double least) {
  return static_cast<double>(part) >= least * static_cast<double>(whole);
}

// What an image's hits in a crowd's lookups say of its score. Votes have favoured the nearest images already. One can
// also score more by having more of the shared part, or less else.
class Showing {
 public:
  void add(const storage::Hit& hit, const storage::Hit& usual) {
    ++lookups_;
    last_ordinal_ = std::max<float>(last_ordinal_, hit.ordinal);
    size_steps_ += static_cast<float>(hit.keypoint.log_size - usual.keypoint.log_size);
  }
  bool recurs() const { return lookups_ > 1; }
  // An ordinal is a place among an image's descriptors, so the greatest of many tells how many it has.
  float of_bare() const { return lookups_ / std::sqrt((last_ordinal_ + 1) * (1 + (2 / lookups_))); }
  // The less else a picture shows, the larger are the part's keypoints in it.
  float of_picture() const { return lookups_ * std::exp2(size_steps_ / (lookups_ + 1) / kSizeStepsInOctave); }

 private:
  float lookups_ = 0;
  float last_ordinal_ = 0;
  float size_steps_ = 0;
};

class Follower {
 public:
  Follower(std::span<const Findings> findings, const Shortlist& shortlist, const Census& census,
           std::vector<size_t> filled)
      : findings_(findings), shortlist_(shortlist), census_(census), followed_(std::move(filled)) {
    // Each verdict can show further lookups to be filled, which is no reason to begin anew.
    std::ranges::sort(followed_, {},
                      [&](size_t i) { return std::tuple(-findings[i].wanted_hits, !census.is_sure(i), i); });
    followed_.resize(std::min(followed_.size(), kFollowedLookups));
  }

  // Widens lookups up to `most_hits`, and then reads every member, or only the promising ones.
  Crowd next(size_t most_hits, bool reads_all) const {
    Crowd crowd{.is_cut_short = census_.members().size() > Shortlist::kWidestHits};
    if (const auto open = census_.unfinished(followed_); may_hide_a_copy(open)) {
      crowd.is_cut_short = true;
      std::ranges::copy_if(open, std::back_inserter(crowd.to_widen),
                           [&](size_t i) { return findings_[i].wanted_hits < most_hits; });
    }
    if (crowd.to_widen.empty()) {
      const std::vector<dht::Key> images = reads_all ? census_.members() : promising();
      // An answer that stays partial is worth only the likeliest.
      for (const dht::Key image : images | std::views::take(crowd.is_cut_short ? shortlist_.places() : images.size())) {
        if (shortlist_.standing(image) == Standing::unread && crowd.to_read.size() < kMostReadsInRound) {
          crowd.to_read.push_back(image);
        }
      }
    }
    return crowd;
  }

 private:
  // Lookups that only look like the crowd's may be full of strangers, and must not outvote the others.
  bool may_hide_a_copy(std::span<const size_t> open) const {
    const auto count_sure = [this](std::span<const size_t> positions) -> size_t {
      return std::ranges::count_if(positions, [this](size_t i) { return census_.is_sure(i); });
    };
    return is_share(open.size(), followed_.size(), kLeastFilledShare) ||
           (count_sure(open) >= kLeastRecurrence &&
            is_share(count_sure(open), count_sure(followed_), kLeastFilledShare));
  }

  // Best first, without the withheld.
  std::vector<std::pair<float, dht::Key>> ranking() const {
    boost::unordered_flat_map<dht::Key, Showing, std::hash<dht::Key>> promises;
    for (const size_t i : followed_) {
      for (const storage::Hit& hit : findings_[i].hits) {
        if (census_.may_match(findings_[i], hit)) {
          promises[hit.image].add(hit, findings_[i].hits.front());
        }
      }
    }
    std::vector<std::pair<float, dht::Key>> ranking;
    for (const auto& [image, promise] : promises) {
      if (promise.recurs() && !is_withheld(shortlist_.standing(image))) {
        ranking.emplace_back(census_.is_bare() ? promise.of_bare() : promise.of_picture(), image);
      }
    }
    std::ranges::sort(ranking, std::greater());
    return ranking;
  }

  // Those that promise clearly more than the last result does, best first.
  std::vector<dht::Key> promising() const {
    const std::vector<std::pair<float, dht::Key>> all = ranking();
    float bar = 0;
    for (size_t results = 0; const auto& [promise, image] : all) {
      const Standing known = shortlist_.standing(image);
      if ((known == Standing::convincing || known == Standing::overlay) && results++ < shortlist_.wanted_results()) {
        bar = kLeastLeadOfPromise * promise;
      }
    }
    std::vector<dht::Key> images;
    for (const auto& [promise, image] : all | std::views::take(shortlist_.wanted_results() + kFirstHits)) {
      if (promise > bar) {
        images.push_back(image);
      }
    }
    return images;
  }

  std::span<const Findings> findings_;
  const Shortlist& shortlist_;
  const Census& census_;
  std::vector<size_t> followed_;
};

}  // namespace

Crowd Crowd::in(std::span<const Findings> findings, const Shortlist& shortlist, const Verdicts& verdicts) {
  const size_t copies = shortlist.count(Standing::convincing);
  const size_t overlays = shortlist.count(Standing::overlay);
  const size_t possible_copies = shortlist.count_possible_copies();
  if (copies + shortlist.count_withheld() + overlays + shortlist.count(Standing::unlike) < kFirstHits) {
    return {};
  }
  const Census census(findings, shortlist, Standing::convincing, verdicts.count_sharers());
  const auto follow = [&](std::vector<size_t> filled) {
    // Hits say little of a score by geometry. Nor do they tell the best of a picture's many good copies.
    const bool reads_all = !census.is_bare() || is_share(filled.size(), findings.size(), kLeastShareOfPicture);
    return Follower(findings, shortlist, census, std::move(filled)).next(Shortlist::kWidestHits, reads_all);
  };
  if (auto filled = census.filled();
      possible_copies >= kFirstHits && is_share(filled.size(), findings.size(), kLeastFilledShare)) {
    return follow(std::move(filled));
  }
  if (auto filled = census.filled_by_members(); is_share(filled.size(), findings.size(), kLeastShareOfOthers)) {
    return follow(std::move(filled));
  }

  const size_t above_any_part = verdicts.count_above_any_part(kLeastFilledShare);
  if ((copies >= kFirstHits || (shortlist.has_enough() && possible_copies >= kFirstHits)) &&
      above_any_part < shortlist.wanted_results() && !census.surely_filled().empty()) {
    return follow(census.is_bare() ? census.filled() : census.surely_filled());
  }
  // Other pictures with the query's logo may hide a copy of the logo itself. That matters only if the picture has no
  // copy, and is not worth a partial answer to every search with a watermark or a caption.
  if (overlays >= kFirstHits && (census.is_bare() ? above_any_part : copies) == 0) {
    const Census of_logo(findings, shortlist, Standing::overlay, verdicts.count_sharers());
    Crowd crowd = Follower(findings, shortlist, of_logo, of_logo.surely_filled()).next(storage::kMaxHits, false);
    crowd.is_cut_short = false;
    return crowd;
  }
  return {};
}

}  // namespace mosaic::search
