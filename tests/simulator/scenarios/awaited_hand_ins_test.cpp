// What others say while a peer has yet to hand in.
#include <gtest/gtest.h>

#include <ranges>

#include "dht/common_wire.h"
#include "dht/directory/directory.h"
#include "search/forks/forks.pb.h"
#include "search/forks/notices.h"
#include "tests/simulator/simulation.h"

namespace mosaic::simulator {
namespace {

class AwaitedHandIn : public ::testing::Test {
 protected:
  // It begins no range, and no part of a backup.
  static constexpr dht::Range kPiece{dht::Key{uint64_t{1} << 56}, 8};

  void SetUp() override {
    simulation.require_settling();
    holder = simulation.cluster.holders_of(kPiece.first).front();
  }

  // As from a client that is then stopped.
  void send_one_notice(bool owes_records) {
    search::wire::HandInNotice notice;
    *notice.add_ranges() = dht::to_wire(kPiece);
    notice.set_needs_spokesman(owes_records);
    for (const Peer* told : simulation.cluster.holders_of(kPiece.first)) {
      ASSERT_TRUE(simulation.world.run(holder->node->rpc().call({told->host.address()}, search::HandInNotices::kNotice,
                                                                notice.SerializeAsString(), {})));
    }
    simulation.run_for(5s);
  }

  bool can_back_up(search::BackupQuery query) {
    return static_cast<bool>(
        simulation.world.run(holder->node->backups().read(std::move(query), holder->host.clock().now() + 5s)));
  }
  bool is_mending() const {
    dht::Dht& dht = holder->node->dht();
    return dht.directory().peers().find(dht.self().id)->condition.mending;
  }

  Simulation simulation{1, {.peers = 7}};
  Peer* holder = nullptr;
};

TEST_F(AwaitedHandIn, HoldsUpABackupsPageThatPassesOverIt) {
  send_one_notice(false);
  EXPECT_FALSE(can_back_up({}));
  simulation.run_for(30s);
  EXPECT_TRUE(can_back_up({}));
}

TEST_F(AwaitedHandIn, OfRecordsHoldsUpABackupOfAnyCatalogue) {
  const auto can_back_up_own = [this] {
    return std::ranges::all_of(std::views::iota(size_t{1}, search::BackupQuery::kParts), [this](size_t part) {
      return can_back_up({.part = part, .publisher = holder->node->publisher().id()});
    });
  };
  send_one_notice(true);
  EXPECT_FALSE(can_back_up_own());
  simulation.run_for(1min);
  EXPECT_TRUE(can_back_up_own());
}

TEST_F(AwaitedHandIn, ShowsInItsHoldersRowsUntilTheNoticeLapses) {
  send_one_notice(false);
  EXPECT_TRUE(is_mending());
  simulation.run_for(30s);
  EXPECT_FALSE(is_mending());
}

}  // namespace
}  // namespace mosaic::simulator
