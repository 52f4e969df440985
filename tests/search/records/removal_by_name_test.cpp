// A removal by name has only the catalogue to go by, and must still cover the publishes that never got that far.
#include "search/records/layout.h"
#include "tests/open_bug.h"
#include "tests/search/records/record_network.h"

namespace mosaic::search {
namespace {

constexpr size_t kOurs = RecordNetwork::kOurs;
// It has the same publisher key, and knows nothing of the publish.
constexpr size_t kRemover = 0;
constexpr Duration kDelay = 10ms;

class RemovalByName : public testing::Test {
 protected:
  Removal remove_named(const std::string& name) {
    const Outcome<Removal> removal =
        world.run(network.node(kRemover).publisher().remove_named(name, network.in(10s, kRemover)));
    EXPECT_TRUE(removal);
    return removal ? *removal : Removal{};
  }

  // Publishes images with longer and longer limits, so that one ends at each step, until one is acknowledged.
  // `afterwards` gets each name and image.
  void at_every_step(const std::function<void(const std::string&, ImageId)>& afterwards) {
    world.fabric().set_all_links({.delay = kDelay});
    bool acknowledged = false;
    for (uint32_t step = 1; !acknowledged; ++step) {
      const vision::Features image = made_up_image(step);
      const std::string name = std::to_string(step);
      acknowledged = static_cast<bool>(network.publish(kOurs, image, {.name = name}, step * kDelay / 2));
      afterwards(name, id_of(image));
    }
    world.run_for(RecordNetwork::kTidyTime);
  }

