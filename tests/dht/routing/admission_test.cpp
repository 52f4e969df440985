#include "dht/flow/admission.h"

#include <gtest/gtest.h>

#include "dht/routing_methods.h"
#include "tests/dht/routing/routing_network.h"

namespace mosaic::dht::testing {
namespace {

class AdmissionTest : public ::testing::Test {
 protected:
  void queue_stands(Duration delay, Duration length) {
    for (const Time end = world.now() + length; world.now() < end; world.run_for(1ms)) {
      rpc.note_wait(delay);
    }
  }
  // At once, since the queue ends while they wait.
  int searches_admitted_of_100() {
    int admitted = 0;
    for (int search = 0; search < 100; ++search) {
      admitted += world.run(admission.admit_search(host.clock().now())) ? 1 : 0;
    }
    return admitted;
  }
  Task<> write(std::optional<bool>* admitted) {
    *admitted = static_cast<bool>(co_await admission.admit_write(Time::max()));
  }

  simulated::World world{1};
  simulated::Host& host = world.add_host();
  transport::Rpc rpc{host.runtime(), {}, host.address()};
  Admission admission{host.runtime(), rpc};
  TaskScope writes;
};

TEST_F(AdmissionTest, AnUploadLimitBoundsSearchesAndPublishesButNotRemovals) {
  admission.limit_upload(uint64_t{32} * 1024);
  std::vector<Ticket> running = {world.run(admission.admit_search()), world.run(admission.admit_write(Time::max())),
                                 world.run(admission.admit_write(Time::max()))};
  EXPECT_TRUE(running[0] && running[1] && running[2]);
  EXPECT_FALSE(world.run(admission.admit_search()));
  EXPECT_FALSE(world.run(admission.admit_write(Time::max())));
  EXPECT_TRUE(world.run(admission.admit_removal(Time::max())));
  running.clear();
  EXPECT_TRUE(world.run(admission.admit_search()));
}

TEST_F(AdmissionTest, SlowWritesLetFewerInUntilQuickOnesFollow) {
  const auto run_all_that_enter = [this](Duration each_takes) {
    std::vector<Ticket> running;
    while (Ticket ticket = world.run(admission.admit_write(host.clock().now()))) {
      running.push_back(std::move(ticket));
    }
    world.run_for(each_takes);
    return running.size();
  };
  EXPECT_EQ(run_all_that_enter(4500ms), Admission::kMaxWrites);
  EXPECT_EQ(run_all_that_enter(10s), Admission::kMaxWrites);
  EXPECT_EQ(run_all_that_enter(1s), Admission::kMaxWrites / 4);
  EXPECT_EQ(run_all_that_enter(30s), 40);
  EXPECT_EQ(run_all_that_enter(4s), 4);
  world.run_for(30s);
  EXPECT_EQ(run_all_that_enter(1s), Admission::kMaxWrites);
}

TEST_F(AdmissionTest, MoreWritesGetInOnlyWhileTheyEndQuickly) {
  const auto last_of_ten_rounds = [this](Duration each_takes) {
    std::vector<Ticket> running;
    for (int round = 0; round < 10; ++round) {
      running.clear();
      while (Ticket ticket = world.run(admission.admit_write(host.clock().now()))) {
        running.push_back(std::move(ticket));
      }
      world.run_for(each_takes);
    }
    return running.size();
  };
  EXPECT_EQ(last_of_ten_rounds(300ms), Admission::kMaxQuickWrites);
  world.run_for(5s);
  EXPECT_LT(last_of_ten_rounds(4s), Admission::kMaxWrites * 5 / 4);
}

TEST_F(AdmissionTest, AModestClientHasRoomBesideAFloodThatGotInUnderAHigherLimit) {
  std::vector<Ticket> running;
  for (int round = 0; round < 10; ++round) {
    running.clear();
    while (Ticket ticket = world.run(admission.admit_write(host.clock().now()))) {
      running.push_back(std::move(ticket));
    }
    world.run_for(300ms);
  }
  ASSERT_EQ(running.size(), Admission::kMaxQuickWrites);
  world.run_for(5s);
  EXPECT_FALSE(world.run(admission.admit_write(host.clock().now())));
  EXPECT_TRUE(world.run(admission.admit_write(host.clock().now(), 0.01)));
}

TEST_F(AdmissionTest, WritesYieldToAShortQueueOnlyWhileThereAreSearches) {
  std::vector<Ticket> running;
  while (running.size() < 10) {
    running.push_back(world.run(admission.admit_write(Time::max())));
  }
  const auto enters_beside = [this](Duration queue) {
    queue_stands(queue, 1s);
    return static_cast<bool>(world.run(admission.admit_write(host.clock().now())));
  };
  EXPECT_TRUE(enters_beside(10ms));
  EXPECT_FALSE(enters_beside(30ms));
  EXPECT_TRUE(world.run(admission.admit_search()));
  EXPECT_FALSE(enters_beside(10ms));
  world.run_for(10s);
  EXPECT_TRUE(enters_beside(10ms));
}

TEST_F(AdmissionTest, InALargeNetworkABulkOfWritesGetsInOnceTheFirstFewHaveMadeNoQueue) {
  rpc.set_peer_count(60'000);
  std::vector<Ticket> running;
  const auto enter = [](Admission* door, std::vector<Ticket>* tickets) -> Task<> {
    tickets->push_back(co_await door->admit_write(Time::max()));
  };
  for (int asked = 0; asked < 100; ++asked) {
    writes.spawn(enter(&admission, &running));
  }
  world.run_for(1500ms);
  EXPECT_EQ(running.size(), 2);
  world.run_for(1s);
  EXPECT_EQ(running.size(), 100);
  EXPECT_EQ(admission.counters().writes_refused, 0);
}

TEST_F(AdmissionTest, AFloodShutsTheDoorOnlyOnItsOwnClient) {
  std::vector<Ticket> flood;
  while (Ticket ticket = world.run(admission.admit_write(host.clock().now()))) {
    flood.push_back(std::move(ticket));
  }
  while (Ticket ticket = world.run(admission.admit_search())) {
    flood.push_back(std::move(ticket));
  }
  queue_stands(150ms, 1s);
  EXPECT_EQ(searches_admitted_of_100(), 0);
  EXPECT_FALSE(world.run(admission.admit_removal(Time::max())));
  constexpr double kModest = 0.003;
  for (int search = 0; search < 100; ++search) {
    EXPECT_TRUE(world.run(admission.admit_search(host.clock().now(), kModest)));
  }
  EXPECT_TRUE(world.run(admission.admit_write(host.clock().now(), kModest)));
  EXPECT_TRUE(world.run(admission.admit_removal(Time::max(), kModest)));
}

TEST_F(AdmissionTest, AStallThatDrainsRefusesNothing) {
  for (int stall = 0; stall < 10; ++stall) {
    queue_stands(100us, 1s);
    world.run_for(2s);
    queue_stands(2s, 50ms);
    EXPECT_EQ(searches_admitted_of_100(), 100);
  }
}

TEST_F(AdmissionTest, StallsThatEachMeetOneRequestRefuseNothing) {
  for (int stall = 0; stall < 20; ++stall) {
    world.run_for(600ms);
    rpc.note_wait(300ms);
    EXPECT_EQ(searches_admitted_of_100(), 100);
  }
}

TEST_F(AdmissionTest, APeerWithLittleToDoBearsAQueueThatOthersCause) {
  queue_stands(50ms, 2s);
  EXPECT_EQ(searches_admitted_of_100(), 100);
  queue_stands(200ms, 1s);
  EXPECT_LT(searches_admitted_of_100(), 50);
}

TEST_F(AdmissionTest, ASlightQueueThatPassesRefusesNothing) {
  queue_stands(150ms, 200ms);
  int admitted = 0;
  const auto search = [](Admission* door, int* count) -> Task<> { *count += co_await door->admit_search() ? 1 : 0; };
  for (int asked = 0; asked < 20; ++asked) {
    writes.spawn(search(&admission, &admitted));
  }
  EXPECT_LT(admitted, 20);
  queue_stands(100us, 200ms);
  EXPECT_EQ(admitted, 20);
}

TEST_F(AdmissionTest, ABurstThatMakesNoQueueGetsInSoonAfterAnOverload) {
  const auto enter_together = [this] {
    std::vector<Ticket> running;
    while (Ticket ticket = world.run(admission.admit_search(host.clock().now()))) {
      running.push_back(std::move(ticket));
    }
    return running.size();
  };
  const auto search_beside = [this](Duration queue, Duration takes) {
    const Ticket running = world.run(admission.admit_search());
    queue_stands(queue, takes);
  };
  search_beside(100us, 100ms);
  search_beside(40ms, 1s);
  queue_stands(100us, 2s);
  EXPECT_GT(enter_together(), 100);
}

TEST_F(AdmissionTest, AFewLookupsASecondAreEnoughToCloseAndOpenIt) {
  const auto serve_lookups = [&](Duration delay, int count) {
    for (int lookup = 0; lookup < count; ++lookup) {
      rpc.note_wait(delay);
      world.run_for(200ms);
    }
  };
  serve_lookups(300ms, 3);
  EXPECT_EQ(searches_admitted_of_100(), 100);
  serve_lookups(300ms, 7);
  EXPECT_LT(searches_admitted_of_100(), 20);
  serve_lookups(100us, 2);
  EXPECT_EQ(searches_admitted_of_100(), 100);
}

TEST_F(AdmissionTest, ASecondWriteDoesNotWaitForTheFirst) {
  rpc.set_peer_count(60'000);
  const Ticket first = world.run(admission.admit_write(Time::max()));
  const Time asked_at = world.now();
  EXPECT_TRUE(world.run(admission.admit_write(Time::max())));
  EXPECT_EQ(world.now(), asked_at);
}

TEST_F(AdmissionTest, FurtherWritesWaitWhileSearchesAndTheFirstWritesPass) {
  EXPECT_TRUE(world.run(admission.admit_search()));
  queue_stands(15ms, 1s);
  const Ticket first = world.run(admission.admit_write(Time::max()));
  const Ticket second = world.run(admission.admit_write(Time::max()));
  EXPECT_TRUE(first && second);
  std::optional<bool> admitted;
  writes.spawn(write(&admitted));
  queue_stands(15ms, 1s);
  EXPECT_EQ(searches_admitted_of_100(), 100);
  EXPECT_EQ(admitted, std::nullopt);
  queue_stands(100us, 300ms);
  EXPECT_EQ(admitted, true);
}

TEST_F(AdmissionTest, ALoneWriteIsNotKeptOutForEver) {
  queue_stands(70ms, 1s);
  std::optional<bool> admitted;
  writes.spawn(write(&admitted));
  queue_stands(70ms, 4s);
  EXPECT_EQ(admitted, true);
}

TEST_F(AdmissionTest, TheSearchesThatAStallHeldUpAllGetIn) {
  queue_stands(100us, 1s);
  world.run_for(500ms);
  queue_stands(500ms, 10ms);
  int admitted = 0;
  const auto search = [](Admission* door, Clock* clock, int* count) -> Task<> {
    const Ticket ticket = co_await door->admit_search();
    *count += ticket ? 1 : 0;
    co_await Sleep(*clock, 20ms);
  };
  for (int held_up = 0; held_up < 100; ++held_up) {
    writes.spawn(search(&admission, &host.clock(), &admitted));
  }
  queue_stands(100us, 300ms);
  EXPECT_EQ(admitted, 100);
}

class FullDoor : public AdmissionTest {
 protected:
  FullDoor() {
    while (Ticket ticket = world.run(admission.admit_search())) {
      running.push_back(std::move(ticket));
    }
    world.run_for(1s);
  }
  Task<> search(Time deadline) { admitted = static_cast<bool>(co_await admission.admit_search(deadline)); }

  std::vector<Ticket> running;
  std::optional<bool> admitted;
};

TEST_F(FullDoor, KeepsNoSearchPastItsDeadline) {
  writes.spawn(search(host.clock().now() + 30ms));
  world.run_for(31ms);
  EXPECT_EQ(admitted, false);
}

TEST_F(FullDoor, RefusesASearchAsSoonAsItsPeerWakesFromAStop) {
  writes.spawn(search(host.clock().now() + 2s));
  host.clock().pause();
  world.run_for(1s);
  host.clock().resume();
  world.run_for(1ms);
  EXPECT_EQ(admitted, false);
}

TEST_F(AdmissionTest, APeerThatAsksNothingHearsOfTheOthersQueuesFromTheirRequests) {
  std::deque<transport::Rpc> others;
  for (int other = 0; other < 30; ++other) {
    simulated::Host& added = world.add_host();
    others.emplace_back(added.runtime(), transport::NetworkSecret{}, added.address());
  }
  const auto hear = [&](size_t swamped) {
    for (const Time end = world.now() + 1s; world.now() < end; world.run_for(20ms)) {
      for (size_t other = 0; other < others.size(); ++other) {
        others[other].note_wait(other < swamped ? 900ms : 0ms);
        (void)others[other].start(rpc.self(), kNewsMethod, "", {}, [](const std::optional<transport::Reply>&) {});
      }
    }
  };
  hear(5);
  EXPECT_EQ(searches_admitted_of_100(), 100);
  EXPECT_TRUE(world.run(admission.admit_write(Time::max())));
  hear(12);
  EXPECT_LT(searches_admitted_of_100(), 5);
}

TEST_F(AdmissionTest, RemovalsWaitForTheQueueButAreNotRefusedForIt) {
  const Ticket first = world.run(admission.admit_removal(Time::max()));
  queue_stands(400ms, 1s);
  std::optional<bool> admitted;
  const auto remove = [](Admission* door, std::optional<bool>* result) -> Task<> {
    *result = static_cast<bool>(co_await door->admit_removal(Time::max()));
  };
  writes.spawn(remove(&admission, &admitted));
  queue_stands(400ms, 1s);
  EXPECT_EQ(admitted, std::nullopt);
  queue_stands(400ms, 3s);
  EXPECT_EQ(admitted, true);
}

struct Tally {
  size_t complete = 0;
  size_t partial = 0;
  size_t refused = 0;
};

constexpr size_t kReadsInSearch = 40;
constexpr Duration kReadCost = 100us;

Task<> search(RoutingNetwork* network, size_t asker, Tally* tally) {
  const Ticket ticket = co_await (*network)[asker].admission.admit_search();
  if (!ticket) {
    ++tally->refused;
    co_return;
  }
  bool whole = true;
  ReadSession session((*network)[asker].reads, network->after(asker, 2s),
                      [&](uint64_t /*tag*/, std::optional<std::string_view> answer) { whole = whole && answer; });
  for (size_t read = 0; read < kReadsInSearch; ++read) {
    session.add(kEcho, Key{network->world().random()()}, "", read);
  }
  co_await session.finish();
  ++(whole ? tally->complete : tally->partial);
}

TEST(Overload, ThreeTimesCapacityKeepsGoodputAndThenRecovers) {
  constexpr size_t kPeers = 12;
  constexpr size_t kCapacity = kPeers * (1s / (kReadsInSearch * kReadCost));
  RoutingNetwork network(1);
  ASSERT_TRUE(network.grow(kPeers));
  ASSERT_TRUE(network.deal(7));
  for (size_t index = 0; index < kPeers; ++index) {
    network[index].read_cost = kReadCost;
  }
  std::array<Tally, 4> tallies;
  TaskScope running;
  const auto offer = [&](size_t rate, Duration length, Tally& tally) {
    simulated::World& world = network.world();
    for (const Time end = world.now() + length; world.now() < end; world.run_for(Duration(1s) / rate)) {
      // A search waits its turn among the peer's datagrams, as an HTTP request does.
      const size_t asker = world.random().below(kPeers);
      const auto arrive = [&, asker] { running.spawn(search(&network, asker, &tally)); };
      world.host(asker).clock().interrupt(arrive, [&] { return arrive; });
    }
  };
  auto& [before, during, draining, after] = tallies;
  offer(kCapacity / 2, 1s, before);
  offer(3 * kCapacity, 4s, during);
  offer(kCapacity / 2, 1s, draining);
  offer(kCapacity / 2, 1s, after);
  network.world().run_for(3s);

  EXPECT_EQ(before.refused + after.refused, 0);
  EXPECT_EQ(before.partial + during.partial + draining.partial + after.partial, 0);
  EXPECT_GT(during.complete, 4 * kCapacity * 85 / 100);
  EXPECT_GT(during.refused, during.complete);
}

}  // namespace
}  // namespace mosaic::dht::testing
