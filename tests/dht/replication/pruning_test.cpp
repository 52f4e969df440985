// A stale copy that is the only one outside a machine, and is pruned in place.
#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {
namespace {

constexpr Key kWord{0x1234'5678'9abc'def0};
// Many messages long.
constexpr int kListLength = 20'000;

std::string name_of(int number) { return "p" + std::to_string(100'000 + number); }

// Four peers share a machine. The two others were away for over an hour, and only `lone` comes back.
class Pruning : public ::testing::Test {
 protected:
  Pruning() {
    network.put_many(100, 2000);
    // Until the copies are dated.
    network.world.run_for(5s);
    lone.kill();
    network.peers[5].kill();
    network.world.run_for(kDeletionsKeptFor + 10min);
    // Added only now, since measuring it for an hour is slow.
    for (TestPeer& peer : network.peers) {
      const bool holds = &peer == &lone || std::ranges::count(network.holders(kWord), &peer) > 0;
      for (int number = 0; holds && number < kListLength; ++number) {
        peer.disk.entries[{kWord, name_of(number)}] = {Version{2}, std::string(70, '.')};
      }
    }
    // A third is deleted and forgotten: whole keys, and parts of the list.
    int count = 0;
    for (const auto& [place, stored] : lone.disk.entries) {
      if (++count % 3 != 0) {
        live.emplace(place, stored);
        continue;
      }
      for (TestPeer* peer : network.live()) {
        peer->disk.entries.erase(place);
      }
    }
    stale_size = lone.disk.entries.size();
  }

  bool write(const Batch& batch) {
    TestPeer& peer = network.peers[0];
    return network.world.run(peer.dht().write(batch, {.deadline = peer.host.clock().now() + 10s})).status ==
           WriteResult::Status::saved;
  }

  bool serves(Key key) const {
    return std::ranges::any_of(lone.dht().status().ranges, [&](const RangeStatus& range) {
      return range.range.contains(key) && range.role == "serving";
    });
  }

  // Checks at each step that nothing live is missing, and that nothing else is served.
  void run_until(const std::function<bool()>& is_done) {
    size_t checked_size = 0;
    for (int step = 0; step < 60'000 && !is_done(); ++step) {
      network.world.run_for(2ms);
      if (std::exchange(checked_size, lone.disk.entries.size()) != lone.disk.entries.size()) {
        ASSERT_TRUE(std::ranges::includes(lone.disk.entries, live));
      }
      ASSERT_FALSE(serves(kWord) && lone.disk.entries.contains(removed_posting()));
    }
    ASSERT_TRUE(is_done());
  }

  std::pair<Key, std::string> removed_posting() const {
    int number = kListLength - 1;
    while (live.contains({kWord, name_of(number)})) {
      --number;
    }
    return {kWord, name_of(number)};
  }

  void expect_pruned() {
    run_until([&] { return serves(kWord); });
    network.settle();
    EXPECT_TRUE(lone.disk.entries == live);
    for (const TestPeer* peer : network.live()) {
      EXPECT_TRUE(std::ranges::includes(live, peer->disk.entries));
    }
  }

  // The copy may be erased first.
  void expect_filled() {
    network.world.run_for(120s);
    EXPECT_TRUE(serves(kWord));
    EXPECT_TRUE(lone.disk.entries == live);
  }

  TestNetwork network{std::vector<std::string>{"A", "A", "A", "A", "B", "C"}};
  TestPeer& lone = network.peers[4];
  decltype(MemoryStore::Contents::entries) live;
  size_t stale_size = 0;
};

TEST_F(Pruning, ErasesWhatWasForgottenAndNothingElse) {
  lone.start();
  expect_pruned();
}

TEST_F(Pruning, GivesWayToAFillIfAListCannotBeRewritten) {
  lone.start();
  lone.running->store.bytes_left = 2'500'000;
  expect_filled();
}

TEST_F(Pruning, GivesWayToAFillBeforeThePeerIsFull) {
  lone.start();
  run_until([&] { return lone.disk.entries.size() < stale_size; });
  lone.running->store.nearly_full = true;
  const auto lacks_list = [&] { return lone.running->store.bytes_in(Range::around(kWord, 63)) < 100'000; };
  for (int step = 0; step < 30'000 && !lacks_list(); ++step) {
    network.world.run_for(2ms);
  }
  EXPECT_TRUE(lacks_list());
  expect_filled();
}

TEST_F(Pruning, KeepsTheCopyOfAPeerThatBecomesFull) {
  lone.start();
  run_until([&] { return lone.disk.entries.size() < stale_size; });
  lone.running->store.full = true;
  network.world.run_for(60s);
  EXPECT_TRUE(std::ranges::includes(lone.disk.entries, live));
  EXPECT_FALSE(serves(kWord));
  lone.running->store.full = false;
  expect_filled();
}

TEST_F(Pruning, OutlastsAPassingErrorOfTheDisk) {
  lone.start();
  run_until([&] { return lone.disk.entries.size() < stale_size; });
  lone.running->store.has_failed = true;
  const Time mended_at = lone.host.clock().now() + 3s;
  run_until([&] { return lone.host.clock().now() >= mended_at; });
  lone.running->store.has_failed = false;
  expect_pruned();
}

TEST_F(Pruning, StartsOverAfterACrash) {
  lone.start();
  run_until([&] { return lone.disk.entries.size() < stale_size; });
  ASSERT_TRUE(lone.disk.entries.contains(removed_posting()));
  lone.kill();
  lone.start();
  expect_pruned();
}

TEST_F(Pruning, WaitsWhileAllServingHoldersRestart) {
  lone.start();
  run_until([&] { return lone.disk.entries.size() < stale_size; });
  ASSERT_TRUE(lone.disk.entries.contains(removed_posting()));
  for (size_t large = 0; large < 4; ++large) {
    network.peers[large].kill();
    network.peers[large].start();
  }
  expect_pruned();
}

TEST_F(Pruning, KeepsAnOldEntryThatIsWrittenAgainAfterItWasCompared) {
  lone.start();
  // The list's pages come one by one, and none of it is erased before the last.
  run_until([&] { return lone.dht().status().repair_bytes_received > 600'000; });
  const auto first_removed = std::ranges::find_if(
      lone.disk.entries, [&](const auto& entry) { return entry.first.first == kWord && !live.contains(entry.first); });
  ASSERT_NE(first_removed, lone.disk.entries.end());
  const auto [place, stored] = *first_removed;
  Batch again;
  again.add({kWord, place.second, stored.first, stored.second});
  ASSERT_TRUE(write(again));
  ASSERT_TRUE(lone.disk.entries.contains(removed_posting()));
  live.emplace(place, stored);
  expect_pruned();
}

TEST_F(Pruning, PutsTheHoldersEntryInPlaceOfOneThatWasNeverAcknowledged) {
  const auto place = live.begin()->first;
  lone.disk.entries[place] = {Version{1'000'000}, "never acknowledged"};
  lone.start();
  const auto acknowledged = live.extract(place);
  run_until([&] { return lone.disk.entries.at(place) == acknowledged.mapped(); });
  live.emplace(place, acknowledged.mapped());
  expect_pruned();
}

}  // namespace
}  // namespace mosaic::dht::testing
