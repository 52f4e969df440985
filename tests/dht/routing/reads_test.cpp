#include "dht/reads/reads.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "tests/dht/routing/routing_network.h"

namespace mosaic::dht::testing {
namespace {

struct Outcome {
  size_t answered = 0;
  size_t failed = 0;
  Duration took{};
};

// Reads random keys in one session, and checks that each read ends once and with its own answer.
Task<Outcome> search(RoutingNetwork* network, size_t asker, size_t reads, Duration limit = 2s) {
  simulated::World& world = network->world();
  const Time start = world.now();
  Outcome outcome;
  std::vector<int> ends(reads);
  ReadSession session((*network)[asker].reads, network->after(asker, limit),
                      [&](uint64_t tag, std::optional<std::string_view> answer) {
                        ++ends[tag];
                        ++(answer ? outcome.answered : outcome.failed);
                        EXPECT_TRUE(!answer || answer == std::to_string(tag));
                      });
  for (size_t tag = 0; tag < reads; ++tag) {
    session.add(kEcho, Key{world.random()()}, std::to_string(tag), tag);
  }
  co_await session.finish();
  EXPECT_EQ(ends, std::vector<int>(reads, 1));
  outcome.took = world.now() - start;
  co_return outcome;
}

// The longest of `count` complete searches.
Duration slowest_of(RoutingNetwork& network, size_t asker, int count) {
  Duration slowest{};
  for (int index = 0; index < count; ++index) {
    const Outcome outcome = network.world().run(search(&network, asker, 128));
    EXPECT_EQ(outcome.failed, 0);
    slowest = std::max(slowest, outcome.took);
    network.world().run_for(5ms);
  }
  return slowest;
}

class ReadsTest : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(network.grow(16));
    ASSERT_TRUE(network.deal(6));
  }
  const ReadCounters& counters() { return network[0].reads.counters(); }

  RoutingNetwork network{1};
};

// Each holder answers with what it stored when its spare core looked.
class ReadsAside : public ::testing::Test {
 protected:
  static constexpr ServiceId kStored{1};

  void SetUp() override {
    ASSERT_TRUE(network.grow(2));
    network.assign({}, 1, {0});
    ASSERT_TRUE(network.await_all([](RoutingPeer& peer) { return peer.directory.covers_ring(); }, 60s));
    network.world().host(0).spare_cores().set_habits({.share_taken = 1, .least_wait = 10ms, .most_wait = 10ms});
    network[0].reads.serve(kStored, {.answer = [this](Key, std::string_view, std::string& out) { out += seen; },
                                     .prepare = [this](std::span<const Question>) { seen = stored; },
                                     .prepare_aside = [this](std::span<const Question>) { return look_aside(); }});
  }

  Task<> look_aside() {
    std::string found;
    Future<> done = network.world().host(0).spare_cores().run([&] { found = stored; });
    co_await done;
    seen = found;
  }

  std::optional<std::string> read(size_t asker) {
    return network.world().run(network[asker].reads.read(kStored, Key{}, "", network.after(asker, 1s)));
  }

  RoutingNetwork network{1};
  std::string stored = "whole";
  std::string seen;
};

TEST_F(ReadsAside, ServeThePeerItselfAndOthers) {
  EXPECT_EQ(read(0), "whole");
  EXPECT_EQ(network[0].reads.counters().messages_answered_aside, 1);
  EXPECT_EQ(read(1), "whole");
  // So slow an answer is also asked for again.
  EXPECT_GE(network[0].reads.counters().messages_answered_aside, 2);
}

TEST_F(ReadsAside, NeverAnswerFromARangeThatWasStillFilling) {
  stored = "half";
  network[0].held.clear();
  network.world().host(0).clock().schedule(network.after(0, 15ms), [this] {
    stored = "whole";
    network[0].held.emplace_back();
  });
  EXPECT_EQ(read(1), "whole");
}

TEST_F(ReadsAside, NeverAnswerAfterTheLeaseHasEnded) {
  network.world().host(0).clock().schedule(network.after(0, 15ms), [this] { network[0].held.clear(); });
  EXPECT_EQ(read(1), std::nullopt);
}

TEST_F(ReadsTest, UsesFewMessagesAndNoHedgesWhenAllIsWell) {
  slowest_of(network, 0, 100);
  EXPECT_LE(counters().messages, 6 * 100);
  EXPECT_EQ(counters().hedge_messages, 0);
  EXPECT_GT(counters().local_reads, 0);
}

