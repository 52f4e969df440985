// What writes cost while they cannot be saved.
#include "dht/context.h"
#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {
namespace {

using enum WriteResult::Status;

// Among three peers none can be dropped, so one full disk fails every write at once.
class Retries : public ::testing::Test {
 protected:
  Retries() {
    network.world.run_for(5s);
    full_disk().full = true;
  }

  MemoryStore& full_disk() { return network.holders(Key{}).back()->running->store; }

  void start_write(Batch batch, WriteOptions options) {
    writes.spawn([](Task<WriteResult> writing, std::vector<WriteResult>* results) -> Task<> {
      results->push_back(co_await writing);
    }(client.dht().write(std::move(batch), std::move(options)), &results));
  }

  static Batch entry(const std::string& name, Key key = {}) {
    Batch batch;
    batch.add({key, name, Version{1}, "value"});
    return batch;
  }

  uint64_t messages_sent(transport::Priority priority) const {
    return client.running->rpc.counters().sent[static_cast<size_t>(priority)].messages;
  }

  size_t count(WriteResult::Status status) const { return std::ranges::count(results, status, &WriteResult::status); }

  TestNetwork network{3};
  TestPeer& client = network.add_client();
  std::vector<WriteResult> results;
  TaskScope writes;
};

TEST_F(Retries, OfManyWritesTravelTogether) {
  constexpr size_t kWrites = 200;
  const uint64_t before = messages_sent(transport::Priority::write);
  for (size_t i = 0; i < kWrites; ++i) {
    start_write(entry(std::to_string(i)), {.deadline = client.host.clock().now() + 60s});
  }
  network.world.run_for(8s);
  EXPECT_TRUE(results.empty());
  EXPECT_LT(messages_sent(transport::Priority::write) - before, kWrites);
  full_disk().full = false;
  network.world.run_for(50s);
  EXPECT_EQ(count(saved), kWrites);
}

TEST_F(Retries, ThatTravelTogetherAreAllRefusedThoughTheReasonsFillSeveralMessages) {
  constexpr size_t kWrites = 200;
  const std::string reason(16'000, '.');
  for (size_t i = 0; i < kWrites; ++i) {
    start_write(entry(std::to_string(i)), {.deadline = client.host.clock().now() + 30s});
  }
  network.world.run_for(1s);
  for (TestPeer* holder : network.holders(Key{})) {
    holder->dht().add_write_guard([&](const Entry& /*entry*/) { return std::optional(reason); });
  }
  network.world.run_for(20s);
  ASSERT_EQ(count(saved), kWrites);
  for (const WriteResult& result : results) {
    EXPECT_EQ(result.refusals.at(0).reason, reason);
  }
}

TEST_F(Retries, InTheBackgroundGrowRareAndNeverGiveUp) {
  size_t tries = 0;
  for (TestPeer* holder : network.holders(Key{})) {
    holder->dht().add_write_guard([&tries](const Entry&) { return ++tries, std::optional<std::string>(); });
  }
  start_write(entry("v"), {.background = true});
  network.world.run_for(30s);
  const size_t early = tries;
  network.world.run_for(120s);
  EXPECT_GT(tries, early);
  EXPECT_LT(tries - early, 30);
  full_disk().full = false;
  network.world.run_for(60s);
  EXPECT_EQ(count(saved), 1);
}

TEST_F(Retries, NoticeTheEndOfAnOutageThatHasEmptiedTheAccount) {
  start_write(entry("v"), {.background = true});
  network.world.run_for(30s);
  full_disk().full = false;
  while (client.running->rpc.retries().spend(transport::RetryAccount::Odds::good)) {
  }
  network.world.run_for(20s);
  EXPECT_EQ(count(saved), 1);
}

TEST_F(Retries, EndOnceTheWriteIsNotWanted) {
  bool is_wanted = true;
  start_write(entry("v"), {.is_wanted = [&is_wanted] { return is_wanted; }});
  network.world.run_for(2s);
  ASSERT_TRUE(results.empty());
  is_wanted = false;
  network.world.run_for(1s);
  EXPECT_EQ(count(busy), 1);
}

TEST_F(Retries, ThatShareAMessageAreJudgedApart) {
  bool refuses = false;
  for (TestPeer* holder : network.holders(Key{})) {
    holder->dht().add_write_guard([&refuses](const Entry& entry) {
      return refuses && entry.name == "bad" ? std::optional<std::string>("no") : std::nullopt;
    });
  }
  for (const char* name : {"good", "bad"}) {
    start_write(entry(name), {.deadline = client.host.clock().now() + 60s});
  }
  network.world.run_for(2s);
  refuses = true;
  full_disk().full = false;
  network.world.run_for(50s);
  ASSERT_EQ(count(saved), 2);
  EXPECT_EQ(results[0].refusals.size() + results[1].refusals.size(), 1);
  EXPECT_TRUE(network.holders(Key{}).back()->disk.entries.contains({Key{}, "good"}));
}

TEST(Writes, SendOnlyWhatIsUnsavedAgain) {
  TestNetwork network(32);
  TestPeer& client = network.add_client();
  network.settle();
  std::map<Key, int> arrivals;
  for (TestPeer& peer : network.peers) {
    peer.dht().add_write_guard([&](const Entry& entry) { return ++arrivals[entry.key], std::optional<std::string>(); });
  }
  const Batch batch = network.spread_over_ring(300);
  const std::vector<TestPeer*> lost = network.holders(Key{});
  std::set<Key> unharmed;
  for (const Entry& entry : batch) {
    if (std::ranges::find_first_of(lost, network.holders(entry.key)) == lost.end()) {
      unharmed.insert(entry.key);
    }
  }
  std::ranges::for_each(lost, &TestPeer::kill);
  EXPECT_EQ(network.world.run(client.dht().write(batch, {.deadline = client.host.clock().now() + 60s})).status, busy);
  ASSERT_GT(unharmed.size(), 50);
  for (const Key key : unharmed) {
    ASSERT_EQ(arrivals[key], 1);
  }
}

TEST(Writes, InABacklogAreAllSavedInTime) {
  constexpr size_t kWrites = 400;
  TestNetwork network(3);
  TestPeer& client = network.add_client();
  network.world.run_for(5s);
  TestPeer& holder = *network.holders(Key{}).front();
  holder.running->rpc.serve(method::kWrite, [&holder](const transport::Request& request) {
    holder.host.clock().spend(5ms);
    wire::WriteReply reply;
    reply.add_outcomes()->set_status(wire::WriteReply::SAVED);
    request.reply(reply.SerializeAsString());
  });
  std::vector<Task<WriteResult>> writes;
  while (writes.size() < kWrites) {
    Batch batch;
    batch.add({Key{}, "v", Version{1}, std::string(90'000, '.')});
    writes.push_back(client.dht().write(batch, {.deadline = client.host.clock().now() + 2500ms}));
  }
  const std::vector<WriteResult> results = network.world.run(when_all(client.host.clock(), std::move(writes)));
  EXPECT_EQ(std::ranges::count(results, saved, &WriteResult::status), kWrites);
}

TEST(Writes, AreNotTakenForSavedOnAnEmptyReply) {
  TestNetwork network(3);
  for (TestPeer& peer : network.peers) {
    peer.running->rpc.serve(method::kWrite, [](const transport::Request& request) { request.reply({}); });
  }
  EXPECT_FALSE(network.put(network.peers[0], Key{}, "value", 2s));
}

TEST(Versions, ComeFromTheNextFirstHolderIfAGuardMeetsDamage) {
  TestNetwork network(5);
  RunningPeer& first = *network.holders(Key{}).front()->running;
  bool is_damaged = false;
  first.dht.add_write_guard([&](const Entry& entry) {
    if (!std::exchange(is_damaged, true)) {
      first.store.lose(Range::around(entry.key, 20));
    }
    return std::nullopt;
  });
  Batch probe;
  probe.add({.name = "probe"});
  const TestPeer& asker = network.stranger_to(Key{});
  const Time deadline = asker.host.clock().now() + 10s;
  EXPECT_NE(network.world.run(asker.dht().take_version_unless_refused(probe, deadline)).version, Version::none);
  EXPECT_TRUE(is_damaged);
}

}  // namespace
}  // namespace mosaic::dht::testing
