// What a returning holder and its sources read, and that it still gets all that it lacks.
#include "runtime/hash.h"
#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {
namespace {

constexpr Key kList{0x1234'5678'9abc'def0};
constexpr uint64_t kEntries = 100'000;
constexpr size_t kValueBytes = 200;

class LongList : public ::testing::Test {
 protected:
  LongList() {
    returner.kill();
    for (TestPeer& peer : network.peers) {
      for (uint64_t entry = 0; entry < kEntries; ++entry) {
        peer.disk.entries[place_of(entry)] = {Version{2}, std::string(entry % 20 == 0 ? 0 : kValueBytes, '.')};
      }
    }
  }

  static std::pair<Key, std::string> place_of(uint64_t entry) {
    return {kList, std::to_string(hash64(bytes_of(entry)))};
  }

  // Returns the share of the list that the returner and the others, all together, read for it.
  double come_back() {
    returner.start();
    network.settle();
    EXPECT_TRUE(returner.disk.entries == network.peers[0].disk.entries);
    uint64_t read = 0;
    for (const TestPeer& peer : network.peers) {
      read += peer.running->store.bytes_scanned;
    }
    return static_cast<double>(read) / (kEntries * kValueBytes);
  }

  TestNetwork network{4};
  TestPeer& returner = network.peers.back();
};

TEST_F(LongList, IsNotReadForAReturnerThatLacksNothing) { EXPECT_EQ(come_back(), 0); }

TEST_F(LongList, IsReadOnlyAroundWhatWasMissed) {
  returner.disk.entries.erase(place_of(1));
  returner.disk.entries.at(place_of(2)).first = Version{1};
  // One deletion of an entry that it has, and one of an entry that it never had.
  returner.disk.entries.at(place_of(20)) = {Version{1}, "deleted since"};
  returner.disk.entries.erase(place_of(40));
  EXPECT_LT(come_back(), 0.01);
  EXPECT_LT(returner.dht().status().repair_bytes_received, 1000);
}

TEST_F(LongList, IsReadOnlyForItsDeletionsIfThoseAloneDiffer) {
  for (uint64_t entry = 0; entry < kEntries; entry += 40) {
    returner.disk.entries.erase(place_of(entry));
  }
  EXPECT_LT(come_back(), 0.03);
}

// Little is fetched, but nearly every stretch has to be read.
TEST_F(LongList, IsReadAtTheRepairRate) {
  for (uint64_t entry = 1; entry < kEntries; entry += 20) {
    returner.disk.entries.at(place_of(entry)).first = Version{1};
  }
  returner.options.repair_bytes_per_second = 1'000'000;
  const Time began = network.world.now();
  come_back();
  EXPECT_GT(network.world.now() - began, 15s);
}

TEST_F(LongList, IsFetchedWhereverAndHoweverDenselyItIsMissing) {
  for (const uint64_t one_in : {1, 3, 30, 100, 3000}) {
    const uint64_t from = network.world.random().below(9);
    std::erase_if(returner.disk.entries, [&](const auto& entry) {
      return entry.first.second >= std::to_string(from) && network.world.random().below(one_in) == 0;
    });
    come_back();
    returner.kill();
  }
}

}  // namespace
}  // namespace mosaic::dht::testing
