#include "index/vocabulary/vocabulary.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "index/vocabulary/loops.h"
#include "index/vocabulary/shared_vocabulary.h"
#include "index/vocabulary/vocabulary_file.h"
#include "runtime/simulated/seeded_random.h"
#include "runtime/simulated/world.h"
#include "tests/index/clusters.h"

namespace mosaic::index {
namespace {

class VocabularyTest : public testing::Test {
 protected:
  Plan split(Word word, size_t fanout = 4) {
    return Plan::split(word, vision::Centres(random_codes(fanout, random)), Cause::length, 5000);
  }

  // Retires live words at random by every rule, and returns the words that are left.
  std::set<Word> grow(size_t steps) {
    std::set<Word> live{kFirstWord};
    const auto any_live = [&] { return *std::next(live.begin(), static_cast<long>(random.below(live.size()))); };
    const auto retire = [&](const Plan& plan) {
      vocabulary.add(plan);
      live.erase(plan.word());
      for (size_t index = 0; index < plan.fanout(); ++index) {
        live.insert(plan.successor(index));
      }
    };
    for (size_t step = 0; step < steps; ++step) {
      const Word one = any_live();
      const Word other = any_live();
      if (step % 5 == 4 && one != other) {
        retire(Plan::merge(one, union_of(one, other), Cause::border));
        retire(Plan::merge(other, union_of(other, one), Cause::border));
      } else {
        retire(step % 7 == 6 ? Plan::stripe(one, 3, Cause::length, 9) : split(one));
      }
    }
    return live;
  }

  void merge_all(const Plan& division) {
    for (size_t index = 0; index < division.fanout(); ++index) {
      vocabulary.add(Plan::merge(*vocabulary.heir_of(division.successor(index)), division.pool(), Cause::shrunk));
    }
  }

  std::vector<Word> words_for(const vision::Code& code) const {
    std::vector<Word> words;
    vocabulary.words_for(code, vocabulary.quantize(code).word, words);
    return words;
  }

