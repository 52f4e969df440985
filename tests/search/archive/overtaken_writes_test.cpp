// A write that another has overtaken may lie in the catalogue for a moment. A backup of that moment must change
// nothing.
#include "dht/consensus/lineage.h"
#include "search/archive/archive_file.h"
#include "search/forks/set_aside.h"
#include "search/records/names.h"
#include "search/records/statement.h"
#include "search/records/write_failures.h"
#include "tests/open_bug.h"
#include "tests/search/archive/backed_up_network.h"

namespace mosaic::search {
namespace {

constexpr size_t kDistant = RecordNetwork::kOurs;

enum class Write : uint8_t { publish, remove, replace };

class OvertakenWrite : public testing::Test {
 protected:
  // The distant peer's writes are overtaken, and the near one's are slow to reach the catalogue.
  OvertakenWrite() {
    while (keepers.contains(near)) {
      ++near;
    }
    world.fabric().set_links([this](Address from, Address to) {
      const auto address = [this](size_t peer) { return world.host(peer).address(); };
      if (from == address(near) && std::ranges::count(keepers, to, address) > 0 && stored_version() != version_before) {
        return simulated::Link{.delay = 300ms};
      }
      return to == address(kDistant) ? simulated::Link{.delay = 60ms} : simulated::Link();
    });
  }

  std::optional<dht::Version> stored_version() {
    return network.node(record_holder).store().version_of(id.key, layout::slot_name(layout::kListingKind, id, slot));
  }

  Task<> write(Write kind, size_t peer, uint32_t number, Duration wait) {
    co_await Sleep(world.clock(), wait);
    Publisher& publisher = network.node(peer).publisher();
    const ListingEdit edit{.name = "a"};
    const Time deadline = network.in(10s, peer);
    bool is_saved = false;
    if (kind == Write::publish) {
      is_saved = static_cast<bool>(co_await publisher.publish(picture(number), edit, deadline));
    } else if (kind == Write::remove) {
      is_saved = static_cast<bool>(co_await publisher.remove(id_of(picture(number)), edit.name, deadline));
    } else {
      is_saved = static_cast<bool>(co_await publisher.replace(picture(number + 1000), edit, deadline));
    }
    EXPECT_TRUE(is_saved);
  }

  // All that a page of the catalogue could have had meanwhile.
  Backup race(Write distant_write, Write near_write, uint32_t number, Duration lead) {
    id = id_of(picture(number));
    record_holder = network.holders_of(id).front();
    version_before = stored_version();
    TaskScope racers;
    racers.spawn(write(distant_write, kDistant, number, 500ms - lead));
    racers.spawn(write(near_write, near, number, 500ms));
    const std::string name = layout::catalogue_name(layout::kCatalogueKind, id, slot);
    Node& holder = network.node(keeper);
    Backup caught;
    while (racers.size() > 0) {
      world.run_for(5ms);
      for (CopiedItem& item :
           export_page(holder.store(), holder.dht().lineage().digest(), {shard, name}, shard, 1).items) {
        if (caught.empty() || caught.back().entries.bytes() != item.entries.bytes()) {
          caught.push_back(std::move(item));
        }
      }
    }
    return caught;
  }

  void expect_restores_to_change_nothing(Write distant_write, Write near_write) {
    uint32_t number = 0;
    for (Duration lead = -100ms; lead <= 400ms; lead += 20ms) {
      while (std::ranges::any_of(network.holders_of(id_of(picture(++number))),
                                 [this](size_t any) { return keepers.contains(any); })) {
      }
      // So the body stays.
      ASSERT_TRUE(network.publish(RecordNetwork::kTheirs, picture(number)));
      if (distant_write != Write::publish) {
        network.add(number, {.name = "a"});
      }
      const Backup caught = race(distant_write, near_write, number, lead);
      const BackedUpNetwork::Texts before = network.texts(number);
      EXPECT_EQ(network.restore(caught).taken, 0) << lead / 1ms;
      EXPECT_EQ(network.texts(number), before) << lead / 1ms;
    }
  }

