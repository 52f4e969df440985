// Whole peers whose long lists lie in different segments compare them by their digests.
#include <gtest/gtest.h>

#include "dht/context.h"
#include "tests/simulator/simulation.h"
#include "tests/storage/digests.h"

namespace mosaic::simulator {
namespace {

using storage::testing::Model;

constexpr dht::Key kWord{0x1234'5678'9abc'def0};

class Returns : public testing::TestWithParam<int> {
 protected:
  Returns() { simulation_.require_settling(); }

  uint64_t draw(uint64_t bound) { return simulation_.world.random().below(bound); }

  // Saves, saves again or removes an image, at the holders alone. Each but the first misses one write in `missed`.
  void write(uint64_t missed, const Peer* left_out = nullptr) {
    const dht::Key image{hash64(bytes_of(draw(10) == 0 ? draw(images_ + 1) : ++images_))};
    const bool removes = draw(15) == 0;
    const dht::Version version{++versions_};
    dht::Batch batch;
    batch.add({image, "z", version, std::string(removes ? 0 : 200, 'z')});
    for (uint16_t ordinal = 0; ordinal < 4; ++ordinal) {
      const storage::PostingValue value{index::random_code(simulation_.world.random()), {}};
      storage::Posting{{image, ordinal}, version, removes ? std::nullopt : std::optional(value)}.add_to(batch, kWord);
    }
    storage::testing::merge_into(model_, batch);
    for (Peer* peer : simulation_.cluster.members()) {
      if (peer != left_out && (peer->number == 0 || draw(missed) != 0)) {
        ASSERT_TRUE(peer->node->store().apply(batch));
      }
    }
    simulation_.run_for(Duration(draw(1000)));
  }

  void fill(uint64_t missed) {
    for (int writes = 0; writes < 4000; ++writes) {
      write(missed);
    }
    simulation_.run_for(5s);
  }

  static Model contents_of(Peer& peer) {
    Model found;
    peer.node->store().scan({}, {}, dht::Range{}.last(), [&](const dht::Entry& entry) {
      if (entry.key == kWord || entry.name == "z") {
        found.try_emplace({entry.key, std::string(entry.name)}, entry.version, entry.value);
      }
      return true;
    });
    return found;
  }

  Simulation simulation_{static_cast<uint64_t>(GetParam()), {.peers = 4, .index = {.frozen = true}}};
  Model model_;
  uint64_t images_ = 0;
  uint64_t versions_ = 0;
};

TEST_P(Returns, AfterAPowerCutEverywhereEachHolderHasWhatAnyHad) {
  fill(uint64_t{4} << (2 * GetParam()));
  for (Peer* peer : simulation_.cluster.members()) {
    simulation_.cluster.cut_power(*peer);
  }
  for (Peer* peer : simulation_.cluster.members()) {
    simulation_.cluster.start(*peer);
  }
  simulation_.require_settling();
  ASSERT_FALSE(simulation_.failed());
  for (Peer* peer : simulation_.cluster.members()) {
    EXPECT_TRUE(contents_of(*peer) == model_) << peer->name();
  }
}

TEST_P(Returns, APeerThatLacksTheLatestPostingsNamesFewOfItsOwn) {
  for (int round = 0; round < 3; ++round) {
    fill(UINT64_MAX);
  }
  Peer& peer = simulation_.cluster.peer(1);
  for (int writes = 0; writes < 150; ++writes) {
    write(UINT64_MAX, &peer);
  }
  simulation_.cluster.crash(peer);
  simulation_.cluster.start(peer);
  simulation_.require_settling();
  ASSERT_FALSE(simulation_.failed());
  EXPECT_TRUE(contents_of(peer) == model_);
  // Narrowing down alone takes over 320, most of them with the hashes of what it has.
  EXPECT_LT(peer.node->rpc().counters().datagrams_by_method.at(dht::method::kDifference.id), 200);
  constexpr uint64_t kMissedBytes = 75'000;
  EXPECT_LT(peer.node->dht().status().repair_bytes_received, 4 * kMissedBytes);
}

TEST_P(Returns, DamageThatNoComparisonReadsIsMendedWithinTwoDays) {
  fill(UINT64_MAX);
  Peer& peer = simulation_.cluster.peer(1);
  simulation_.cluster.cut_power(peer);
  const simulated::MemoryDisk::Snapshot files = peer.host.disk().snapshot();
  const auto largest = std::ranges::max_element(
      files, {}, [](const auto& file) { return file.first.ends_with(".postings") ? file.second->size() : 0; });
  for (size_t spot = 0; spot < 20; ++spot) {
    peer.host.disk().damage(largest->first, draw(largest->second->size() / 2));
  }
  peer.host.clock().set_calendar_error(48h);
  simulation_.cluster.start(peer);
  simulation_.require_settling();
  simulation_.run_for(2min);
  simulation_.require_settling();
  ASSERT_FALSE(simulation_.failed());
  const uint64_t found = peer.node->store().totals().damage_found;
  EXPECT_GT(found, 0);
  EXPECT_TRUE(contents_of(peer) == model_);
  EXPECT_EQ(peer.node->store().totals().damage_found, found);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Returns, testing::Range(1, 5));

}  // namespace
}  // namespace mosaic::simulator
