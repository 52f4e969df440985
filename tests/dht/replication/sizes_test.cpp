// Nothing that grows with the network or with a write may outgrow a message.
#include "dht/context.h"
#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {
namespace {

constexpr Key kKey{0x1234'5678'9abc'def0};

void expect_every_message_fitted(TestNetwork& network) {
  for (const TestPeer* peer : network.live()) {
    ASSERT_EQ(peer->running->rpc.counters().messages_too_large, 0);
  }
}

// The first two peers are alone on their machines, and so are members of all 1,024 ranges.
std::vector<std::string> uneven_machines() {
  std::vector<std::string> machines{"founder", "laptop"};
  while (machines.size() < 366) {
    machines.push_back(std::to_string(machines.size() % 4));
  }
  return machines;
}

Batch batch_of(size_t bytes) {
  Batch batch;
  for (int name = 0; batch.bytes().size() < bytes; ++name) {
    const size_t value_bytes = std::min(bytes - batch.bytes().size() - 21, kMaxValueBytes);
    batch.add({kKey, std::to_string(name), Version{1}, std::string(value_bytes, '.')});
  }
  return batch;
}

TEST(Sizes, MemberOfAThousandRangesIsToldOfThemSleepsAndRecallsThem) {
  TestNetwork network(uneven_machines());
  TestPeer& laptop = network.peers[1];
  ASSERT_EQ(network.peers[0].dht().status().ranges.size(), 1024);
  ASSERT_EQ(laptop.dht().status().ranges.size(), 1024);
  network.put_many(20);

  const auto ask_founder = [&](transport::Method method, const auto& question, auto answer) {
    return network.world.run(
        laptop.running->rpc.ask<decltype(answer)>(network.peers[0].dht().self().contact(), method, question, 1s));
  };
  wire::RollCall call;
  call.mutable_peer()->set_id(static_cast<uint64_t>(laptop.dht().self().id));
  std::set<uint64_t> recalled;
  do {
    const wire::RollCallReply page = ask_founder(method::kRollCall, call, wire::RollCallReply()).value();
    for (const wire::Config& config : page.binding().configs()) {
      recalled.insert(config.range().first());
    }
    call.set_from(page.resume());
  } while (call.from() != 0);
  EXPECT_EQ(recalled.size(), 1024);

  // As after a sleep, in which every range has gone on to a new epoch.
  wire::Heartbeat heartbeat;
  for (const RangeStatus& range : laptop.dht().status().ranges) {
    *heartbeat.add_claims() = range_epoch({.range = range.range, .epoch = range.epoch - 1});
  }
  const wire::HeartbeatReply reply = ask_founder(method::kHeartbeat, heartbeat, wire::HeartbeatReply()).value();
  EXPECT_EQ(std::ranges::count(reply.verdicts(), wire::REFUSED), 1024);
  EXPECT_GT(reply.newer().configs_size(), 0);

  network.expect_nothing_lost();
  expect_every_message_fitted(network);
}

TEST(Sizes, LargestUncutWriteIsSavedBesideOthersAndOverADetour) {
  TestNetwork network(8);
  const std::vector<TestPeer*> holders = network.holders(kKey);
  network.world.fabric().partition({holders[0]->host.address()}, {holders[1]->host.address()});
  Future<bool> small = holders[0]->dht().write_as_first_holder(batch_of(40'000));
  Future<bool> large = holders[0]->dht().write_as_first_holder(batch_of(kMaxUncutBatchBytes));
  EXPECT_TRUE(network.world.run(std::move(small)));
  EXPECT_TRUE(network.world.run(std::move(large)));

  TestPeer& writer = network.stranger_to(kKey);
  network.world.fabric().partition({writer.host.address()}, {holders[0]->host.address()});
  const WriteOptions options{.deadline = writer.host.clock().now() + 10s, .past_guards = true};
  EXPECT_EQ(network.world.run(writer.dht().write(batch_of(kMaxUncutBatchBytes), options)).status,
            WriteResult::Status::saved);
  expect_every_message_fitted(network);
}

TEST(Sizes, LargerUncutWriteFailsAtOnceAndStoresNothing) {
  TestNetwork network(4);
  TestPeer& first = *network.holders(kKey).front();
  const Time began = network.world.now();
  const Batch batch = batch_of(kMaxUncutBatchBytes + 1);
  EXPECT_FALSE(network.world.run(first.dht().write_as_first_holder(batch)));
  EXPECT_EQ(network.world.run(first.dht().write(batch, {.past_guards = true})).status, WriteResult::Status::busy);
  EXPECT_LT(network.world.now() - began, 1ms);
  EXPECT_TRUE(first.disk.entries.empty());
  EXPECT_EQ(network.world.run(first.dht().write(batch, {})).status, WriteResult::Status::saved);
}

TEST(Sizes, BatchWithAnOversizedValueDoesNotParse) {
  for (const size_t value_bytes : {kMaxValueBytes, kMaxValueBytes + 1}) {
    std::string bytes(sizeof(Key) + sizeof(Version), '\0');
    append(bytes, static_cast<uint32_t>(value_bytes << 8));
    EXPECT_EQ(Batch::parse(bytes + std::string(value_bytes, '.')).has_value(), value_bytes == kMaxValueBytes);
  }
}

TEST(Sizes, HistoryStopsGrowingAndTakesNoWritesThatItWouldNotList) {
  const auto member = [](uint64_t id, Role role) { return Member{{.id = PeerId{id}}, role}; };
  Config config{.members = {member(1, Role::serving), member(2, Role::serving), {}}};
  for (uint64_t recruit = 3; recruit < 1000; ++recruit) {
    config.members[2] = member(recruit, Role::filling);
    config.record_holders();
    EXPECT_TRUE(config.lists(config.members[2].peer) || !config.takes_writes());
  }
  EXPECT_EQ(config.history.size(), kMaxDiskSets);
  config.members[2].role = Role::serving;
  config.record_holders();
  EXPECT_TRUE(config.takes_writes());
}

}  // namespace
}  // namespace mosaic::dht::testing
