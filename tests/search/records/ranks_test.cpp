// Ranks order a publisher's statements as their versions do, whatever the calendars say.
#include "search/records/catalogue_entry.h"
#include "search/records/guard.h"
#include "search/records/statement.h"
#include "tests/search/records/record_network.h"

namespace mosaic::search {
namespace {

constexpr size_t kFast = RecordNetwork::kOurs;
constexpr size_t kSlow = 0;

class Ranks : public testing::Test {
 protected:
  Ranks() { world.host(kFast).clock().set_calendar_error(24h); }

  StoredListing stored(const std::string& name = "a") {
    const std::vector<StoredListing> all = network.stored_at(network.holders_of(id)[0], id).listings;
    return all.at(std::ranges::find(all, layout::Slot::of(key.id(), name), &StoredListing::slot) - all.begin());
  }
  bool edit(size_t peer, const ListingEdit& change) {
    return static_cast<bool>(world.run(network.node(peer).publisher().amend(id, change, network.in(10s, peer))));
  }
  dht::Version take_version() {
    return *world.run(network.node(kSlow).dht().take_version(id.key, network.in(10s, kSlow)));
  }
  dht::WriteResult write(const dht::Batch& batch) {
    return world.run(network.node(kSlow).dht().write(batch, {.deadline = network.in(10s, kSlow)}));
  }

  // Nothing unless the catalogue keeps a statement, and that is genuine.
  std::optional<Rank> rank_in_catalogue() {
    const auto slot = layout::Slot::of(key.id(), "a");
    const dht::Key shard = layout::catalogue_key(id, slot);
    const std::string name = layout::catalogue_name(layout::kCatalogueKind, id, slot);
    const auto value = network.node(network.holders_of({.key = shard})[0]).store().get(shard, name).value();
    const std::optional<dht::Batch> kept = statement_in_catalogue({shard, name, value.version, value.value});
    const std::optional<wire::Statement> statement = kept ? genuine_statement(*kept->begin()) : std::nullopt;
    return statement ? std::optional(rank_of(*statement, value.version)) : std::nullopt;
  }

