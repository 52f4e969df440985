#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "search/query/pruning.h"
#include "search/records/filing_choice.h"
#include "vision/synthetic/generator.h"

namespace mosaic::search {
namespace {

using Codes = std::vector<vision::Code>;

Codes codes_of(uint64_t first_image, uint64_t images) {
  static const vision::synthetic::Generator kGenerator;
  Codes codes;
  for (uint64_t image = first_image; image < first_image + images; ++image) {
    std::ranges::transform(kGenerator.image(image).descriptors, std::back_inserter(codes), vision::encode);
  }
  return codes;
}

void split_every_word(index::Vocabulary& vocabulary, const Codes& sample) {
  std::map<index::Word, Codes> lists;
  for (const vision::Code& code : sample) {
    lists[vocabulary.word_for(code, {})].push_back(code);
  }
  for (const auto& [word, list] : lists) {
    if (vision::Centres centres = vision::Centres::train(list, 4, 1); centres.size() > 1) {
      vocabulary.add(index::Plan::split(word, std::move(centres), index::Cause::length, 0));
    }
  }
}

TEST(LoneDescriptor, AnExhaustiveSearchAsksItsPostingsWordAThousandSplitsLater) {
  const Codes sample = codes_of(1000, 500);
  index::Vocabulary vocabulary;
  for (int level = 0; level < 5; ++level) {
    split_every_word(vocabulary, sample);
  }
  std::vector<std::pair<vision::Code, index::Word>> postings;
  for (uint64_t image = 0; image < 20; ++image) {
    const Codes codes = codes_of(image, 1);
    const index::Filing filing = choose_filing(codes, vocabulary);
    for (size_t ordinal = 0; ordinal < codes.size(); ++ordinal) {
      postings.emplace_back(codes[ordinal], filing.word_of(ordinal));
    }
  }
  const size_t splits_before = vocabulary.retirements().size();
  split_every_word(vocabulary, sample);
  ASSERT_GE(vocabulary.retirements().size(), splits_before + 1000);

  const size_t missed = std::ranges::count_if(postings, [&](const auto& posting) {
    const Body query{.codes = {posting.first}};
    const LookupBudget budget = budget_for(query, {.exhaustive = true}, vocabulary.rough_word_count());
    return std::ranges::count(plan_lookups(query.codes, budget, vocabulary),
                              vocabulary.word_for(posting.first, {}, posting.second), &PlannedLookup::word) == 0;
  });
  EXPECT_LT(missed, postings.size() / 300);
}

}  // namespace
}  // namespace mosaic::search
