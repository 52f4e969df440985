// No region of three or more has the majority of a range's votes.
#include "tests/dht/replication/regions.h"

#include <ranges>

#include "dht/placement/config_draft.h"

namespace mosaic::dht::testing {
namespace {

bool needs_one_region(const Config& config) {
  return std::ranges::any_of(config.members, [&](const Member& one) {
    const auto votes_elsewhere = [&](const Member& other) {
      return other.votes && other.peer.region != one.peer.region;
    };
    return std::cmp_less(std::ranges::count_if(config.members, votes_elsewhere), config.majority());
  });
}

size_t ranges_that_need_one_region(TestNetwork& network) {
  const std::map<Key, Config> configs = newest_configs(network);
  return std::ranges::count_if(configs | std::views::values, needs_one_region);
}

std::vector<TestPeer*> lose_region(TestNetwork& network, std::string_view region) {
  std::vector<TestPeer*> lost = network.live();
  std::erase_if(lost, [&](const TestPeer* peer) { return peer->options.region != region; });
  std::ranges::for_each(lost, &TestPeer::kill);
  return lost;
}

// One range's epochs, without a network.
class Epochs {
 public:
  Epochs(std::string_view regions, size_t machines_in_each) {
    for (const char region : regions) {
      const auto number = static_cast<uint32_t>(candidates_.size() + 1);
      const auto machine =
          static_cast<uint32_t>((1000 * size_t{static_cast<uint8_t>(region)}) + random_.below(machines_in_each));
      candidates_.push_back(
          {{PeerId{number}, Incarnation{number}, {number, 1}, machine, static_cast<uint32_t>(region)}});
    }
    config = ConfigDraft::found({}, candidates_);
  }

  // False if nothing changes.
  bool decide(const std::function<void(ConfigDraft&)>& change) {
    std::ranges::shuffle(candidates_, random_);
    ConfigDraft draft(config, {kVoters, kRegionsToSpareOne});
    change(draft);
    if (draft.lacks_members()) {
      draft.recruit(candidates_);
    }
    const std::optional<Config> next = draft.finish();
    config = next.value_or(config);
    return next.has_value();
  }

  void change_anything(ConfigDraft& draft) {
    const size_t member = random_.below(config.members.size());
    if (config.members[member].retiring) {
      draft.release(member);
    } else if (config.members[member].role == Role::filling) {
      draft.promote(member);
    } else if (random_.below(3) == 0) {
      draft.dismiss(member, ConfigDraft::Absence::lasting);
    } else if (config.count(Role::serving) == draft.staying_holders() && !draft.any_filling()) {
      random_.below(4) == 0
          ? draft.set_extra_holders(random_.below(2) * 3)
          : draft.hand_over({candidates_[0].peer, candidates_[1].peer, candidates_[2].peer, candidates_[3].peer});
    }
  }

  Config config;

 private:
  simulated::SeededRandom random_{1};
  std::vector<Candidate> candidates_;
};

TEST(Regions, NoneHasTheMajorityInAnyEpochOfMovesAndRepairs) {
  for (const std::string& regions : {repeated("abc", 10), repeated("a", 30) + "bbbccc", repeated("aaaabcde", 4)}) {
    for (const size_t machines_in_each : {1, 2, 500}) {
      SCOPED_TRACE(::testing::Message() << regions << " on " << machines_in_each);
      Epochs epochs(regions, machines_in_each);
      for (int step = 0; step < 2000; ++step) {
        ASSERT_FALSE(needs_one_region(epochs.config)) << "epoch " << epochs.config.epoch;
        epochs.decide([&](ConfigDraft& draft) { epochs.change_anything(draft); });
      }
      EXPECT_GT(epochs.config.epoch, 500);
      // Machines and regions must not hand a vote back and forth.
      for (size_t idle = 0; epochs.decide([](ConfigDraft& /*unchanged*/) {}); ++idle) {
        ASSERT_LT(idle, kVoters);
      }
    }
  }
}

TEST(Regions, OneOfThreeIsLostAfterMovesAndRepairsAndEveryRangeAnswers) {
  TestNetwork network(0);
  add_in_regions(network, repeated("abc", 32));
  network.put_many(600, 20'000);
  for (const size_t dead : {10, 20, 30}) {
    network.peers[dead].kill();
  }
  add_in_regions(network, repeated("abc", 9));
  for (int second = 0; second < 90; second += 2) {
    ASSERT_EQ(ranges_that_need_one_region(network), 0) << second;
    network.world.run_for(2s);
  }
  const auto has_got_data = [](const TestPeer& peer) { return !peer.disk.entries.empty(); };
  ASSERT_GT(std::ranges::count_if(network.peers | std::views::drop(96), has_got_data), 12);

  lose_region(network, "b");
  network.world.run_for(10s);
  for (const auto& [key, value] : network.saved) {
    ASSERT_TRUE(network.get(network.peers[0], key, 200ms) == value);
  }
  network.put_many(200);
}

TEST(Regions, OneThatReturnsGetsItsVotesBack) {
  TestNetwork network(0);
  add_in_regions(network, repeated("a", 24) + "bbbccc");
  EXPECT_EQ(ranges_that_need_one_region(network), 0);
  const std::vector<TestPeer*> lost = lose_region(network, "c");
  network.world.run_for(90s);
  EXPECT_EQ(ranges_that_need_one_region(network), newest_configs(network).size());
  std::ranges::for_each(lost, &TestPeer::start);
  network.world.run_for(10s);
  EXPECT_EQ(ranges_that_need_one_region(network), 0);
}

TEST(Regions, ThoseWithoutRoomStillVote) {
  TestNetwork network(0);
  add_in_regions(network, repeated("a", 8));
  for (const std::string region : {"b", "b", "c", "c"}) {
    network.add_on(std::to_string(network.peers.size()), 0, region).running->store.full = true;
  }
  network.world.run_for(10s);
  EXPECT_EQ(ranges_that_need_one_region(network), 0);
  network.put_many(50);
  // The fourth holder has no vote, and is replaced like any other.
  network.holders(network.saved.begin()->first).back()->kill();
  network.put_many(50);
  network.settle();
  network.expect_nothing_lost();
}

}  // namespace
}  // namespace mosaic::dht::testing
