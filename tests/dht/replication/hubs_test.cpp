// Writes that travel through hubs.
#include "dht/context.h"
#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {
namespace {

using enum WriteResult::Status;

// A network whose peers all use hubs, however few they are.
class HubNetwork : public TestNetwork {
 public:
  explicit HubNetwork(size_t size) : TestNetwork(size, 1000, 1, 1) { world.run_for(5s); }

  TestPeer& add_client_and_wait() {
    TestPeer& client = add_client();
    world.run_for(2s);
    return client;
  }

  // Whatever it calls saved must be at three peers by then.
  void start_write(TestPeer& through, Batch batch, bool through_hubs = true) {
    writes_.spawn(write(&through, std::move(batch), through_hubs, &results.emplace_back()));
  }

  void finish_writes() {
    ASSERT_TRUE(world.run_until([this] { return writes_.size() == 0; }));
  }

  void run_with_queue(Duration queue, Duration length) {
    for (const Time end = world.now() + length; world.now() < end; world.run_for(2ms)) {
      std::ranges::for_each(peers, [&](TestPeer& peer) { peer.running->rpc.note_wait(queue); });
    }
  }

  // Returns the datagrams of writes that it took.
  uint64_t write_from_many(bool through_hubs) {
    const uint64_t before = write_datagrams();
    for (size_t i = 0; i < 100; ++i) {
      start_write(peers[i % peers.size()], spread_over_ring(60), through_hubs);
      world.run_for(5ms);
    }
    finish_writes();
    return write_datagrams() - before;
  }

  // The same, from one peer and at once.
  uint64_t write_in_bulk(TestPeer& through, bool through_hubs) {
    const uint64_t before = write_datagrams();
    for (size_t i = 0; i < 200; ++i) {
      start_write(through, spread_over_ring(100), through_hubs);
    }
    finish_writes();
    return write_datagrams() - before;
  }

  size_t count(WriteResult::Status status) const { return std::ranges::count(results, status, &WriteResult::status); }

  uint64_t total(uint64_t HubCounters::* counter) {
    uint64_t sum = 0;
    for (const TestPeer* peer : live()) {
      sum += peer->dht().hub_counters().*counter;
    }
    return sum;
  }

  size_t copies(const Entry& entry) const {
    return std::ranges::count_if(
        peers, [&](const TestPeer& peer) { return peer.disk.entries.contains({entry.key, std::string(entry.name)}); });
  }

  std::deque<WriteResult> results;

 private:
  Task<> write(TestPeer* through, Batch batch, bool through_hubs, WriteResult* result) {
    *result = co_await through->dht().write(
        batch, {.deadline = through->host.clock().now() + 10s, .through_hubs = through_hubs});
    for (const Entry& entry : batch) {
      if (result->status == WriteResult::Status::saved &&
          std::ranges::count(result->refusals, entry.key, &Refusal::key) == 0) {
        EXPECT_GE(copies(entry), 3);
      }
    }
  }

  uint64_t write_datagrams() {
    uint64_t sum = 0;
    for (const TestPeer* peer : live()) {
      sum += peer->running->rpc.counters().sent[static_cast<size_t>(transport::Priority::write)].datagrams;
    }
    return sum;
  }

