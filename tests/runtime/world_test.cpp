#include "runtime/simulated/world.h"

#include <gtest/gtest.h>

#include <set>

namespace mosaic::simulated {
namespace {

std::vector<std::pair<Time, std::string>> lossy_exchange(uint64_t seed) {
  World world(seed);
  Host& sender = world.add_host();
  Host& receiver = world.add_host();
  world.fabric().set_all_links({.loss = 0.2, .duplication = 0.2, .stragglers = 0.2});
  std::vector<std::pair<Time, std::string>> arrivals;
  receiver.runtime().network.set_receiver(
      [&](Address, std::string_view datagram) { arrivals.emplace_back(world.now(), datagram); });
  for (int i = 0; i < 100; ++i) {
    sender.runtime().network.send(receiver.address(), std::to_string(i));
  }
  world.run_for(1s);
  return arrivals;
}

TEST(World, ReplaysASeedExactly) {
  EXPECT_EQ(lossy_exchange(1), lossy_exchange(1));
  EXPECT_NE(lossy_exchange(1), lossy_exchange(2));
}

TEST(World, BlocksOneDirectionOnly) {
  World world(1);
  Host& muted = world.add_host();
  Host& heard = world.add_host();
  std::vector<Address> senders;
  for (Host* host : {&muted, &heard}) {
    host->runtime().network.set_receiver([&](Address from, std::string_view) { senders.push_back(from); });
  }
  world.fabric().block(muted.address(), heard.address());
  muted.runtime().network.send(heard.address(), "x");
  heard.runtime().network.send(muted.address(), "x");
  world.run_for(1s);
  EXPECT_EQ(senders, std::vector{heard.address()});
}

// Hosts that send to one receiver, which notes when each datagram comes.
struct Senders {
  explicit Senders(World& in) : world(in), receiver(world.add_host()) {
    receiver.runtime().network.set_receiver([this](Address, std::string_view) { arrivals.push_back(world.now()); });
  }

  // A packet has 28 bytes of headers.
  void send(Host& from, int packets, size_t bytes_each = 1000) {
    for (int i = 0; i < packets; ++i) {
      from.runtime().network.send(receiver.address(), std::string(bytes_each - 28, 'x'));
    }
  }

