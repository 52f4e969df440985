#include "dht/directory/grades.h"

#include <gtest/gtest.h>

#include <set>

#include "runtime/simulated/stutter.h"
#include "tests/dht/routing/routing_network.h"

namespace mosaic::dht::testing {
namespace {

// Teams of four, of which each holds one range, under steady searches by all but the last peer.
class GradesTest : public ::testing::Test {
 protected:
  static constexpr uint8_t kDepth = 5;
  static constexpr size_t kTeams = 1 << kDepth;
  static constexpr size_t kPeers = (4 * kTeams) + 1;
  static constexpr size_t kBystander = kPeers - 1;

  void start(uint32_t machines, uint32_t regions = 1) {
    for (uint32_t peer = 0; peer < kPeers; ++peer) {
      network.add({.region = peer % regions, .machine = peer % machines});
    }
    ASSERT_TRUE(network.await_all([](RoutingPeer& peer) { return peer.directory.peer_count() == kPeers; }, 60s));
    for (uint64_t team = 0; team < kTeams; ++team) {
      network.assign({key_of(team), kDepth}, 1, {4 * team, (4 * team) + 1, (4 * team) + 2, (4 * team) + 3});
    }
    ASSERT_TRUE(network.await_all([](RoutingPeer& peer) { return peer.directory.covers_ring(); }, 60s));
    run(10s);
  }

  static Key key_of(uint64_t team) { return Key{team << (64 - kDepth)}; }

  Task<> search(size_t asker, size_t teams = kTeams) {
    const Time began = network.world().now();
    ReadSession session(network[asker].reads, network.after(asker, 2s),
                        [](uint64_t, std::optional<std::string_view>) {});
    for (uint64_t team = 0; team < teams; ++team) {
      session.add(kEcho, key_of(team), "", team);
    }
    co_await session.finish();
    waits.push_back(network.world().now() - began);
  }

  void run(Duration length) {
    simulated::World& world = network.world();
    for (const Time end = world.now() + length; world.now() < end;) {
      if (const size_t asker = world.random().below(kBystander); !stopped.contains(asker)) {
        searches.spawn(search(asker));
      }
      world.run_for(world.random().jitter(20ms));
    }
  }

  // They run for a tenth of the time.
  void slow_down(const std::set<size_t>& peers) {
    std::vector<simulated::Host*> hosts;
    for (const size_t peer : stopped = peers) {
      hosts.push_back(&network.world().host(peer));
    }
    stutter.emplace(network.world().clock(), hosts, 90ms, 100ms);
  }

  std::set<size_t> graded_at(size_t observer) {
    std::set<size_t> graded;
    for (size_t peer = 0; peer < kPeers; ++peer) {
      if (network[observer].directory.grades().lag_of(network.info(peer)) > 0us) {
        graded.insert(peer);
      }
    }
    return graded;
  }

  static std::set<size_t> every(size_t step, size_t first) {
    std::set<size_t> peers;
    for (size_t peer = first; peer < kBystander; peer += step) {
      peers.insert(peer);
    }
    return peers;
  }