  TaskScope writes_;
};

Batch entry(const std::string& name, Key key = {}) {
  Batch batch;
  batch.add({key, name, Version{1}, "value"});
  return batch;
}

TEST(Hubs, HalveTheDatagramsOfWideWritesEvenIfSomeCalendarsAreWrong) {
  HubNetwork network(100);
  const uint64_t direct = network.write_from_many(false);
  for (size_t i = 0; i < network.peers.size(); ++i) {
    network.peers[i].host.clock().set_calendar_error(i % 50 == 0 ? 1h : network.world.random().between({}, 20ms));
  }
  EXPECT_LT(network.write_from_many(true), direct / 2);
  EXPECT_EQ(network.count(saved), 200);
  EXPECT_EQ(network.total(&HubCounters::shares_unsaved), 0);
}

TEST(Hubs, OfABulkWriterAreThatPeerItself) {
  HubNetwork network(100);
  TestPeer& writer = network.peers[0];
  const uint64_t direct = network.write_in_bulk(writer, false);
  EXPECT_LT(network.write_in_bulk(writer, true), direct * 2 / 3);
  EXPECT_EQ(network.count(saved), 400);
  EXPECT_GT(writer.dht().hub_counters().collections, 0);
  // Only the first few went to the three zones' hubs.
  EXPECT_LT(network.total(&HubCounters::shares_saved), 200);
}

TEST(Hubs, OfABulkWriterCallNothingSavedThatAHolderLacks) {
  HubNetwork network(100);
  for (TestPeer& peer : network.peers) {
    peer.running->store.full = true;
  }
  const Time began = network.world.now();
  network.write_in_bulk(network.peers[0], true);
  EXPECT_GT(network.peers[0].dht().hub_counters().collections, 0);
  EXPECT_EQ(network.count(busy), 200);
  EXPECT_LT(network.world.now() - began, 11s);
}

TEST(Hubs, HoldALoneWriteOnlyBriefly) {
  HubNetwork network(100);
  const Time began = network.world.now();
  network.start_write(network.peers[0], network.spread_over_ring(60));
  network.finish_writes();
  // They would hold it for 192 ms if others kept coming.
  EXPECT_LT(network.world.now() - began, 100ms);
  EXPECT_GT(network.total(&HubCounters::collections), 0);
}

TEST(Hubs, LetARefusalHitOnlyTheWriteThatEarnedIt) {
  HubNetwork network(6);
  for (TestPeer* holder : network.holders(Key{})) {
    holder->dht().add_write_guard(
        [](const Entry& entry) { return entry.name == "bad" ? std::optional<std::string>("why") : std::nullopt; });
  }
  network.start_write(network.peers[0], entry("good"));
  network.start_write(network.peers[1], entry("bad"));
  network.finish_writes();
  EXPECT_EQ(network.total(&HubCounters::collections), 1);
  ASSERT_EQ(network.count(saved), 2);
  EXPECT_TRUE(network.results[0].refusals.empty());
  ASSERT_EQ(network.results[1].refusals.size(), 1);
  EXPECT_EQ(network.results[1].refusals[0].reason, "why");
  EXPECT_EQ(network.copies({.name = "bad"}), 0);
}

TEST(Hubs, CallNothingSavedThatAHolderLacks) {
  HubNetwork network(3);
  network.holders(Key{}).back()->running->store.full = true;
  network.start_write(network.add_client_and_wait(), entry("v"));
  network.finish_writes();
  EXPECT_EQ(network.total(&HubCounters::collections), 1);
  EXPECT_EQ(network.count(busy), 1);
}

TEST(Hubs, ThatAreSilentAreGoneAround) {
  HubNetwork network(8);
  for (TestPeer& peer : network.peers) {
    peer.running->rpc.serve(method::kHubWrite, [](const transport::Request& /*request*/) {});
  }
  network.write_from_many(true);
  EXPECT_EQ(network.count(saved), 100);
  EXPECT_EQ(network.total(&HubCounters::shares_saved), 0);
}

TEST(Hubs, TakeOnNoMoreThanTheirUploadLimitCarries) {
  HubNetwork network(8);
  for (TestPeer& peer : network.peers) {
    peer.dht().admission().limit_upload(4096);
  }
  network.start_write(network.peers[0], network.spread_over_ring(60));
  network.finish_writes();
  EXPECT_EQ(network.count(saved), 1);
  EXPECT_EQ(network.total(&HubCounters::collections), 0);
}

TEST(Hubs, ThatDeclineAreStoodInForByOthers) {
  HubNetwork network(8);
  for (size_t peer = 0; peer < 4; ++peer) {
    network.peers[peer].dht().admission().limit_upload(4096);
  }
  for (int round = 0; round < 3; ++round) {
    network.write_from_many(true);
  }
  EXPECT_EQ(network.count(saved), 300);
  EXPECT_GT(network.total(&HubCounters::shares_saved), 270);
}

TEST(Hubs, ThatWaitForSlowHoldersAreWaitedForAndUnderPressureForLonger) {
  for (const auto& [sync, queue, gone_round] :
       {std::tuple(1s, 0ms, 0), std::tuple(5s, 0ms, 1), std::tuple(5s, 200ms, 0)}) {
    HubNetwork network(8);
    for (TestPeer& peer : network.peers) {
      peer.running->store.sync_time = [sync] { return sync; };
    }
    network.run_with_queue(queue, 3s);
    network.start_write(network.peers[0], network.spread_over_ring(60));
    network.run_with_queue(queue, 10s);
    EXPECT_EQ(network.count(saved), 1);
    EXPECT_EQ(network.total(&HubCounters::shares_unsaved), gone_round);
  }
}

TEST(Hubs, ThatStallAreStoodInForByOneReserve) {
  HubNetwork network(100);
  for (size_t peer = 90; peer < 100; ++peer) {
    network.peers[peer].running->rpc.serve(method::kHubWrite, [](const transport::Request& /*request*/) {});
  }
  for (size_t write = 0; write < 200; ++write) {
    network.start_write(network.peers[write % 90], network.spread_over_ring(60));
    network.world.run_for(20ms);
  }
  network.finish_writes();
  EXPECT_EQ(network.count(saved), 200);
  EXPECT_GT(network.total(&HubCounters::shares_repeated), 10);
  EXPECT_LT(network.total(&HubCounters::shares_unsaved), network.total(&HubCounters::shares_repeated) / 2);
}

TEST(Hubs, StopTryingWhenTheSenderHasStoppedWaiting) {
  HubNetwork network(3);
  TestPeer& client = network.add_client_and_wait();
  const std::vector<TestPeer*> holders = network.holders(Key{});
  network.world.fabric().partition({holders[0]->host.address()},
                                   {holders[1]->host.address(), holders[2]->host.address(), client.host.address()});
  network.start_write(client, entry("v"));
  network.finish_writes();
  EXPECT_EQ(network.total(&HubCounters::collections), 1);
  EXPECT_EQ(network.count(busy), 1);
  network.world.fabric().heal();
  network.world.run_for(30s);
  EXPECT_FALSE(holders[0]->stores(Key{}));
}

}  // namespace
}  // namespace mosaic::dht::testing