  World& world;
  Host& receiver;
  std::vector<Time> arrivals;
};

TEST(Machine, HostsShareItsLineAndAFullQueueDrops) {
  World world(1);
  Senders senders(world);
  Machine& machine = world.add_machine();
  machine.line.set_quality({.bytes_per_second_up = 10'000, .longest_queue = 950ms});
  senders.send(world.add_host(machine), 6);
  senders.send(world.add_host(machine), 6);
  world.run_for(5s);
  ASSERT_EQ(senders.arrivals.size(), 10);
  EXPECT_EQ(std::chrono::floor<std::chrono::milliseconds>(senders.arrivals.back().time_since_epoch()), 1s);
}

TEST(Machine, ItsLineSlowsWhatArrivesButNotWhatStaysInside) {
  World world(1);
  Senders senders(world);
  senders.receiver.machine().line.set_quality({.bytes_per_second_down = 1000});
  senders.send(world.add_host(), 1);
  senders.send(world.add_host(senders.receiver.machine()), 3);
  world.run_for(900ms);
  EXPECT_EQ(senders.arrivals.size(), 3);
  world.run_for(200ms);
  EXPECT_EQ(senders.arrivals.size(), 4);
}

TEST(Machine, ANarrowLineLosesOnlyLargePackets) {
  World world(1);
  Senders senders(world);
  senders.receiver.line().set_quality({.mtu = 1000});
  Host& sender = world.add_host();
  senders.send(sender, 2, 1000);
  senders.send(sender, 5, 1001);
  world.run_for(1s);
  EXPECT_EQ(senders.arrivals.size(), 2);
}

TEST(Machine, HostsShareItsProcessorAndDrive) {
  World world(1);
  Senders senders(world);
  Machine& machine = world.add_machine();
  machine.processor.set_rate(10);
  machine.drive.set_rate(1);
  Host& first = world.add_host(machine);
  Host& second = world.add_host(machine);
  senders.send(first, 5);
  senders.send(second, 5);
  world.run_for(950ms);
  EXPECT_EQ(senders.arrivals.size(), 9);
  world.run_for(50ms);
  std::ignore = first.disk().replace("a", "x");
  EXPECT_TRUE(world.run(second.disk().replace("b", "x")));
  EXPECT_GE(world.now(), Time(3s));
}

TEST(World, PausedHostSeesTimePassAndRunsEventsLate) {
  World world(1);
  HostClock& clock = world.add_host().clock();
  const Time start = clock.now();
  std::optional<Time> fired;
  clock.schedule(start + 1s, [&] { fired = clock.now(); });
  clock.pause();
  world.run_for(5s);
  EXPECT_FALSE(fired);
  clock.resume();
  world.run_for(1ms);
  EXPECT_GE(fired, start + 5s);
}

TEST(World, FastClockFiresTimersEarly) {
  World world(1);
  HostClock& clock = world.add_host().clock();
  bool fired = false;
  clock.schedule(clock.now() + 102s, [&] { fired = true; });
  clock.set_drift(0.02);
  ASSERT_TRUE(world.run_until([&] { return fired; }));
  EXPECT_LE(std::chrono::abs(world.now() - Time(100s)), 2us);
}

TEST(World, CrashDeliversNoEventOfTheOldRunAndSavesNothingMore) {
  World world(1);
  Host& host = world.add_host();
  Runtime& runtime = host.runtime();
  int events = 0;
  runtime.clock.schedule(runtime.clock.now() + 1s, [&] { ++events; });
  runtime.clock.post([&] { ++events; });
  const Future<> work = runtime.workers.run([&] { ++events; });
  const auto file = runtime.disk.create("log");
  host.crash([&] { EXPECT_FALSE(file->append("from a destructor")); });
  world.run_for(10s);
  EXPECT_EQ(events, 0);
  EXPECT_EQ(runtime.disk.map("log")->bytes(), "");
}

TEST(World, PowerCutKeepsSyncedBytesAndTearsTheRest) {
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    World world(seed);
    Host& host = world.add_host();
    const auto file = host.disk().create("log");
    ASSERT_TRUE(file->append("safe"));
    ASSERT_TRUE(world.run(file->sync()));
    ASSERT_TRUE(file->append("ab"));
    host.power_cut();
    outcomes.emplace(host.disk().map("log")->bytes());
    EXPECT_TRUE(host.disk().map("log")->bytes().starts_with("safe"));
  }
  for (const std::string& expected : std::vector<std::string>{"safe", "safea", "safeab", {"safe\0", 5}}) {
    EXPECT_TRUE(outcomes.contains(expected)) << expected;
  }
}

TEST(World, PowerCutLeavesTheOldOrTheNewFile) {
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 20; ++seed) {
    World world(seed);
    Host& host = world.add_host();
    ASSERT_TRUE(world.run(host.disk().replace("state", "old")));
    const Future<bool> unfinished = host.disk().replace("state", "new");
    host.power_cut();
    outcomes.emplace(host.disk().map("state")->bytes());
  }
  EXPECT_EQ(outcomes, (std::set<std::string>{"new", "old"}));
}

TEST(World, SnapshotIsUntouchedByLaterWrites) {
  World world(1);
  Host& host = world.add_host();
  const auto file = host.disk().create("log");
  ASSERT_TRUE(file->append("old"));
  const MemoryDisk::Snapshot snapshot = host.disk().snapshot();
  ASSERT_TRUE(file->append(" and new"));
  host.disk().damage("log", 0);
  host.crash();
  host.disk().restore(snapshot);
  EXPECT_EQ(host.disk().map("log")->bytes(), "old");
}

TEST(World, FullDiskStoresWhatFits) {
  World world(1);
  MemoryDisk& disk = world.add_host().disk();
  disk.set_capacity(3);
  const auto file = disk.create("log");
  EXPECT_FALSE(file->append("abcdef"));
  EXPECT_EQ(disk.map("log")->bytes(), "abc");
  EXPECT_FALSE(world.run(disk.replace("state", "x")));
}

}  // namespace
}  // namespace mosaic::simulated
