// Postings that lie elsewhere than in their codes' own words: which those are, and that nothing loses track of them.
#include <algorithm>
#include <random>

#include "search/query/pruning.h"
#include "search/query/twins.h"
#include "search/records/filing_choice.h"
#include "search/records/guard.h"
#include "search/records/new_record.h"
#include "search/records/statement.h"
#include "tests/search/records/record_network.h"

namespace mosaic::search {
namespace {

using index::Filing;
using index::Plan;
using index::Vocabulary;
using index::Word;
using Codes = std::vector<vision::Code>;

constexpr size_t kOurs = RecordNetwork::kOurs;
constexpr size_t kTheirs = RecordNetwork::kTheirs;
constexpr size_t kDescriptors = 200;
constexpr size_t kFanout = 4;

Codes codes_of(const vision::Features& image) { return NewRecord::of(image).body.codes; }

// A vocabulary in which every word of a level splits. Its centres are random, so many codes lie nearer to the centre of
// another word than to their own's.
class Tree {
 public:
  std::vector<Plan> next_level() {
    std::vector<Plan> plans;
    for (const Word word : std::exchange(words, {})) {
      const Plan& plan = plans.emplace_back(
          Plan::split(word, vision::Centres(codes_of(made_up_image(++seed_, kFanout))), index::Cause::imported, 0));
      for (size_t i = 0; i < kFanout; ++i) {
        words.push_back(plan.successor(i));
      }
    }
    return plans;
  }

  std::vector<Word> words{index::kFirstWord};

 private:
  uint32_t seed_ = 1000;
};

Vocabulary with_levels(size_t levels) {
  Vocabulary vocabulary;
  for (Tree tree; levels > 0; --levels) {
    for (Plan& plan : tree.next_level()) {
      vocabulary.add(std::move(plan));
    }
  }
  return vocabulary;
}

TEST(Filing, SurvivesEncodingAndRefusesOtherBytes) {
  Filing filing;
  EXPECT_EQ(Filing::parse(filing.bytes()), filing);
  filing.move(1023, Word{7});
  filing.move(2, Word{9});
  const std::string bytes = filing.bytes();
  EXPECT_EQ(bytes, std::string("\1\2\0\x09\0\0\0\0\0\0\0\xff\3\7\0\0\0\0\0\0\0", 21));
  EXPECT_EQ(Filing::parse(bytes)->word_of(1023), Word{7});
  EXPECT_EQ(Filing::parse(bytes)->word_of(3), index::kFirstWord);
  for (const std::string& other : {std::string(), bytes.substr(0, 20), '\2' + bytes.substr(1)}) {
    EXPECT_FALSE(Filing::parse(other));
  }
}

TEST(FilingChoice, LetsASearchMeetMoreOfAnEditedCopysPostings) {
  const Vocabulary vocabulary = with_levels(5);
  std::mt19937 random(1);
  size_t met_if_moved = 0;
  size_t met_if_not = 0;
  for (uint32_t number = 0; number < 20; ++number) {
    const Codes codes = codes_of(made_up_image(number, kDescriptors));
    const Filing filing = choose_filing(codes, vocabulary);
    Codes copy = codes;
    for (vision::Code& code : copy) {
      for (uint8_t& levels : code) {
        levels ^= random() & 0x11;
      }
    }
    for (const PlacedDescriptor& asked : descriptors_of(plan_lookups(copy, {.lookups = 100}, vocabulary))) {
      const vision::Code& code = codes[asked.position];
      met_if_moved += std::ranges::count(asked.words, vocabulary.word_for(code, {}, filing.word_of(asked.position)));
      met_if_not += std::ranges::count(asked.words, vocabulary.word_for(code, {}));
    }
  }
  EXPECT_GT(met_if_moved, met_if_not * 11 / 10);
}

// What a copy with one descriptor changed is sure to be found by, whatever its searcher and the publisher knew.
TEST(FilingChoice, LeavesWhatACopyAsksForCertainWhereEveryVocabularyLeads) {
  const std::array vocabularies{with_levels(0), with_levels(2), with_levels(3), with_levels(5)};
  const Vocabulary& latest = vocabularies.back();
  const vision::Features image = made_up_image(1, kDescriptors);
  const Codes codes = codes_of(image);
  for (const Vocabulary& publishers : std::span(vocabularies).subspan(1)) {
    const Filing filing = choose_filing(codes, publishers);
    ASSERT_GT(filing.moved(), kDescriptors / 10);
    const auto is_met = [&](const vision::Code& code, Word asked) {
      const size_t ordinal = std::ranges::find(codes, code) - codes.begin();
      return ordinal == codes.size() ||
             latest.word_for(code, {}, asked) == latest.word_for(code, {}, filing.word_of(ordinal));
    };
    for (uint32_t changed = 0; changed < kDescriptors; changed += 5) {
      QueryImage copy{.descriptors = image.descriptors};
      copy.descriptors[changed] = made_up_image(100 + changed, 1).descriptors.front();
      std::ranges::transform(copy.descriptors, std::back_inserter(copy.body.codes), vision::encode);
      for (const Vocabulary& searchers : vocabularies) {
        const auto chosen = descriptors_of(plan_lookups(copy.body.codes, {.lookups = 100}, searchers));
        for (const PlacedDescriptor& certain : std::span(chosen).first(kCertainDescriptors)) {
          EXPECT_TRUE(is_met(copy.body.codes[certain.position], certain.words.front()));
        }
        const TwinSearch twins(copy, searchers);
        for (const storage::Lookup& lookup : twins.page()) {
          EXPECT_TRUE(is_met(lookup.code, lookup.word));
        }
      }
    }
  }
}

TEST(FilingChoice, MovesNothingIntoOrOutOfAStopWord) {
  Vocabulary vocabulary = with_levels(2);
  const Codes codes = codes_of(made_up_image(1, 2 * kDescriptors));
  const Word stop_word = vocabulary.word_for(codes.front(), {});
  const auto moves = [&] {
    const Filing filing = choose_filing(codes, vocabulary);
    std::pair<int, int> into_and_out_of;
    for (size_t i = 0; i < codes.size(); ++i) {
      into_and_out_of.first += filing.word_of(i) == stop_word ? 1 : 0;
      into_and_out_of.second +=
          filing.word_of(i) != index::kFirstWord && vocabulary.quantize(codes[i]).word == stop_word ? 1 : 0;
    }
    return into_and_out_of;
  };
  ASSERT_GT(std::min(moves().first, moves().second), 0);
  vocabulary.add(Plan::stripe(stop_word, 8, index::Cause::length, 0));
  EXPECT_EQ(moves(), std::pair(0, 0));
}

class FiledImage : public testing::Test {
 protected:
  FiledImage() {
    retire(tree.next_level());
    retire(tree.next_level());
  }

