// Publishing an image that is there already changes only what was sent, and only for its own publisher.
#include "search/records/records.pb.h"
#include "search/records/statement.h"
#include "tests/open_bug.h"
#include "tests/search/records/record_network.h"

namespace mosaic::search {
namespace {

using Extra = RecordQuery::Extra;
constexpr size_t kOurs = RecordNetwork::kOurs;
constexpr size_t kTheirs = RecordNetwork::kTheirs;
constexpr Duration kDelay = 10ms;

class Amendments : public testing::Test {
 protected:
  vision::Features showing(std::string thumbnail) const {
    vision::Features features = image;
    features.thumbnail = std::move(thumbnail);
    return features;
  }

  Outcome<Published> amend(ListingEdit edit) {
    return world.run(network.node(kOurs).publisher().amend(id, std::move(edit), network.in(10s, kOurs)));
  }

  // As the peer `asker` shows it.
  std::string thumbnail(std::optional<size_t> owner, size_t asker = 0) {
    const auto publisher = owner ? std::optional(network.node(*owner).publisher().id()) : std::nullopt;
    const Outcome<std::string> found =
        world.run(network.node(asker).thumbnail(id, publisher, {}, network.in(5s, asker)));
    return found ? *found : "";
  }

  bool is_stored(std::string_view value) {
    bool found = false;
    for (const size_t holder : network.holders_of(id)) {
      network.node(holder).store().scan(id.key, "", id.key, [&](const dht::Entry& entry) {
        found |= entry.value == value;
        return true;
      });
    }
    return found;
  }

  // A publish as 0.4.0 stored it.
  void store_released(const PublisherSeed& seed, const std::string& name, const std::string& thumbnail) {
    const dht::Version version = *world.run(network.node(kOurs).dht().take_version(id.key, network.in(5s, kOurs)));
    const PublisherKey key(seed);
    wire::Statement statement;
    statement.set_publisher(std::string(bytes_of(key.id())));
    statement.set_label(layout::encode_label({.name = name}));
    dht::Batch batch;
    NewRecord::of(image).add_to(batch, version);
    if (!thumbnail.empty()) {
      batch.add({id.key, layout::part_name(layout::kSharedThumbnailKind, id), version, thumbnail});
    }
    batch.add({id.key, layout::slot_name(layout::kListingKind, id, layout::Slot::of(key.id(), name)), version,
               statement.SerializeAsString()});
    ASSERT_TRUE(world.run(network.node(network.holders_of(id).front()).dht().write_as_first_holder(batch)));
  }

  Task<bool> publish_after(Duration wait, size_t peer, vision::Features features, ListingEdit edit) {
    co_await Sleep(world.clock(), wait);
    const Outcome<ImageId> published =
        co_await network.node(peer).publisher().publish(std::move(features), std::move(edit), network.in(10s, peer));
    co_return static_cast<bool>(published);
  }

  void race(Task<bool> one, Task<bool> other) {
    world.fabric().set_links([far = world.host(kOurs).address()](Address from, Address /*to*/) {
      return simulated::Link{.delay = from == far ? 10 * kDelay : kDelay};
    });
    std::vector<Task<bool>> racers;
    racers.push_back(std::move(one));
    racers.push_back(std::move(other));
    EXPECT_EQ(world.run(when_all(world.clock(), std::move(racers))), std::vector(2, true));
  }

