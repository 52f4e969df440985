#include "bench/density/questions.h"

#include "runtime/check.h"
#include "search/records/filing_choice.h"

namespace mosaic::bench {
namespace {

// A posting that is farther is never among a full list's nearest.
constexpr uint16_t kFarthestTruth = 600;

}  // namespace

std::vector<index::Word> filed_words(const Codes& codes, const index::Vocabulary& vocabulary) {
  const index::Filing filing = search::choose_filing(codes, vocabulary);
  std::vector<index::Word> words(codes.size());
  for (size_t i = 0; i < codes.size(); ++i) {
    words[i] = vocabulary.word_for(codes[i], {}, filing.word_of(i));
  }
  return words;
}

search::LookupBudget budget_of(const Copy& copy, const search::SearchOptions& options,
                               const index::Vocabulary& vocabulary) {
  return search::budget_for(copy.query.body, options, vocabulary.rough_word_count());
}

std::vector<Question> questions_of(const Copy& copy, const search::SearchOptions& options,
                                   const index::Vocabulary& vocabulary) {
  const search::Body& query = copy.query.body;
  const Codes& stored = copy.original.body.codes;
  const std::vector<index::Word> filed = filed_words(stored, vocabulary);
  const search::LookupBudget budget = budget_of(copy, options, vocabulary);
  const std::vector<search::PlacedDescriptor> chosen =
      search::descriptors_of(search::plan_lookups(query.codes, budget, vocabulary));

  std::vector<Question> questions;
  for (const search::PlacedDescriptor& descriptor : chosen) {
    const size_t effort_place =
        std::ranges::find(kEfforts, budget.effort_at(questions.size(), chosen.size())) - kEfforts.begin();
    check(effort_place < kEfforts.size(), "the search's efforts are those that were measured");
    Question question{descriptor.position, effort_place, {}};
    for (const index::Word word : descriptor.words) {
      Question::Truth nearest{.distance = kFarthestTruth};
      for (size_t ordinal = 0; ordinal < stored.size(); ++ordinal) {
        const uint32_t distance =
            filed[ordinal] == word ? vision::distance(query.codes[descriptor.position], stored[ordinal]) : UINT32_MAX;
        if (distance < nearest.distance) {
          nearest = {static_cast<uint16_t>(ordinal), static_cast<uint16_t>(distance)};
        }
      }
      question.lookups.push_back({word, nearest.distance < kFarthestTruth ? std::optional(nearest) : std::nullopt});
    }
    questions.push_back(std::move(question));
  }
  return questions;
}

}  // namespace mosaic::bench