TEST_F(ReadsTest, HedgesThroughThreeDeadHoldersAndThenAvoidsThem) {
  for (const size_t dead : {5, 6, 7}) {
    network.crash(dead);
  }
  EXPECT_LT(slowest_of(network, 0, 300), 20ms);
  EXPECT_LT(counters().hedge_messages, counters().messages / 15);
}

TEST_F(ReadsTest, HidesASlowPeer) {
  network.world().fabric().set_links([slow = network.address(6)](Address from, Address /*to*/) {
    return simulated::Link{.delay = from == slow ? 200ms : 100us};
  });
  EXPECT_LT(slowest_of(network, 0, 500), 10ms);
  EXPECT_LT(counters().hedge_messages, counters().messages / 20);
}

TEST_F(ReadsTest, HedgesAreNotCountedAsDemand) {
  network.world().fabric().set_all_links({.stragglers = 0.1, .straggler_delay = 50ms});
  slowest_of(network, 0, 100);
  network.world().run_for(1s);
  size_t served = 0;
  size_t counted = 0;
  for (size_t index = 0; index < network.size(); ++index) {
    served += network[index].reads.counters().reads_served;
    counted += network[index].reads_counted;
  }
  EXPECT_GT(served, 100 * 128 * 105 / 100);
  EXPECT_EQ(counted, 100 * 128);
}

TEST_F(ReadsTest, PassOverAHolderThatDeclines) {
  for (size_t index = 5; index < network.size(); index += 5) {
    network[index].held.clear();
  }
  EXPECT_LT(slowest_of(network, 0, 300), 10ms);
  EXPECT_LT(counters().redirects, 30);
}

TEST_F(ReadsTest, CostLittleMoreWhenTheyFailThanWhenTheySucceed) {
  const auto datagrams_of_searches = [this] {
    const uint64_t before = network.world().fabric().datagrams_sent();
    std::vector<Task<Outcome>> searches;
    while (searches.size() < 500) {
      searches.push_back(search(&network, 0, 16));
    }
    network.world().run(when_all(network.world().clock(), std::move(searches)));
    return network.world().fabric().datagrams_sent() - before;
  };
  const uint64_t in_success = datagrams_of_searches();
  for (size_t index = 0; index < network.size(); ++index) {
    network[index].held.clear();
  }
  EXPECT_LT(datagrams_of_searches(), in_success * 3 / 2);
}

TEST_F(ReadsTest, HidesLoss) {
  network.world().fabric().set_all_links({.loss = 0.01});
  EXPECT_LT(slowest_of(network, 0, 500), 20ms);
  EXPECT_GT(counters().hedge_messages, 0);
}

TEST_F(ReadsTest, FailsExactlyTheReadsWithoutAHolderAndOnlyAtTheDeadline) {
  for (size_t index = 0; index < network.size(); ++index) {
    std::erase_if(network[index].held, [](Range range) { return Range{}.lower_half().contains(range.first); });
  }
  const Outcome outcome = network.world().run(search(&network, 0, 200, 500ms));
  EXPECT_NEAR(outcome.failed, 100, 30);
  EXPECT_EQ(counters().failed_reads, outcome.failed);
  EXPECT_GE(outcome.took, 500ms);
  EXPECT_LT(outcome.took, 510ms);
}

TEST_F(ReadsTest, KeepsTryingUntilALeaseReturns) {
  std::vector<std::vector<Range>> held;
  for (size_t index = 0; index < network.size(); ++index) {
    held.push_back(std::exchange(network[index].held, {}));
  }
  Timer lease(network.world().clock());
  lease.set(network.world().now() + 1s, [&] {
    for (size_t index = 0; index < network.size(); ++index) {
      network[index].held = held[index];
    }
  });
  EXPECT_EQ(network.world().run(search(&network, 0, 128)).failed, 0);
}

TEST_F(ReadsTest, DiscardsAnAnswerIfTheLeaseEndedDuringTheRead) {
  constexpr ServiceId kSlow{1};
  for (size_t index = 0; index < network.size(); ++index) {
    RoutingPeer& peer = network[index];
    peer.reads.serve(kSlow, {.answer = [&peer](Key, std::string_view, std::string& out) {
                       out += "stale";
                       peer.held.clear();
                     }});
  }
  EXPECT_EQ(network.world().run(network[0].reads.read(kSlow, Key{1}, "", network.after(0, 300ms))), std::nullopt);
}

