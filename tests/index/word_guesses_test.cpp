#include "index/vocabulary/word_guesses.h"

#include <gtest/gtest.h>

#include <set>

#include "tests/vision/made_up_descriptors.h"

namespace mosaic::index {
namespace {

class WordGuessesTest : public testing::Test {
 protected:
  Plan split(Word word, size_t fanout) {
    const Plan plan = Plan::split(word, vision::Centres(vision::codes_of(vision::made_up_descriptors(fanout, random))),
                                  Cause::length, 0);
    vocabulary.add(plan);
    return plan;
  }
  void grow(Word word, int levels) {
    const Plan plan = split(word, 2 + (random() % 12));
    for (size_t i = 0; levels > 1 && i < plan.fanout(); ++i) {
      grow(plan.successor(i), levels - 1);
    }
  }
  WordGuesses guess(float least_chance) const { return {vocabulary, codes, std::vector(codes.size(), least_chance)}; }

  std::mt19937 random{1};
  vision::Descriptors descriptors = vision::made_up_descriptors(300, random);
  std::vector<vision::Code> codes = vision::codes_of(descriptors);
  Vocabulary vocabulary;
};

TEST_F(WordGuessesTest, WordsAreLiveAndDistinctAndIncludeTheOwnWithTheHeaviestFirst) {
  grow(kFirstWord, 4);
  for (const float least_chance : {2.0F, 0.1F, 0.01F}) {
    const WordGuesses guesses = guess(least_chance);
    for (size_t i = 0; i < codes.size(); ++i) {
      std::set<Word> words;
      float sum = 0;
      for (const WordGuess& one : guesses.of(i)) {
        EXPECT_TRUE(words.insert(one.word).second);
        EXPECT_EQ(vocabulary.retirement_of(one.word), nullptr);
        EXPECT_EQ(one.own, one.word == vocabulary.quantize(codes[i]).word);
        EXPECT_LE(one.weight, guesses.of(i).front().weight);
        sum += one.weight;
      }
      EXPECT_TRUE(words.contains(vocabulary.quantize(codes[i]).word));
      EXPECT_GT(sum, 0);
      EXPECT_LE(sum, 1.001);
    }
  }
}

TEST_F(WordGuessesTest, ACodeAndItsCopyShareTheirHeaviestWordMoreOftenThanTheirOwn) {
  grow(kFirstWord, 4);
  const std::vector<vision::Code> originals = codes;
  const WordGuesses of_originals = guess(0.01F);
  codes = vision::codes_of(vision::edited(descriptors, 10, 0, random));
  const WordGuesses of_copies = guess(0.01F);
  size_t own = 0;
  size_t heaviest = 0;
  for (size_t i = 0; i < codes.size(); ++i) {
    own += vocabulary.quantize(codes[i]).word == vocabulary.quantize(originals[i]).word ? 1 : 0;
    heaviest += of_copies.of(i).front().word == of_originals.of(i).front().word ? 1 : 0;
  }
  EXPECT_GT(heaviest, own);
}

TEST_F(WordGuessesTest, WordsThatHaveMergedWeighAsOne) {
  const Plan plan = split(kFirstWord, 8);
  for (size_t i = 0; i < plan.fanout(); ++i) {
    vocabulary.add(Plan::merge(plan.successor(i), plan.pool(), Cause::shrunk));
  }
  const WordGuesses guesses = guess(0);
  for (size_t i = 0; i < codes.size(); ++i) {
    ASSERT_EQ(guesses.of(i).size(), 1);
    EXPECT_EQ(guesses.of(i)[0].word, plan.pool());
    EXPECT_GT(guesses.of(i)[0].weight, 0.85);
  }
}

TEST_F(WordGuessesTest, AStripedWordStandsForItsStripes) {
  vocabulary.add(Plan::stripe(kFirstWord, 8, Cause::length, 0));
  const WordGuesses guesses = guess(0);
  ASSERT_EQ(guesses.of(0).size(), 1);
  EXPECT_EQ(guesses.of(0)[0].word, kFirstWord);
  EXPECT_TRUE(guesses.of(0)[0].striped);
}

}  // namespace
}  // namespace mosaic::index
