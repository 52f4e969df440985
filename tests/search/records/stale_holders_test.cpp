// A record's first holder is cut off in some way, and goes on judging writes by its own copy.
#include "dht/context.h"
#include "dht/routing_methods.h"
#include "search/records/write_failures.h"
#include "tests/search/records/record_network.h"
#include "transport/cipher.h"
#include "transport/frame.h"

namespace mosaic::search {
namespace {

constexpr size_t kOurs = RecordNetwork::kOurs;

class StaleHolder : public testing::Test {
 protected:
  using Filter = std::function<bool(Address from, Address to)>;

  Address address_of(size_t peer) { return world.host(peer).address(); }
  void drop(const Filter& is_lost) {
    world.fabric().set_filter([=](Address from, Address to, std::string_view) { return !is_lost(from, to); });
  }
  void cut_off() {
    drop([cut = address_of(first)](Address from, Address to) { return (from == cut) != (to == cut); });
  }
  void mend() {
    drop([](Address, Address) { return false; });
  }

  // Returns the write's outcome, once another client has edited what it stored.
  Outcome<ImageId> publish_unheard(const ListingEdit& edit, const ListingEdit& meanwhile) {
    drop([&](Address from, Address to) {
      return from == address_of(first) && to == address_of(kOurs) && stored_label().title != "old";
    });
    std::optional<Outcome<ImageId>> published;
    TaskScope scope;
    Publisher& ours = network.node(kOurs).publisher();
    scope.spawn(RecordNetwork::keep_result(ours.publish(image, edit, network.in(10s, kOurs)), &published));
    EXPECT_TRUE(world.run_until([&] { return stored_label().title == edit.title; }));
    world.host(kOurs).clock().pause();
    EXPECT_TRUE(world.run(network.node(first).publisher().amend(id, meanwhile, network.in(10s, first))));
    world.host(kOurs).clock().resume();
    EXPECT_TRUE(world.run_until([&] { return published.has_value(); }));
    return published.value();
  }
  // All holders have the publish, and its coordinator goes on only after another write.
  void die_with_a_write(const std::function<void(size_t peer)>& meanwhile) {
    ASSERT_TRUE(network.publish(kOurs, image, {.name = "a", .title = "old"}));
    const std::vector<size_t> holders = network.holders_of(id);
    const dht::Version old = network.stored_at(first, id).listings.at(0).version;
    std::optional<Outcome<ImageId>> published;
    TaskScope scope;
    scope.spawn(RecordNetwork::keep_result(
        network.node(kOurs).publisher().publish(image, {.name = "a", .title = "first"}, network.in(30s, kOurs)),
        &published));
    ASSERT_TRUE(world.run_until([&] {
      return std::ranges::all_of(
          holders, [&](size_t holder) { return network.stored_at(holder, id).listings.at(0).version > old; });
    }));
    world.host(kOurs).clock().pause();
    network.crash(first);
    meanwhile(holders.back());
    world.host(kOurs).clock().resume();
    ASSERT_TRUE(world.run_until([&] { return published.has_value(); }));
  }
  Label stored_label() { return *layout::parse_label(network.stored_at(first, id).listings.at(0).encoded_label); }