  RecordNetwork network;
  simulated::World& world = network.world;
  const vision::Features image = with_keypoints(made_up_image(1));
  const ImageId id = id_of(image);
};

TEST_F(Amendments, WhatIsLeftOutStaysAndWhatIsEmptyIsCleared) {
  ASSERT_TRUE(network.publish(kOurs, image, {"a", "title", "url", "rights"}));
  ASSERT_TRUE(network.publish(0, made_up_image(1), {.name = "a", .url = ""}));
  const Label expected{"a", "title", "", "rights"};
  EXPECT_EQ(network.read(id).listings.at(0).label, expected);
  EXPECT_EQ(network.list(kOurs).at(0).label, expected);
  EXPECT_EQ(thumbnail(kOurs), image.thumbnail);

  ASSERT_TRUE(network.remove(kOurs, id));
  ASSERT_TRUE(network.publish(kOurs, made_up_image(1), {.name = "a"}));
  EXPECT_EQ(network.read(id).listings.at(0).label, Label{.name = "a"}) << "what was removed stays removed";
  EXPECT_EQ(thumbnail(kOurs), "");
}

TEST_F(Amendments, RacingEditsOfDifferentPartsBothStay) {
  for (uint32_t step = 0; step < 40; ++step) {
    const vision::Features raced = made_up_image(100 + step);
    race(publish_after({}, kOurs, raced, {.title = "title"}), publish_after(step * kDelay, 0, raced, {.url = "url"}));
    EXPECT_EQ(network.read(id_of(raced)).listings.at(0).label, (Label{.title = "title", .url = "url"})) << step;
  }
}

TEST_F(Amendments, AnEditNeedsNoImageButALiveListingOfOurs) {
  ASSERT_TRUE(network.publish(kTheirs, image, {.name = "a"}));
  EXPECT_EQ(amend({.name = "a", .title = "new"}).failure().kind, Failure::Kind::not_found);
  ASSERT_TRUE(network.publish(kOurs, image, {"a", "title", "url", "rights"}));
  EXPECT_EQ(amend({.name = "a", .title = "new"})->label, (Label{"a", "new", "url", "rights"}));
  EXPECT_EQ(network.list(kOurs).at(0).label.title, "new");
  EXPECT_EQ(thumbnail(kOurs), image.thumbnail);
  EXPECT_TRUE(network.read(id).has_keypoints);
}

TEST_F(Amendments, AnEditThatRacesARemovalNeverBringsTheListingBack) {
  const auto edit = [](Node* node, ImageId id, Time deadline) -> Task<bool> {
    co_await node->publisher().amend(id, {.title = "new"}, deadline);
    co_return true;
  };
  const auto remove = [](Clock* clock, Duration wait, Node* node, ImageId id, Time deadline) -> Task<bool> {
    co_await Sleep(*clock, wait);
    co_return static_cast<bool>(co_await node->publisher().remove(id, std::nullopt, deadline));
  };
  for (int step = 0; step < 8; ++step) {
    ASSERT_TRUE(network.publish(0, image));
    race(edit(&network.node(kOurs), id, network.in(10s, kOurs)),
         remove(&world.clock(), step * 5 * kDelay, &network.node(0), id, network.in(10s, 0)));
    EXPECT_FALSE(network.read(id).live()) << step;
  }
}

TEST_F(Amendments, EachListingShowsItsOwnThumbnailUntilItIsWithdrawnOrRemoved) {
  ASSERT_TRUE(network.publish(kOurs, showing("ours")));
  ASSERT_TRUE(network.publish(kTheirs, showing("theirs")));
  EXPECT_EQ(thumbnail(kOurs, kTheirs), "ours");
  EXPECT_EQ(thumbnail(kTheirs, kOurs), "theirs");
  EXPECT_EQ(thumbnail({}, kOurs), "ours");
  EXPECT_EQ(thumbnail({}, kTheirs), "theirs");

  ASSERT_TRUE(amend({.withdraws_thumbnail = true}));
  EXPECT_EQ(thumbnail(kOurs), "");
  EXPECT_FALSE(is_stored("ours"));
  EXPECT_EQ(thumbnail({}), "theirs");

  ASSERT_TRUE(network.remove(kTheirs, id));
  EXPECT_EQ(thumbnail({}), "");
  world.run_for(RecordNetwork::kTidyTime);
  EXPECT_FALSE(is_stored("theirs"));
}

TEST_F(Amendments, AReleasedPictureWithoutAThumbnailIsNotGivenOne) {
  store_released(RecordNetwork::kOurKey, "", "");
  ASSERT_TRUE(network.publish(kOurs, showing("ours")));
  EXPECT_EQ(thumbnail(kOurs), "");
}

TEST_F(Amendments, AReleasedThumbnailIsItsSendersAndGoesWithTheirListing) {
  store_released(RecordNetwork::kOurKey, "a", "ours");
  store_released(RecordNetwork::kTheirKey, "a", "theirs");
  world.run_for(RecordNetwork::kTidyTime);
  EXPECT_EQ(thumbnail(kOurs), "");
  EXPECT_EQ(thumbnail(kTheirs), "theirs");

  ASSERT_TRUE(network.remove(kTheirs, id));
  EXPECT_EQ(thumbnail({}), "");
  world.run_for(RecordNetwork::kTidyTime);
  EXPECT_FALSE(is_stored("theirs"));
}

TEST_F(Amendments, AReleasedThumbnailThatWasRemovedDoesNotPassToAnotherPublisher) {
  for (const bool ours_is_older : {true, false}) {
    for (const bool ours : {ours_is_older, !ours_is_older}) {
      store_released(ours ? RecordNetwork::kOurKey : RecordNetwork::kTheirKey, "a", ours ? "" : "theirs");
    }
    ASSERT_TRUE(network.remove(kTheirs, id, "a"));
    ASSERT_TRUE(network.publish(kTheirs, image, {.name = "a", .withdraws_thumbnail = true}));
    EXPECT_EQ(thumbnail(kOurs), "");
    EXPECT_FALSE(is_stored("theirs"));
  }
}

TEST_F(Amendments, AReleasedThumbnailOutlastsOtherPublishesAndCanBeWithdrawn) {
  store_released(RecordNetwork::kOurKey, "a", "ours");
  store_released(RecordNetwork::kOurKey, "a", "");
  ASSERT_TRUE(network.publish(kTheirs, showing("theirs")));
  world.run_for(RecordNetwork::kTidyTime);
  EXPECT_EQ(thumbnail(kOurs), "ours");
  ASSERT_TRUE(amend({.name = "a", .title = "new"}));
  EXPECT_EQ(thumbnail(kOurs), "ours");
  ASSERT_TRUE(amend({.name = "a", .withdraws_thumbnail = true}));
  EXPECT_FALSE(is_stored("ours"));
}

TEST_F(Amendments, OnlyASolePublisherCanChangeTheKeypointsAndTheSize) {
  vision::Features other = image;
  other.width = 1;
  other.keypoints.assign(other.keypoints.size(), {});
  ASSERT_TRUE(network.publish(kOurs, other));
  ASSERT_TRUE(network.publish(kOurs, image));
  ASSERT_TRUE(network.publish(kTheirs, other));
  const Record record = network.read(id, Extra::body);
  EXPECT_EQ(record.width, image.width);
  EXPECT_EQ(record.body.keypoints, NewRecord::of(image).body.keypoints);
}

TEST_F(Amendments, InsetsAreAddedByASolePublisherAndOutlastEditsAndOtherPublishes) {
  vision::Features with_insets = image;
  with_insets.insets = {{0, 0, 255, 191, 0}, {10, 20, 110, 120, 200}};
  ASSERT_TRUE(network.publish(kOurs, image, {.name = "a"}));
  ASSERT_TRUE(network.publish(kOurs, with_insets, {.name = "a"}));
  ASSERT_TRUE(network.publish(kOurs, made_up_image(1), {.name = "a"}));
  ASSERT_TRUE(amend({.name = "a", .title = "new"}));
  ASSERT_TRUE(network.publish(kTheirs, image));
  EXPECT_EQ(network.read(id, Extra::body).body.insets, with_insets.insets);
}

TEST_F(Amendments, ABarePublishThatRacesOneWithKeypointsLeavesThem) {
  for (uint32_t step = 0; step < 30; ++step) {
    const vision::Features bare = made_up_image(100 + step);
    race(publish_after({}, kOurs, with_keypoints(bare), {}), publish_after(step * kDelay, kTheirs, bare, {}));
    EXPECT_TRUE(network.read(id_of(bare), Extra::body).has_keypoints) << step;
  }
}

TEST_F(Amendments, ARefusedPublishOfTheLargestImageChangesNothing) {
  const vision::Features bare = made_up_image(2, vision::kMaxDescriptors);
  ListingEdit edit{.name = "a", .title = std::string(kMaxTitleBytes, 't'), .url = std::string(kMaxUrlBytes, 'u')};
  while (network.publish(kOurs, bare, edit)) {
    edit.name += 'a';
  }
  const size_t first_holder = network.holders_of(id_of(bare)).front();
  const dht::Version before = network.stored_at(first_holder, id_of(bare)).body_version;
  EXPECT_EQ(network.publish(kOurs, with_keypoints(bare), edit).failure().kind, Failure::Kind::too_large);
  world.run_for(1s);
  EXPECT_EQ(network.stored_at(first_holder, id_of(bare)).body_version, before);
  EXPECT_FALSE(network.read(id_of(bare)).has_keypoints);
  EXPECT_FALSE(world.run(network.node(kOurs).publisher().remove_named(edit.name, network.in(10s, kOurs)))->wrote);
}

TEST_F(Amendments, NorDoesOneThatLosesTheLastRoomToAnother) {
  const vision::Features bare = made_up_image(2);
  const auto named = [](std::string name) {
    return ListingEdit{
        .name = std::move(name), .title = std::string(kMaxTitleBytes, 't'), .url = std::string(kMaxUrlBytes, 'u')};
  };
  size_t number = 1000;
  while (network.publish(0, bare, named(std::to_string(number)))) {
    ++number;
  }
  ASSERT_TRUE(network.remove(0, id_of(bare), "1000"));
  world.fabric().set_links([far = world.host(kOurs).address()](Address from, Address /*to*/) {
    return simulated::Link{.delay = from == far ? 200ms : 1ms};
  });
  std::optional<Outcome<ImageId>> late;
  TaskScope scope;
  scope.spawn(RecordNetwork::keep_result(
      network.node(kOurs).publisher().publish(bare, named("late"), network.in(10s, kOurs)), &late));
  // It has heard that there is room.
  world.run_for(250ms);
  ASSERT_TRUE(network.publish(0, bare, named("1000")));
  ASSERT_TRUE(world.run_until([&] { return late.has_value(); }));
  ASSERT_EQ(late->failure().kind, Failure::Kind::too_large);
  const Outcome<Removal> removal = world.run(network.node(0).publisher().remove_named("late", network.in(10s, 0)));
  ASSERT_TRUE(removal);
  EXPECT_EQ(removal->removed, 0);
  expect_open_bug("refused-publish-leaves-an-intent", !removal->wrote);
}

TEST_F(Amendments, AnotherPublisherAddsOnlyThePartOfTheGeometryThatIsMissing) {
  const vision::Features whole = with_keypoints(made_up_image(2));
  vision::Features other = whole;
  other.width = other.height = 0;
  ASSERT_TRUE(network.publish(kOurs, {.descriptors = whole.descriptors, .width = whole.width, .height = whole.height}));
  ASSERT_TRUE(network.publish(kTheirs, other));
  EXPECT_TRUE(network.read(id_of(whole)).has_keypoints);
  EXPECT_EQ(network.read(id_of(whole)).width, whole.width);

  ASSERT_TRUE(network.publish(kOurs, {.descriptors = image.descriptors, .keypoints = image.keypoints}));
  other = image;
  other.keypoints.assign(other.keypoints.size(), {});
  ASSERT_TRUE(network.publish(kTheirs, other));
  EXPECT_EQ(network.read(id).width, image.width);
  EXPECT_EQ(network.read(id, Extra::body).body.keypoints, NewRecord::of(image).body.keypoints);
}

}  // namespace
}  // namespace mosaic::search