  // Afterwards every image's postings lie as filed, and its removal leaves none.
  void TearDown() override {
    world.run_for(RecordNetwork::kTidyTime);
    EXPECT_EQ(network.fewest_copies(id), 4);
    EXPECT_EQ(network.postings_stored(), 4 * kDescriptors);
    remove();
    EXPECT_EQ(network.postings_stored(), 0);
    for (const size_t holder : network.holders_of(id)) {
      EXPECT_EQ(network.node(holder).store().count_of_kind(layout::kFilingKind), 0);
    }
  }

  void remove() {
    ASSERT_TRUE(network.remove(kOurs, id));
    ASSERT_TRUE(network.remove(kTheirs, id));
    world.run_for(RecordNetwork::kTidyTime);
  }

  void retire(const std::vector<Plan>& plans) {
    ASSERT_TRUE(world.run(network.node(0).index().propose(plans, network.in(60s, 0))));
    ASSERT_TRUE(world.run_until([&] {
      return std::ranges::all_of(plans, [&](const Plan& plan) {
        return vocabulary(kOurs).retirement_of(plan.word()) && vocabulary(kTheirs).retirement_of(plan.word());
      });
    }));
  }

  const Vocabulary& vocabulary(size_t peer) { return network.node(peer).index().vocabulary(); }
  Filing present_choice() { return choose_filing(codes_of(image), vocabulary(kOurs)); }
  Filing stored() { return network.read(id, RecordQuery::Extra::filed_body).filing; }

  // Every posting under one word, which no publisher here would choose.
  Filing all_under(size_t word) const {
    Filing filing;
    for (uint16_t ordinal = 0; ordinal < kDescriptors; ++ordinal) {
      filing.move(ordinal, tree.words.at(word));
    }
    return filing;
  }

  // A publish's record, or without a filing as 0.4.0 stored it.
  dht::Batch record(const std::optional<Filing>& filing) {
    const dht::Version version = *world.run(network.node(kOurs).dht().take_version(id.key, network.in(10s, kOurs)));
    NewRecord draft = NewRecord::of(image);
    draft.filing = filing.value_or(Filing());
    dht::Batch whole;
    draft.add_to(whole, version);
    add_listing(whole, PublisherKey(RecordNetwork::kOurKey), draft, version,
                {.label = {.name = "early"}, .date = kDateToCome});
    dht::Batch batch;
    for (const dht::Entry& entry : whole) {
      if (filing || !entry.name.starts_with(layout::kFilingKind)) {
        batch.add(entry);
      }
    }
    return batch;
  }

  // Its coordinator then dies.
  dht::WriteResult deliver(dht::Batch batch) {
    const dht::Epoch epoch = dht::epoch_of((*batch.begin()).version);
    return world.run(network.node(kOurs).dht().write(std::move(batch), {network.in(10s, kOurs), epoch}));
  }

