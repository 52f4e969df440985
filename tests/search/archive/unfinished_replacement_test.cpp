// An edit that has outlived a `busy` replacement is taken over by the next one, whatever is merged in between.
#include "tests/search/archive/backed_up_network.h"

namespace mosaic::search {
namespace {

constexpr size_t kOurs = RecordNetwork::kOurs;
constexpr uint32_t kOld = 1;
using Texts = BackedUpNetwork::Texts;

class UnfinishedReplacement : public testing::Test {
 protected:
  // Its client gives up once the new listing is stored.
  void SetUp() override {
    const std::set<size_t> of_old = network.holders(id_of(picture(kOld)).key);
    const auto holds_old = [&](size_t peer) { return of_old.contains(peer); };
    while (std::ranges::any_of(network.holders(id_of(picture(rescan)).key), holds_old)) {
      ++rescan;
    }
    network.add(kOld, {.name = "a", .title = "wrong", .url = "kept"});
    network.world.host(kOurs).clock().set_calendar_error(replacers_calendar_error);
    const ImageId id = id_of(picture(rescan));
    const auto is_awaited = [this, id] { return !network.stored_at(network.holders_of(id)[0], id).has_live_listing(); };
    Publisher& publisher = network.node(kOurs).publisher();
    ASSERT_FALSE(network.world.run(publisher.replace(picture(rescan), {.name = "a"}, {network.soon(), is_awaited})));
    network.world.run_for(10ms);
    network.world.host(kOurs).clock().set_calendar_error({});
    network.edit(kOld, {.name = "a", .title = "corrected"});
  }

  void expect_repeat_to_keep_the_edit(BackedUpNetwork& where) const {
    ASSERT_TRUE(where.replace(kOurs, picture(rescan), {.name = "a"}));
    EXPECT_EQ(where.texts(rescan), Texts({"a=corrected"}));
    EXPECT_EQ(where.read(id_of(picture(rescan))).listings.at(0).label.url, "kept");
    EXPECT_EQ(where.texts(kOld), Texts());
  }

  // The new image's holder sends the tombstone to the empty range before the record returns.
  void lose_old_record_and_merge_it_back() {
    const Backup backup = network.back_up();
    lose_old_record();
    network.restore(backup);
  }

  void lose_old_record() {
    const std::set<size_t> dead = network.holders(id_of(picture(kOld)).key);
    std::ranges::for_each(dead, [this](size_t peer) { network.crash(peer); });
    network.world.run_for(15s);
    network.recover_without(dead);
    network.world.run_for(3min);
  }

  BackedUpNetwork network{1, 17};
  uint32_t rescan = kOld + 1;
  Duration replacers_calendar_error{};
};

class EditWithAnEarlierStamp : public UnfinishedReplacement {
 protected:
  EditWithAnEarlierStamp() { replacers_calendar_error = 1h; }
};

TEST_F(EditWithAnEarlierStamp, OutlivesTheCarriedTombstoneInEitherOrder) {
  const ImageId id = id_of(picture(rescan));
  Backup backup = network.back_up();
  backup.emplace_back().entries =
      dht::Batch::parse(network.stored_at(network.holders_of(id)[0], id).listings.at(0).replaces).value();
  for (const uint64_t seed : {2, 3}) {
    BackedUpNetwork fresh(seed);
    fresh.restore(backup);
    expect_repeat_to_keep_the_edit(fresh);
    std::ranges::reverse(backup);
  }
}

TEST_F(UnfinishedReplacement, KeepsAnEditWhoseRecordWasLostAndMergedBack) {
  lose_old_record_and_merge_it_back();
  expect_repeat_to_keep_the_edit(network);
}

TEST_F(UnfinishedReplacement, KeepsItThroughAnotherEditAfterTheMerge) {
  lose_old_record_and_merge_it_back();
  network.edit(kOld, {.name = "a", .rights = "CC0"});
  expect_repeat_to_keep_the_edit(network);
}

TEST_F(UnfinishedReplacement, KeepsAnEditThatOnlyTheCatalogueHas) {
  lose_old_record();
  expect_repeat_to_keep_the_edit(network);
}

TEST_F(UnfinishedReplacement, KeepsAnEditInANewNetwork) {
  BackedUpNetwork fresh(2);
  fresh.restore(network.back_up());
  expect_repeat_to_keep_the_edit(fresh);
}

TEST_F(UnfinishedReplacement, IsNotUndoneByAMergeOnceItHasBeenRepeated) {
  const Backup backup = network.back_up();
  expect_repeat_to_keep_the_edit(network);
  network.restore(backup);
  EXPECT_EQ(network.texts(kOld), Texts());
}

TEST(SparedNamesake, KeepsItsTextsThroughAMergeAndAReplacement) {
  BackedUpNetwork network(1);
  network.add(1, {.name = "a", .title = "spared"});
  network.add(2, {.name = "a", .title = "replaced"});
  const std::set<ImageId> only{id_of(picture(2))};
  Publisher& publisher = network.node(kOurs).publisher();
  ASSERT_TRUE(network.world.run(publisher.replace(picture(3), {.name = "a"}, network.soon(), only)));
  network.edit(1, {.name = "a", .url = "edited"});
  BackedUpNetwork fresh(2);
  fresh.restore(network.back_up());
  ASSERT_TRUE(fresh.replace(kOurs, picture(1), {.name = "a"}));
  EXPECT_EQ(fresh.texts(1), Texts({"a=spared"}));
}

}  // namespace
}  // namespace mosaic::search