TEST_F(ReadsTest, CarriesManyLargeAnswersAndReadsAddedByTheHandler) {
  constexpr ServiceId kLarge{2};
  constexpr size_t kBytes = 100'000;
  size_t prepared = 0;
  for (size_t index = 0; index < network.size(); ++index) {
    network[index].reads.serve(kLarge, {[](Key, std::string_view, std::string& out) { out.append(kBytes, 'x'); },
                                        [&](std::span<const Question> batch) { prepared += batch.size(); }});
  }
  size_t answered = 0;
  ReadSession session(network[0].reads, network.after(0, 2s),
                      [&](uint64_t tag, std::optional<std::string_view> answer) {
                        answered += answer && answer->size() == kBytes ? 1 : 0;
                        if (tag == 0) {
                          session.add(kLarge, Key{network.world().random()()}, "", 1);
                        }
                      });
  for (int read = 0; read < 30; ++read) {
    session.add(kLarge, Key{network.world().random()()}, "", 0);
  }
  network.world().run(session.finish());
  EXPECT_EQ(answered, 60);
  EXPECT_GE(prepared, 60);
}

TEST_F(ReadsTest, AnAbandonedSessionHearsNothing) {
  int heard = 0;
  network[0].held.clear();
  for (const bool after_sending : {false, true}) {
    ReadSession session(network[0].reads, network.after(0, 1s),
                        [&](uint64_t, std::optional<std::string_view>) { ++heard; });
    session.add(kEcho, Key{}, "", 0);
    ASSERT_TRUE(!after_sending || network.world().run_until([&] { return counters().messages > 0; }));
  }
  network.world().run_for(3s);
  EXPECT_EQ(heard, 0);
}

TEST_F(ReadsTest, ReadAllNamesEveryHolderAndWhatItSaid) {
  network.assign({Key{}, 6}, 2, {3, 4, 9, 12});
  network.world().run_for(1s);
  network.crash(9);
  network[12].held.clear();
  const auto answers = network.world().run(network[0].reads.read_all(kEcho, Key{}, "hello", network.after(0, 5s)));
  ASSERT_EQ(answers.size(), 4);
  EXPECT_EQ(answers[0].holder, network.info(3));
  EXPECT_EQ(answers[0].answer, "hello");
  EXPECT_EQ(answers[1].answer, "hello");
  EXPECT_EQ(answers[2].answer, std::nullopt);
  EXPECT_EQ(answers[3].answer, std::nullopt);
}

// Enough peers that a search sends a volley.
class WideReads : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(network.grow(200));
    ASSERT_TRUE(network.deal(8));
  }
  const ReadCounters& counters() { return network[0].reads.counters(); }
  void delay_replies(const std::function<Duration(Address from)>& delay) {
    network.world().fabric().set_links([delay, asker = network.address(0)](Address from, Address to) {
      return simulated::Link{.delay = to == asker ? delay(from) : 100us};
    });
  }
  void hold_up_two_replies() {
    delay_replies([seen = std::make_shared<int>()](Address) { return ++*seen == 5 || *seen == 10 ? 1s : 100us; });
  }

  RoutingNetwork network{6};
};

TEST_F(WideReads, AStallOfTheAskerCausesNoHedgesAndDelaysNoLaterOnes) {
  delay_replies([](Address) { return 30ms; });
  slowest_of(network, 0, 1);
  EXPECT_EQ(counters().hedge_messages, 0);

  hold_up_two_replies();
  EXPECT_LT(slowest_of(network, 0, 1), 3ms);
  EXPECT_GT(counters().hedge_messages, 0);
}

TEST_F(WideReads, AreSeldomHedgedWhenAllHoldersHaveQueues) {
  delay_replies([this](Address) { return network.world().random().between(0ms, 15ms); });
  slowest_of(network, 0, 20);
  EXPECT_LT(counters().hedge_messages, counters().messages / 20);
}

TEST_F(WideReads, TurnFromMachinesThatAreALittleSlowAndBackWhenTheyRecover) {
  constexpr size_t kEvery = 10;
  const auto share_of_the_slow = [this] {
    const auto served = [this](size_t step) {
      double reads = 0;
      for (size_t index = 1; index < network.size(); index += step) {
        reads += static_cast<double>(network[index].reads.counters().reads_served);
      }
      return reads;
    };
    const double slow_before = served(kEvery);
    const double all_before = served(1);
    slowest_of(network, 0, 200);
    return (served(kEvery) - slow_before) / (served(1) - all_before);
  };
  std::set<Address> slow;
  delay_replies(
      [&](Address from) { return network.world().random().between(1ms, 2ms) + (slow.contains(from) ? 800us : 0us); });
  const double usual = share_of_the_slow();

  for (size_t index = 1; index < network.size(); index += kEvery) {
    slow.insert(network.address(index));
  }
  share_of_the_slow();
  EXPECT_LT(share_of_the_slow(), 0.8 * usual);

  slow.clear();
  share_of_the_slow();
  // The share is still climbing through nine tenths, and one round's noise is a fiftieth.
  EXPECT_GT(share_of_the_slow(), 0.85 * usual);
  share_of_the_slow();
  EXPECT_GT(share_of_the_slow(), 0.92 * usual);
}