  RecordNetwork network;
  simulated::World& world = network.world;
  Tree tree;
  const vision::Features image = made_up_image(1, kDescriptors);
  const ImageId id = id_of(image);
};

TEST_F(FiledImage, IsAuditedAndFoundAtOnce) {
  ASSERT_TRUE(network.publish(kOurs, image));
  EXPECT_EQ(stored(), present_choice());
  EXPECT_GT(stored().moved(), kDescriptors / 10);
  EXPECT_EQ(network.fewest_copies(id), 4);
  vision::Features copy = image;
  copy.descriptors.back() = made_up_image(2, 1).descriptors.front();
  EXPECT_EQ(network.search(copy), std::vector{id});
}

TEST_F(FiledImage, IsFollowedThroughSplitsStripesAndMerges) {
  ASSERT_TRUE(network.publish(kOurs, image));
  retire(tree.next_level());
  std::vector<Plan> plans;
  for (size_t i = 0; i < tree.words.size(); i += kFanout) {
    const Word pool = index::union_of(tree.words[i], tree.words[i + 1]);
    plans.push_back(Plan::merge(tree.words[i], pool, index::Cause::border));
    plans.push_back(Plan::merge(tree.words[i + 1], pool, index::Cause::border));
    plans.push_back(Plan::stripe(tree.words[i + 2], 2, index::Cause::length, 0));
  }
  retire(plans);
}

TEST_F(FiledImage, KeepsItsFilingForAPublisherThatKnowsMoreWords) {
  ASSERT_TRUE(network.publish(kOurs, image));
  const Filing first = stored();
  retire(tree.next_level());
  ASSERT_NE(present_choice(), first);
  ASSERT_TRUE(network.publish(kTheirs, with_keypoints(image)));
  ASSERT_TRUE(world.run(network.node(kOurs).publisher().amend(id, {.title = "new"}, network.in(10s, kOurs))));
  EXPECT_EQ(stored(), first);
}

TEST_F(FiledImage, IsFiledAnewAfterItsCleanUp) {
  ASSERT_TRUE(network.publish(kOurs, image));
  remove();
  retire(tree.next_level());
  ASSERT_TRUE(network.publish(kOurs, image));
  EXPECT_EQ(stored(), present_choice());
}

TEST_F(FiledImage, KeepsItsFilingIfPublishedAgainBeforeItsCleanUp) {
  ASSERT_TRUE(deliver(record(all_under(0))).refusals.empty());
  world.run_for(RecordNetwork::kTidyTime);
  ASSERT_TRUE(network.remove(kOurs, id));
  ASSERT_TRUE(network.publish(kOurs, image));
  EXPECT_EQ(stored(), all_under(0));
}

TEST_F(FiledImage, StaysInItsOwnWordsIfItWasStoredWithoutAFiling) {
  ASSERT_TRUE(deliver(record(std::nullopt)).refusals.empty());
  const dht::Version version = network.stored_at(network.holders_of(id).front(), id).body_version;
  ASSERT_TRUE(
      world.run(network.node(kOurs).index().save(id.key, version, postings_of(NewRecord::of(image).body), {}, {})));
  ASSERT_TRUE(network.publish(kTheirs, image));
  EXPECT_EQ(stored().moved(), 0);
}

TEST_F(FiledImage, TakesTheFilingOfTheRacerThatArrivesFirst) {
  dht::Batch earlier = record(all_under(0));
  dht::Batch later = record(all_under(1));
  dht::Batch latest = record(all_under(2));
  ASSERT_TRUE(deliver(std::move(later)).refusals.empty());
  for (dht::Batch* loser : {&earlier, &latest}) {
    const Objection objection = Objection::parse(deliver(std::move(*loser)).refusals.at(0).reason);
    EXPECT_EQ(objection.kind, Objection::Kind::filing_stays);
    EXPECT_EQ(objection.filing, all_under(1));
  }
}

TEST_F(FiledImage, IsFinishedAsFiledIfOnlyAnotherHolderHasIt) {
  const std::vector<size_t> holders = network.holders_of(id);
  ASSERT_TRUE(network.node(holders[3]).store().apply(record(all_under(0))));
  network.crash(holders[0]);
  world.run_for(2 * RecordNetwork::kTidyTime);
  EXPECT_EQ(stored(), all_under(0));
}

// Two first holders in turn each took a publish that was never acknowledged. The earlier one is finished first.
TEST_F(FiledImage, KeepsTheFilingThatWasFinishedWhenARivalTurnsUp) {
  const std::vector<size_t> holders = network.holders_of(id);
  dht::Batch earlier = record(all_under(0));
  ASSERT_TRUE(network.node(holders[3]).store().apply(record(all_under(1))));
  ASSERT_TRUE(deliver(std::move(earlier)).refusals.empty());
  ASSERT_TRUE(world.run_until([&] { return network.postings_stored() == 4 * kDescriptors; }));
  network.crash(holders[0]);
  world.run_for(2 * RecordNetwork::kTidyTime);
  EXPECT_EQ(stored(), all_under(0));
}

}  // namespace
}  // namespace mosaic::search