  simulated::SeededRandom random{1};
  Vocabulary vocabulary;
};

TEST_F(VocabularyTest, StartsWithOneWordAndNoBorder) {
  const Quantized quantized = vocabulary.quantize(random_code(random));
  EXPECT_EQ(quantized.word, kFirstWord);
  EXPECT_EQ(quantized.margin, Quantized::kNoBorder);
  EXPECT_FALSE(quantized.second);
  EXPECT_EQ(vocabulary.word_count(), 1);
}

TEST_F(VocabularyTest, APlanThatItsFileDamagesIsUnknownUntilItIsLearnedAgain) {
  struct ChangingFile : MappedFile {
    std::string_view bytes() const override { return contents; }
    void expect_scattered_reads() const override {}
    void expect_unchecked_reads() const override {}
    void read_ahead(std::string_view /*part*/) const override {}
    bool is_cached(const char* /*byte*/) const override { return true; }
    std::string contents;
  };
  const Plan top = split(kFirstWord);
  const auto file = std::make_shared<ChangingFile>();
  file->contents = top.bytes();
  vocabulary.add(top);
  vocabulary.leave_centres_to(0, file, file->contents.size());
  const vision::Code code = top.centres()[2];
  EXPECT_EQ(vocabulary.word_for(code, {}), top.successor(2));

  file->contents.back() ^= 1;
  EXPECT_EQ(vocabulary.word_for(code, {}), kFirstWord);
  EXPECT_EQ(words_for(code), std::vector{kFirstWord});
  EXPECT_EQ(export_vocabulary(vocabulary), kVocabularyFileHeader);

  EXPECT_FALSE(vocabulary.add(top));
  // A copy that is damaged already is not used.
  vocabulary.leave_centres_to(0, file, file->contents.size());
  EXPECT_EQ(vocabulary.word_for(code, {}), top.successor(2));
}

TEST_F(VocabularyTest, ALargeOneLeavesMostCentresToItsFileAndSurvivesARestart) {
  std::vector<Plan> plans{split(kFirstWord)};
  while (plans.size() < 6000) {
    plans.push_back(split(plans[(plans.size() - 1) / 4].successor((plans.size() - 1) % 4)));
  }
  simulated::World world(1);
  simulated::Host& host = world.add_host();
  for (const bool restarted : {false, true}) {
    transport::Rpc rpc(host.runtime(), {}, host.address());
    dht::Gossip gossip(host.runtime(), rpc, false);
    SharedVocabulary shared(host.disk(), gossip);
    for (const Plan& plan : std::span(plans).first(restarted ? 0 : plans.size())) {
      shared.learn(plan);
    }
    size_t not_shared = 0;
    for (const Plan& plan : plans) {
      const Plan* known = shared.known().retirement_of(plan.word());
      ASSERT_TRUE(known != nullptr && *known == plan);
      not_shared += known->centres().codes().data() != plan.centres().codes().data() ? 1 : 0;
    }
    EXPECT_GE(not_shared, plans.size() / 2);
  }
}

TEST_F(VocabularyTest, ALookupCoversTheWordOfEveryPostingWithItsCode) {
  const std::set<Word> live = grow(200);
  EXPECT_EQ(vocabulary.word_count(), live.size());
  EXPECT_EQ(vocabulary.rough_word_count(), live.size());
  for (const vision::Code& code : random_codes(500, random)) {
    const Word word = vocabulary.word_for(code, dht::Key{random()});
    EXPECT_TRUE(live.contains(word));
    EXPECT_EQ(std::ranges::count(words_for(code), word), 1);
  }
}

TEST_F(VocabularyTest, AnySubsetOfRetirementsLeadsOnToTheSameWord) {
  grow(200);
  Vocabulary behind;
  for (const Plan& plan : vocabulary.retirements()) {
    if (random.below(5) > 0) {
      behind.add(plan);
    }
  }
  for (const vision::Code& code : random_codes(500, random)) {
    const dht::Key image{random()};
    EXPECT_EQ(vocabulary.word_for(code, image, behind.word_for(code, image)), vocabulary.word_for(code, image));
  }
}

TEST_F(VocabularyTest, TheDigestDependsOnTheSetAlone) {
  grow(50);
  std::vector<Plan> plans(vocabulary.retirements().begin(), vocabulary.retirements().end());
  std::ranges::shuffle(plans, random);
  Vocabulary other;
  for (const Plan& plan : plans) {
    EXPECT_NE(other.digest(), vocabulary.digest());
    EXPECT_TRUE(other.add(plan));
    EXPECT_FALSE(other.add(plan));
  }
  EXPECT_EQ(other.digest(), vocabulary.digest());
}

TEST_F(VocabularyTest, TheMarginIsTheDistanceToTheBorder) {
  vision::Code far{};
  far[0] = 10;
  const Plan plan = Plan::split(kFirstWord, vision::Centres({vision::Code{}, far}), Cause::length, 0);
  vocabulary.add(plan);
  vision::Code code{};
  code[0] = 3;
  code[9] = 7;
  const Quantized quantized = vocabulary.quantize(code);
  EXPECT_EQ(quantized.word, plan.successor(0));
  EXPECT_EQ(quantized.second, plan.successor(1));
  EXPECT_EQ(quantized.margin, 2 * 16);

  merge_all(plan);
  EXPECT_EQ(vocabulary.quantize(code).word, plan.pool());
  EXPECT_EQ(vocabulary.quantize(code).margin, Quantized::kNoBorder);
}

TEST_F(VocabularyTest, StripesAreRecognisedUntilAllHaveMerged) {
  const Plan stripes = Plan::stripe(kFirstWord, 8, Cause::length, 0);
  vocabulary.add(stripes);
  const vision::Code code = random_code(random);
  EXPECT_TRUE(vocabulary.quantize(code).striped);
  EXPECT_EQ(words_for(code).size(), 8);

  for (size_t stripe = 0; stripe < 7; ++stripe) {
    vocabulary.add(Plan::merge(stripes.successor(stripe), stripes.pool(), Cause::shrunk));
  }
  EXPECT_TRUE(vocabulary.quantize(code).striped);
  EXPECT_EQ(words_for(code), (std::vector{stripes.pool(), stripes.successor(7)}));

  vocabulary.add(Plan::merge(stripes.successor(7), stripes.pool(), Cause::shrunk));
  EXPECT_FALSE(vocabulary.quantize(code).striped);
  EXPECT_EQ(vocabulary.quantize(code).word, stripes.pool());
}

TEST_F(VocabularyTest, StripingAStripeSpreadsItsImagesAgain) {
  const Plan first = Plan::stripe(kFirstWord, 8, Cause::length, 0);
  vocabulary.add(first);
  vocabulary.add(Plan::stripe(first.successor(0), 8, Cause::length, 0));
  std::set<Word> used;
  for (int image = 0; image < 2000; ++image) {
    used.insert(vocabulary.word_for({}, dht::Key{random()}));
  }
  EXPECT_EQ(used.size(), 15);
}

TEST_F(VocabularyTest, APoolStandsForTheWordThatWasDivided) {
  const Plan top = split(kFirstWord);
  const Plan below = split(top.successor(2));
  vocabulary.add(top);
  vocabulary.add(below);
  EXPECT_FALSE(vocabulary.heir_of(top.successor(2)));
  merge_all(below);
  EXPECT_EQ(vocabulary.heir_of(top.successor(2)), below.pool());
  EXPECT_FALSE(vocabulary.heir_of(kFirstWord));
  merge_all(top);
  EXPECT_EQ(vocabulary.heir_of(kFirstWord), top.pool());
  EXPECT_EQ(vocabulary.word_count(), 1);
}

TEST_F(VocabularyTest, AWordThatIsStripedAgainAndAgainCostsOneVisitOfEachStripe) {
  std::vector<Word> live;
  Word word = kFirstWord;
  for (int round = 0; round < 40; ++round) {
    const Plan stripes = Plan::stripe(word, Plan::kMaxFanout, Cause::length, 0);
    vocabulary.add(stripes);
    for (size_t stripe = 1; stripe < stripes.fanout(); ++stripe) {
      vocabulary.add(Plan::merge(stripes.successor(stripe), stripes.pool(), Cause::shrunk));
    }
    live.push_back(stripes.successor(0));
    word = stripes.pool();
  }
  live.push_back(word);
  EXPECT_EQ(words_for(random_codes(1, random).front()), live);
}

TEST_F(VocabularyTest, StripesMayBeNestedToAnyDepth) {
  constexpr size_t kDepth = 200'000;
  Word word = kFirstWord;
  for (size_t depth = 0; depth < kDepth; ++depth) {
    const Plan stripes = Plan::stripe(word, 2, Cause::imported, 0);
    vocabulary.add(stripes);
    word = stripes.successor(0);
  }
  EXPECT_FALSE(vocabulary.heir_of(kFirstWord));
  EXPECT_EQ(words_for(random_codes(1, random).front()).size(), kDepth + 1);
}

TEST_F(VocabularyTest, RivalPlansShareNoSuccessor) {
  std::set<Word> successors;
  for (const Plan& plan : {split(kFirstWord), split(kFirstWord), Plan::stripe(kFirstWord, 4, Cause::length, 0)}) {
    for (size_t index = 0; index < plan.fanout(); ++index) {
      EXPECT_TRUE(successors.insert(plan.successor(index)).second);
    }
    EXPECT_TRUE(successors.insert(plan.pool()).second);
  }
}

TEST_F(VocabularyTest, ALoopIsFoundAlsoIfHalfOfItIsKnownAlready) {
  const std::set<Word> live = grow(300);
  const std::vector<Plan> grown(vocabulary.retirements().begin(), vocabulary.retirements().end());
  EXPECT_FALSE(form_a_loop(grown, Vocabulary()));
  EXPECT_FALSE(form_a_loop(grown, vocabulary));

  const std::vector back{Plan::merge(*live.begin(), kFirstWord, Cause::imported)};
  EXPECT_FALSE(form_a_loop(back, Vocabulary()));
  EXPECT_TRUE(form_a_loop(back, vocabulary));
}

TEST_F(VocabularyTest, PlansSurviveEncodingAndCutOnesAreRefused) {
  grow(20);
  for (const Plan& plan : vocabulary.retirements()) {
    const std::string bytes = plan.bytes();
    EXPECT_EQ(Plan::parse(bytes), plan);
    EXPECT_FALSE(Plan::parse(bytes + "x"));
    for (size_t length = 0; length < bytes.size(); ++length) {
      EXPECT_FALSE(Plan::parse(bytes.substr(0, length)));
    }
  }
}

TEST_F(VocabularyTest, AnExportHasTheSameWordsAndShowsAnyDamage) {
  grow(10);
  const std::string file = export_vocabulary(vocabulary);
  Vocabulary imported;
  EXPECT_TRUE(read_vocabulary_file(file, [&](Plan plan) { imported.add(std::move(plan)); }));
  EXPECT_EQ(imported.digest(), vocabulary.digest());

  for (size_t place = 0; place < file.size(); ++place) {
    std::string damaged = file;
    damaged[place] ^= 1;
    EXPECT_FALSE(read_vocabulary_file(
        damaged, [&](const Plan& plan) { EXPECT_EQ(plan, *imported.retirement_of(plan.word())); }));
  }
}

}  // namespace
}  // namespace mosaic::index
