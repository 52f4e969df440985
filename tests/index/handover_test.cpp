#include <gtest/gtest.h>

#include <algorithm>
#include <tuple>

#include "dht/directory/directory.h"
#include "dht/reads/reads.h"
#include "index/postings/ending.h"
#include "index/vocabulary/vocabulary_file.h"
#include "index/vocabulary/word_guesses.h"
#include "runtime/hash.h"
#include "tests/index/clusters.h"
#include "tests/index/index_network.h"

namespace mosaic::index {
namespace {

constexpr size_t kPeers = 8;
// Tests offer the plans themselves. The rate stretches a short list over several checkpoints.
constexpr IndexOptions kSlowAndManual{.frozen = true, .handover_postings_per_second = 800};
constexpr IndexOptions kManual{.frozen = true};

Plan plan_by(Rule rule, Word word, Random& random) {
  if (rule == Rule::split) {
    return Plan::split(word, vision::Centres(random_codes(3, random)), Cause::length, 0);
  }
  return rule == Rule::stripe ? Plan::stripe(word, 3, Cause::length, 0)
                              : Plan::merge(word, Word{random()}, Cause::border);
}

Duration time_to_split(bool has_tombstones, Duration round_trip) {
  IndexNetwork network(1, kPeers, kManual);
  Random& random = network.world.random();
  network.publish(random_codes(400, random), 100);
  if (has_tombstones) {
    network.remove(network.images.begin()->first);
  }
  network.world.fabric().set_links([=](Address, Address) { return simulated::Link{.delay = round_trip / 2}; });
  network.world.run_for(20s);
  const size_t first_holder = network.first_holder(kFirstWord).value();
  const Time began = network.world.now();
  network.begin_proposal(first_holder,
                         {Plan::split(kFirstWord, vision::Centres(random_codes(16, random)), Cause::traffic, 0)});
  EXPECT_TRUE(network.world.run_until(
      [&] { return network.peer(first_holder).index.vocabulary().retirement_of(kFirstWord) != nullptr; }));
  return network.world.now() - began;
}

TEST(Handover, WaitsForTheSuccessorsOnlyOnceThoughItHasTombstones) {
  constexpr Duration kRoundTrip = 200ms;
  EXPECT_LT(time_to_split(true, kRoundTrip), time_to_split(false, kRoundTrip) + kRoundTrip);
}

enum class Victim : uint8_t { first_holder, other_holder, successors_first_holder };

// Changes whenever some peer stores a ending or postings, or learns a retirement.
uint64_t progress_of(IndexNetwork& network) {
  uint64_t progress = 0;
  for (const size_t number : network.running()) {
    IndexPeer& peer = network.peer(number);
    const auto ending =
        static_cast<uint64_t>(peer.store.version_of(kFirstWord, storage::kEndingName).value_or(dht::Version{}));
    progress = hash64(bytes_of(std::array{ending, peer.store.totals().postings}), progress);
  }
  return progress;
}

size_t peer_that_is(Victim victim, IndexNetwork& network, const Plan& plan) {
  const Word word = victim == Victim::successors_first_holder ? plan.successor(0) : plan.word();
  const std::vector<dht::PeerInfo> holders = network.peer(0).dht.directory().route(word)->holders;
  const dht::PeerId id = (victim == Victim::other_holder ? holders.back() : holders.front()).id;
  const std::vector<size_t> running = network.running();
  return *std::ranges::find(running, id, [&](size_t number) { return network.peer(number).dht.self().id; });
}

class HandoverCrashTest : public testing::TestWithParam<std::tuple<Rule, Victim>> {};

TEST_P(HandoverCrashTest, APowerCutAfterAnyStepLosesNothing) {
  const auto [rule, role] = GetParam();
  size_t steps = 0;
  for (bool finished = false; !finished && !HasFailure(); ++steps) {
    SCOPED_TRACE(testing::Message() << "after step " << steps);
    IndexNetwork network(1, kPeers, kSlowAndManual);
    Random& random = network.world.random();
    network.publish(random_codes(2600, random), 200);
    const Plan plan = plan_by(rule, kFirstWord, random);
    const size_t victim = peer_that_is(role, network, plan);
    const size_t client = (victim + 1) % kPeers;
    network.begin_proposal(client, {plan});

    for (size_t step = 0; step <= steps && !finished; ++step) {
      const uint64_t before = progress_of(network);
      finished = !network.world.run_until([&] { return progress_of(network) != before; }, 5s);
    }
    network.cut_power(victim);
    network.begin_publish(client, random_codes(20, random));
    network.expect_found(client, 20);
    if (steps % 2 == 0) {
      network.start(victim);
    }
    network.finish_publishes();
    network.expect_found(network.any_peer(), 20);

    network.settle();
    EXPECT_EQ(network.peer(client).index.status().words, plan.fanout());
    network.expect_stored_exactly();
  }
  EXPECT_GT(steps, 12) << "a proposal, three chunks, a checkpoint and a retirement each reach four holders";
}

INSTANTIATE_TEST_SUITE_P(EveryRule, HandoverCrashTest,
                         testing::Values(std::tuple(Rule::split, Victim::first_holder),
                                         std::tuple(Rule::merge, Victim::first_holder),
                                         std::tuple(Rule::stripe, Victim::first_holder),
                                         std::tuple(Rule::split, Victim::other_holder),
                                         std::tuple(Rule::merge, Victim::successors_first_holder)));

class HandoverTest : public testing::Test {
 protected:
  void wait_until_frozen(Word word) {
    ASSERT_TRUE(network.world.run_until([&] {
      const std::optional<Ending> ending = stored_ending(network.peer(*network.first_holder(word)).store, word);
      return ending && ending->phase == Phase::frozen;
    }));
  }

