#include "search/query/verdicts.h"

#include <gtest/gtest.h>

#include "tests/vision/made_up_descriptors.h"

namespace mosaic::search {
namespace {

using vision::Descriptors;

class VerdictsTest : public testing::Test {
 protected:
  std::mt19937 random{1};
  Descriptors original = fresh(300);

  Descriptors fresh(size_t count) { return vision::made_up_descriptors(count, random); }

  static std::vector<SearchResult> judge(const Descriptors& query, const std::vector<Descriptors>& stored,
                                         float distinct_votes = 5) {
    const QueryImage image{.id = ImageId::of(query), .body = {.codes = vision::codes_of(query)}};
    Verdicts verdicts(image);
    for (const Descriptors& descriptors : stored) {
      const ImageId id = ImageId::of(descriptors);
      verdicts.add(Verdicts::compare(image, {.id = id,
                                             .descriptor_count = static_cast<uint32_t>(descriptors.size()),
                                             .body = {.codes = vision::codes_of(descriptors)}}));
      verdicts.set_distinct_votes(id.key, distinct_votes);
    }
    return std::move(verdicts).results();
  }
};

TEST_F(VerdictsTest, RanksByLikenessAndOnlyTheIdenticalImageScoresOne) {
  Descriptors same_codes = original;
  same_codes[0][std::ranges::max_element(same_codes[0]) - same_codes[0].begin()] ^= 1U;
  Descriptors one_changed = original;
  one_changed[0] = fresh(1)[0];
  const std::vector<Descriptors> best_first = {original,
                                               same_codes,
                                               one_changed,
                                               vision::joined(original, fresh(100)),
                                               {original.begin(), original.begin() + 100},
                                               vision::edited(original, 8, 90, random),
                                               vision::joined(fresh(297), {original.begin(), original.begin() + 3})};
  std::vector<Descriptors> stored = best_first;
  stored.push_back(fresh(300));

  const std::vector<SearchResult> results = judge(original, stored);
  ASSERT_EQ(results.size(), best_first.size());
  for (size_t i = 0; i < results.size(); ++i) {
    EXPECT_EQ(results[i].record.id, ImageId::of(best_first[i])) << i;
    EXPECT_EQ(results[i].match, i == 0 ? Match::identical : i < 6 ? Match::copy : Match::similar) << i;
    EXPECT_EQ(results[i].score == 1, i == 0) << i;
    EXPECT_EQ(results[i].score >= 0.5, i < 6) << i;
  }
}

TEST_F(VerdictsTest, AScoreDoesNotDependOnHowManyCopiesThereAre) {
  std::vector<Descriptors> copies;
  for (int i = 0; i < 30; ++i) {
    copies.push_back(vision::edited(original, 6, 40, random));
  }
  const std::vector<SearchResult> among_many = judge(original, copies, 0);
  ASSERT_EQ(among_many.size(), copies.size());
  const SearchResult alone = judge(original, {copies[0]}).at(0);
  const auto same = std::ranges::find(among_many, alone.record.id, [](const auto& result) { return result.record.id; });
  EXPECT_EQ(same->score, alone.score);
  EXPECT_EQ(among_many.back().match, Match::copy);
}

TEST_F(VerdictsTest, AWeakMatchIsACopyOnlyIfItStandsOutInTheIndex) {
  const Descriptors weak = vision::joined(fresh(292), {original.begin(), original.begin() + 8});
  EXPECT_EQ(judge(original, {weak}, 3).at(0).match, Match::copy);
  EXPECT_EQ(judge(original, {weak}, 0.2F).at(0).match, Match::similar);
}

TEST_F(VerdictsTest, SharedLetteringAloneMakesNoCopy) {
  const auto lettering = [&](size_t shapes) {
    const Descriptors letters = fresh(shapes);
    return vision::joined(letters, vision::edited(letters, 12, 0, random));
  };
  const auto verdict = [&](const Descriptors& shared) {
    const size_t rest = 300 - shared.size();
    return judge(vision::joined(shared, fresh(rest)), {vision::joined(shared, fresh(rest))}).at(0).match;
  };
  EXPECT_EQ(verdict(lettering(15)), Match::similar);
  EXPECT_EQ(verdict(fresh(30)), Match::copy);
  // A page of text.
  EXPECT_EQ(verdict(lettering(60)), Match::copy);
}

TEST_F(VerdictsTest, AFaintLikenessIsReturnedOnlyWhenNothingIsBetter) {
  const Descriptors faint = vision::joined(fresh(299), {original[0]});
  EXPECT_EQ(judge(original, {faint}).size(), 1);
  EXPECT_EQ(judge(original, {faint}, 0).size(), 0);
  EXPECT_EQ(judge(original, {faint, original}).size(), 1);
}

TEST_F(VerdictsTest, TheOriginalBeatsPicturesThatShareOnlyItsCaption) {
  const Descriptors caption = fresh(220);
  std::vector<Descriptors> stored = {original};
  for (int i = 0; i < 8; ++i) {
    stored.push_back(vision::joined(caption, fresh(80)));
  }
  const std::vector<SearchResult> results =
      judge(vision::joined(caption, {original.begin(), original.begin() + 80}), stored);
  EXPECT_EQ(results.size(), stored.size());
  EXPECT_EQ(results.at(0).record.id, ImageId::of(original));
  EXPECT_EQ(std::ranges::count(results, Match::copy, &SearchResult::match), 1);
}

TEST_F(VerdictsTest, AnImageWithTheRestOfTheQueryHidesNoneOfItsCopies) {
  for (const auto& [shared, rest] : {std::pair(250, 20), {200, 100}, {150, 150}, {100, 200}, {40, 20}, {40, 100}}) {
    std::vector<Descriptors> stored(4);
    std::ranges::generate(
        stored, [&] { return vision::joined({original.begin(), original.begin() + shared}, fresh(300 - shared)); });
    const std::vector<SearchResult> before = judge(original, stored);
    ASSERT_EQ(std::ranges::count(before, Match::copy, &SearchResult::match), 4);
    stored.push_back(vision::joined({original.end() - rest, original.end()}, fresh(300 - rest)));
    std::vector<SearchResult> after = judge(original, stored);
    std::erase_if(after, [&](const SearchResult& result) { return result.record.id == ImageId::of(stored.back()); });
    EXPECT_EQ(after.size(), before.size()) << shared;
    for (const SearchResult& result : after) {
      EXPECT_GT(result.score, 0.45) << shared;
    }
    if (shared > 10 * rest) {
      EXPECT_TRUE(std::ranges::equal(before, after, {}, &SearchResult::score, &SearchResult::score));
    }
  }
}

TEST_F(VerdictsTest, PartsOfAnImageAreNoCaptionOfIt) {
  std::vector<Descriptors> stored = {original, {original.begin() + 250, original.end()}};
  for (int i = 0; i < 3; ++i) {
    stored.emplace_back(original.begin() + i, original.begin() + 250);
  }
  const Descriptors query = vision::edited(original, 3, 2, random);
  const std::vector<SearchResult> results = judge(query, stored);
  EXPECT_EQ(results.at(0).record.id, ImageId::of(original));
  EXPECT_EQ(results.at(0).score, judge(query, {original}).at(0).score);
  EXPECT_EQ(std::ranges::count(results, Match::copy, &SearchResult::match), stored.size());
}

TEST(Regions, AreFractionsOfEachSide) {
  const Region region = region_of({.x = 16384, .y = 16384, .width = 16384, .height = 32768}, 800, 400);
  EXPECT_DOUBLE_EQ(region.x, 0.25);
  EXPECT_DOUBLE_EQ(region.y, 0.5);
  EXPECT_DOUBLE_EQ(region.width, 0.25);
  EXPECT_DOUBLE_EQ(region.height, 0.5);
}

}  // namespace
}  // namespace mosaic::search