  RoutingNetwork network{1};
  std::vector<Duration> waits;
  TaskScope searches;
  std::set<size_t> stopped;
  std::optional<simulated::Stutter> stutter;
};

TEST_F(GradesTest, AFirstSearchAsksNoSlowHolderAndTheyAreReadAgainOnceTheyRecover) {
  start(kPeers);
  EXPECT_EQ(graded_at(kBystander), std::set<size_t>());
  slow_down(every(4, 1));
  run(20s);
  // It holds nothing, and so hears only what rides on its gossip.
  for (int seconds = 0; graded_at(kBystander) != stopped; ++seconds) {
    ASSERT_LT(seconds, 60);
    run(1s);
  }
  EXPECT_NEAR(network[0].directory.grades().lag_of(network.info(1)) / 1.0ms, 40, 25);
  network.world().run(search(kBystander));
  EXPECT_LT(waits.back(), 1ms);
  EXPECT_EQ(network[kBystander].reads.counters().hedge_messages, 0);

  stutter.reset();
  run(60s);
  EXPECT_EQ(graded_at(0), std::set<size_t>());
  const uint64_t served = network[1].reads.counters().reads_served;
  run(10s);
  // A quarter of 500 searches is its share.
  EXPECT_GT(network[1].reads.counters().reads_served, served + 60);
}

TEST_F(GradesTest, TellASlowMachineFromItsSlowGateway) {
  start(8);
  std::set<size_t> slow = every(8, 1);
  slow.insert(2);
  slow_down(slow);
  run(20s);
  EXPECT_EQ(graded_at(0), slow);
}

TEST_F(GradesTest, ShowAMachineWhoseDatagramsWaitWhereNoSocketSeesIt) {
  start(8);
  network.world().fabric().set_links([this, slow = every(8, 3), first = network.address(0).host](Address from,
                                                                                                 Address to) {
    const bool passes_it = slow.contains(from.host - first) != slow.contains(to.host - first);
    return simulated::Link{
        .delay =
            100us + (passes_it ? std::max(20ms - (network.world().now().time_since_epoch() % 40ms), 0us) * 2 : 0us)};
  });
  run(15s);
  EXPECT_EQ(graded_at(0), every(8, 3));
}

TEST_F(GradesTest, TurnReadersFromAMachineASecondAfterItsQueueBegins) {
  start(8);
  // Its own searches would rightly read there.
  const std::set<size_t> slow = stopped = every(8, 3);
  simulated::World& world = network.world();
  world.fabric().set_links(
      [&world, slow, first = network.address(0).host, began = world.now()](Address from, Address to) {
        const bool passes_it = slow.contains(from.host - first) != slow.contains(to.host - first);
        return simulated::Link{.delay = 100us + (passes_it ? (world.now() - began) / 4 : 0us)};
      });
  const auto reads_served = [&] {
    uint64_t reads = 0;
    for (const size_t peer : slow) {
      reads += network[peer].reads.counters().reads_served;
    }
    return reads;
  };
  run(1250ms);
  EXPECT_EQ(graded_at(0), slow);
  // For the reads that are in the queue.
  run(750ms);
  const uint64_t served = reads_served();
  run(1s);
  // Its share is 200.
  EXPECT_LT(reads_served(), served + 10);
}

TEST_F(GradesTest, BlameNobodyForDistanceOrForQueuesThatAllHave) {
  network.world().fabric().set_links([](Address from, Address to) {
    return simulated::Link{.delay = from.host % 3 == to.host % 3 ? 1ms : 75ms, .jitter = 20ms};
  });
  start(kPeers, 3);
  run(30s);
  EXPECT_EQ(graded_at(0), std::set<size_t>());
}

TEST_F(GradesTest, EndWithTheirPeer) {
  start(kPeers);
  slow_down({1});
  run(10s);
  const PeerInfo slow = network.info(1);
  EXPECT_GT(network[0].directory.grades().lag_of(slow), 0us);
  network.world().fabric().isolate(slow.address);
  run(31s);
  EXPECT_EQ(network[0].directory.grades().lag_of(slow), 0us);
}

TEST_F(GradesTest, DoNotBuryTheOnlyQuickHolderOfABusyTeam) {
  start(kPeers);
  // The team gets 1,500 reads a second, and each of its holders manages 1,000.
  for (size_t holder = 0; holder < 4; ++holder) {
    network[holder].read_cost = 1ms;
  }
  simulated::World& world = network.world();
  world.fabric().set_links([first = network.address(0).host](Address /*from*/, Address to) {
    return simulated::Link{.jitter = to.host - first < 3 ? 20ms : 50us};
  });
  const auto read_for = [&](Duration length) {
    for (const Time end = world.now() + length; world.now() < end; world.run_for(2ms)) {
      for (int read = 0; read < 3; ++read) {
        searches.spawn(search(4 + world.random().below(kPeers - 4), 1));
      }
    }
  };
  // At first the askers hedge nearly every read, with or without grades.
  read_for(10s);
  waits.clear();
  const uint64_t served = network[3].reads.counters().reads_served;
  read_for(30s);
  EXPECT_GT(network[3].reads.counters().reads_served - served, 30 * 600);
  std::ranges::sort(waits);
  EXPECT_LT(waits[waits.size() * 99 / 100], 50ms);
}

class LagMeterTest : public ::testing::Test {
 protected:
  // Of three neighbours, in each of that many seconds.
  Duration after_beats(int seconds, const std::array<Duration, 3>& round_trips) {
    Duration lag{};
    for (int second = 0; second < seconds; ++second) {
      world.run_for(1s);
      for (uint32_t neighbour = 0; neighbour < round_trips.size(); ++neighbour) {
        meter.add_round_trip({.host = neighbour}, round_trips.at(neighbour));
      }
      lag = meter.read();
    }
    return lag;
  }