  IndexNetwork network{2, kPeers, kSlowAndManual};
  Random& random = network.world.random();
};

TEST_F(HandoverTest, OneOfManyRivalPlansWins) {
  network.publish(random_codes(500, random));
  for (const size_t number : network.running()) {
    network.begin_proposal(number, {plan_by(Rule::split, kFirstWord, random)});
    network.begin_publish(number, random_codes(20, random));
  }
  network.settle();
  EXPECT_EQ(network.peer(0).index.status().words, 3);
  network.expect_stored_exactly();
}

TEST_F(HandoverTest, APlanThatOnlyACutOffFirstHolderStoredGivesWay) {
  network.publish(random_codes(500, random));
  const size_t cut_off = *network.first_holder(kFirstWord);
  const Plan abandoned = plan_by(Rule::split, kFirstWord, random);
  const Plan chosen = plan_by(Rule::stripe, kFirstWord, random);
  network.world.fabric().isolate(network.world.host(cut_off).address());
  network.begin_proposal(cut_off, {abandoned});
  network.world.run_for(100ms);
  ASSERT_EQ(stored_ending(network.peer(cut_off).store, kFirstWord)->plan, abandoned);
  network.begin_publish(cut_off, random_codes(20, random));
  network.begin_proposal((cut_off + 1) % kPeers, {chosen});
  network.world.run_for(30s);

  network.world.fabric().heal();
  network.settle();
  EXPECT_EQ(*network.peer(cut_off).index.vocabulary().retirement_of(kFirstWord), chosen);
  network.expect_stored_exactly();
}

TEST_F(HandoverTest, WritesAndLookupsCarryOnWhileTheListMoves) {
  network.publish(random_codes(6000, random), 200);
  network.begin_proposal(0, {plan_by(Rule::split, kFirstWord, random)});
  wait_until_frozen(kFirstWord);

  const WordsReport report = network.world.run(network.peer(1).index.report_words(5, Time::max()));
  ASSERT_EQ(report.handovers.size(), 1);
  EXPECT_GT(report.handovers[0].handover->progress, 0);
  EXPECT_LT(report.handovers[0].handover->progress, 0.9);
  EXPECT_EQ(report.largest[0].postings, 6000);

  // The last image is not copied yet, so its tombstones arrive at the successors before its postings do.
  network.remove(network.images.rbegin()->first);
  network.remove(network.images.begin()->first);
  network.publish(random_codes(100, random));
  network.expect_found(3, 10);
  for (const auto& [image, codes] : network.images) {
    EXPECT_EQ(network.world.run(network.peer(2).index.audit(image, codes, {}, Time::max()))->min_copies, 4);
  }
  EXPECT_EQ(network.peer(0).index.status().splits, 0) << "all of this ran during the handover";

  network.settle();
  network.expect_stored_exactly();
}

TEST_F(HandoverTest, TombstonesOutrunTheCopierThroughTheSuccessorsOwnHandovers) {
  network.publish(random_codes(12'000, random), 200);
  const Plan top = plan_by(Rule::split, kFirstWord, random);
  network.begin_proposal(0, {top});
  wait_until_frozen(kFirstWord);
  // The last image is copied last, long after the words that took its tombstones have ended.
  network.remove(network.images.rbegin()->first);
  const Plan split = plan_by(Rule::split, top.successor(0), random);
  network.begin_proposal(
      1, {split, plan_by(Rule::stripe, top.successor(1), random), plan_by(Rule::merge, top.successor(2), random),
          plan_by(Rule::split, split.successor(0), random)});
  network.settle();
  network.expect_stored_exactly();
}

TEST_F(HandoverTest, RemovalsShortenAFrozenList) {
  network.publish(random_codes(12'000, random), 200);
  network.begin_proposal(0, {plan_by(Rule::split, kFirstWord, random)});
  wait_until_frozen(kFirstWord);
  // One is copied already, and the others are not.
  network.world.run_for(1s);
  network.remove(network.images.begin()->first);
  for (int removed = 1; removed < 10; ++removed) {
    network.remove(network.images.rbegin()->first);
  }
  network.world.run_for(1s);
  EXPECT_EQ(network.peer(*network.first_holder(kFirstWord)).store.list_length(kFirstWord), 10'000);
  network.settle();
  network.expect_stored_exactly();
}

TEST(Tombstones, SplitsHandOverTheNewestAndDoNotMultiplyAllTheOthers) {
  IndexNetwork network(1, 4, kManual);
  Random& random = network.world.random();
  network.publish(random_codes(10'000, random), 500);
  const dht::Key last = std::next(network.images.begin(), 7)->first;
  for (const auto& [image, codes] : std::map(network.images)) {
    if (image != last) {
      network.remove(image);
    }
  }
  network.world.run_for(5s);
  network.remove(last);
  const Plan plan = plan_by(Rule::split, kFirstWord, random);
  network.begin_proposal(0, {plan});
  network.settle();
  for (size_t i = 0; i < plan.fanout(); ++i) {
    std::map<bool, size_t> by_is_last;
    network.peer(0).store.scan_prefix(plan.successor(i), "p", [&](const dht::Entry& entry) {
      ++by_is_last[storage::PostingName::parse(entry.name).value_or(storage::PostingId{}).image == last];
      return true;
    });
    EXPECT_EQ(by_is_last[true], 500);
    EXPECT_LT(by_is_last[false], 2000);
  }
}

TEST_F(HandoverTest, ALaterFirstHolderGoesOnFromTheCheckpoint) {
  network.publish(random_codes(8000, random), 200);
  network.begin_proposal((*network.first_holder(kFirstWord) + 1) % kPeers, {plan_by(Rule::split, kFirstWord, random)});
  network.world.run_for(7s);
  network.cut_power(*network.first_holder(kFirstWord));
  network.settle();
  uint64_t copied_again = 0;
  for (const size_t number : network.running()) {
    copied_again += network.peer(number).index.status().postings_handed_over;
  }
  EXPECT_GT(copied_again, 0);
  EXPECT_LT(copied_again, 5000);
  network.expect_stored_exactly();
}

TEST_F(HandoverTest, AMergeIntoAWordThatIsSplittingFollowsTheSplit) {
  const Plan top = plan_by(Rule::split, kFirstWord, random);
  network.begin_proposal(0, {top});
  network.publish(random_codes(9000, random), 200);
  network.begin_proposal(0, {Plan::merge(top.successor(0), top.pool(), Cause::shrunk)});
  network.settle();

  network.begin_proposal(1, {Plan::merge(top.successor(1), top.pool(), Cause::shrunk)});
  wait_until_frozen(top.successor(1));
  network.begin_proposal(2, {plan_by(Rule::split, top.pool(), random)});
  for (int round = 0; round < 10; ++round) {
    network.expect_found(network.any_peer(), 50);
    network.world.run_for(500ms);
  }
  network.settle();
  network.expect_stored_exactly();
}

class LoopTest : public testing::TestWithParam<Rule> {};

TEST_P(LoopTest, ANetworkWhoseVocabularyLoopsKeepsEveryPostingAndTakesMore) {
  IndexNetwork network(3, kPeers, kManual);
  Random& random = network.world.random();
  network.publish(random_codes(500, random));
  const Plan there = plan_by(GetParam(), kFirstWord, random);
  network.begin_proposal(0, {there, Plan::merge(there.successor(0), kFirstWord, Cause::imported)});
  network.settle();
  ASSERT_FALSE(HasFailure());
  network.publish(random_codes(500, random));
  network.expect_found(1);
  network.expect_stored_exactly();

  const std::vector<vision::Code> codes = random_codes(20, random);
  const Vocabulary& vocabulary = network.peer(1).index.vocabulary();
  const WordGuesses guesses(vocabulary, codes, std::vector(codes.size(), 0.1F));
  for (size_t position = 0; position < codes.size(); ++position) {
    EXPECT_EQ(std::ranges::count(guesses.of(position), vocabulary.quantize(codes[position]).word, &WordGuess::word), 1);
  }
}

INSTANTIATE_TEST_SUITE_P(EveryRule, LoopTest, testing::Values(Rule::split, Rule::merge, Rule::stripe));

class RebuiltWordTest : public HandoverTest {
 protected:
  // All holders of the first word are lost, and the others recover it. `client` is not among the lost.
  void lose_first_word() {
    for (const size_t holder : holders) {
      network.cut_power(holder);
    }
    network.world.run_for(5s);
    for (const size_t number : network.running()) {
      std::ignore = network.world.run(network.peer(number).dht.force_recovery());
    }
    network.images.clear();
  }

  std::vector<size_t> holders_of(Word word) {
    const std::vector<dht::PeerInfo> found = network.peer(0).dht.directory().route(word)->holders;
    std::vector<size_t> numbers = network.running();
    std::erase_if(numbers, [&](size_t number) {
      return std::ranges::count(found, network.peer(number).dht.self().id, &dht::PeerInfo::id) == 0;
    });
    return numbers;
  }

  size_t first_other() {
    const std::vector<size_t> running = network.running();
    return *std::ranges::find_if(running, [this](size_t number) { return std::ranges::count(holders, number) == 0; });
  }

  std::vector<size_t> holders = holders_of(kFirstWord);
  size_t client = first_other();
};

TEST_F(RebuiltWordTest, APeerThatKnewThePlanOfAFrozenWordPublishesWhereLookupsGo) {
  network.publish(random_codes(4000, random), 200);
  network.begin_proposal(client, {plan_by(Rule::split, kFirstWord, random)});
  wait_until_frozen(kFirstWord);
  network.begin_publish(client, random_codes(50, random));
  network.finish_publishes();
  lose_first_word();

  network.begin_publish(client, random_codes(50, random));
  network.finish_publishes();
  network.expect_found(network.any_peer());
  network.world.run_for(1min);
  network.settle();
  EXPECT_EQ(network.peer(client).index.status().splits, 1) << "the plan is offered again";
  network.expect_found(network.any_peer());
}

TEST_F(RebuiltWordTest, ARetiredWordSendsOnAPeerThatHasNotHeardOfThat) {
  const Plan plan = plan_by(Rule::split, kFirstWord, random);
  network.begin_proposal(client, {plan});
  network.settle();
  lose_first_word();
  network.settle();

  dht::Batch batch;
  storage::Posting{{dht::Key{1}, 0}, dht::Version{1}, storage::PostingValue{}}.add_to(batch, kFirstWord);
  const dht::WriteResult result = network.world.run(network.peer(client).dht.write(std::move(batch), {}));
  ASSERT_EQ(result.refusals.size(), 1);
  EXPECT_EQ(Ending::parse(result.refusals.front().reason)->plan, plan);
}

// Whether the only copy outside one machine has all its postings throughout the fill that follows an absence.
bool keeps_postings_after_absence(uint64_t seed, bool splits_meanwhile) {
  constexpr size_t kLone = 4;
  constexpr size_t kPostings = 2000;
  IndexNetwork network(seed, 6, kManual, kLone);
  Random& random = network.world.random();
  network.publish(random_codes(kPostings, random), 200);
  network.settle();
  network.cut_power(kLone);
  network.cut_power(kLone + 1);
  network.settle();
  if (splits_meanwhile) {
    IndexPeer& proposer = network.peer(0);
    const std::vector<Plan> split{plan_by(Rule::split, kFirstWord, random)};
    EXPECT_FALSE(network.world.run(proposer.index.propose(split, proposer.runtime.clock.now() + 60s)));
  }
  network.settle();
  network.start(kLone);
  const auto lacks_some = [&] { return network.peer(kLone).store.totals().postings < kPostings; };
  EXPECT_FALSE(lacks_some());
  return !network.world.run_until(lacks_some, 60s);
}

TEST(Handover, TheOnlyCopyOutsideOneMachineKeepsThePostingsOfAWordThatWouldSplitInItsAbsence) {
  EXPECT_TRUE(keeps_postings_after_absence(1, false));
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    EXPECT_TRUE(keeps_postings_after_absence(seed, true)) << seed;
  }
}

TEST(Audit, CountsWhatHoldersReallyStore) {
  IndexNetwork network(3, kPeers, kManual);
  network.publish(random_codes(50, network.world.random()));
  const dht::Key image = network.images.begin()->first;
  const std::vector<vision::Code> codes = network.images.at(image);
  const auto audit = [&] { return *network.world.run(network.peer(0).index.audit(image, codes, {}, Time::max())); };
  EXPECT_EQ(audit().postings, 50);
  EXPECT_EQ(audit().min_copies, 4);
  EXPECT_EQ(audit().min_machines, 4);

  dht::Batch tombstone;
  storage::Posting{{image, 7}, dht::Version{9}, std::nullopt}.add_to(tombstone, kFirstWord);
  ASSERT_TRUE(network.peer(*network.first_holder(kFirstWord)).store.apply(tombstone));
  EXPECT_EQ(audit().min_copies, 3);
  network.remove(image);
  EXPECT_EQ(audit().min_copies, 0);
}

TEST(Stripes, EachIsAskedOnceAndALookupFailsIfOneCannotBeRead) {
  IndexNetwork network(4, 16, kManual);
  const Plan stripes = Plan::stripe(kFirstWord, 8, Cause::length, 0);
  network.begin_proposal(0, {stripes});
  network.publish(random_codes(200, network.world.random()), 5);
  network.settle();
  network.expect_found(0);

  const uint64_t reads_before = network.peer(0).dht.reads().counters().reads;
  const auto repeated = network.world.run(network.peer(0).look_up(std::vector(20, vision::Code{})));
  EXPECT_EQ(std::ranges::count(repeated, true, &std::optional<storage::Nearest>::has_value), 20);
  EXPECT_EQ(network.peer(0).dht.reads().counters().reads - reads_before, stripes.fanout());

  const std::vector<dht::PeerInfo> holders = network.peer(0).dht.directory().route(stripes.successor(5))->holders;
  for (const size_t number : network.running()) {
    if (std::ranges::count(holders, network.peer(number).dht.self().id, &dht::PeerInfo::id) > 0) {
      network.cut_power(number);
    }
  }
  EXPECT_FALSE(network.world.run(network.peer(network.any_peer()).look_up({vision::Code{}}, 5s))[0]);
}

// A vocabulary of `count` splits, breadth first.
std::vector<Plan> many_splits(size_t count, Random& random) {
  std::vector<Plan> plans{plan_by(Rule::split, kFirstWord, random)};
  while (plans.size() < count) {
    plans.push_back(plan_by(Rule::split, plans[(plans.size() - 1) / 3].successor((plans.size() - 1) % 3), random));
  }
  return plans;
}

TEST(MissedRetirements, APeerThatMissedAThousandIsRightFromItsFirstAnswer) {
  IndexNetwork network(5, kPeers, kManual);
  Random& random = network.world.random();
  network.publish(random_codes(1000, random));
  network.cut_power(7);
  network.begin_proposal(0, many_splits(1000, random));
  network.publish(random_codes(1000, random));
  network.settle();
  ASSERT_EQ(network.peer(0).index.status().splits, 1000);

  network.start(7);
  ASSERT_EQ(network.peer(7).index.status().splits, 0);
  network.begin_publish(7, random_codes(300, random));
  network.expect_found(7, 5);
  network.settle();
  EXPECT_EQ(network.peer(7).index.status().splits, 1000);
  network.expect_stored_exactly();

  network.cut_power(7);
  network.start(7);
  network.expect_found(7, 5);
}

TEST(Seeding, AnImportGivesTheSameWordsAndEmptyOnesDoNotMerge) {
  IndexNetwork network(6, kPeers, {});
  Vocabulary elsewhere;
  for (Plan& plan : many_splits(40, network.world.random())) {
    elsewhere.add(std::move(plan));
  }
  network.publish(random_codes(200, network.world.random()));
  std::vector<Plan> seed;
  ASSERT_TRUE(read_vocabulary_file(export_vocabulary(elsewhere), [&](Plan plan) { seed.push_back(std::move(plan)); }));
  network.begin_proposal(3, seed);
  network.world.run_for(2min);
  network.settle();
  EXPECT_EQ(network.peer(0).index.status().digest, elsewhere.digest());
  network.expect_stored_exactly();
}

TEST(Seeding, ASeedOfManyOffersArrivesWhole) {
  IndexNetwork network(7, kPeers, kManual);
  Vocabulary elsewhere;
  const std::vector<Plan> seed = many_splits(5000, network.world.random());
  for (const Plan& plan : seed) {
    elsewhere.add(plan);
  }
  network.begin_proposal(3, seed);
  network.world.run_for(1min);
  network.settle();
  EXPECT_EQ(network.peer(0).index.status().splits, seed.size());
  EXPECT_EQ(network.peer(0).index.status().digest, elsewhere.digest());
}

TEST(MissedRetirements, HoldersThatLackThousandsStoreThemInTurns) {
  IndexNetwork network(8, 3, kManual);
  std::string file(kVocabularyFileHeader);
  for (const Plan& plan : many_splits(9000, network.world.random())) {
    file += vocabulary_record(plan);
  }
  // One peer's word would not be enough.
  for (const size_t peer : {0, 2}) {
    network.cut_power(peer);
    std::ignore = network.world.host(peer).runtime().disk.replace("vocabulary", file);
  }
  network.world.run_for(1s);
  network.start(0);
  network.start(2);
  size_t stored = 0;
  for (const Time end = network.world.now() + 45s; network.world.now() < end; network.world.run_for(100ms)) {
    const size_t before = std::exchange(stored, retired_words(network.peer(1).store).size());
    ASSERT_LE(stored - before, 3 * 512);
  }
  EXPECT_EQ(stored, 9000);
}

}  // namespace
}  // namespace mosaic::index
