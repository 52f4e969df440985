#include "search/query/pruning.h"

#include <algorithm>
#include <array>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <cmath>
#include <utility>

#include "index/vocabulary/word_guesses.h"
#include "search/prospects.h"

namespace mosaic::search {
namespace {

constexpr size_t kBreadth = 80;
// A picture may show the original in a small part, beside a wall, a frame or a caption.
constexpr size_t kBreadthWithKeypoints = 192;
// Large queries look up at least this share, so that a small image inside them is still met.
constexpr size_t kLeastShareAsked = 4;
// Of the breadth. A descriptor's chance is only a guess, so a few that look good must not take the whole budget.
constexpr size_t kLeastDescriptorsPercent = 75;
// With the usual breadth that is 128 datagrams before packing, in a network of any size. See journal/fewer-teams.md.
constexpr size_t kDatagramsBeyondBreadth = 48;
// Beyond this, so few datagrams often meet a heavy edit's original only once.
constexpr size_t kLargeVocabulary = 2048;
// For each quarter of the breadth, likeliest first: a deeper scan pays where there is most to find. Further descriptors
// get the last.
constexpr std::array<uint8_t, 3> kEfforts{12, 8, 6};
constexpr uint8_t kExhaustiveEffort = 12;
// Where no spares are sought, most lookups have a datagram to themselves, which costs more than a deep scan.
constexpr uint8_t kDeepEffort = 16;
// Words are small where postings are dense, and an original seldom stands out there. So a descriptor that is nearer
// than this to its word's centre is worth that much less.
constexpr float kRoomyDistance = 280;
constexpr float kDistanceOfRounding = 20;
// But a picture that is much copied or much sought draws centres to itself, and must still be asked for.
constexpr float kCrampedDistance = 100;
// Lookups over breadth. Borders hide originals, so it rises with each doubling of the vocabulary beyond a small one.
constexpr double kLeastLookups = 1.1;
constexpr double kMostLookups = 3.2;
constexpr double kLookupsForEachDoubling = 0.7;
constexpr double kSmallVocabulary = 40;
// The more words there are, the fewer spare lookups find their team asked, until it no longer pays to look for them.
constexpr double kSparesForEachWord = 0.5;
constexpr size_t kMostSparesForEachLookup = 2;
constexpr size_t kMostWordsForSpares = 8192;
// A search for related pictures ranks by its hits alone, and needs many.
constexpr size_t kRelatedLookupsPercent = 125;
constexpr size_t kRelatedDatagramsPercent = 210;

// These bound the work of choosing. For each lookup of the budget, so many descriptors are weighed, and so many lookups
// count towards the ranks of datagrams.
constexpr double kWeighedForEachLookup = 1.5;
constexpr size_t kContendersForEachLookup = 6;
constexpr size_t kUsualWords = 6;
// The mean descriptor's paths are followed down to this chance, and a likelier one's further.
constexpr float kLeastChance = 1.0F / 16;
// Publishers follow fainter paths than that, and later splits carry a posting into words that weigh little. One in
// fifty lies there. An exhaustive search of a few descriptors cannot spare those, and lowers both limits up to this
// far.
constexpr float kMostWidening = 8;

using Role = PlannedLookup::Role;

// As far as the budget has lookups for the paths.
float widening_for(size_t descriptors, const LookupBudget& budget) {
  const float lookups_each = static_cast<float>(budget.lookups) / static_cast<float>(descriptors);
  return budget.exhaustive ? std::clamp(lookups_each * kLeastChance, 1.0F, kMostWidening) : 1;
}

index::WordGuesses guess_words(std::span<const Prospect> prospects, std::span<const vision::Code> all_codes,
                               float widening, const index::Vocabulary& vocabulary) {
  float mean_chance = 0;
  for (const Prospect& prospect : prospects) {
    mean_chance += prospect.chance / static_cast<float>(prospects.size());
  }
  std::vector<vision::Code> codes(prospects.size());
  std::vector<float> least_chances(prospects.size());
  for (size_t i = 0; i < prospects.size(); ++i) {
    codes[i] = all_codes[prospects[i].position];
    least_chances[i] = kLeastChance / widening * mean_chance / prospects[i].chance;
  }
  return {vocabulary, codes, least_chances, index::WordGuesses::kLeastShare / widening};
}

float room_around(const index::WordGuess& heaviest) {
  const float distance = std::clamp<float>(heaviest.distance, kCrampedDistance, kRoomyDistance);
  return (distance + kDistanceOfRounding) / (kRoomyDistance + kDistanceOfRounding);
}

// The lookups that a search might make: those that are not certain are still spare. Weighs the words of the likeliest
// descriptors, and goes on to others where those are repeats or stop words.
LookupPlan list_choices(std::span<const vision::Code> codes, LookupBudget budget, const index::Vocabulary& vocabulary) {
  const std::vector<Prospect> prospects = prospects_of(codes);
  const size_t most_certain =
      budget.exhaustive ? codes.size() : std::min(kCertainDescriptors, budget.descriptors.value_or(SIZE_MAX));
  size_t wanted =
      std::max(most_certain, static_cast<size_t>(kWeighedForEachLookup * static_cast<double>(budget.lookups)));
  const size_t fewest = std::max(most_certain, budget.descriptors.value_or(budget.least_descriptors));
  size_t weighed = 0;
  // Each of these costs a read of every stripe.
  size_t weighed_in_stripes = 0;

  LookupPlan certain;
  LookupPlan choices;
  choices.reserve(kUsualWords * std::min(wanted, codes.size()));
  // With whether each is redundant.
  std::vector<std::pair<PlannedLookup, bool>> stop_words;
  for (std::span<const Prospect> rest = prospects; !rest.empty() && wanted > 0;) {
    const std::span<const Prospect> batch = rest.first(std::min(wanted, rest.size()));
    rest = rest.subspan(batch.size());
    const index::WordGuesses guesses = guess_words(batch, codes, widening_for(codes.size(), budget), vocabulary);
    for (size_t i = 0; i < batch.size(); ++i) {
      const float chance = batch[i].chance * (budget.prefers_room ? room_around(guesses.of(i).front()) : 1);
      const auto lookup_of = [chance, position = batch[i].position](const index::WordGuess& guess, Role role) {
        return PlannedLookup{guess.word, chance * guess.weight, position, role};
      };
      const index::WordGuess& own = *std::ranges::find(guesses.of(i), true, &index::WordGuess::own);
      const bool is_certain = certain.size() < most_certain;
      if (own.striped && !budget.exhaustive &&
          (weighed_in_stripes == fewest || vocabulary.is_stop_word(codes[batch[i].position], own.word))) {
        stop_words.emplace_back(lookup_of(own, Role::certain), batch[i].is_redundant);
      } else if (is_certain || !batch[i].is_redundant) {
        --wanted;
        ++weighed;
        weighed_in_stripes += own.striped ? 1 : 0;
        for (const index::WordGuess& guess : guesses.of(i)) {
          if (is_certain && guess.own) {
            certain.push_back(lookup_of(guess, Role::certain));
          } else if (guess.own || !guess.striped) {
            choices.push_back(lookup_of(guess, Role::spare));
          }
        }
      }
    }
  }
  boost::sort::pdqsort_branchless(choices.begin(), choices.end(),
                                  [](const PlannedLookup& a, const PlannedLookup& b) { return a.worth > b.worth; });
  for (const auto& [lookup, is_redundant] : stop_words) {
    if (certain.size() < most_certain || (weighed < fewest && !is_redundant)) {
      certain.push_back(lookup);
      ++weighed;
    }
  }
  choices.insert(choices.begin(), certain.begin(), certain.end());
  return choices;
}

// Marks the choices that the budget pays for as wanted, and returns which descriptors are then looked up.
std::vector<bool> spend(LookupBudget budget, size_t codes, LookupPlan& choices) {
  std::vector<bool> is_asked(codes);
  size_t descriptors = 0;
  size_t lookups = 0;
  const auto take = [&](PlannedLookup& lookup) {
    lookup.role = std::min(lookup.role, Role::wanted);
    descriptors += is_asked[lookup.position] ? 0 : 1;
    is_asked[lookup.position] = true;
    ++lookups;
  };

  const auto contenders = std::span(choices).first(
      std::min(choices.size(), kCertainDescriptors + (kContendersForEachLookup * budget.lookups)));
  const std::vector<bool> has_room =
      budget.datagrams ? in_worthiest_datagrams(contenders, *budget.datagrams) : std::vector(contenders.size(), true);
  const size_t reserved = std::min(budget.descriptors.value_or(budget.least_descriptors), codes);
  for (size_t place = 0; place < contenders.size(); ++place) {
    PlannedLookup& lookup = contenders[place];
    const size_t still_reserved = reserved - std::min(reserved, descriptors);
    const bool is_affordable = is_asked[lookup.position]
                                   ? lookups + still_reserved < budget.lookups
                                   : lookups < budget.lookups && (!budget.descriptors || still_reserved > 0);
    if (lookup.role == Role::certain || (has_room[place] && is_affordable)) {
      take(lookup);
    }
  }
  for (auto lookup = choices.begin(); lookup != choices.end() && descriptors < budget.least_descriptors; ++lookup) {
    if (!is_asked[lookup->position]) {
      take(*lookup);
    }
  }
  return is_asked;
}

}  // namespace

uint8_t LookupBudget::effort_at(size_t place, size_t chosen) const {
  if (is_deep || exhaustive) {
    return is_deep ? kDeepEffort : kExhaustiveEffort;
  }
  return kEfforts[std::min(4 * place / std::min(chosen, breadth), kEfforts.size() - 1)];
}

LookupBudget budget_for(const Body& query, const SearchOptions& options, size_t vocabulary_words) {
  const size_t breadth = options.max_words.value_or(
      std::max(query.keypoints.empty() ? kBreadth : kBreadthWithKeypoints, query.codes.size() / kLeastShareAsked));
  const double doublings = std::log2(static_cast<double>(vocabulary_words) / kSmallVocabulary);
  const double ratio = std::clamp(kLeastLookups + (kLookupsForEachDoubling * doublings), kLeastLookups, kMostLookups);
  const auto lookups = static_cast<size_t>(ratio * static_cast<double>(breadth));
  const bool is_deep = vocabulary_words > kMostWordsForSpares;
  if (options.exhaustive) {
    return {.breadth = breadth, .lookups = query.codes.size() + (2 * lookups), .is_deep = is_deep, .exhaustive = true};
  }
  const size_t datagrams = breadth + kDatagramsBeyondBreadth;
  const bool is_large = vocabulary_words > kLargeVocabulary;
  LookupBudget budget{.breadth = breadth,
                      .lookups = lookups,
                      .least_descriptors = breadth * kLeastDescriptorsPercent / 100,
                      .descriptors = options.max_words,
                      .is_deep = is_deep,
                      .prefers_room = is_large,
                      .reads_widely = is_large};
  if (datagrams < vocabulary_words) {
    budget.datagrams = datagrams;
    if (!is_deep) {
      budget.spares = std::min(static_cast<size_t>(kSparesForEachWord * static_cast<double>(vocabulary_words)),
                               kMostSparesForEachLookup * lookups);
    }
  }
  if (options.related && !options.max_words) {
    for (size_t* count : {&budget.lookups, &budget.least_descriptors, &budget.spares}) {
      *count = *count * kRelatedLookupsPercent / 100;
    }
    if (budget.datagrams) {
      budget.datagrams = datagrams * kRelatedDatagramsPercent / 100;
    }
  }
  return budget;
}

LookupPlan plan_lookups(std::span<const vision::Code> codes, LookupBudget budget, const index::Vocabulary& vocabulary) {
  LookupPlan plan = list_choices(codes, budget, vocabulary);
  const std::vector<bool> is_asked = spend(budget, codes.size(), plan);
  size_t kept = 0;
  for (size_t spares = 0; const PlannedLookup lookup : plan) {
    const bool is_spare = lookup.role == Role::spare && is_asked[lookup.position] && spares < budget.spares;
    spares += is_spare ? 1 : 0;
    plan[kept] = lookup;
    kept += is_spare || lookup.role != Role::spare ? 1 : 0;
  }
  plan.resize(kept);
  return plan;
}

std::vector<PlacedDescriptor> descriptors_of(const LookupPlan& plan) {
  constexpr uint16_t kNowhere = UINT16_MAX;
  std::vector<uint16_t> places(std::ranges::max(plan, {}, &PlannedLookup::position).position + 1, kNowhere);
  std::vector<PlacedDescriptor> descriptors;
  descriptors.reserve(std::min(places.size(), plan.size()));
  for (const PlannedLookup& lookup : plan) {
    uint16_t& place = places[lookup.position];
    if (place == kNowhere) {
      place = static_cast<uint16_t>(descriptors.size());
      descriptors.push_back({.position = lookup.position});
    }
    descriptors[place].words.push_back(lookup.word);
  }
  return descriptors;
}

}  // namespace mosaic::search