  simulated::World world{1};
  LagMeter meter{world.clock()};
};

TEST_F(LagMeterTest, CountsOnlyWhatAllPathsHaveInCommon) {
  EXPECT_EQ(after_beats(10, {1ms, 80ms, 150ms}), 0us);
  EXPECT_EQ(after_beats(10, {1ms, 180ms, 250ms}), 0us);
  EXPECT_NEAR(after_beats(20, {31ms, 180ms, 250ms}) / 1.0ms, 30, 1);
  EXPECT_LT(after_beats(20, {1ms, 80ms, 150ms}), 1ms);
}

TEST_F(LagMeterTest, BlamesNeighboursThatSayTheyAreSlow) {
  after_beats(10, {1ms, 1ms, 1ms});
  for (uint32_t neighbour = 0; neighbour < 3; ++neighbour) {
    meter.note_whether_slow({.host = neighbour}, true);
  }
  EXPECT_EQ(after_beats(10, {31ms, 31ms, 31ms}), 0us);
}

TEST_F(LagMeterTest, KeepsTheNeighboursDistancesThroughCallsToManyStrangers) {
  after_beats(10, {1ms, 1ms, 1ms});
  for (uint32_t stranger = 10; stranger < 100; ++stranger) {
    meter.add_round_trip({.host = stranger}, 31ms);
  }
  EXPECT_NEAR(after_beats(20, {31ms, 31ms, 31ms}) / 1.0ms, 30, 1);
}

TEST_F(LagMeterTest, TakesOneLongStallElsewhereForLittle) {
  for (int request = 0; request < 16; ++request) {
    meter.add_age({.host = 2U + request}, request == 8 ? 400ms : 0ms, 0ms);
  }
  EXPECT_LT(meter.read(), 1ms);
}

TEST_F(LagMeterTest, SeesAQueueInFourRequestsEvenFromSendersThatSayTheyAreSlow) {
  for (uint32_t sender = 0; sender < 4; ++sender) {
    EXPECT_EQ(meter.queue(), 0us);
    world.run_for(40ms);
    meter.add_age({.host = 2 + sender}, 300ms + (sender * 20ms), 5ms);
  }
  EXPECT_EQ(meter.queue(), 295ms);
  EXPECT_GE(meter.read(), 295ms);
  meter.add_age({.host = 9}, 400ms, 300ms);
  EXPECT_EQ(meter.queue(), 295ms);
  meter.add_age({.host = 10}, 0ms, 0ms);
  EXPECT_EQ(meter.queue(), 0us);
}

TEST_F(LagMeterTest, TakesNeitherOneSenderNorOneBurstForAQueue) {
  for (int request = 0; request < 8; ++request) {
    world.run_for(40ms);
    meter.add_age({.host = 2}, 300ms, 5ms);
  }
  EXPECT_EQ(meter.queue(), 0us);
  for (uint32_t sender = 0; sender < 4; ++sender) {
    meter.add_age({.host = 3 + sender}, 300ms, 5ms);
  }
  EXPECT_EQ(meter.queue(), 0us);
}

TEST(GradeBookTest, KeepsTheLatestWordAcrossTheStampsWrap) {
  const Duration wrap = 250ms * (1 << 24);
  const auto earlier = GradeBook::Grade::of(Subject{1}, 50ms, wrap - 1s);
  GradeBook book;
  book.learn(earlier, wrap);
  book.learn(GradeBook::Grade::of(Subject{1}, 0ms, wrap + 1s), wrap + 1s);
  book.learn(earlier, wrap + 2s);
  EXPECT_EQ(book.find(Subject{1})->lag(), 0us);
  EXPECT_EQ(book.size(), 1);
}

TEST(GradeBookTest, TellsAllInTurnWithinItsRoom) {
  GradeBook book;
  for (uint32_t subject = 0; subject < 200; ++subject) {
    book.learn(GradeBook::Grade::of(Subject{subject}, 10ms, 1h), 1h);
  }
  std::set<Subject> told;
  for (int datagram = 0; datagram < 200; ++datagram) {
    std::string bytes;
    book.tell(30, bytes);
    ASSERT_EQ(bytes.size(), 24);
    for (ByteReader reader(bytes); !reader.done();) {
      told.insert(reader.read<GradeBook::Grade>().subject);
    }
  }
  EXPECT_EQ(told.size(), 200);
}

}  // namespace
}  // namespace mosaic::dht::testing
