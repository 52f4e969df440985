#include "dht/liveness/own_absences.h"

#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {
namespace {

class Absences : public ::testing::Test {
 protected:
  // The peer starts, hears that the network has run for that long without it, and runs for a minute.
  bool are_frequent_after(Duration away) {
    MemoryStore store(world.clock(), disk);
    NetworkClock network_clock(world.clock(), store);
    OwnAbsences absences(network_clock, store);
    network_clock.advance_to(network_clock.seconds() + (away / 1s));
    absences.tick();
    world.run_for(1min);
    network_clock.save_if_due();
    return absences.are_frequent();
  }

  simulated::World world{1};
  MemoryStore::Contents disk;
};

TEST_F(Absences, AreFrequentFromTheThirdNightAndAcrossRestarts) {
  EXPECT_FALSE(are_frequent_after(8h));
  EXPECT_FALSE(are_frequent_after(8h));
  EXPECT_TRUE(are_frequent_after(8h));
  EXPECT_TRUE(are_frequent_after(1s));
}

TEST_F(Absences, AreNotIfTheyAreShortOrFarApart) {
  for (const Duration away : {3h, 3h, 3h, 96h, 96h, 96h}) {
    EXPECT_FALSE(are_frequent_after(away));
  }
}

TEST(PartTime, APeerWithThreeAbsencesIsUnlessItsOperatorSaysOtherwise) {
  TestNetwork network(kVoters);
  TestPeer& desktop = network.peers.back();
  const auto is_known_as_part_time = [&] {
    return std::ranges::any_of(network.peers[1].dht().status().ranges, [](const RangeStatus& range) {
      return std::ranges::any_of(range.serving, &PeerInfo::is_part_time);
    });
  };
  desktop.kill();
  desktop.disk.notes["absences"] = bytes_of(std::array<int64_t, 3>{1, 1, 1});
  for (const bool counts_absences : {false, true}) {
    desktop.options.counts_absences = counts_absences;
    desktop.start();
    network.world.run_for(10s);
    EXPECT_EQ(is_known_as_part_time(), counts_absences);
    desktop.kill();
  }
}

}  // namespace
}  // namespace mosaic::dht::testing
