// Writes while two peers cannot reach each other, though everyone else reaches both.
#include "dht/common_wire.h"
#include "dht/context.h"
#include "dht/replication.pb.h"
#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {
namespace {

// It has no seat, so the broken path changes no epoch.
TestPeer& add_ready_client(TestNetwork& network) {
  TestPeer& client = network.add_client();
  network.settle();
  return client;
}

TEST(Detours, AWideWriteIsSavedThoughTwoMachinesCannotReachEachOther) {
  constexpr size_t kMachines = 12;
  TestNetwork network(240, kMachines);
  network.world.run_for(5s);
  std::vector<std::vector<Address>> machines(kMachines);
  for (size_t i = 0; i < network.peers.size(); ++i) {
    machines[i % kMachines].push_back(network.peers[i].host.address());
  }
  network.world.fabric().partition(machines[0], machines[5]);
  TestPeer& writer = network.peers[0];
  const Batch batch = network.spread_over_ring(600);
  ASSERT_EQ(network.world.run(writer.dht().write(batch, {.deadline = writer.host.clock().now() + 5s})).status,
            WriteResult::Status::saved);
  for (const Entry& entry : batch) {
    ASSERT_GE(std::ranges::count_if(network.peers, [&](const TestPeer& peer) { return peer.stores(entry.key); }), 4);
  }
}

TEST(Detours, AWideWriteIsSavedThoughItsWriterMissesAThirdOfTheMachines) {
  constexpr size_t kMachines = 12;
  TestNetwork network(480, kMachines);
  TestPeer& client = add_ready_client(network);
  for (size_t i = 1; i < 480; i += 3) {
    network.world.fabric().partition({client.host.address()}, {network.peers[i].host.address()});
  }
  const Batch batch = network.spread_over_ring(600);
  EXPECT_EQ(network.world.run(client.dht().write(batch, {.deadline = client.host.clock().now() + 5s})).status,
            WriteResult::Status::saved);
}

TEST(Detours, AWideWriteWhoseRepliesAreAllLateTakesUnderTwiceTheMessages) {
  TestNetwork network(480, 12);
  TestPeer& client = add_ready_client(network);
  const Batch batch = network.spread_over_ring(600);
  const auto messages_to_write = [&] {
    const auto& sent = client.running->rpc.counters().sent[static_cast<size_t>(transport::Priority::write)];
    const uint64_t before = sent.messages;
    EXPECT_EQ(network.world.run(client.dht().write(batch, {.deadline = client.host.clock().now() + 10s})).status,
              WriteResult::Status::saved);
    return sent.messages - before;
  };
  const uint64_t usual = messages_to_write();
  network.world.fabric().set_links([slow = client.host.address()](Address /*from*/, Address to) {
    return to == slow ? simulated::Link{.delay = 3s} : simulated::Link{};
  });
  EXPECT_LT(messages_to_write(), 2 * usual);
}

TEST(Detours, ASwampedHolderGetsOneProbeAtATimeFromEachOtherHolder) {
  TestNetwork network(12);
  std::vector<TestPeer*> writers;
  while (writers.size() < 20) {
    writers.push_back(&network.add_client());
  }
  network.settle();
  const TestPeer& first = *network.holders(Key{}).front();
  network.world.fabric().set_links([slow = first.host.address()](Address /*from*/, Address to) {
    return to == slow ? simulated::Link{.delay = 600ms} : simulated::Link{};
  });
  // Team-mates also try a first holder's line, once for each heartbeat at most, however many writers ask about it.
  uint64_t line_probes = 0;
  for (const TestPeer& peer : network.peers) {
    peer.running->rpc.serve(method::kProbe, [&](const transport::Request&) { line_probes += &peer == &first ? 1 : 0; });
  }
  const auto& received = first.running->rpc.counters().received[static_cast<size_t>(transport::Priority::write)];
  std::set<PeerId> mates;
  for (const RangeStatus& range : first.dht().status().ranges) {
    for (const PeerInfo& holder : range.serving) {
      mates.insert(range.serving.front() == first.dht().self() ? holder.id : first.dht().self().id);
    }
  }
  const Time began = network.world.now();
  const uint64_t before = received.messages;
  std::vector<Task<std::optional<Version>>> asking;
  asking.reserve(writers.size());
  for (const TestPeer* writer : writers) {
    asking.push_back(writer->dht().take_version(Key{}, writer->host.clock().now() + 5s));
  }
  for (const std::optional<Version>& version : network.world.run(when_all(first.host.clock(), std::move(asking)))) {
    EXPECT_TRUE(version);
  }
  network.world.run_for(2s);
  EXPECT_LE(received.messages - before - line_probes, writers.size() + kHolders - 1);
  EXPECT_LE(line_probes, (mates.size() - 1) * ((network.world.now() - began) / 1s));
}

TEST(Detours, AreFoundPastASecondBrokenPathAndThenTakenAtOnce) {
  TestNetwork network(12);
  TestPeer& client = add_ready_client(network);
  const std::vector<TestPeer*> holders = network.holders(Key{});
  network.world.fabric().block(holders[0]->host.address(), client.host.address());
  network.world.fabric().block(client.host.address(), holders[1]->host.address());
  EXPECT_TRUE(network.world.run(client.dht().take_version(Key{}, client.host.clock().now() + 2s)));
  EXPECT_TRUE(network.put(client, Key{}, "first", 100ms));
  EXPECT_TRUE(network.put(client, Key{}, "second", 100ms));
  EXPECT_EQ(network.holders(Key{}), holders);
  network.expect_nothing_lost();
}

TEST(Detours, ThatOneWriteFindsServeAllThatAreWaiting) {
  constexpr int kWrites = 128;
  TestNetwork network(12);
  TestPeer& client = add_ready_client(network);
  for (const size_t peer : {1, 5, 9}) {
    network.world.fabric().partition({client.host.address()}, {network.peers[peer].host.address()});
  }
  std::vector<Task<WriteResult>> writes;
  writes.reserve(kWrites);
  for (int write = 0; write < kWrites; ++write) {
    writes.push_back(client.dht().write(network.spread_over_ring(24), {.deadline = client.host.clock().now() + 5s}));
  }
  const std::vector<WriteResult> results = network.world.run(when_all(client.host.clock(), std::move(writes)));
  EXPECT_EQ(std::ranges::count(results, WriteResult::Status::saved, &WriteResult::status), kWrites);
}

TEST(Detours, AreTakenThoughNothingIsLeftForResends) {
  TestNetwork network(12);
  TestPeer& client = add_ready_client(network);
  network.world.fabric().block(network.holders(Key{})[0]->host.address(), client.host.address());
  Timer next_drain(client.host.clock());
  const std::function<void()> drain = [&] {
    transport::RetryAccount& account = client.running->rpc.retries();
    while (account.balance() > transport::RetryAccount::kMostSaved / 4) {
      account.spend(transport::RetryAccount::Odds::best);
    }
    next_drain.set(client.host.clock().now() + 1ms, drain);
  };
  drain();
  EXPECT_TRUE(network.put(client, Key{}, "value", 2s));
}

TEST(Detours, OutliveTheirGoBetween) {
  TestNetwork network(12);
  TestPeer& client = add_ready_client(network);
  const std::vector<TestPeer*> holders = network.holders(Key{});
  network.world.fabric().partition({client.host.address()}, {holders[0]->host.address()});
  ASSERT_TRUE(network.put(client, Key{}, "through the second holder"));
  holders[1]->kill();
  EXPECT_TRUE(network.put(client, Key{}, "through another", 5s));
}

TEST(Detours, LetAFirstHolderReachAnotherThatItCannotHear) {
  TestNetwork network(12);
  const std::vector<TestPeer*> holders = network.holders(Key{});
  network.world.fabric().partition({holders[0]->host.address()}, {holders[3]->host.address()});
  network.world.run_for(10s);
  EXPECT_TRUE(network.put(network.stranger_to(Key{}), Key{}, "value", 1s));
  EXPECT_EQ(network.holders(Key{}), holders);
  EXPECT_TRUE(holders[3]->stores(Key{}));
}

// A holder takes a range's writes only from its members, and the two peers' ranges differ in those.
TEST(Detours, LetFirstHoldersReachOthersInAllTheRangesThatTheyShare) {
  TestNetwork network(12, 6);
  // A founding gives many ranges the same holders, and repairs mix them.
  for (const size_t lost : {2, 5, 8, 11}) {
    network.peers[lost].kill();
    network.world.run_for(30s);
    network.add();
    network.settle();
  }
  size_t pairs = 0;
  for (TestPeer* first : network.live()) {
    for (TestPeer* other : network.live()) {
      std::vector<RangeStatus> shared = first->dht().status().ranges;
      std::erase_if(shared, [&](const RangeStatus& range) {
        return other == first || range.serving.front() != first->dht().self() ||
               std::ranges::count(range.serving, other->dht().self()) == 0;
      });
      if (shared.size() < 2) {
        continue;
      }
      ++pairs;
      network.world.fabric().partition({first->host.address()}, {other->host.address()});
      Batch for_all;
      for (const RangeStatus& range : shared) {
        EXPECT_TRUE(network.put(*first, range.range.first, "value", 3s));
        for_all.add({range.range.last(), "v", Version{1}, "posting"});
      }
      EXPECT_EQ(network.world.run(first->dht().write(for_all, {.deadline = first->host.clock().now() + 3s})).status,
                WriteResult::Status::saved);
      network.world.fabric().heal();
      network.world.run_for(2s);
    }
  }
  EXPECT_GT(pairs, 0);
}

TEST(Detours, BringOnlyTheNamedRunsRepliesToWrites) {
  TestNetwork network(5);
  const auto is_answered = [&](const PeerInfo& to, transport::Method method) {
    wire::Relay relay;
    *relay.mutable_to() = to_wire(to);
    relay.set_method(method.id);
    relay.set_timeout_ms(500);
    const transport::Contact go_between = network.peers[1].dht().self().contact();
    return network.world
        .run(network.peers[0].running->rpc.call(go_between, method::kRelay, relay.SerializeAsString(), {}))
        .has_value();
  };
  const PeerInfo first_run = network.peers[2].dht().self();
  EXPECT_TRUE(is_answered(first_run, method::kForward));
  EXPECT_FALSE(is_answered(first_run, method::kHeartbeat));
  network.peers[2].kill();
  network.peers[2].start();
  EXPECT_FALSE(is_answered(first_run, method::kForward));
  EXPECT_TRUE(is_answered(network.peers[2].dht().self(), method::kForward));
}

TEST(Detours, CarryNoWriteToAHolderThatIsDeadOrHasASlowDisk) {
  for (const bool dead : {false, true}) {
    TestNetwork network(12);
    TestPeer& client = add_ready_client(network);
    // Or it would be suspended at once.
    for (TestPeer* peer : network.live()) {
      peer->running->rpc.serve(method::kPropose, [](const transport::Request& /*request*/) {});
    }
    TestPeer& first = *network.holders(Key{}).front();
    if (dead) {
      first.kill();
    } else {
      first.running->store.sync_time = [] { return 1500ms; };
    }
    const auto bytes_written = [&] {
      return client.running->rpc.counters().sent[static_cast<size_t>(transport::Priority::write)].bytes;
    };
    constexpr size_t kValueBytes = 40'000;
    const uint64_t before = bytes_written();
    EXPECT_FALSE(network.put(client, Key{}, std::string(kValueBytes, '.'), 1400ms));
    EXPECT_LT(bytes_written() - before, 3 * kValueBytes / 2) << dead;
  }
}

TEST(Detours, EndWhenThePathIsMended) {
  TestNetwork network(12);
  TestPeer& client = add_ready_client(network);
  network.world.fabric().partition({client.host.address()}, {network.holders(Key{}).front()->host.address()});
  ASSERT_TRUE(network.put(client, Key{}, "round"));
  network.world.fabric().heal();
  ASSERT_TRUE(network.put(client, Key{}, "both ways"));
  const auto& sent = client.running->rpc.counters().sent[static_cast<size_t>(transport::Priority::write)];
  const uint64_t before = sent.messages;
  ASSERT_TRUE(network.put(client, Key{}, "straight"));
  EXPECT_EQ(sent.messages - before, 1);
}

}  // namespace
}  // namespace mosaic::dht::testing
