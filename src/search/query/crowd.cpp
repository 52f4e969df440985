#include "search/query/crowd.h"

#include <algorithm>
#include <bit>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <cmath>
#include <functional>
#include <iterator>
#include <ranges>

namespace mosaic::search {
namespace {

// An image that hides in a smaller share of the lookups shows in the others, or has only a small part of the query.
constexpr double kLeastFilledShare = 0.25;
// Images that fill this share of the lookups are copies of the picture, and not of something in it.
constexpr double kLeastShareOfPicture = 0.5;
// Other pictures with the query's frame or form fill most lookups. A copy shows in the rest, unless hardly any is left.
constexpr double kLeastShareOfOthers = 0.9;
// Strangers seldom pack a fortieth of the lookups, and thousands of edits seldom under a twentieth.
constexpr double kLeastPackedShare = 0.04;
// One faint copy is pushed out of some of its lookups by strangers too.
constexpr size_t kLeastWitnesses = 2;
// Fewer may have a descriptor in common by chance.
constexpr size_t kLeastSharers = 3;
constexpr size_t kLeastWithheldHits = 2;

// A copy that is worth finding is in several of so many rolls.
constexpr size_t kRolledLookups = 24;
// Of nine in ten true matches between photographs.
constexpr uint16_t kLeastLimit = 300;
// Up to this length, names cost less than a round that asks for them.
constexpr uint16_t kMostNamed = 384;
// Other pictures with the query's logo are not worth more, nor a partial answer to every search with a watermark.
constexpr uint16_t kLongestRollOfLogo = 4096;
// Names are cheap, and spare ones save a round where some images prove withheld or unlike.
constexpr size_t kLeastNamed = 96;
// The best of a longer roll are finalists, which further lookups tell apart.
constexpr size_t kLongestRankedAtOnce = 1024;
constexpr size_t kFinalists = 1024;
constexpr size_t kLookupsForEachDoubling = 4;
constexpr size_t kFewRolls = 8;
// More than a search reads.
constexpr size_t kMostRanked = 3 * Shortlist::kWidestHits;

// A search compares twice as many of a picture's crowd as it returns, or twice this many, and some besides.
constexpr size_t kLeastContenders = 10;
constexpr size_t kComparedBesides = 8;
// Of the reads in a round, over those that have failed.
constexpr size_t kMostGrowth = 8;
constexpr float kFaintShareOfPromise = 0.2F;
constexpr ptrdiff_t kFirstCredit = 4;
constexpr ptrdiff_t kCreditOfFaintCopy = 4;
// Bounds the answers that are under way at once, at 19 KB a picture.
constexpr size_t kMostBodiesInRound = 400;
// A promise is too rough to tell smaller leads, which are about 0.02 of a score.
constexpr float kLeastLeadOfPromise = 1.25F;
// A lookup counts against an image if other pictures have it over twice as often as the crowd at large does.
constexpr float kOverlayOverCrowd = 2;
constexpr float kWeightOfOverlay = 4;
constexpr size_t kLeastOthers = 2;

bool is_share(size_t part, size_t whole, double least) {
  return static_cast<double>(part) >= least * static_cast<double>(whole);
}

// Lookups come likeliest first, and an even choice favours no part of the query.
std::vector<size_t> evenly_from(std::span<const size_t> all, size_t count) {
  std::vector<size_t> chosen(std::min(count, all.size()));
  for (size_t i = 0; i < chosen.size(); ++i) {
    chosen[i] = all[i * all.size() / chosen.size()];
  }
  return chosen;
}

}  // namespace

void Crowd::note(const Verdicts::Compared& compared) {
  const Standing standing = verdicts_.standing_of(compared);
  if (standing == Standing::unlike) {
    return;
  }
  muster_.add_name(compared.record.id.key);
  const std::vector<vision::Likeness> pairs = compared.pairs();
  for (const vision::Likeness& pair : pairs) {
    sharers_.resize(std::max<size_t>(sharers_.size(), pair.query + 1));
    Sharers& sharers = sharers_[pair.query];
    ++sharers.all;
    sharers.others += standing == Standing::overlay ? 1 : 0;
    sharers.sum_of_distances += pair.distance;
  }
  sharers_noted_ += pairs.empty() ? 0 : 1;
  by_geometry_ += compared.geometry ? 1 : 0;
}

const Crowd::Sharers& Crowd::sharers_of(const Findings& found) const {
  static constexpr Sharers kNone;
  return found.descriptor < sharers_.size() ? sharers_[found.descriptor] : kNone;
}

uint16_t Crowd::usual_distance(const Findings& found) const {
  const Sharers& sharers = sharers_of(found);
  return sharers.all == 0 ? 0 : sharers.sum_of_distances / sharers.all;
}

bool Crowd::has_copies() const {
  const size_t copies = shortlist_.count_possible_copies();
  return copies >= kLeastWitnesses && copies >= std::min<size_t>(kFirstHits, 2 * shortlist_.count(Standing::overlay));
}

bool Crowd::fills_all() const { return is_share(filled_, findings_.size(), kLeastShareOfOthers); }

bool Crowd::is_of_the_picture() const {
  // Promises are too rough to go by leads where rolls lack names, or where the leaders may be withheld.
  const bool is_rough = muster_.longest() > kMostNamed || shortlist_.count_withheld() >= kFirstHits;
  return has_overlay_ || fills_all() ||
         (has_copies() && (is_by_geometry() || is_rough || is_share(filled_, findings_.size(), kLeastShareOfPicture)));
}

bool Crowd::may_fill_results() const {
  const bool is_of_overlay =
      most_compared_ == 0 && shortlist_.count(Standing::overlay) > shortlist_.count_possible_copies();
  return !shortlist_.has_enough() && (fills_all() || has_overlay_ || (has_copies() && !is_of_overlay));
}

bool Crowd::is_cut_short() const {
  const size_t full = std::ranges::count_if(called_, &Called::is_full);
  return has_given_up_ || (full > 0 && is_share(full, rolled_, kLeastFilledShare) && (has_copies() || fills_all()));
}

Crowd::Step Crowd::next() {
  if (count_compared() + shortlist_.count_withheld() < kLeastWitnesses || has_given_up_) {
    return {};
  }
  const std::vector<size_t> open = uncalled();
  filled_ = std::max(filled_, rolled_ + open.size());
  if (!is_share(filled_, findings_.size(), kLeastFilledShare) &&
      verdicts_.count_above_any_part(kLeastFilledShare) >= shortlist_.wanted_results()) {
    return {};
  }
  // Each verdict can show a further lookup to be filled, which is no reason to begin anew. Another part's crowd is.
  if (rolled_ < kRolledLookups && open.size() >= std::max(kLeastRecurrence, rolled_ / 2)) {
    return call_all(evenly_from(open, kRolledLookups));
  }
  Step step = rolled_ > 0 ? read_best() : Step();
  // A crop may have too few of those lookups.
  if (step.calls.empty() && step.to_read.empty() && !has_given_up_ && rolled_ > 0 && may_fill_results()) {
    return call_all(open);
  }
  return step;
}

Crowd::Step Crowd::look_behind(const Kin& kin) {
  std::vector<size_t> positions;
  for (size_t i = 0; i < findings_.size(); ++i) {
    const std::optional<uint16_t> distance = kin.distance_at(findings_[i].descriptor);
    if (distance && findings_[i].may_hide_matches() && is_about_as_near(findings_[i].hits.back().distance, *distance)) {
      positions.push_back(i);
    }
  }
  if (rolled_ > 0 || positions.size() < kLeastRecurrence || !kin.are_copies_of_each_other()) {
    return {};
  }
  return call_all(evenly_from(positions, kRolledLookups));
}

std::vector<size_t> Crowd::uncalled() const {
  // A takedown removes strangers too, so a few withheld images prove nothing.
  const bool is_proven = shortlist_.count_possible_copies() >= kFirstHits;
  // The first few of a crowd may all prove unlike the query, if both are edits, so this takes no verdict.
  const size_t packed = std::ranges::count_if(findings_, &Findings::is_packed);
  const bool is_plain = is_share(packed, findings_.size(), kLeastPackedShare);
  const auto is_filled = [&](const Findings& found) {
    const storage::Hit& last = found.hits.back();
    const bool ends_near = last.distance < found.limit_of_near() || found.closeness(last) > 0;
    const size_t withheld = std::ranges::count_if(
        found.hits, [this](const storage::Hit& hit) { return is_withheld(shortlist_.standing(hit.image)); });
    if ((is_plain && found.crowding() > 0) ||
        (is_proven && withheld >= kLeastWithheldHits && (ends_near || found.may_be_swamped()))) {
      return true;
    }
    // Too few are known to fill it themselves, but others push them out.
    if (sharers_noted_ < kFirstHits) {
      return last.distance < usual_distance(found);
    }
    return sharers_of(found).all >= kLeastSharers &&
           (ends_near || is_about_as_near(last.distance, usual_distance(found)));
  };
  std::vector<size_t> positions;
  for (size_t i = 0; i < findings_.size(); ++i) {
    if (!findings_[i].is_rolled && findings_[i].may_hide_matches() && is_filled(findings_[i])) {
      positions.push_back(i);
    }
  }
  const bool is_telling = rolled_ > 0 || is_plain || is_proven || sharers_noted_ >= kFirstHits ||
                          is_share(positions.size(), findings_.size(),
                                   sharers_noted_ < kLeastWitnesses ? kLeastShareOfPicture : kLeastFilledShare);
  return is_telling ? positions : std::vector<size_t>();
}

Crowd::Step Crowd::call_all(std::span<const size_t> positions) {
  const bool may_be_copies = has_copies() || is_share(filled_, findings_.size(), kLeastShareOfPicture);
  longest_roll_ = std::max(longest_roll_, may_be_copies ? storage::kLongestRoll : kLongestRollOfLogo);
  // Behind the withheld, every member may have to be read.
  const bool wants_all = rolled_ == 0 && shortlist_.count_withheld() >= kFirstHits;
  Step step;
  for (const size_t position : positions) {
    findings_[position].is_rolled = true;
    ++rolled_;
    step.calls.push_back(
        call(position, Purpose::all, {.most_named = wants_all ? uint16_t{Shortlist::kWidestHits} : kMostNamed}));
  }
  return step;
}

Crowd::Step Crowd::call_finalists(std::span<const Muster::Ranked> ranking, size_t wanted) {
  // Among more images, more lead by luck.
  const bool is_first = std::ranges::count(called_, Purpose::all, &Called::purpose) == std::ssize(called_);
  const size_t doublings = is_first ? std::bit_width(muster_.longest() / kLongestRankedAtOnce) : 0;
  const size_t count = std::max(wanted, doublings > 0 ? kFinalists : kLeastNamed);
  storage::RollCall roll{.most_named = storage::kLongestNamedRoll};
  for (const dht::Key image : best_unread(ranking, count)) {
    roll.among.push_back(storage::initials_of(image));
  }
  std::ranges::sort(roll.among);
  roll.among.erase(std::ranges::unique(roll.among).begin(), roll.among.end());

  std::vector<size_t> further = uncalled();
  std::erase_if(further, [this](size_t i) { return sharers_of(findings_[i]).others >= kLeastOthers; });
  further = evenly_from(further, kLookupsForEachDoubling * doublings);
  Step step;
  for (const size_t position : further) {
    step.calls.push_back(call(position, Purpose::finalists, roll));
  }
  // A finalist that is in none of those is not among the best, and is named later if need be.
  if (!step.calls.empty()) {
    return step;
  }
  for (const size_t earlier : muster_.give_up_on_nameless(roll.among)) {
    step.calls.push_back(call(called_[earlier].position, Purpose::names, roll));
  }
  return step;
}

Crowd::Call Crowd::call(size_t position, Purpose purpose, storage::RollCall roll) {
  const Findings& found = findings_[position];
  const uint16_t usual = std::max(usual_distance(found), found.hits.back().distance);
  roll.limit = std::clamp(std::max(farthest_beside(usual), found.limit_of_near()), kLeastLimit, storage::kWidestRoll);
  roll.most = longest_roll_;
  roll.by_keypoints = is_by_geometry();
  called_.push_back({.position = position, .purpose = purpose});
  return {.number = called_.size() - 1, .position = position, .roll = std::move(roll)};
}

void Crowd::add(size_t call, const storage::Roll& roll) {
  Called& called = called_[call];
  if (called.purpose == Purpose::names) {
    for (const storage::Member& member : roll.members) {
      muster_.add_name(member.image);
    }
    return;
  }
  called.is_full = called.is_full || (called.purpose == Purpose::all && roll.is_full);
  muster_.add(call, roll.members);
}

std::vector<float> Crowd::weights() const {
  std::vector<float> weights(called_.size(), 1);
  const size_t longest = std::max<size_t>(muster_.longest(), 1);
  for (size_t call = 0; call < called_.size(); ++call) {
    const size_t others = sharers_of(findings_[called_[call].position]).others;
    if (called_[call].purpose == Purpose::all && others >= kLeastOthers) {
      const float of_others = static_cast<float>(others) / static_cast<float>(sharers_noted_);
      const float of_crowd = static_cast<float>(muster_.length(call)) / static_cast<float>(longest);
      weights[call] -= kWeightOfOverlay * std::max(of_others - (kOverlayOverCrowd * of_crowd), 0.0F);
    }
  }
  return weights;
}

std::vector<Muster::Ranked> Crowd::rank(Muster::Measure measure, std::span<const float> weights) const {
  std::vector<Muster::Ranked> ranking =
      muster_.rank(measure, weights, rolled_ < kFewRolls ? kLeastRecurrence - 1 : kLeastRecurrence);
  const auto is_better = [](const Muster::Ranked& a, const Muster::Ranked& b) {
    return a.promise == b.promise ? a.image < b.image : a.promise > b.promise;
  };
  if (ranking.size() > kMostRanked) {
    std::ranges::nth_element(ranking, ranking.begin() + kMostRanked, is_better);
    ranking.resize(kMostRanked);
  }
  boost::sort::pdqsort(ranking.begin(), ranking.end(), is_better);
  return ranking;
}

Crowd::Step Crowd::read_best() {
  std::vector<float> weights = this->weights();
  has_overlay_ = has_overlay_ || std::ranges::any_of(weights, [](float weight) { return weight < 0; });
  const bool is_picture = is_of_the_picture();
  // A short roll may have been cut by a word's border, and then the best are missing from it too.
  for (size_t call = 0; is_picture && call < called_.size(); ++call) {
    const size_t whole = called_[call].purpose == Purpose::all ? muster_.longest() : kFinalists;
    weights[call] *= std::sqrt(static_cast<float>(muster_.length(call)) / static_cast<float>(whole + 1));
  }
  // Where whole pictures are no copies, a crop may lack what sets them apart.
  const bool are_whole_ones_good =
      is_picture && shortlist_.count(Standing::overlay) <= shortlist_.count_possible_copies();
  const Muster::Measure by_geometry = are_whole_ones_good ? Muster::Measure::picture : Muster::Measure::part;
  const std::vector<Muster::Ranked> ranking = rank(is_by_geometry() ? by_geometry : Muster::Measure::bare, weights);

  const size_t wanted = count_wanted(is_picture);
  std::vector<dht::Key> images = best_unread(ranking, is_picture ? wanted : std::max(wanted, count_leaders(ranking)));
  const size_t in_vain = shortlist_.count_withheld() + count_compared() - shortlist_.count(Standing::convincing);
  has_given_up_ = !images.empty() && in_vain >= Shortlist::kWidestHits;
  images.resize(std::min(images.size(), Shortlist::kWidestHits - std::min(in_vain, Shortlist::kWidestHits)));
  if (!std::ranges::all_of(images, storage::is_named)) {
    return call_finalists(ranking, images.size());
  }
  return {.to_read = std::move(images)};
}

size_t Crowd::count_compared() const {
  return shortlist_.count(Standing::convincing) + shortlist_.count(Standing::overlay) +
         shortlist_.count(Standing::unlike);
}

size_t Crowd::count_wanted(bool is_picture) {
  const size_t compared = count_compared();
  const size_t copies = shortlist_.count(Standing::convincing);
  // One is usually the query's own record.
  const size_t withheld = std::max<size_t>(shortlist_.count_withheld(), 1) - 1;
  const size_t contenders = std::max(shortlist_.wanted_results(), kLeastContenders);
  if (is_picture && most_compared_ == 0) {
    most_compared_ = shortlist_.is_exhaustive() ? Shortlist::kWidestHits
                                                : std::max((2 * contenders) + kComparedBesides, compared + contenders);
  }
  // So many should give the rest, at the rate so far.
  const auto at_the_rate = [](size_t lacking, size_t good, size_t bad) {
    return lacking + std::min(lacking * bad / (good + 1), kMostGrowth * bad);
  };
  const size_t to_fill =
      may_fill_results() ? at_the_rate(shortlist_.wanted_results() - copies, copies, compared - copies) : 0;
  const size_t bodies = std::max(to_fill, most_compared_ - std::min(most_compared_, compared));
  return at_the_rate(std::min(bodies, kMostBodiesInRound), compared, withheld);
}

size_t Crowd::count_leaders(std::span<const Muster::Ranked> ranking) const {
  float bar = 0;
  for (size_t results = 0; const auto& [promise, image] : ranking) {
    const Standing known = shortlist_.standing(image);
    if ((known == Standing::convincing || known == Standing::overlay) && results++ < shortlist_.wanted_results()) {
      bar = kLeastLeadOfPromise * promise;
    }
  }
  const auto leads = [&](const Muster::Ranked& ranked) {
    return ranked.promise > bar && shortlist_.standing(ranked.image) == Standing::unread;
  };
  return std::ranges::count_if(ranking | std::views::take(shortlist_.wanted_results() + kFirstHits), leads);
}

std::vector<dht::Key> Crowd::best_unread(std::span<const Muster::Ranked> ranking, size_t count) const {
  std::vector<dht::Key> images;
  // Strangers recur too, on common textures. So faint members are read only for as long as that pays.
  ptrdiff_t credit = shortlist_.is_exhaustive() ? Shortlist::kWidestHits : kFirstCredit;
  for (const auto& [promise, image] : ranking) {
    const Standing known = shortlist_.standing(image);
    if (promise < kFaintShareOfPromise * ranking.front().promise) {
      credit += may_be_copy(known) ? kCreditOfFaintCopy : -1;
    }
    if (images.size() == count || credit < 0) {
      break;
    }
    if (known == Standing::unread) {
      images.push_back(image);
    }
  }
  return images;
}

}  // namespace mosaic::search
