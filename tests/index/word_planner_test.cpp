#include <gtest/gtest.h>

#include <numeric>

#include "dht/config.h"
#include "tests/index/clusters.h"
#include "tests/index/index_network.h"
#include "tests/vision/made_up_descriptors.h"

namespace mosaic::index {
namespace {

constexpr size_t kPeers = 8;

IndexStatus status_of(IndexNetwork& network) { return network.peer(0).index.status(); }

uint64_t longest_list(IndexNetwork& network) {
  return network.world.run(network.peer(0).index.report_words(1, Time::max())).largest.at(0).postings;
}

void expect_no_more_changes(IndexNetwork& network) {
  const uint64_t digest = status_of(network).digest;
  network.world.run_for(2min);
  EXPECT_EQ(status_of(network).digest, digest);
}

// A search is 80 lookups.
template <typename DrawCode>
void search_for(IndexNetwork& network, Duration length, DrawCode draw, Duration pause = 100ms) {
  for (const Time end = network.world.now() + length; network.world.now() < end;) {
    std::vector<vision::Code> codes(80);
    std::ranges::generate(codes, draw);
    network.world.run(network.peer(network.any_peer()).look_up(codes));
    network.world.run_for(pause);
  }
}

TEST(WordPlanner, WordsSplitAsListsGrowAndMergeAsTheyEmpty) {
  IndexNetwork network(1, kPeers, {.split_at = 500});
  network.publish(random_codes(15'000, network.world.random()), 100);
  network.world.run_for(1min);
  network.settle();
  const uint64_t words = status_of(network).words;
  EXPECT_GE(words, 30);
  EXPECT_LT(longest_list(network), 500);
  network.expect_stored_exactly();
  expect_no_more_changes(network);

  while (network.images.size() > 15) {
    network.remove(network.images.begin()->first);
  }
  network.world.run_for(2min);
  network.settle();
  EXPECT_LE(status_of(network).words, words / 2);
  network.expect_found(1);
  network.expect_stored_exactly();
  expect_no_more_changes(network);
}

TEST(WordPlanner, NothingSplitsInAnOutage) {
  IndexNetwork network(1, 24, {});
  for (size_t lost = 1; lost <= 5; ++lost) {
    network.cut_power(lost);
    network.world.run_for(10s);
  }
  network.publish(random_codes(8000, network.world.random()), 1000);
  network.world.run_for(20s);
  EXPECT_EQ(status_of(network).words, 1);
  network.world.run_for(1min);
  EXPECT_GT(status_of(network).words, 1);
}

// Returns how many words were long enough to show it.
size_t expect_words_to_outlast_the_loss_of_a_peer(uint64_t seed) {
  IndexNetwork network(seed, dht::kLeastPeersForTeams, {});
  network.publish(random_codes(200'000, network.world.random()), 1000);
  network.world.run_for(1min);
  network.settle();
  const auto all_words = [&] {
    return network.world.run(network.peer(0).index.report_words(1000, Time::max())).largest;
  };
  const auto before = all_words();
  const uint64_t limit = status_of(network).split_at;
  network.cut_power(1);
  network.world.run_for(1min);
  // Peers only estimate the limit, so a word that is about as long splits sooner or later. A small network's limit is
  // about a quarter of it.
  size_t spared = 0;
  for (const auto& list : before) {
    if (list.postings < limit * 9 / 10) {
      // Such a word may take a shorter neighbour with it.
      const Plan* ending = network.peer(0).index.vocabulary().retirement_of(list.word);
      EXPECT_TRUE(ending == nullptr || ending->cause() == Cause::border) << list.postings;
      spared += list.postings > limit / 2 ? 1 : 0;
    }
  }
  return spared;
}

TEST(WordPlanner, WordsKeepTheirSizeJustBelowTheSizeForTeams) {
  size_t spared = 0;
  for (uint64_t seed = 1; seed <= 2 && spared < 5; ++seed) {
    spared += expect_words_to_outlast_the_loss_of_a_peer(seed);
  }
  EXPECT_GE(spared, 5);
}

TEST(WordPlanner, ACodeThatManyImagesShareIsStripedAwayFromTheOthers) {
  IndexNetwork network(2, kPeers, {.split_at = 300});
  const vision::Code shared = random_code(network.world.random());
  for (int image = 0; image < 100; ++image) {
    std::vector<vision::Code> codes = random_codes(10, network.world.random());
    codes.insert(codes.end(), 10, shared);
    network.publish(codes);
  }
  network.settle();
  const Vocabulary& vocabulary = network.peer(0).index.vocabulary();
  EXPECT_TRUE(vocabulary.quantize(shared).striped);
  EXPECT_LT(longest_list(network), 300);
  EXPECT_LT(std::ranges::count_if(network.images,
                                  [&](const auto& image) { return vocabulary.quantize(image.second[0]).striped; }),
            15);
  EXPECT_EQ(network.world.run(network.peer(0).look_up({shared}))[0]->hits().size(), storage::Lookup{}.wanted_hits);
  network.expect_stored_exactly();
}

TEST(WordPlanner, FirstImagesThatRepeatOneCodeMakeStopWordsOnlyOfCodesNearIt) {
  std::mt19937 random(1);
  const std::vector<vision::Code> others = vision::codes_of(vision::made_up_descriptors(1000, random));
  vision::Descriptor flat;
  flat.fill(1);
  for (const vision::Code& repeated : {vision::Code{}, vision::encode(flat), others[0]}) {
    IndexNetwork network(2, kPeers, {.split_at = 300});
    network.publish(std::vector(600, repeated), 20);
    network.settle();
    const Vocabulary& vocabulary = network.peer(0).index.vocabulary();
    EXPECT_TRUE(vocabulary.quantize(repeated).striped);
    EXPECT_EQ(vocabulary.count(Rule::split), 1);
    EXPECT_LT(std::ranges::count_if(others, [&](const auto& code) { return vocabulary.quantize(code).striped; }), 50);
    expect_no_more_changes(network);
    network.expect_stored_exactly();
  }
}

TEST(WordPlanner, OneImageOfIdenticalCodesIsNotStripedInALoop) {
  IndexNetwork network(6, kPeers, {.split_at = 100});
  network.publish(std::vector(900, vision::Code{}), 300);
  network.settle();
  EXPECT_GE(status_of(network).stripes, 1);
  expect_no_more_changes(network);
  network.expect_stored_exactly();
}

TEST(WordPlanner, ABorderThroughANewClusterGivesWay) {
  for (const bool border_merges : {true, false}) {
    IndexNetwork network(5, kPeers, {.split_at = 1500, .border_merges = border_merges});
    Random& random = network.world.random();
    const vision::Code centre = random_code(random);
    vision::Code one = centre;
    vision::Code other = centre;
    one[0] = 0x00;
    other[0] = 0x77;
    std::vector<vision::Code> codes = cluster(centre, 800, random);
    for (vision::Code& code : codes) {
      code[0] = random.below(2) == 0 ? 0x33 : 0x44;
    }
    network.begin_proposal(0, {Plan::split(kFirstWord, vision::Centres({one, other}), Cause::imported, 0)});
    network.publish(codes, 200);
    // Other clusters, all on one side, make that word split.
    for (int later = 0; later < 6; ++later) {
      std::vector<vision::Code> more = cluster(random_code(random), 200, random);
      std::ranges::for_each(more, [](vision::Code& code) { code[0] = 0; });
      network.publish(more, 200);
    }
    network.settle();

    const Vocabulary& vocabulary = network.peer(0).index.vocabulary();
    one[0] = 0x33;
    other[0] = 0x44;
    EXPECT_EQ(vocabulary.quantize(one).word == vocabulary.quantize(other).word, border_merges);
    network.expect_stored_exactly();
  }
}

TEST(WordPlanner, AHotWordSplitsStaysSplitInALullAndMergesOnceOthersAreHot) {
  IndexNetwork network(3, kPeers, {.split_at = 100'000});
  Random& random = network.world.random();
  const vision::Code hot = random_code(random);
  const vision::Code hot_later = random_code(random);
  const Plan top = Plan::split(kFirstWord, vision::Centres({hot, hot_later}), Cause::imported, 0);
  network.begin_proposal(0, {top});
  network.publish(cluster(hot, 2000, random), 200);
  network.publish(cluster(hot_later, 2000, random), 200);
  const Vocabulary& vocabulary = network.peer(0).index.vocabulary();

  search_for(network, 1min, [&] { return code_near(hot, random); });
  ASSERT_NE(vocabulary.retirement_of(top.successor(0)), nullptr);
  EXPECT_EQ(vocabulary.retirement_of(top.successor(0))->cause(), Cause::traffic);
  expect_no_more_changes(network);

  search_for(network, 2min, [&] { return code_near(hot_later, random); });
  EXPECT_TRUE(vocabulary.heir_of(top.successor(0)));
  EXPECT_FALSE(vocabulary.heir_of(top.successor(1)));
  network.settle();
  network.expect_stored_exactly();
}

TEST(WordPlanner, AWordThatSwampsItsTeamSplitsWidelyBeforeTheSmoothedRatesShowIt) {
  IndexNetwork network(8, 200, {});
  Random& random = network.world.random();
  const std::vector<vision::Code> centres = random_codes(64, random);
  const Plan top = Plan::split(kFirstWord, vision::Centres(centres), Cause::imported, 0);
  network.begin_proposal(0, {top});
  network.settle();
  network.publish(cluster(centres[0], 2000, random), 200);
  const auto usual = [&] { return code_near(centres[1 + random.below(centres.size() - 1)], random); };
  search_for(network, 40s, usual, 15ms);
  search_for(network, 1500ms, [&] { return random.below(2) == 0 ? code_near(centres[0], random) : usual(); }, 5ms);
  const Plan* split =
      network.peer(network.first_holder(top.successor(0)).value()).index.vocabulary().retirement_of(top.successor(0));
  ASSERT_NE(split, nullptr);
  EXPECT_GE(split->fanout(), 16);
  network.settle();
  network.expect_stored_exactly();
}

TEST(WordPlanner, InALargeNetworkOnlyReadsThatHurtSplitAWordOrMoveARange) {
  IndexNetwork network(8, 500, {});
  Random& random = network.world.random();
  const std::vector<vision::Code> centres = random_codes(64, random);
  network.begin_proposal(0, {Plan::split(kFirstWord, vision::Centres(centres), Cause::imported, 0)});
  network.settle();
  network.publish(cluster(centres[0], 2000, random), 200);
  network.world.run_for(1min);
  const auto hot = [&] { return code_near(centres[0], random); };
  const auto at_each_peer = [&](auto figure) {
    std::vector<uint64_t> figures;
    for (const size_t number : network.running()) {
      figures.push_back(figure(network.peer(number)));
    }
    return figures;
  };
  const auto epochs = [](IndexPeer& peer) { return peer.dht.status().epochs_decided; };
  const auto lookups = [](IndexPeer& peer) { return peer.store.totals().lookups; };

  // Its holders have a hundred times the mean peer's lookups, which is 100 a second.
  const std::vector<uint64_t> epochs_before = at_each_peer(epochs);
  search_for(network, 1min, hot, 200ms);
  EXPECT_EQ(status_of(network).words, centres.size());
  EXPECT_EQ(at_each_peer(epochs), epochs_before);

  // Up to 2,000 a second.
  search_for(network, 10s, hot, 10ms);
  std::vector<uint64_t> served = at_each_peer(lookups);
  search_for(network, 5s, hot, 10ms);
  std::ranges::transform(at_each_peer(lookups), served, served.begin(), std::minus());
  EXPECT_GT(std::reduce(served.begin(), served.end()) / 5, 4 * 1000);
  EXPECT_LE(std::ranges::max(served) / 5, 250);
}

TEST(WordPlanner, ATeamWithTwoListsThatNoOtherHasRoomForSplitsOne) {
  constexpr size_t kTeams = 25;
  IndexNetwork network(9, kTeams * dht::kHolders, {});
  Random& random = network.world.random();
  const std::vector<vision::Code> centres = random_codes(kTeams + 1, random);
  network.begin_proposal(0, {Plan::split(kFirstWord, vision::Centres(centres), Cause::imported, 0)});
  network.settle();
  for (int round = 0; round < 2; ++round) {
    for (const vision::Code& centre : centres) {
      network.publish(cluster(centre, round == 0 ? 3900 : 200, random), 1300);
    }
    network.world.run_for(3min);
  }
  uint64_t most = 0;
  for (const size_t peer : network.running()) {
    most = std::max(most, network.peer(peer).store.totals().postings);
  }
  EXPECT_LT(most, 2 * 4100);
}

TEST(WordPlanner, BurstsOfSearchesSplitNothing) {
  IndexNetwork network(7, kPeers, {});
  Random& random = network.world.random();
  network.publish(random_codes(2000, random), 200);
  for (int burst = 0; burst < 4; ++burst) {
    search_for(network, 3s, [&] { return random_code(random); }, 5ms);
    network.world.run_for(15s);
  }
  EXPECT_EQ(status_of(network).words, 1);
}

TEST(WordPlanner, NeitherOneHotCodeNorTrafficWithoutAdaptationSplitsAWord) {
  for (const bool adapt : {true, false}) {
    IndexNetwork network(4, kPeers, {.adapt = adapt});
    Random& random = network.world.random();
    const vision::Code hot = random_code(random);
    network.publish(cluster(hot, 2000, random), 200);
    search_for(network, 1min, [&] { return adapt ? hot : code_near(hot, random); });
    EXPECT_EQ(status_of(network).words, 1);
  }
}

}  // namespace
}  // namespace mosaic::index