  BackedUpNetwork network{1, 9};
  simulated::World& world = network.world;
  const layout::Slot slot = layout::Slot::of(network.node(kDistant).publisher().id(), "a");
  const dht::Key shard = layout::catalogue_key({}, slot);
  const size_t keeper = network.holders_of({shard}).front();
  const std::set<size_t> keepers = network.holders(shard);
  size_t near = 0;
  // Of the race that is under way. Its intents go before the record changes, and are not slowed.
  ImageId id;
  size_t record_holder = 0;
  std::optional<dht::Version> version_before;
};

TEST_F(OvertakenWrite, APublishUndoesNoRemoval) { expect_restores_to_change_nothing(Write::publish, Write::remove); }
TEST_F(OvertakenWrite, APublishOutranksNoOther) { expect_restores_to_change_nothing(Write::publish, Write::publish); }
TEST_F(OvertakenWrite, ARemovalEndsNoPublish) { expect_restores_to_change_nothing(Write::remove, Write::publish); }
TEST_F(OvertakenWrite, AReplacementEndsNoPublish) { expect_restores_to_change_nothing(Write::replace, Write::publish); }

TEST(CarriedTombstone, LiesNowhereThatTheOvertakingPublishHasYetToReach) {
  BackedUpNetwork network;
  network.add(1, {.name = "a"});
  dht::Dht& dht = network.node(kDistant).dht();
  const PublisherKey key(RecordNetwork::kOurKey);
  const NewRecord record = NewRecord::of(picture(1));
  const auto take_version = [&] { return network.world.run(dht.take_version(record.id.key, network.soon())).value(); };
  const Stamp stamp = stamp_after(Stamp::none, network.world.host(kDistant).runtime().clock);
  dht::Batch tombstone;
  add_tombstone(tombstone, key, record.id, dht::just_after(take_version()), "a", just_after(stamp));
  dht::Batch overtaker;
  const StoredListing stored = network.stored_at(network.holders_of(record.id).front(), record.id).listings.at(0);
  add_listing(
      overtaker, key, record, take_version(),
      {.label = {.name = "a", .title = "again"}, .stamp = stamp, .amends = stored.version, .date = stored.date});
  ASSERT_TRUE(is_saved(network.world.run(dht.write(overtaker, {.deadline = network.soon()}))));

  const auto send = [&] { return network.world.run(save_tombstones(&dht, tombstone, {.deadline = network.soon()})); };
  send();
  const Backup caught = network.back_up();
  network.world.run_for(RecordNetwork::kTidyTime);
  EXPECT_TRUE(is_saved(send()));
  network.restore(caught);
  EXPECT_EQ(network.texts(1), BackedUpNetwork::Texts{"a=again"});
}

// A `busy` publish from a fast calendar has reached only the first holder.
class WriteAtOneHolder : public testing::Test {
 protected:
  void SetUp() override {
    network.add(1, {.name = "a"});
    world.run_for(RecordNetwork::kTidyTime);
    const std::vector<size_t> holders = network.holders_of(id);
    first = holders.front();
    const auto address = [this](size_t peer) { return world.host(peer).address(); };
    // Its votes pass, and its writes do not.
    world.fabric().set_filter([=, this](Address from, Address to, std::string_view datagram) {
      return from != address(first) || std::ranges::count(holders, to, address) == 0 || datagram.size() < 600;
    });
    world.host(kDistant).clock().set_calendar_error(1h);
    ASSERT_FALSE(network.publish(kDistant, picture(1), {.name = "a", .title = "busy"}, 100ms));
    world.host(kDistant).clock().set_calendar_error({});
    ASSERT_GT(network.stored_at(first, id).listings.at(0).version,
              network.stored_at(holders[1], id).listings.at(0).version);
  }

  BackedUpNetwork network;
  simulated::World& world = network.world;
  const ImageId id = id_of(picture(1));
  size_t first = 0;
};

TEST_F(WriteAtOneHolder, IsInNoBackupIfItIsLostWithThatHolder) {
  // Each asks any holder.
  std::array<std::optional<Outcome<BackupPage>>, 24> pages;
  TaskScope reading;
  for (auto& page : pages) {
    reading.spawn(RecordNetwork::keep_result(
        network.node(kDistant).backups().read(BackupQuery::from({.key = id.key}), network.soon()), &page));
  }
  world.run_for(100ms);
  network.crash(first);
  world.run_for(15s);
  network.edit(1, {.name = "a", .title = "acknowledged"});
  for (const auto& page : pages) {
    network.restore(page.value() ? (*page)->items : Backup());
  }
  EXPECT_EQ(network.texts(1), BackedUpNetwork::Texts{"a=acknowledged"});
}

TEST_F(WriteAtOneHolder, OverridesNoLaterEditWhenThatHoldersCopyIsHandedIn) {
  Runtime& runtime = world.host(first).runtime();
  const auto file = world.run(set_aside(&runtime, &network.node(first).store(), SetAsideFile::Kind::records, {}, 0));
  const Backup copy = ArchiveReader(runtime.disk.map(file.value().name())->bytes()).rest();
  network.crash(first);
  world.run_for(15s);
  network.edit(1, {.name = "a", .title = "acknowledged"});
  network.restore(copy);
  expect_open_bug("backup-revives-a-busy-write", network.texts(1) == BackedUpNetwork::Texts{"a=acknowledged"});
}

TEST(UnsettledListing, CostsABackupItsRecordOnceAndNotForEachOtherListing) {
  BackedUpNetwork network;
  constexpr size_t kListings = 100;
  for (size_t name = 0; name < kListings; ++name) {
    network.add(1, {.name = std::to_string(name), .title = std::string(200, 't')});
  }
  network.world.run_for(RecordNetwork::kTidyTime);
  size_t bytes = 0;
  network.world.fabric().set_filter([&](Address /*from*/, Address /*to*/, std::string_view datagram) {
    bytes += datagram.size();
    return true;
  });
  const auto cost_of_backup = [&] {
    bytes = 0;
    EXPECT_TRUE(network.try_to_back_up(network.node(RecordNetwork::kOurs).publisher().id()));
    return bytes;
  };
  const size_t when_settled = cost_of_backup();
  network.edit(1, {.name = "1", .title = "edited"});
  EXPECT_LT(cost_of_backup(), 2 * when_settled);
}

}  // namespace
}  // namespace mosaic::search
