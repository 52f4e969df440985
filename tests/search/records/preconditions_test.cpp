// Writes that take effect only if a listing is as their client has read it.
#include "search/records/statement.h"
#include "tests/open_bug.h"
#include "tests/search/records/record_network.h"

namespace mosaic::search {
namespace {

constexpr size_t kOurs = RecordNetwork::kOurs;

class Preconditions : public testing::Test {
 protected:
  Preconditions() { list_new_image(); }

  void list_new_image() {
    image = made_up_image(++images, 4);
    id = *network.publish(kOurs, image, {.name = "a"});
    listed = own().listings.at(0).rank;
  }
  Publisher& ours() { return network.node(kOurs).publisher(); }
  Time soon() { return network.in(10s, kOurs); }
  OwnState own() { return world.run(ours().read_own(id, std::nullopt, soon()))->own; }
  Outcome<Removal> supersede() { return world.run(ours().supersede(id, "a", listed, soon())); }
  Task<Outcome<ImageId>> bring_back(Rank after) {
    return ours().publish(image, {.name = "a", .unless_removed = true, .unless_removed_after = after}, soon());
  }

  // Runs `rival` after each step of a distant peer's write in turn. `verify` hears whether that was acknowledged.
  template <typename Begin>
  void at_every_step(Begin begin, const std::function<void()>& rival, const std::function<void(bool)>& verify,
                     Duration longest = 1200ms) {
    world.fabric().set_links([far = world.host(kOurs).address()](Address from, Address /*to*/) {
      return simulated::Link{.delay = from == far ? 200ms : 1ms};
    });
    std::set<bool> outcomes;
    for (Duration wait{}; wait < longest; wait += 50ms) {
      SCOPED_TRACE(wait / 1ms);
      list_new_image();
      std::optional<bool> acknowledged;
      TaskScope scope;
      scope.spawn([](auto write, std::optional<bool>* result) -> Task<> {
        *result = static_cast<bool>(co_await write);
      }(begin(), &acknowledged));
      world.run_for(wait);
      rival();
      ASSERT_TRUE(world.run_until([&] { return acknowledged.has_value(); }));
      verify(*acknowledged);
      outcomes.insert(*acknowledged);
    }
    EXPECT_EQ(outcomes.size(), 2);
  }

  // As a restore does.
  void store_again_under_a_new_version() {
    const size_t first = network.holders_of(id)[0];
    const StoredListing stored = network.stored_at(first, id).listings.at(0);
    dht::Dht& dht = network.node(first).dht();
    dht::Batch batch;
    batch.add({id.key, layout::slot_name(layout::kListingKind, id, stored.slot), dht.next_version(id.key),
               portable(*parse_statement(stored.statement), stored.version).SerializeAsString()});
    ASSERT_TRUE(world.run(dht.write_as_first_holder(batch)));
  }

