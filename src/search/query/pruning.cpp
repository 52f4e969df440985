#include "search/query/pruning.h"

#include <algorithm>
#include <bit>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>
#include <functional>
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
constexpr size_t kSurePercent = 75;
// With the usual breadth that is 144 datagrams, which among 2,400 peers go to about 128 teams. A larger vocabulary
// needs more for the same recall: about 190 among 60,000 peers, where 128 would find over a point less.
constexpr size_t kDatagramsBeyondBreadth = 64;
constexpr size_t kDatagramsForEachDoubling = 11;
constexpr size_t kLargeVocabulary = 2048;
// Lookups over breadth. Borders hide originals, so it rises with each doubling of the vocabulary beyond a small one.
constexpr double kLeastLookups = 1.1;
constexpr double kMostLookups = 3.2;
constexpr double kLookupsForEachDoubling = 0.7;
constexpr double kSmallVocabulary = 40;

// These bound the work of choosing. For each lookup of the budget, so many descriptors are weighed, and so many lookups
// count towards the ranks of datagrams.
constexpr double kWeighedForEachLookup = 1.5;
constexpr size_t kContendersForEachLookup = 3;
// The mean descriptor's paths are followed down to this chance, and a likelier one's further.
constexpr float kLeastChance = 1.0F / 8;

struct Lookup {
  index::Word word{};
  // Its chance to find an original, give or take a factor.
  float worth = 0;
  uint16_t position = 0;
  uint16_t datagram = 0;
};

// The lookups that a search might make.
struct Choices {
  // One for each of the likeliest descriptors, made whatever it is worth.
  std::vector<Lookup> sure;
  std::vector<Lookup> others;
};

index::WordGuesses guess_words(std::span<const Prospect> prospects, std::span<const vision::Code> all_codes,
                               const index::Vocabulary& vocabulary) {
  float mean_chance = 0;
  for (const Prospect& prospect : prospects) {
    mean_chance += prospect.chance / static_cast<float>(prospects.size());
  }
  std::vector<vision::Code> codes(prospects.size());
  std::vector<float> least_chances(prospects.size());
  for (size_t i = 0; i < prospects.size(); ++i) {
    codes[i] = all_codes[prospects[i].position];
    least_chances[i] = kLeastChance * mean_chance / prospects[i].chance;
  }
  return {vocabulary, codes, least_chances};
}

// Weighs the words of the likeliest descriptors, and goes on to others where those are repeats or stop words.
Choices list_choices(std::span<const vision::Code> codes, LookupBudget budget, const index::Vocabulary& vocabulary) {
  const std::vector<Prospect> prospects = prospects_of(codes);
  const size_t certain =
      budget.exhaustive ? codes.size() : std::min(kCertainDescriptors, budget.descriptors.value_or(SIZE_MAX));
  size_t wanted = std::max(certain, static_cast<size_t>(kWeighedForEachLookup * static_cast<double>(budget.lookups)));

  Choices choices;
  choices.others.reserve(4 * std::min(wanted, codes.size()));
  std::vector<Lookup> stop_words;
  for (std::span<const Prospect> rest = prospects; !rest.empty() && wanted > 0;) {
    const std::span<const Prospect> batch = rest.first(std::min(wanted, rest.size()));
    rest = rest.subspan(batch.size());
    const index::WordGuesses guesses = guess_words(batch, codes, vocabulary);
    for (size_t i = 0; i < batch.size(); ++i) {
      const auto lookup_of = [&prospect = batch[i]](const index::WordGuess& guess) {
        return Lookup{guess.word, prospect.chance * guess.weight, prospect.position};
      };
      const index::WordGuess& own = *std::ranges::find(guesses.of(i), true, &index::WordGuess::own);
      const bool is_certain = choices.sure.size() < certain;
      if (own.striped && !budget.exhaustive) {
        stop_words.push_back(lookup_of(own));
      } else if (is_certain || !batch[i].repeat) {
        --wanted;
        const index::WordGuess& heaviest = guesses.of(i).front();
        const index::WordGuess& first = is_certain || heaviest.striped ? own : heaviest;
        const bool is_asked = is_certain || choices.sure.size() < budget.least_descriptors;
        for (const index::WordGuess& guess : guesses.of(i)) {
          if (is_asked && &guess == &first) {
            choices.sure.push_back(lookup_of(guess));
          } else if (!guess.striped) {
            choices.others.push_back(lookup_of(guess));
          }
        }
      }
    }
  }
  stop_words.resize(std::min(stop_words.size(), certain - std::min(certain, choices.sure.size())));
  choices.sure.insert(choices.sure.end(), stop_words.begin(), stop_words.end());
  return choices;
}

