// A replacement fails, and its user removes the new image. If the old one is listed then, it stays.
#include "search/records/names.h"
#include "tests/open_bug.h"
#include "tests/search/records/record_network.h"

namespace mosaic::search {
namespace {

constexpr size_t kOurs = RecordNetwork::kOurs;

class BackingOut : public testing::Test {
 protected:
  void SetUp() override {
    old.thumbnail.resize(vision::kMaxThumbnailBytes);
    ASSERT_TRUE(network.publish(0, old, {.name = "a", .title = "kept", .url = std::string(kMaxUrlBytes, 'u')}));
    world.run_for(RecordNetwork::kTidyTime);
    world.fabric().set_links([far = world.host(kOurs).address()](Address from, Address /*to*/) {
      return simulated::Link{.delay = from == far ? 300ms : 1ms};
    });
    replacing.spawn([](Task<Outcome<Published>> write, std::optional<bool>* result) -> Task<> {
      *result = static_cast<bool>(co_await write);
    }(network.node(kOurs).publisher().replace(rescan, {.name = "a"}, network.in(10s, kOurs)), &acknowledged));
    ASSERT_TRUE(world.run_until([&] { return stored(rescan).has_live_listing(); }));
    late_tombstones = *dht::Batch::parse(stored(rescan).listings.at(0).replaces);
  }

  StoredRecord stored(const vision::Features& image) {
    return network.stored_at(network.holders_of(id_of(image))[0], id_of(image));
  }

  void expect_the_old_image_to_stay_whole() {
    world.run(save_tombstones(&network.node(0).dht(), late_tombstones, {.deadline = network.in(10s, 0)}));
    world.run_for(RecordNetwork::kTidyTime);
    const Record record = network.read(id_of(old), RecordQuery::Extra::thumbnail);
    ASSERT_TRUE(record.live());
    EXPECT_EQ(record.listings[0].label.title, "kept");
    EXPECT_EQ(record.thumbnail, old.thumbnail);
    EXPECT_EQ(network.fewest_copies(record.id), 4);
    ASSERT_EQ(network.list(0).size(), 1);
    EXPECT_EQ(network.list(0)[0].id, record.id);
  }

  RecordNetwork network;
  simulated::World& world = network.world;
  vision::Features old = with_keypoints(made_up_image(1));
  const vision::Features rescan = made_up_image(2);
  dht::Batch late_tombstones;
  std::optional<bool> acknowledged;
  TaskScope replacing;
};

TEST_F(BackingOut, ByIdKeepsTheOldImage) {
  replacing.cancel_all();
  ASSERT_TRUE(network.remove(0, id_of(rescan)));
  EXPECT_TRUE(stored(old).unsettled_listings(network.node(network.holders_of(id_of(old))[0]).store()).empty());
  expect_the_old_image_to_stay_whole();
}

TEST_F(BackingOut, ByIdAndNameKeepsItOpenToTheNextReplacement) {
  replacing.cancel_all();
  ASSERT_TRUE(network.remove(0, id_of(rescan), "a"));
  expect_the_old_image_to_stay_whole();
  EXPECT_EQ(network.replace(0, rescan, {.name = "a"})->label.title, "kept");
  EXPECT_FALSE(network.read(id_of(old)).live());
}

TEST_F(BackingOut, NeedsNoRoomForTheOldImagesTextsOrThumbnail) {
  replacing.cancel_all();
  Node& holder = network.node(network.holders_of(id_of(old))[0]);
  size_t entries = 0;
  holder.dht().add_write_guard([&](const dht::Entry& entry) {
    dht::Batch batch;
    batch.add(entry);
    EXPECT_TRUE(entry.name[0] == layout::kProbeKind || !holder.store().needs_room(batch)) << entry.name[0];
    entries += entry.key == id_of(old).key ? 1 : 0;
    return std::nullopt;
  });
  ASSERT_TRUE(network.remove(0, id_of(rescan)));
  EXPECT_GT(entries, 0);
}

TEST(BackingOutBesideALostRange, IsNotHeldUpByTheOldImage) {
  RecordNetwork network{1, 40};
  const vision::Features rescan = made_up_image(0);
  const auto slot = layout::Slot::of(network.node(kOurs).publisher().id(), "a");
  std::vector<size_t> needed;
  for (const dht::Key key : {id_of(rescan).key, layout::catalogue_key(id_of(rescan), slot), index::kFirstWord}) {
    std::ranges::copy(network.holders_of({key}), std::back_inserter(needed));
  }
  vision::Features old;
  std::vector<size_t> lost = needed;
  for (uint32_t number = 1; std::ranges::find_first_of(lost, needed) != lost.end(); ++number) {
    old = made_up_image(number);
    lost = network.holders_of(id_of(old));
  }
  ASSERT_TRUE(network.publish(kOurs, old, {.name = "a"}));
  network.world.fabric().set_all_links({.delay = 10ms});
  std::optional<Outcome<Published>> replaced;
  TaskScope replacing;
  replacing.spawn(RecordNetwork::keep_result(
      network.node(kOurs).publisher().replace(rescan, {.name = "a"}, network.in(10s, kOurs)), &replaced));
  const size_t first = network.holders_of(id_of(rescan)).front();
  ASSERT_TRUE(network.world.run_until([&] { return network.stored_at(first, id_of(rescan)).has_live_listing(); }));
  std::ranges::for_each(lost, [&](size_t holder) { network.crash(holder); });
  network.world.run_for(15s);
  ASSERT_TRUE(network.read(id_of(rescan)).live());
  expect_open_bug("late-tombstone-undoes-a-backing-out", static_cast<bool>(network.remove(kOurs, id_of(rescan))));
}

TEST_F(BackingOut, FailsAReplacementThatIsStillUnderWay) {
  ASSERT_TRUE(network.remove(0, id_of(rescan)));
  ASSERT_TRUE(world.run_until([&] { return acknowledged.has_value(); }));
  EXPECT_FALSE(*acknowledged);
  expect_the_old_image_to_stay_whole();
}

TEST(BackingOutOfHundreds, KeepsTheOldImagesThatAreListedThen) {
  constexpr size_t kBeyond = 10;
  RecordNetwork network;
  for (uint32_t number = 1; number <= kTombstonesAtOnce + kBeyond; ++number) {
    ASSERT_TRUE(network.publish(0, made_up_image(number, 2), {.name = "a"}));
  }
  network.world.fabric().set_links([far = network.world.host(kOurs).address()](Address from, Address /*to*/) {
    return simulated::Link{.delay = from == far ? 200ms : 1ms};
  });
  const vision::Features rescan = made_up_image(1000);
  std::optional<Outcome<Published>> replaced;
  TaskScope replacing;
  replacing.spawn(RecordNetwork::keep_result(
      network.node(kOurs).publisher().replace(rescan, {.name = "a"}, network.in(1min, kOurs)), &replaced));
  while (!replaced && network.list(0).size() != kBeyond + 1) {
    network.world.run_for(10ms);
  }
  ASSERT_TRUE(network.remove(0, id_of(rescan)));
  ASSERT_EQ(network.list(0).size(), kBeyond);
  network.world.run_for(RecordNetwork::kTidyTime);
  expect_open_bug("late-tombstone-undoes-a-backing-out", network.list(0).size() == kBeyond);
}

}  // namespace
}  // namespace mosaic::search