  RecordNetwork network;
  simulated::World& world = network.world;
  uint32_t images = 0;
  vision::Features image;
  ImageId id;
  Rank listed;
};

TEST_F(Preconditions, ASupersededListingCountsAsReplacedAlsoAfterARepeatAndCleanUp) {
  EXPECT_EQ(supersede()->removed, 1);
  EXPECT_TRUE(network.list(kOurs).empty());
  EXPECT_EQ(supersede()->removed, 0);
  world.run_for(RecordNetwork::kTidyTime);
  EXPECT_TRUE(own().ended.at(0).replaced);
  EXPECT_EQ(own().ended.at(0).name, layout::tag_of("a"));
  EXPECT_EQ(network.images_stored(), 0);
}

TEST_F(Preconditions, AnEditedListingIsNotSuperseded) {
  ASSERT_TRUE(network.publish(0, image, {.name = "a", .title = "edited"}));
  EXPECT_EQ(supersede().failure().kind, Failure::Kind::not_found);
  bool edited = false;
  at_every_step([&] { return ours().supersede(id, "a", listed, soon()); },
                [&] {
                  Publisher& near = network.node(0).publisher();
                  edited =
                      static_cast<bool>(world.run(near.amend(id, {.name = "a", .title = "t"}, network.in(10s, 0))));
                },
                [&](bool superseded) {
                  EXPECT_NE(superseded, edited);
                  EXPECT_EQ(network.read(id).live(), edited);
                });
}

TEST_F(Preconditions, ARemovalStaysARemoval) {
  for (const std::optional<std::string>& name : {std::optional<std::string>(), {"a"}}) {
    list_new_image();
    ASSERT_TRUE(network.remove(0, id, name));
    EXPECT_EQ(supersede()->removed, 0);
    EXPECT_FALSE(own().ended.at(0).replaced);
  }
}

TEST_F(Preconditions, AListingReturnsPastTheTombstoneThatWasReadAndNoLaterOne) {
  for (const std::optional<std::string>& name : {std::optional<std::string>(), {"a"}}) {
    at_every_step(
        [&] {
          EXPECT_TRUE(supersede());
          return bring_back(own().ended.at(0).rank);
        },
        [&] { ASSERT_TRUE(network.remove(0, id, name)); },
        [&](bool /*acknowledged*/) { EXPECT_FALSE(network.read(id).live()); });
  }
}

TEST_F(Preconditions, BothSurviveARestore) {
  store_again_under_a_new_version();
  EXPECT_EQ(supersede()->removed, 1);
  const Rank ended = own().ended.at(0).rank;
  store_again_under_a_new_version();
  EXPECT_TRUE(own().ended.at(0).replaced);
  EXPECT_EQ(world.run(bring_back(listed)).failure().kind, Failure::Kind::not_found);
  EXPECT_TRUE(world.run(bring_back(*Rank::parse(ended.text()))));
  EXPECT_TRUE(network.read(id).live());
}

TEST_F(Preconditions, APublishOverridesOnlyTheVersionsThatItHasSeen) {
  const auto publish = [&](std::set<Rank> seen) {
    return network.publish(kOurs, image, {.name = "a", .title = "late", .seen = std::move(seen)});
  };
  EXPECT_EQ(publish({}).failure().unseen_version, listed.text());
  EXPECT_TRUE(publish({Rank(), listed}));
  EXPECT_TRUE(publish({listed})) << "a repeat changes nothing";

  ASSERT_TRUE(network.remove(kOurs, id));
  const Failure refusal = publish({listed}).failure();
  ASSERT_TRUE(refusal.unseen_is_ending);
  EXPECT_TRUE(own().listings.empty());
  EXPECT_TRUE(publish({*Rank::parse(refusal.unseen_version)}));
}

TEST_F(Preconditions, NoEditOrRemovalDuringSuchAPublishIsUndone) {
  const auto begin = [&] {
    return ours().publish(image, {.name = "a", .title = "late", .seen = std::set{listed}}, soon());
  };
  Publisher& other = network.node(0).publisher();
  at_every_step(
      begin, [&] { EXPECT_TRUE(world.run(other.amend(id, {.name = "a", .title = "edited"}, network.in(10s, 0)))); },
      [&](bool) { EXPECT_EQ(own().listings.at(0).label.title, "edited"); }, 2s);
  at_every_step(
      begin, [&] { EXPECT_TRUE(network.remove(0, id, "a")); }, [&](bool) { EXPECT_TRUE(own().listings.empty()); }, 2s);
}

TEST_F(Preconditions, ARepeatedRemovalOfAVersionEndsNoNewPublish) {
  world.fabric().set_links([far = world.host(kOurs).address()](Address from, Address /*to*/) {
    return simulated::Link{.delay = from == far ? 200ms : 1ms};
  });
  for (Duration wait{}; wait < 1s; wait += 50ms) {
    list_new_image();
    ASSERT_TRUE(supersede());
    std::optional<Outcome<ImageId>> published;
    TaskScope scope;
    scope.spawn(RecordNetwork::keep_result(ours().publish(image, {.name = "a"}, soon()), &published));
    world.run_for(wait);
    world.run(network.node(0).publisher().supersede(id, "a", listed, network.in(10s, 0)));
    ASSERT_TRUE(world.run_until([&] { return published.has_value(); }));
    EXPECT_TRUE(*published);
    EXPECT_TRUE(network.read(id).live()) << wait / 1ms;
  }
}

// If the first publish came after the removal, so did the second.
TEST_F(Preconditions, TwoImagesOfANameEndAtOneMoment) {
  const vision::Features first = image;
  const size_t near = network.holders_of(id).front();
  const ImageId first_id = id;
  while (network.holders_of(id_of(made_up_image(images + 1, 4))).front() == near) {
    ++images;
  }
  list_new_image();
  const Address remover = world.host(kOurs).address();
  world.fabric().set_links(
      [remover, far = world.host(network.holders_of(id).front()).address()](Address from, Address to) {
        return simulated::Link{.delay = from == remover && to == far ? 200ms : 1ms};
      });
  std::optional<Outcome<Removal>> removal;
  TaskScope scope;
  scope.spawn(RecordNetwork::keep_result(ours().remove_named("a", soon()), &removal));
  while (network.read(first_id).live()) {
    world.run_for(10ms);
  }
  const ListingEdit edit{.name = "a", .unless_removed = true};
  const Outcome<ImageId> earlier = network.publish(0, first, edit);
  const Outcome<ImageId> later = network.publish(0, image, edit);
  ASSERT_TRUE(world.run_until([&] { return removal.has_value(); }));
  ASSERT_TRUE(*removal);
  EXPECT_TRUE(network.list(kOurs).empty());
  const bool is_refused = !earlier && earlier.failure().kind == Failure::Kind::not_found;
  expect_open_bug("removal-by-name-shows-its-steps", !is_refused || !later);
}

}  // namespace
}  // namespace mosaic::search