TEST_F(WideReads, SayOnceThatTheyAreNearlyDoneAndAwaitWhatIsAddedThen) {
  hold_up_two_replies();
  size_t answered = 0;
  std::vector<size_t> answered_when_told;
  ReadSession session(network[0].reads, network.after(0, 2s),
                      [&](uint64_t, std::optional<std::string_view> answer) { answered += answer ? 1 : 0; });
  session.when_nearly_done([&] {
    answered_when_told.push_back(answered);
    session.add(kEcho, Key{}, "", 0);
  });
  for (int read = 0; read < 128; ++read) {
    session.add(kEcho, Key{network.world().random()()}, "", 0);
  }
  network.world().run(session.finish());
  EXPECT_EQ(answered, 129);
  ASSERT_EQ(answered_when_told.size(), 1);
  EXPECT_GT(answered_when_told.front(), 96);
  EXPECT_LT(answered_when_told.front(), 128);
}

TEST_F(WideReads, HedgePastAThirdOfTheNetwork) {
  for (size_t dead = 1; dead < network.size(); dead += 3) {
    network.crash(dead);
  }
  EXPECT_LT(slowest_of(network, 0, 5), 20ms);
}

TEST(Reads, AStalePeerFindsAKeyWhoseKnownHoldersAreAllDead) {
  RoutingNetwork network(2);
  ASSERT_TRUE(network.grow(12));
  const size_t stale = network.add({.client_only = true});
  network.assign({}, 1, {1, 2, 3, 4});
  ASSERT_TRUE(network.await_all([](RoutingPeer& peer) { return peer.directory.covers_ring(); }, 3s));
  // Just after one of its polls, so that gossip cannot be what tells it.
  const uint64_t polls = network[stale].rpc.counters().sent.front().messages;
  ASSERT_TRUE(network.world().run_until([&] { return network[stale].rpc.counters().sent.front().messages > polls; }));
  network.world().fabric().isolate(network.address(stale));
  for (const size_t dead : {1, 2, 3, 4}) {
    network.crash(dead);
  }
  network.assign({}, 9, {8, 9, 10, 11});
  network.world().run_for(200ms);
  network.world().fabric().heal();
  ASSERT_EQ(network[stale].directory.route(Key{}).value_or(Route{}).epoch, 1);
  EXPECT_EQ(network.world().run(search(&network, stale, 20, 100ms)).failed, 0);
}

TEST(Reads, StayInTheAskersRegion) {
  RoutingNetwork network(3);
  std::map<Address, size_t> region;
  network.world().fabric().set_links(
      [&](Address from, Address to) { return simulated::Link{.delay = region[from] == region[to] ? 100us : 75ms}; });
  ASSERT_TRUE(network.grow(15, 3));
  for (size_t index = 0; index < network.size(); ++index) {
    region[network.address(index)] = index % 3;
  }
  ASSERT_TRUE(network.deal(6));
  EXPECT_LT(slowest_of(network, 0, 50), 5ms);
}

TEST(Reads, FindTheNearHoldersWithoutLabels) {
  RoutingNetwork network(5);
  network.world().fabric().set_links(
      [](Address from, Address to) { return simulated::Link{.delay = from.host % 3 == to.host % 3 ? 100us : 75ms}; });
  ASSERT_TRUE(network.grow(15));
  ASSERT_TRUE(network.deal(6));
  slowest_of(network, 0, 100);
  const uint64_t hedges = network[0].reads.counters().hedge_messages;
  EXPECT_LT(slowest_of(network, 0, 1000), 2ms);
  EXPECT_EQ(network[0].reads.counters().hedge_messages, hedges);
}

TEST(Reads, ShareAHotRangeEvenlyAmongAllItsHolders) {
  RoutingNetwork network(4);
  ASSERT_TRUE(network.grow(9));
  network.assign({}, 1, {1, 2, 3, 4, 5, 6, 7, 8});
  network.world().run_for(1s);
  slowest_of(network, 0, 800);
  for (size_t holder = 1; holder <= 8; ++holder) {
    EXPECT_NEAR(network[holder].reads.counters().reads_served, 100 * 128, 35 * 128);
  }
}

}  // namespace
}  // namespace mosaic::dht::testing