  transport::Cipher cipher{transport::NetworkSecret{}};
  RecordNetwork network{1, 6};
  simulated::World& world = network.world;
  const vision::Features image = with_keypoints(made_up_image(1));
  const ImageId id = id_of(image);
  const size_t first = network.holders_of(id).front();
};

TEST_F(StaleHolder, RefusesNoPublishForGood) {
  const std::string title(kMaxTitleBytes, 't');
  size_t names = 0;
  while (network.publish(first, image, {.name = std::to_string(names), .title = title})) {
    ASSERT_LT(++names, 100);
  }
  EXPECT_EQ(network.publish(first, image, {.name = "new", .title = title}).failure().kind, Failure::Kind::too_large);
  cut_off();
  ASSERT_TRUE(network.remove(kOurs, id));
  EXPECT_EQ(network.publish(first, image, {.name = "new", .title = title}).failure().kind, Failure::Kind::busy);
}

TEST_F(StaleHolder, EndsNoOldImageThatItLacksWhenItBacksOutOfAReplacement) {
  const std::vector<size_t> team = network.holders_of(id);
  uint32_t number = 2;
  for (;; ++number) {
    const std::vector<size_t> holders = network.holders_of(id_of(made_up_image(number)));
    if (std::ranges::find_first_of(holders, team) == holders.end()) {
      break;
    }
  }
  const vision::Features rescan = made_up_image(number);
  const ImageId rescanned = id_of(rescan);
  cut_off();
  ASSERT_TRUE(network.publish(kOurs, image, {.name = "a"}));
  {
    std::optional<Outcome<Published>> replaced;
    TaskScope scope;
    Publisher& ours = network.node(kOurs).publisher();
    scope.spawn(RecordNetwork::keep_result(ours.replace(rescan, {.name = "a"}, network.in(10s, kOurs)), &replaced));
    const size_t holder = network.holders_of(rescanned).front();
    ASSERT_TRUE(world.run_until([&] { return network.stored_at(holder, rescanned).has_live_listing(); }));
  }
  world.run_for(1s);
  // At first it can only read and write, and so hears nothing of its successor.
  static constexpr std::array kMethods = {dht::method::kWrite, dht::kReadMethod, dht::kHearMethod};
  world.fabric().set_filter([this](Address from, Address to, std::string_view datagram) {
    const auto frame = ByteReader(cipher.open(datagram).value().text).read<transport::Frame>();
    const bool is_its_request =
        from == address_of(first) && std::ranges::count(kMethods, frame.method, &transport::Method::id) > 0;
    return frame.kind != transport::FrameKind::request || is_its_request ||
           (from != address_of(first) && to != address_of(first));
  });
  std::optional<Outcome<Removal>> removal;
  TaskScope scope;
  Publisher& waking = network.node(first).publisher();
  scope.spawn(RecordNetwork::keep_result(waking.remove(rescanned, {}, network.in(10s, first)), &removal));
  world.run_for(1s);
  mend();
  ASSERT_TRUE(world.run_until([&] { return removal.has_value(); }));
  EXPECT_TRUE(*removal);
  EXPECT_TRUE(network.read(id).live());
}

TEST_F(StaleHolder, CleansUpNothingAfterATombstoneThatOnlyItHas) {
  ASSERT_TRUE(network.publish(kOurs, image, {.name = "a"}));
  ASSERT_TRUE(network.publish(kOurs, {.descriptors = image.descriptors}, {.name = "copy"}));
  world.run_for(RecordNetwork::kTidyTime);
  uint32_t number = 2;
  while (std::ranges::count(network.holders_of(id_of(made_up_image(number))), first) > 0) {
    ++number;
  }
  const auto has_tombstone = [&] {
    return !std::ranges::all_of(network.stored_at(first, id).listings, &StoredListing::live);
  };
  {
    std::optional<Outcome<Published>> replaced;
    TaskScope scope;
    scope.spawn(RecordNetwork::keep_result(
        network.node(kOurs).publisher().replace(made_up_image(number), {.name = "a"}, network.in(10s, kOurs)),
        &replaced));
    drop([&](Address from, Address /*to*/) { return from == address_of(first) && has_tombstone(); });
    ASSERT_TRUE(world.run_until(has_tombstone));
  }
  cut_off();
  world.run_for(5s);
  ASSERT_TRUE(network.remove(kOurs, id_of(made_up_image(number))));
  mend();
  world.run_for(3 * RecordNetwork::kTidyTime);
  for (const size_t holder : network.holders_of(id)) {
    const StoredRecord record = network.stored_at(holder, id);
    const auto slot = layout::Slot::of(network.node(kOurs).publisher().id(), "a");
    const auto listing = std::ranges::find(record.listings, slot, &StoredListing::slot);
    EXPECT_EQ(record.read_thumbnail(network.node(holder).store(), *listing), image.thumbnail);
  }
}

TEST_F(StaleHolder, TakesNoThumbnailFromARenewedListingByAWriteThatOnlyItHas) {
  ASSERT_TRUE(network.publish(kOurs, image, {.name = "a"}));
  world.run_for(RecordNetwork::kTidyTime);
  uint32_t number = 2;
  while (std::ranges::count(network.holders_of(id_of(made_up_image(number))), first) > 0) {
    ++number;
  }
  const ImageId rescanned = id_of(made_up_image(number));
  const dht::Version version = *world.run(network.node(kOurs).dht().take_version(id.key, network.in(10s, kOurs)));
  {
    std::optional<Outcome<Published>> replaced;
    TaskScope scope;
    scope.spawn(RecordNetwork::keep_result(
        network.node(kOurs).publisher().replace(made_up_image(number), {.name = "a"}, network.in(10s, kOurs)),
        &replaced));
    const size_t holder = network.holders_of(rescanned).front();
    ASSERT_TRUE(world.run_until([&] { return network.stored_at(holder, rescanned).has_live_listing(); }));
  }
  cut_off();
  dht::Batch unsaved;
  add_listing(unsaved, PublisherKey(RecordNetwork::kOurKey), NewRecord::of(image), version,
              {.label = {.name = "a"}, .thumbnail = "another"});
  ASSERT_TRUE(network.node(first).store().apply(unsaved));
  ASSERT_TRUE(network.remove(kOurs, rescanned));
  mend();
  // As that holder passes it on.
  ASSERT_TRUE(is_saved(world.run(network.node(kOurs).dht().write(unsaved, {.deadline = network.in(10s, kOurs)}))));
  EXPECT_EQ(network.read(id, RecordQuery::Extra::thumbnail).thumbnail, image.thumbnail);
}

TEST_F(StaleHolder, RefusesNoWriteThatItHasStoredWhenThatComesAgain) {
  ASSERT_TRUE(network.publish(kOurs, image, {.name = "a", .title = "old"}));
  const std::set seen{network.stored_at(first, id).listings.at(0).rank};
  EXPECT_TRUE(
      publish_unheard({.name = "a", .title = "new", .url = "first", .seen = seen}, {.name = "a", .url = "second"}));
  EXPECT_EQ(stored_label(), (Label{.name = "a", .title = "new", .url = "second"}));
}

TEST_F(StaleHolder, TakesNoWriteTwice) {
  ASSERT_TRUE(network.publish(kOurs, image, {.name = "a", .title = "old"}));
  EXPECT_TRUE(publish_unheard({.name = "a", .title = "first"}, {.name = "a", .title = "second"}));
  EXPECT_EQ(stored_label().title, "second");
}

TEST_F(StaleHolder, DiesWithAWriteThatIsThenNotMadeAgainOverALaterEdit) {
  die_with_a_write([&](size_t peer) { EXPECT_TRUE(network.publish(peer, image, {.name = "a", .title = "second"})); });
  EXPECT_EQ(network.read(id).listings.at(0).label.title, "second");
}

TEST_F(StaleHolder, DiesWithAWriteThatIsThenNotMadeAgainAfterARemoval) {
  die_with_a_write([&](size_t peer) { EXPECT_TRUE(network.remove(peer, id)); });
  EXPECT_FALSE(network.read(id).live());
}

TEST_F(StaleHolder, NorIfTheNextTrysEpochEndsToo) {
  dht::Batch intents;
  layout::add_intent(intents, id, layout::Slot::of(network.node(kOurs).publisher().id(), "a"), dht::Version::none);
  const dht::Entry intent = *intents.begin();
  die_with_a_write([&](size_t peer) {
    ASSERT_TRUE(network.remove(peer, id));
    storage::DiskStore& catalogue = network.node(network.holders_of({.key = intent.key}).back()).store();
    const dht::Version first_try = catalogue.version_of(intent.key, intent.name).value();
    world.host(kOurs).clock().resume();
    ASSERT_TRUE(world.run_until([&] { return catalogue.version_of(intent.key, intent.name) > first_try; }));
    world.host(kOurs).clock().pause();
    network.crash(peer);
    world.run_for(8s);
  });
  EXPECT_FALSE(network.read(id).live());
}

TEST_F(StaleHolder, UndoesNoAcknowledgedReplacementWithAnEditThatOnlyItHas) {
  ASSERT_TRUE(network.publish(kOurs, image, {.name = "a"}));
  const dht::Version old = network.stored_at(first, id).listings.at(0).version;
  ASSERT_TRUE(network.publish(kOurs, image, {.name = "copy"}));
  const dht::Version edited = *world.run(network.node(kOurs).dht().take_version(id.key, network.in(10s, kOurs)));
  cut_off();
  dht::Batch edit;
  add_listing(edit, PublisherKey(RecordNetwork::kOurKey), NewRecord::of(image), edited,
              {.label = {.name = "a", .title = "edited"}, .amends = old, .origin = old});
  ASSERT_TRUE(network.node(first).store().apply(edit));
  ASSERT_TRUE(network.replace(kOurs, made_up_image(2), {.name = "a"}));
  mend();
  // As that holder passes it on.
  ASSERT_TRUE(is_saved(world.run(network.node(kOurs).dht().write(edit, {.deadline = network.in(10s, kOurs)}))));
  world.run_for(3 * RecordNetwork::kTidyTime);
  const Record record = network.read(id);
  ASSERT_EQ(record.listings.size(), 1);
  EXPECT_EQ(record.listings[0].label.name, "copy");
}

// It stalls at each of its steps in turn. Meanwhile a rival lists the same image, and another half replaces that.
TEST(StalledReplacement, DoesNotEndTheRivalThatEndsIt) {
  RecordNetwork network(1, 6);
  simulated::World& world = network.world;
  for (uint32_t step = 1; step <= 60; ++step) {
    const ListingEdit edit{.name = std::to_string(step)};
    const vision::Features one = made_up_image(2 * step);
    const vision::Features other = made_up_image((2 * step) + 1);
    const auto is_live = [&](const vision::Features& scan) {
      return network.stored_at(network.holders_of(id_of(scan)).front(), id_of(scan)).has_live_listing();
    };
    const auto replace = [&](size_t peer, const vision::Features& scan) {
      return network.node(peer).publisher().replace(scan, edit, network.in(10s, peer));
    };
    size_t elsewhere = 0;
    while (elsewhere == kOurs || elsewhere == RecordNetwork::kTheirs ||
           std::ranges::count(network.holders_of(id_of(other)), elsewhere) > 0) {
      ++elsewhere;
    }
    ASSERT_TRUE(world.run(replace(elsewhere, other)));
    std::optional<Outcome<Published>> stalled;
    std::optional<Outcome<Published>> rival;
    TaskScope scope;
    scope.spawn(RecordNetwork::keep_result(replace(kOurs, one), &stalled));
    world.run_for(step * 100us);
    world.host(kOurs).clock().pause();
    ASSERT_TRUE(world.run(replace(elsewhere, one)));
    scope.spawn(RecordNetwork::keep_result(replace(elsewhere, other), &rival));
    ASSERT_TRUE(world.run_until([&] { return is_live(other); }));
    world.host(elsewhere).clock().pause();
    world.host(kOurs).clock().resume();
    world.run_for(50ms);
    world.host(elsewhere).clock().resume();
    ASSERT_TRUE(world.run_until([&] { return stalled && rival; }));
    world.run_for(1s);
    ASSERT_NE(is_live(one), is_live(other)) << step;
  }
}

}  // namespace
}  // namespace mosaic::search