  RecordNetwork network;
  simulated::World& world = network.world;
  const PublisherKey key{RecordNetwork::kOurKey};
  vision::Features image = with_keypoints(made_up_image(1));
  ImageId id = id_of(image);
};

TEST_F(Ranks, RiseWithEveryWriteThoughTheCalendarGoesBackAndTheCatalogueKeepsEach) {
  ASSERT_TRUE(network.publish(kFast, image, {.name = "a"}));
  const auto publish = [&] { return static_cast<bool>(network.publish(kSlow, image, {.name = "a"})); };
  const std::vector<std::function<bool()>> writes = {
      publish,
      [&] { return edit(kSlow, {.name = "a", .title = "new"}); },
      [&] { return static_cast<bool>(network.remove(kSlow, id, "a")); },
      publish,
      [&] { return static_cast<bool>(network.remove(kSlow, id)); },
      publish,
      [&] { return static_cast<bool>(network.replace(kSlow, made_up_image(2), {.name = "a"})); },
      publish};
  for (size_t step = 0; step < writes.size(); ++step) {
    const Rank before = stored().rank;
    ASSERT_TRUE(writes[step]()) << step;
    EXPECT_GT(stored().rank.stamp, before.stamp) << step;
    EXPECT_EQ(rank_in_catalogue(), stored().rank) << step;
    world.run_for(RecordNetwork::kTidyTime);
  }
}

TEST_F(Ranks, ATombstoneThatItsListingOutranksIsRefused) {
  ASSERT_TRUE(network.publish(kFast, image, {.name = "a"}));
  for (const std::optional<std::string>& name : {std::optional<std::string>(), {"a"}}) {
    dht::Batch tombstone;
    add_tombstone(tombstone, key, id, take_version(), name, stamp_after({}, world.clock()));
    const Objection objection = Objection::parse(write(tombstone).refusals.at(0).reason);
    EXPECT_EQ(objection.kind, Objection::Kind::stamp_too_low);
    EXPECT_EQ(objection.stamp, stored().rank.stamp);
  }
}

TEST_F(Ranks, SoIsOneThatOutranksALaterListing) {
  const dht::Version version = take_version();
  ASSERT_TRUE(network.publish(kSlow, image, {.name = "a"}));
  dht::Batch tombstone;
  add_tombstone(tombstone, key, id, version, std::nullopt, stamp_after({}, world.host(kFast).clock()));
  EXPECT_EQ(write(tombstone).refusals.size(), 1);
}

TEST_F(Ranks, AListingCannotBeReplayedUnderANewVersionOrStamp) {
  ASSERT_TRUE(network.publish(kSlow, image, {.name = "a"}));
  wire::Statement listing = portable(*parse_statement(stored().statement), stored().version);
  ASSERT_TRUE(network.remove(kSlow, id));
  for (const Objection::Kind kind : {Objection::Kind::stamp_too_low, Objection::Kind::bad_signature}) {
    dht::Batch replay;
    replay.add({id.key, layout::slot_name(layout::kListingKind, id, stored().slot), take_version(),
                listing.SerializeAsString()});
    EXPECT_EQ(Objection::parse(write(replay).refusals.at(0).reason).kind, kind);
    listing.set_stamp(2 * listing.stamp());
  }
}

TEST_F(Ranks, OnlyAWriteThatWouldBringBackAListingCountsAsPublishingIt) {
  ASSERT_TRUE(network.publish(kSlow, image, {.name = "a"}));
  const Rank first = stored().rank;
  ASSERT_TRUE(edit(kSlow, {.name = "a", .title = "new"}));
  ASSERT_TRUE(network.publish(kSlow, image, {.name = "a", .title = "new", .unless_removed = true}));
  EXPECT_EQ(stored().published, first);
  ASSERT_TRUE(network.publish(kSlow, image, {.name = "a"}));
  EXPECT_EQ(stored().published, stored().rank);
}

TEST_F(Ranks, AWithdrawalKeepsItsOwnStamp) {
  ASSERT_TRUE(network.publish(kSlow, image, {.name = "a"}));
  EXPECT_EQ(stored().withdrawal_stamp, Stamp::none);
  ASSERT_TRUE(network.publish(kSlow, image, {.name = "a", .withdraws_thumbnail = false}));
  const Stamp first = stored().rank.stamp;
  ASSERT_TRUE(network.publish(kSlow, image, {.name = "a"}));
  EXPECT_EQ(stored().withdrawal_stamp, first);
  ASSERT_TRUE(edit(kSlow, {.name = "a", .withdraws_thumbnail = true}));
  const Stamp withdrawn = stored().rank.stamp;
  ASSERT_TRUE(edit(kSlow, {.name = "a", .title = "new"}));
  EXPECT_EQ(stored().withdrawal_stamp, withdrawn);
}

TEST_F(Ranks, AHolderThatFinishesARemovalPutsItsTombstoneIntoTheCatalogue) {
  ASSERT_TRUE(network.publish(kSlow, image, {.name = "a"}));
  const Rank rank{just_after(stored().rank.stamp), take_version()};
  dht::Batch tombstone;
  add_tombstone(tombstone, key, id, rank.version, std::nullopt, rank.stamp);
  ASSERT_TRUE(write(tombstone).refusals.empty());
  world.run_for(RecordNetwork::kTidyTime);
  EXPECT_EQ(rank_in_catalogue(), rank);
}

TEST_F(Ranks, APublishEndsThoughTheTombstoneThatOvertookItIsOutrankedAndOverwritten) {
  ASSERT_TRUE(network.publish(RecordNetwork::kTheirs, image));
  ASSERT_TRUE(network.publish(kSlow, image, {.name = "b"}));
  world.fabric().set_links([far = world.host(kFast).address()](Address from, Address /*to*/) {
    return simulated::Link{.delay = from == far ? 300ms : 1ms};
  });
  std::set<char> kinds_seen;
  network.node(network.holders_of(id)[0]).dht().add_write_guard([&](const dht::Entry& entry) {
    kinds_seen.insert(entry.name[0]);
    return std::nullopt;
  });
  dht::Batch outranking;
  add_tombstone(outranking, key, id, take_version(), "b", stamp_after({}, world.host(kFast).clock()));
  std::optional<bool> acknowledged;
  TaskScope publishing;
  publishing.spawn([](Task<Outcome<ImageId>> write, std::optional<bool>* result) -> Task<> {
    *result = static_cast<bool>(co_await write);
  }(network.node(kFast).publisher().publish(image, {.name = "a"}, network.in(10s, kFast)), &acknowledged));

  ASSERT_TRUE(world.run_until([&] { return kinds_seen.contains(layout::kProbeKind); }));
  ASSERT_TRUE(network.remove(kSlow, id));
  ASSERT_TRUE(world.run_until([&] { return kinds_seen.contains(layout::kBodyKind); }));
  ASSERT_TRUE(write(outranking).refusals.empty());
  ASSERT_TRUE(network.remove(kSlow, id));
  ASSERT_TRUE(world.run_until([&] { return acknowledged.has_value(); }));
  EXPECT_TRUE(*acknowledged);
  EXPECT_FALSE(stored().live);
  EXPECT_TRUE(network.list(kSlow).empty());
}

TEST_F(Ranks, DozensOfRacingPublishesSucceedWhateverTheirCalendars) {
  world.fabric().set_all_links({.delay = 10ms, .jitter = 40ms});
  for (int round = 0; round < 2; ++round) {
    std::vector<Task<Outcome<ImageId>>> racers;
    for (size_t racer = 0; racer < 64; ++racer) {
      const size_t peer = racer % RecordNetwork::kHolders;
      world.host(peer).clock().set_calendar_error(peer * 1h);
      racers.push_back(network.node(peer).publisher().publish(image, {.name = "a"}, network.in(10s, peer)));
    }
    EXPECT_EQ(std::ranges::count_if(world.run(when_all(world.clock(), std::move(racers))), std::logical_not()), 0);
  }
}

TEST_F(Ranks, ARemovalOfAllNamesMayNotOutrankALaterOneOfOneName) {
  dht::Batch wide;
  add_tombstone(wide, key, id, take_version(), std::nullopt, stamp_after(Stamp::none, world.host(kFast).clock()));
  ASSERT_TRUE(network.remove(kSlow, id, "a"));
  EXPECT_EQ(stamps_of_overtakers(write(wide)), (std::map<dht::Key, Stamp>{{id.key, stored().rank.stamp}}));
}

TEST_F(Ranks, AListingThatNoStampFitsTakesANewVersion) {
  ASSERT_TRUE(network.publish(RecordNetwork::kTheirs, image));
  dht::Batch wide;
  add_tombstone(wide, key, id, take_version(), std::nullopt, stamp_after(Stamp::none, world.host(kFast).clock()));
  world.fabric().set_links([far = world.host(kFast).address()](Address from, Address /*to*/) {
    return simulated::Link{.delay = from == far ? 300ms : 1ms};
  });
  std::optional<Outcome<ImageId>> published;
  TaskScope scope;
  Publisher& far = network.node(kFast).publisher();
  scope.spawn(RecordNetwork::keep_result(far.publish(image, {.name = "a"}, network.in(10s, kFast)), &published));
  world.run_for(400ms);
  ASSERT_TRUE(network.remove(kSlow, id, "a"));
  world.run(network.node(kSlow).dht().write(wide, {.past_guards = true}));
  ASSERT_TRUE(world.run_until([&] { return published.has_value(); }));
  EXPECT_TRUE(*published);
}

}  // namespace
}  // namespace mosaic::search