// Keeps the `count` worthiest, in order.
void keep_worthiest(std::vector<Lookup>& lookups, size_t count) {
  if (count < lookups.size()) {
    std::ranges::nth_element(lookups, lookups.begin() + static_cast<ptrdiff_t>(count), std::greater(), &Lookup::worth);
    lookups.resize(count);
  }
  std::ranges::sort(lookups, std::greater(), &Lookup::worth);
}

// Leaves of the `others`, which must be in order, only those that the `count` worthiest datagrams have room for.
void keep_worthiest_datagrams(Choices& choices, size_t count) {
  struct Filling {
    uint32_t lookups = 0;
    uint16_t datagram = 0;
  };
  boost::unordered_flat_map<index::Word, Filling, std::hash<index::Word>> by_word(choices.others.size());
  std::vector<float> worths;
  worths.reserve(choices.sure.size() + choices.others.size());
  const auto pack = [&](Lookup& lookup, float worth) {
    Filling& filling = by_word[lookup.word];
    if (filling.lookups++ % kLookupsInDatagram == 0) {
      filling.datagram = static_cast<uint16_t>(worths.size());
      worths.push_back(0);
    }
    lookup.datagram = filling.datagram;
    worths[filling.datagram] += worth;
  };
  for (Lookup& lookup : choices.sure) {
    pack(lookup, INFINITY);
  }
  for (Lookup& lookup : choices.others) {
    pack(lookup, lookup.worth);
  }
  if (worths.size() > count) {
    std::vector<float> ranked = worths;
    const auto first_left_out = ranked.begin() + static_cast<ptrdiff_t>(count);
    std::ranges::nth_element(ranked, first_left_out, std::greater());
    std::erase_if(choices.others, [&](const Lookup& lookup) { return worths[lookup.datagram] <= *first_left_out; });
  }
}

}  // namespace

size_t breadth_of(const Body& query, const SearchOptions& options) {
  return options.max_words.value_or(
      std::max(query.keypoints.empty() ? kBreadth : kBreadthWithKeypoints, query.codes.size() / kLeastShareAsked));
}

LookupBudget budget_for(const Body& query, const SearchOptions& options, size_t vocabulary_words) {
  const size_t breadth = breadth_of(query, options);
  const double doublings = std::log2(static_cast<double>(vocabulary_words) / kSmallVocabulary);
  const double ratio = std::clamp(kLeastLookups + (kLookupsForEachDoubling * doublings), kLeastLookups, kMostLookups);
  const auto lookups = static_cast<size_t>(ratio * static_cast<double>(breadth));
  if (options.exhaustive) {
    return {.lookups = query.codes.size() + (2 * lookups), .exhaustive = true};
  }
  const size_t datagrams = breadth + kDatagramsBeyondBreadth +
                           (kDatagramsForEachDoubling * std::bit_width(vocabulary_words / kLargeVocabulary));
  return {.lookups = lookups,
          .least_descriptors = breadth * kSurePercent / 100,
          .descriptors = options.max_words,
          .datagrams = datagrams < vocabulary_words ? std::optional(datagrams) : std::nullopt};
}

std::vector<PlacedDescriptor> choose_descriptors(std::span<const vision::Code> codes, LookupBudget budget,
                                                 const index::Vocabulary& vocabulary) {
  Choices choices = list_choices(codes, budget, vocabulary);
  keep_worthiest(choices.others,
                 budget.lookups * (budget.datagrams || budget.descriptors ? kContendersForEachLookup : 1));
  if (budget.datagrams) {
    keep_worthiest_datagrams(choices, *budget.datagrams);
  }

  constexpr uint16_t kNowhere = UINT16_MAX;
  std::vector<uint16_t> places(codes.size(), kNowhere);
  std::vector<PlacedDescriptor> chosen;
  chosen.reserve(std::min(codes.size(), budget.lookups));
  size_t lookups = 0;
  const auto take = [&](const Lookup& lookup) {
    uint16_t& place = places[lookup.position];
    if (place == kNowhere) {
      place = static_cast<uint16_t>(chosen.size());
      chosen.push_back({.position = lookup.position});
    }
    chosen[place].words.push_back(lookup.word);
    ++lookups;
  };
  std::ranges::for_each(choices.sure, take);
  const size_t reserved = std::min(budget.descriptors.value_or(0), codes.size());
  for (const Lookup& lookup : choices.others) {
    const size_t still_reserved = reserved - std::min(reserved, chosen.size());
    if (places[lookup.position] != kNowhere ? lookups + still_reserved < budget.lookups
                                            : lookups < budget.lookups && (!budget.descriptors || still_reserved > 0)) {
      take(lookup);
    }
  }
  return chosen;
}

}  // namespace mosaic::search