  RecordNetwork network;
  simulated::World& world = network.world;
};

TEST_F(RemovalByName, CoversAPublishThatWasBusyAtAnyStep) {
  size_t never_begun = 0;
  size_t only_intended = 0;
  size_t live_but_not_entered = 0;
  at_every_step([&](const std::string& name, ImageId id) {
    const bool entered = !network.list(kOurs).empty();
    const Removal removal = remove_named(name);
    never_begun += removal.wrote ? 0 : 1;
    only_intended += removal.wrote && removal.removed == 0 ? 1 : 0;
    live_but_not_entered += removal.removed == 1 && !entered ? 1 : 0;
    EXPECT_FALSE(network.read(id).live()) << name;
  });
  EXPECT_EQ(network.images_stored(), 0);
  EXPECT_EQ(network.postings_stored(), 0);
  EXPECT_TRUE(network.list(kOurs).empty());
  EXPECT_GT(never_begun, 0);
  EXPECT_GT(only_intended, 0);
  EXPECT_GT(live_but_not_entered, 0);
}

TEST_F(RemovalByName, AReplacementCoversItToo) {
  std::set<ImageId> rescans;
  at_every_step([&](const std::string& name, ImageId /*id*/) {
    rescans.insert(network.replace(kRemover, made_up_image(1000 + rescans.size()), {.name = name})->id);
  });
  std::set<ImageId> listed;
  for (const CatalogueItem& item : network.list(kOurs)) {
    listed.insert(item.id);
  }
  EXPECT_EQ(listed, rescans);
  EXPECT_EQ(network.images_stored(), 4 * rescans.size());
}

TEST_F(RemovalByName, CoversABusyPublishOfAnImageThatWasRemovedBefore) {
  world.fabric().set_all_links({.delay = kDelay});
  const vision::Features image = made_up_image(1);
  for (Duration limit = kDelay; !network.publish(kOurs, image, {.name = "a"}, limit); limit += kDelay / 2) {
    remove_named("a");
    world.run_for(200ms);
    ASSERT_FALSE(network.read(id_of(image)).live());
  }
}

TEST_F(RemovalByName, FindsNothingOnceARemovalByIdThatWasBusyHasBeenRepeated) {
  world.fabric().set_all_links({.delay = kDelay});
  bool acknowledged = false;
  for (uint32_t step = 1; !acknowledged; ++step) {
    const ImageId id = *network.publish(kOurs, made_up_image(step), {.name = std::to_string(step)});
    acknowledged = static_cast<bool>(network.remove(kOurs, id, std::nullopt, step * kDelay / 2));
    ASSERT_TRUE(network.remove(kRemover, id));
    EXPECT_TRUE(network.list(kOurs).empty()) << step;
  }
}

TEST_F(RemovalByName, ARemovalByIdLeavesSettledCatalogueEntriesAlone) {
  const ImageId id = *network.publish(kOurs, made_up_image(1), {.name = "a"});
  ASSERT_TRUE(network.remove(kOurs, id));
  const auto version_after_a_repeat = [&] {
    EXPECT_TRUE(network.remove(kOurs, id));
    Node& node = network.node(kOurs);
    const CatalogueQuery query{
        .publisher = node.publisher().id(), .name = "a", .items = CatalogueQuery::Items::removals};
    return world.run(node.catalogues().list(query, network.in(10s, kOurs)))->items.at(0).version;
  };
  const dht::Version unsettled = version_after_a_repeat();
  const dht::Version settled = version_after_a_repeat();
  EXPECT_GT(settled, unsettled);
  world.run_for(RecordNetwork::kTidyTime);
  EXPECT_EQ(version_after_a_repeat(), settled);
}

Task<> keep_publishing(RecordNetwork* network, size_t peer) {
  while (true) {
    co_await network->node(peer).publisher().publish(made_up_image(1), {.name = "a"}, network->in(10s, peer));
  }
}

TEST_F(RemovalByName, CountsAListingOnceThoughItIsPublishedAgainMeanwhile) {
  // A whole publish fits between two steps of the removal.
  world.fabric().set_links([far = world.host(kOurs).address()](Address from, Address /*to*/) {
    return simulated::Link{.delay = from == far ? 30 * kDelay : kDelay};
  });
  TaskScope publishing;
  publishing.spawn(keep_publishing(&network, 0));
  size_t most_removed = 0;
  for (int attempt = 0; attempt < 10; ++attempt) {
    const Outcome<Removal> removal =
        world.run(network.node(kOurs).publisher().remove_named("a", network.in(10s, kOurs)));
    ASSERT_TRUE(removal);
    most_removed = std::max<size_t>(most_removed, removal->removed);
  }
  EXPECT_EQ(most_removed, 1);
}

TEST_F(RemovalByName, NoListingIsSentWhileTheCatalogueCannotBeWritten) {
  const auto slot = layout::Slot::of(network.node(kOurs).publisher().id(), "a");
  const std::vector<size_t> keepers =
      network.holders_of({.key = layout::catalogue_key(slot.publisher, layout::catalogue_shard(slot.name))});
  uint32_t number = 0;
  while (std::ranges::count(keepers, network.holders_of(id_of(made_up_image(number))).front()) > 0) {
    ++number;
  }
  // Any of the others could pass a write on to the first.
  for (const size_t keeper : keepers) {
    world.fabric().block(world.host(kOurs).address(), world.host(keeper).address());
  }
  ASSERT_FALSE(network.publish(kOurs, made_up_image(number), {.name = "a"}, 1s));
  world.fabric().heal();
  world.fabric().block(world.host(kOurs).address(), world.host(keepers.front()).address());
  EXPECT_FALSE(remove_named("a").wrote);

  world.fabric().heal();
  world.run_for(RecordNetwork::kTidyTime);
  EXPECT_FALSE(network.read(id_of(made_up_image(number))).live());
}

TEST_F(RemovalByName, LeavesNothingForTheNextAndSparesALaterPublish) {
  const ImageId id = *network.publish(kOurs, made_up_image(1), {.name = "a"});
  EXPECT_EQ(remove_named("a").removed, 1);
  EXPECT_FALSE(remove_named("a").wrote);

  ASSERT_TRUE(network.publish(kOurs, made_up_image(1), {.name = "a"}));
  world.run_for(RecordNetwork::kTidyTime);
  EXPECT_TRUE(network.read(id).live());
}

TEST_F(RemovalByName, MissesNoListingThatMovesBetweenThePagesOfALongPast) {
  const auto slot = layout::Slot::of(network.node(kOurs).publisher().id(), "a");
  dht::Batch past;
  for (int i = 0; i < 7000; ++i) {
    const ImageId id{dht::Key{world.random()()}, world.random()()};
    const dht::Version version = dht::just_after(dht::Version::none);
    layout::add_intent(past, id, slot, version);
    past.add({layout::catalogue_key(id, slot), layout::catalogue_name(layout::kCatalogueKind, id, slot), version, {}});
  }
  world.run(network.node(kRemover).dht().write(past, {.deadline = network.in(10s, kRemover)}));
  std::map<std::string, vision::Features> by_place;
  for (uint32_t number = 0; number < 30; ++number) {
    const vision::Features image = made_up_image(number, 2);
    by_place[layout::catalogue_name(layout::kCatalogueKind, id_of(image), slot)] = image;
  }
  const std::array ends = {by_place.begin()->second, by_place.rbegin()->second};
  constexpr Duration kRoundTrip = 600ms;
  world.fabric().set_links([=, far = world.host(kOurs).address()](Address from, Address /*to*/) {
    return simulated::Link{.delay = from == far ? kRoundTrip : 1ms};
  });
  for (size_t turn : {0, 1}) {
    ASSERT_TRUE(network.replace(kRemover, ends.at(turn), {.name = "a", .title = "to be removed"}));
    std::optional<Outcome<Removal>> removal;
    TaskScope scope;
    Publisher& far = network.node(kOurs).publisher();
    scope.spawn(RecordNetwork::keep_result(far.remove_named("a", network.in(30s, kOurs)), &removal));
    for (int moves = 0; moves < 8; ++moves) {
      const Time next = world.now() + kRoundTrip;
      ASSERT_TRUE(network.replace(kRemover, ends.at(++turn % 2), {.name = "a"}));
      world.run_for(next - world.now());
    }
    ASSERT_TRUE(world.run_until([&] { return removal.has_value(); }));
    EXPECT_TRUE(*removal);
    for (const CatalogueItem& item : network.list(kRemover)) {
      EXPECT_EQ(item.label.title, "");
    }
  }
}

TEST_F(RemovalByName, ThatFindsNothingLeftIsFinalAtEveryHolderOfTheCatalogue) {
  const auto slot = layout::Slot::of(network.node(kOurs).publisher().id(), "a");
  const std::vector<size_t> holders = network.holders_of({.key = layout::catalogue_key(ImageId(), slot)});
  const size_t first = holders.front();
  uint32_t number = 1;
  while (std::ranges::count(network.holders_of(id_of(made_up_image(number))), first) > 0) {
    ++number;
  }
  ASSERT_TRUE(network.publish(kOurs, made_up_image(number), {.name = "a"}));
  world.run_for(RecordNetwork::kTidyTime);
  std::vector<Address> others;
  for (const size_t holder : std::span(holders).subspan(1)) {
    others.push_back(world.host(holder).address());
  }
  world.fabric().partition({world.host(first).address()}, others);
  const auto remove_at = [&](size_t peer) {
    return world.run(network.node(peer).publisher().remove_named("a", network.in(600ms, peer)));
  };
  ASSERT_FALSE(remove_at(kOurs));
  const bool seems_done = static_cast<bool>(remove_at(first));
  const CatalogueQuery query{.publisher = network.node(kOurs).publisher().id(), .name = "a"};
  const Outcome<CataloguePage> page =
      world.run(network.node(holders.back()).catalogues().list(query, network.in(1s, holders.back())));
  ASSERT_TRUE(page);
  expect_open_bug("catalogue-lags-behind-a-404", !seems_done || page->partial || page->items.empty());

  world.fabric().heal();
  world.run_for(RecordNetwork::kTidyTime);
  EXPECT_TRUE(network.list(holders.back()).empty());
}

}  // namespace
}  // namespace mosaic::search
