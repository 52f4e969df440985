// A holder thaws with an old value and a lease that it believes in. Random freezes seldom come so close.
#include "dht/juries/hearings.h"
#include "dht/reads/read_proof.h"
#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {
namespace {

constexpr ServiceId kLeased{1};

class FrozenHolder : public ::testing::Test {
 protected:
  FrozenHolder() {
    for (TestPeer& peer : network.peers) {
      const auto answer = [&peer](Key key, std::string_view, std::string& out) {
        peer.running->store.scan(key, {}, key, [&](const Entry& entry) {
          out += entry.value;
          return true;
        });
      };
      peer.dht().reads().serve(kLeased, {.answer = answer, .must_be_confirmed = true});
      peer.dht().reads().hearings().warm_up();
    }
    EXPECT_TRUE(network.put(holder, kKey, "old"));
    world.run_for(1min);
  }

  std::vector<TestPeer*> voters_of(Key key) {
    std::vector<TestPeer*> voters;
    for (const RangeStatus& one : network.holders(key).front()->dht().status().ranges) {
      for (TestPeer& peer : network.peers) {
        const auto is_among = [&](const auto& peers) { return std::ranges::count(peers, peer.dht().self()) > 0; };
        if (one.range.contains(key) && (is_among(one.serving) || is_among(one.witnesses))) {
          voters.push_back(&peer);
        }
      }
    }
    return voters;
  }

  // Just enough of the voters of the holder's jury at that place. None of them votes on the key.
  std::vector<TestPeer*> majority_of_its_jury(size_t place) {
    std::vector<TestPeer*> voters =
        voters_of(key_of_jury(panel_number(holder.dht().reads().hearings().panel()).at(place)));
    const std::vector<TestPeer*> needed = voters_of(kKey);
    std::erase_if(voters, [&](TestPeer* voter) { return std::ranges::count(needed, voter) > 0; });
    EXPECT_GE(voters.size(), 4);
    voters.resize(4);
    return voters;
  }

  void freeze_with_jurors(size_t juries) {
    frozen = {&holder};
    for (size_t place = 0; place < juries; ++place) {
      std::ranges::copy(majority_of_its_jury(place), std::inserter(frozen, frozen.end()));
    }
    std::ranges::for_each(frozen, [](TestPeer* peer) { peer->host.clock().freeze(); });
    cut(frozen, [this](TestPeer& other) { return !frozen.contains(&other); });
  }

  void cut(const std::set<TestPeer*>& side, const std::function<bool(TestPeer&)>& is_beyond) {
    for (const TestPeer* peer : side) {
      for (TestPeer& other : network.peers) {
        if (is_beyond(other)) {
          world.fabric().partition({peer->host.address()}, {other.host.address()});
        }
      }
    }
  }

  TestPeer& a_running_peer() {
    return *std::ranges::find_if(network.peers, [this](TestPeer& peer) { return !frozen.contains(&peer); });
  }
  bool overwrite() { return network.put(a_running_peer(), kKey, "new", 15s); }

  // It reaches all but its voters, so it can hear juries and does not learn of its drop.
  bool believes_the_old_value_on_thawing() {
    world.fabric().heal();
    cut({&holder}, [this](TestPeer& other) { return &other != &holder && std::ranges::count(voters, &other) > 0; });
    std::ranges::for_each(frozen, [](TestPeer* peer) { peer->host.clock().resume(); });
    std::optional<bool> believes;
    TaskScope reading;
    reading.spawn(read(&believes));
    EXPECT_TRUE(world.run_until([&] { return believes.has_value(); }));
    return believes.value_or(true);
  }

  Task<> read(std::optional<bool>* believes) {
    const Time deadline = holder.host.clock().now() + 2s;
    ReadProof proof(holder.dht().reads());
    EXPECT_EQ(co_await holder.dht().reads().read(kLeased, kKey, {}, deadline, &proof), "old");
    *believes = (co_await proof.doubts(deadline)).empty();
  }

  static constexpr Key kKey{uint64_t{0x1234} << 48};

  TestNetwork network{90};
  simulated::World& world = network.world;
  TestPeer& holder = *network.holders(kKey).back();
  std::vector<TestPeer*> voters = voters_of(kKey);
  std::set<TestPeer*> frozen;
};

TEST_F(FrozenHolder, IsBelievedIfNothingWasWrittenOrDropped) {
  freeze_with_jurors(0);
  world.run_for(100ms);
  EXPECT_TRUE(believes_the_old_value_on_thawing());
}

TEST_F(FrozenHolder, IsNotBelievedAfterAWrite) {
  freeze_with_jurors(0);
  ASSERT_TRUE(overwrite());
  EXPECT_FALSE(believes_the_old_value_on_thawing());
}

TEST_F(FrozenHolder, NorWithTwoOfItsThreeJuriesFrozenBesideIt) {
  freeze_with_jurors(2);
  ASSERT_TRUE(overwrite());
  EXPECT_FALSE(believes_the_old_value_on_thawing());
}

TEST_F(FrozenHolder, WithItsWholePanelFrozenNothingIsSaved) {
  freeze_with_jurors(3);
  EXPECT_FALSE(overwrite());
}

TEST_F(FrozenHolder, IsNotBelievedThoughTheTimeLeaptJustBeforeItFroze) {
  holder.running->rpc.shared_clock().hear(24h);
  world.run_for(2500ms);
  freeze_with_jurors(0);
  ASSERT_TRUE(overwrite());
  EXPECT_FALSE(believes_the_old_value_on_thawing());
}

TEST_F(FrozenHolder, NorAfterARecoveryHasOverruledAJuryThatThawsWithIt) {
  freeze_with_jurors(1);
  world.run_for(5s);
  const Recovery recovery = world.run(a_running_peer().dht().force_recovery());
  ASSERT_EQ(recovery.failure, std::nullopt);
  ASSERT_FALSE(recovery.rebuilt.empty());
  ASSERT_TRUE(overwrite());
  EXPECT_FALSE(believes_the_old_value_on_thawing());
}

void expect_every_panel_to_know_the_time_of_a_recovery(simulated::World& world, TestPeer& asker) {
  const Duration began = asker.running->rpc.shared_clock().now();
  ASSERT_EQ(world.run(asker.dht().force_recovery()).failure, std::nullopt);
  world.run_for(10s);
  PollContext context(asker.host.runtime(), asker.running->rpc, asker.dht().directory());
  for (size_t number = 0; number < kPanels; ++number) {
    const Panel panel = panel_number(number);
    const auto poll = std::make_shared<Poll>(context, Summons(),
                                             [panel](const Poll& so_far) { return so_far.have_all_answered(panel); });
    poll->summon_again(panel, std::nullopt);
    ASSERT_TRUE(world.run(poll->wait())) << number;
    ASSERT_GE(poll->latest() / 1ms, began / 1ms) << number;
  }
}

TEST_F(FrozenHolder, ARecoveryTellsItsTimeToTheJuriesThatItLeaves) {
  freeze_with_jurors(1);
  world.run_for(5s);
  expect_every_panel_to_know_the_time_of_a_recovery(world, a_running_peer());
}

// With a new root nobody is told.
TEST(RebuiltJuries, StartFromTheTimeOfTheirRecovery) {
  TestNetwork network(7);
  network.world.run_for(1min);
  for (size_t lost = 3; lost < 7; ++lost) {
    network.peers[lost].kill();
  }
  network.world.run_for(1min);
  expect_every_panel_to_know_the_time_of_a_recovery(network.world, network.peers[0]);
}

}  // namespace
}  // namespace mosaic::dht::testing
