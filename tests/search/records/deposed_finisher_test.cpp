#include "tests/search/records/record_network.h"

namespace mosaic::search {
namespace {

constexpr size_t kOurs = RecordNetwork::kOurs;

// A holder finishes a failed replacement, and drops out as it is about to end the old image. The user then backs out.
class DeposedFinisher : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(fail_to_replace());
    const storage::DiskStore& store = network.node(word_holder).store();
    const uint64_t before = store.totals().postings;
    ASSERT_TRUE(world.run_until([&] { return store.totals().postings > before; }, RecordNetwork::kTidyTime));
    // From now on the finisher hears only that its postings are saved, and so nothing of its successor.
    world.fabric().set_filter([this](Address from, Address to, std::string_view datagram) {
      if (from != address_of(finisher)) {
        return to != address_of(finisher) || from == address_of(word_holder);
      }
      if (to == address_of(old_holder)) {
        sent_to_old_holder.emplace_back(datagram);
      }
      return to == address_of(old_holder) && reaches_old_holder;
    });
  }

  // The next image whose record shares no holder with those chosen before, or with the postings.
  vision::Features image_apart() {
    while (true) {
      vision::Features image = made_up_image(++images, 100);
      const std::vector<size_t> holders = network.holders_of(id_of(image));
      if (std::ranges::find_first_of(holders, taken) == holders.end()) {
        taken.insert(taken.end(), holders.begin(), holders.end());
        return image;
      }
    }
  }

  // The coordinator dies once every holder has the record, before it hears so.
  void fail_to_replace() {
    ASSERT_TRUE(network.publish(kOurs, old, {.name = "a"}));
    world.run_for(RecordNetwork::kTidyTime);
    {
      TaskScope scope;
      scope.spawn([](Task<Outcome<Published>> replacing) -> Task<> {
        co_await replacing;
      }(network.node(kOurs).publisher().replace(rescan, {.name = "a"}, network.in(10s, kOurs))));
      const std::vector<size_t> holders = network.holders_of(id_of(rescan));
      ASSERT_TRUE(world.run_until([&, id = id_of(rescan)] {
        return std::ranges::all_of(holders,
                                   [&](size_t holder) { return network.stored_at(holder, id).has_live_listing(); });
      }));
    }
    network.crash(kOurs);
    network.start(kOurs);
  }

  void lose_first_tombstone() {
    world.run_for(500ms);
    ASSERT_FALSE(sent_to_old_holder.empty());
  }

  void pause_finisher_and_back_out() {
    world.host(finisher).clock().pause();
    ASSERT_EQ(network.remove(kOurs, id_of(rescan))->removed, 1);
    ASSERT_TRUE(is_old_live());
    ASSERT_TRUE(network.node(finisher).dht().leads(id_of(rescan).key));
    reaches_old_holder = true;
  }

  void resume_finisher() {
    world.host(finisher).clock().resume();
    world.run_for(RecordNetwork::kTidyTime);
  }

  Address address_of(size_t peer) { return world.host(peer).address(); }
  bool is_old_live() { return network.read(id_of(old)).live(); }

  RecordNetwork network{1, 30};
  simulated::World& world = network.world;
  std::vector<size_t> taken = network.holders_of({.key = index::kFirstWord});
  uint32_t images = 0;
  const vision::Features old = image_apart();
  const vision::Features rescan = image_apart();
  const size_t word_holder = taken.front();
  const size_t old_holder = network.holders_of(id_of(old)).front();
  const size_t finisher = network.holders_of(id_of(rescan)).front();
  bool reaches_old_holder = false;
  std::vector<std::string> sent_to_old_holder;
};

TEST_F(DeposedFinisher, ATombstoneThatItBeginsOnWakingEndsNothing) {
  ASSERT_NO_FATAL_FAILURE(pause_finisher_and_back_out());
  resume_finisher();
  EXPECT_TRUE(is_old_live());
}

TEST_F(DeposedFinisher, ATombstoneThatItResendsOnWakingEndsNothing) {
  ASSERT_NO_FATAL_FAILURE(lose_first_tombstone());
  ASSERT_NO_FATAL_FAILURE(pause_finisher_and_back_out());
  resume_finisher();
  EXPECT_TRUE(is_old_live());
}

TEST_F(DeposedFinisher, ItsSuccessorEndsTheOldImageIfNobodyBacksOut) {
  ASSERT_NO_FATAL_FAILURE(lose_first_tombstone());
  world.run_for(2 * RecordNetwork::kTidyTime);
  EXPECT_FALSE(is_old_live());
  ASSERT_EQ(network.list(kOurs).size(), 1);
  EXPECT_EQ(network.list(kOurs).front().id, id_of(rescan));
}

TEST_F(DeposedFinisher, ATombstoneThatTheLineHeldBackEndsNothing) {
  ASSERT_NO_FATAL_FAILURE(lose_first_tombstone());
  ASSERT_NO_FATAL_FAILURE(pause_finisher_and_back_out());
  world.run_for(16s);
  ASSERT_TRUE(is_old_live());
  for (const std::string& datagram : std::exchange(sent_to_old_holder, {})) {
    world.fabric().send(address_of(finisher), address_of(old_holder), datagram);
  }
  world.run_for(1s);
  EXPECT_TRUE(is_old_live());
}

}  // namespace
}  // namespace mosaic::search
