// Orders of events that would break a promise about listings and removal, were it not for one rule each.
#include "dht/context.h"
#include "search/records/catalogue_entry.h"
#include "search/records/guard.h"
#include "search/records/new_record.h"
#include "search/records/statement.h"
#include "tests/search/records/record_network.h"

namespace mosaic::search {
namespace {

constexpr size_t kOurs = RecordNetwork::kOurs;
constexpr size_t kTheirs = RecordNetwork::kTheirs;
// Too short for a silent holder to be dropped.
constexpr Duration kBriefly = 500ms;
// After a first holder's crash. Clean-up cannot count on that comparison, which a holder forgets if it restarts.
constexpr Duration kBeforeHoldersCompare = 12s;

class RemovalRaces : public testing::Test {
 protected:
  void cut(size_t from, size_t to) { world.fabric().block(world.host(from).address(), world.host(to).address()); }

  void cut_off_first_holder() {
    for (const size_t holder : std::span(holders).subspan(1)) {
      cut(holders[0], holder);
    }
  }

  // Whatever only the first holder stored is away during `meanwhile`, and then comes back on its disk.
  void without_first_holder(const std::function<void()>& meanwhile) {
    network.crash(holders[0]);
    world.fabric().heal();
    meanwhile();
    network.start(holders[0]);
    world.run_for(RecordNetwork::kTidyTime);
  }

  void expect_live_everywhere(bool live) {
    for (const size_t holder : network.holders_of(id)) {
      EXPECT_EQ(network.stored_at(holder, id).has_live_listing(), live) << "at peer " << holder;
    }
  }

  dht::Version take_version() {
    return *world.run(network.node(kOurs).dht().take_version(id.key, network.in(10s, kOurs)));
  }

  dht::Batch record(const PublisherSeed& seed, dht::Version version) const {
    dht::Batch batch;
    NewRecord::of(image).add_to(batch, version);
    add_listing(batch, PublisherKey(seed), NewRecord::of(image), version,
                {.label = {.name = "late"}, .known_to_be_ended = true, .date = kDateToCome});
    return batch;
  }

  // The second half of a publish, as it would arrive after a long delay.
  dht::WriteResult deliver_record(const PublisherSeed& seed, dht::Version version) {
    return world.run(
        network.node(kOurs).dht().write(record(seed, version), {network.in(10s, kOurs), dht::epoch_of(version)}));
  }

  // What an unacknowledged publish can leave: a fill adds to a holder's old copy, and takes nothing away.
  void store_only_at(size_t holder) {
    ASSERT_TRUE(network.node(holder).store().apply(record(RecordNetwork::kOurKey, take_version())));
    ASSERT_EQ(network.images_stored(), 1);
  }

  RecordNetwork network;
  simulated::World& world = network.world;
  const vision::Features image = made_up_image(1);
  const ImageId id = id_of(image);
  const std::vector<size_t> holders = network.holders_of(id);
};

TEST_F(RemovalRaces, ATombstoneThatAnEditHasOvertakenIsRefused) {
  ASSERT_TRUE(network.publish(kOurs, image));
  const dht::Version version = take_version();
  ASSERT_TRUE(world.run(network.node(kOurs).publisher().amend(id, {.title = "Edited"}, network.in(10s, kOurs))));
  dht::Batch tombstone;
  add_tombstone(tombstone, PublisherKey(RecordNetwork::kOurKey), id, version, std::nullopt);
  const dht::WriteResult result =
      world.run(network.node(kOurs).dht().write(tombstone, {network.in(10s, kOurs), dht::epoch_of(version)}));
  ASSERT_EQ(result.refusals.size(), 1);
  EXPECT_EQ(Objection::parse(result.refusals.front().reason).kind, Objection::Kind::edited_since);
}

TEST_F(RemovalRaces, TheCatalogueAgreesWithTheRecordOnceAPublishAndARemovalByIdAreAnswered) {
  const auto later = [](Clock* clock, Duration wait, auto write) -> Task<bool> {
    co_await Sleep(*clock, wait);
    co_return static_cast<bool>(co_await write());
  };
  uint32_t number = 100;
  for (const bool is_remover_far : {false, true}) {
    const size_t publisher = is_remover_far ? 1 : kOurs;
    const size_t remover = is_remover_far ? kOurs : 1;
    world.fabric().set_links([far = world.host(kOurs).address()](Address from, Address /*to*/) {
      return simulated::Link{.delay = from == far ? 40ms : 2ms};
    });
    for (Duration wait{}; wait < 200ms; wait += 10ms) {
      const vision::Features raced = made_up_image(++number);
      const std::string name = std::to_string(number);
      // It keeps the record from being cleaned up, and the finisher from hurrying.
      ASSERT_TRUE(network.publish(kTheirs, raced));
      std::vector<Task<bool>> racers;
      racers.push_back(later(&world.clock(), is_remover_far ? wait : 0ms, [&] {
        return network.node(publisher).publisher().publish(raced, {.name = name}, network.in(10s, publisher));
      }));
      racers.push_back(later(&world.clock(), is_remover_far ? 0ms : wait, [&] {
        return network.node(remover).publisher().remove(id_of(raced), std::nullopt, network.in(10s, remover));
      }));
      ASSERT_EQ(world.run(when_all(world.clock(), std::move(racers))), std::vector(2, true));
      const size_t in_catalogue = std::ranges::count(network.list(1), id_of(raced), &CatalogueItem::id);
      EXPECT_EQ(1 + in_catalogue, network.read(id_of(raced)).listings.size()) << name;
    }
  }
}

class RemovalOfALateListing : public RemovalRaces {
 protected:
  // Removes the image by its id, while the first holder alone has our listing.
  void race(Duration delay_from_first_holder) {
    ASSERT_TRUE(network.publish(kTheirs, image));
    world.fabric().set_links([delay_from_first_holder, far = world.host(holders[0]).address(),
                              remover = world.host(kOurs).address()](Address from, Address to) {
      return simulated::Link{.delay = from == far && to == remover ? delay_from_first_holder : 2ms};
    });
    world.run_for(RecordNetwork::kTidyTime);
    const dht::Version version = take_version();
    ASSERT_TRUE(network.node(holders[0]).store().apply(record(RecordNetwork::kOurKey, version)));
    ASSERT_TRUE(network.remove(kOurs, id));

    // The publish goes on, as it would once the other holders had its listing.
    dht::Batch entry;
    dht::Batch listing;
    const PublisherKey key(RecordNetwork::kOurKey);
    add_listing(listing, key, NewRecord::of(image), version, {.label = {.name = "late"}});
    add_to_catalogue(entry, layout::Slot::of(key.id(), "late"), *listing.begin());
    const dht::WriteResult result =
        world.run(network.node(kOurs).dht().write(entry, {.deadline = network.in(10s, kOurs)}));
    ASSERT_EQ(result.status, dht::WriteResult::Status::saved);
  }
};

TEST_F(RemovalOfALateListing, TakesItOutOfTheCatalogue) {
  ASSERT_NO_FATAL_FAILURE(race(40ms));
  EXPECT_TRUE(network.list(kOurs).empty());
}

TEST_F(RemovalOfALateListing, DoesSoIfTheFirstHoldersAnswerIsLate) {
  ASSERT_NO_FATAL_FAILURE(race(2s));
  EXPECT_TRUE(network.list(kOurs).empty());
}

TEST_F(RemovalRaces, ARemovalThatReachedOneHolderLosesToALaterPublish) {
  ASSERT_TRUE(network.publish(kOurs, image));
  cut_off_first_holder();
  ASSERT_FALSE(network.remove(kOurs, id, {}, kBriefly));
  ASSERT_FALSE(network.stored_at(holders[0], id).has_live_listing());
  const dht::Version removal = network.stored_at(holders[0], id).listings.at(0).version;

  without_first_holder([&] { ASSERT_TRUE(network.publish(kOurs, image)); });
  EXPECT_GT(network.stored_at(holders[1], id).listings.at(0).version, removal);
  expect_live_everywhere(true);
  EXPECT_EQ(network.fewest_copies(id), 4);
}

TEST_F(RemovalRaces, APublishThatReachedOneHolderLosesToALaterRemoval) {
  cut_off_first_holder();
  ASSERT_FALSE(network.publish(kOurs, image, {}, kBriefly));
  ASSERT_TRUE(network.stored_at(holders[0], id).has_live_listing());

  without_first_holder([&] { ASSERT_TRUE(network.remove(kOurs, id)); });
  expect_live_everywhere(false);
  EXPECT_TRUE(network.search(image).empty());
}

TEST_F(RemovalRaces, ARemovalDeletesAPublishThatTheFirstHolderNeverSaw) {
  store_only_at(holders[2]);
  ASSERT_TRUE(network.remove(kOurs, id));
  world.run_for(10s);
  EXPECT_EQ(network.images_stored(), 0);
  EXPECT_EQ(network.node(holders[2]).store().count_of_kind(layout::kBodyKind), 0);
}

TEST_F(RemovalRaces, SoDoesARemovalByNameOrARepeatedOne) {
  ASSERT_TRUE(network.publish(kOurs, image));
  for (const std::optional<std::string>& name : {std::optional<std::string>(), {"late"}, {}}) {
    ASSERT_TRUE(network.remove(kOurs, id, name));
    world.run_for(10s);
    EXPECT_EQ(network.images_stored(), 0);
    store_only_at(holders[2]);
  }
}

TEST_F(RemovalRaces, TheNextFirstHolderDeletesAPublishThatItNeverSaw) {
  store_only_at(holders[3]);
  ASSERT_TRUE(network.remove(kOurs, id));
  network.crash(holders[0]);
  world.run_for(kBeforeHoldersCompare);
  EXPECT_EQ(network.images_stored(), 0);
}

TEST_F(RemovalRaces, TheTextOfSuchAPublishGoesThoughItsImageWasCleanedUpFirst) {
  store_only_at(holders[3]);
  ASSERT_TRUE(network.remove(kOurs, id));
  world.run_for(10s);
  ASSERT_TRUE(network.stored_at(holders[3], id).listings.at(0).has_text);
  network.crash(holders[0]);
  world.run_for(RecordNetwork::kTidyTime);
  EXPECT_FALSE(network.stored_at(holders[3], id).listings.at(0).has_text);
}

TEST_F(RemovalRaces, TheNextFirstHolderRepeatsADeletionThatMissedAHolder) {
  ASSERT_TRUE(network.publish(kOurs, image));
  ASSERT_TRUE(network.remove(kOurs, id));
  ASSERT_TRUE(world.run_until([&] { return !network.stored_at(holders[0], id).summary; }));
  cut(holders[0], holders[3]);
  ASSERT_TRUE(world.run_until([&] { return !network.stored_at(holders[1], id).summary; }));
  network.crash(holders[0]);
  world.run_for(kBeforeHoldersCompare);
  EXPECT_EQ(network.images_stored(), 0);
}

TEST_F(RemovalRaces, APublishWhoseEpochEndsTakesAVersionOfTheNext) {
  cut_off_first_holder();
  Task<Outcome<ImageId>> publishing = network.node(kOurs).publisher().publish(image, {}, network.in(20s, kOurs));
  const dht::Epoch first_epoch = *network.node(holders[0]).dht().leads(id.key);
  Timer crash(world.clock());
  crash.set(world.now() + kBriefly, [&] { network.crash(holders[0]); });
  ASSERT_TRUE(world.run(std::move(publishing)));
  EXPECT_GT(dht::epoch_of(network.stored_at(holders[1], id).listings.at(0).version), first_epoch);
}

TEST_F(RemovalRaces, ADelayedPublishDoesNotUndoAnAcknowledgedRemoval) {
  const dht::Version version = take_version();
  EXPECT_EQ(network.remove(kOurs, id)->removed, 0);

  ASSERT_EQ(deliver_record(RecordNetwork::kOurKey, version).status, dht::WriteResult::Status::saved);
  ASSERT_EQ(network.images_stored(), 4) << "it came before the fence";
  expect_live_everywhere(false);
  world.run_for(RecordNetwork::kTidyTime);
  EXPECT_EQ(network.images_stored(), 0);
  EXPECT_EQ(network.postings_stored(), 0);
}

TEST_F(RemovalRaces, APublishThatIsDelayedPastTheCleanUpOfItsRemovalIsRefused) {
  const dht::Version version = take_version();
  EXPECT_EQ(network.remove(kOurs, id)->removed, 0);
  world.run_for(RecordNetwork::kTidyTime);

  EXPECT_EQ(deliver_record(RecordNetwork::kOurKey, version).refusals.size(), 1);
  EXPECT_EQ(network.images_stored(), 0);
}

TEST_F(RemovalRaces, ADelayedPublishIsCleanedUpEvenIfItsRemovalWasSettledFirst) {
  const dht::Version version = take_version();
  // As a first holder of version 0.3.0 settles it: without a fence.
  const dht::Version removal = take_version();
  const PublisherKey key(RecordNetwork::kOurKey);
  dht::Batch settled;
  add_tombstone(settled, key, id, removal, "late");
  settled.add({id.key, layout::slot_name(layout::kDoneKind, id, layout::Slot::of(key.id(), "late")), removal, {}});
  for (const size_t holder : holders) {
    ASSERT_TRUE(network.node(holder).store().apply(settled));
  }
  world.run_for(RecordNetwork::kTidyTime);

  ASSERT_TRUE(deliver_record(RecordNetwork::kOurKey, version).refusals.empty());
  ASSERT_EQ(network.images_stored(), 4);
  world.run_for(RecordNetwork::kTidyTime);
  EXPECT_EQ(network.images_stored(), 0);
}

TEST_F(RemovalRaces, ATombstoneOutlastsCleanUpAndAnotherPublishersReturn) {
  ASSERT_TRUE(network.publish(kTheirs, image));
  const dht::Version version = take_version();
  ASSERT_TRUE(network.remove(kOurs, id));
  world.run_for(10min);
  ASSERT_TRUE(deliver_record(RecordNetwork::kOurKey, version).refusals.empty());
  EXPECT_EQ(network.read(id).listings.size(), 1);
}

TEST_F(RemovalRaces, RepeatingAPublishIsNotAcknowledgedPastASilentHolder) {
  ASSERT_TRUE(network.publish(kOurs, image));
  for (const size_t other : std::span(holders).first(3)) {
    cut(other, holders[3]);
  }
  EXPECT_EQ(network.publish(kOurs, image, {}, kBriefly).failure().kind, Failure::Kind::busy);
}

TEST_F(RemovalRaces, ARetryThatReadsAlreadyRemovedStillWritesToEveryHolder) {
  ASSERT_TRUE(network.publish(kOurs, image));
  cut_off_first_holder();
  ASSERT_FALSE(network.remove(kOurs, id, {}, kBriefly));
  // Asked itself, the first holder reads its own copy.
  EXPECT_FALSE(network.remove(holders[0], id, {}, kBriefly));
  ASSERT_TRUE(network.stored_at(holders[1], id).has_live_listing());

  world.fabric().heal();
  ASSERT_TRUE(network.remove(holders[0], id));
  expect_live_everywhere(false);
}

TEST_F(RemovalRaces, AListingBelowTheFenceIsRefused) {
  ASSERT_TRUE(network.publish(kOurs, image));
  const dht::Version version = take_version();
  ASSERT_TRUE(network.remove(kOurs, id));
  world.run_for(RecordNetwork::kTidyTime);

  const dht::WriteResult result = deliver_record(RecordNetwork::kTheirKey, version);
  ASSERT_EQ(result.refusals.size(), 1);
  EXPECT_EQ(Objection::parse(result.refusals[0].reason).kind, Objection::Kind::below_fence);
}

TEST_F(RemovalRaces, NoPostingIsDeletedBeforeEveryHolderHasSyncedTheFence) {
  ASSERT_TRUE(network.publish(kOurs, image));
  ASSERT_TRUE(network.remove(kOurs, id));
  const uint64_t postings = network.postings_stored();
  // Or the late holder would be suspended at once, and then be none.
  for (const size_t holder : holders) {
    network.node(holder).rpc().serve(dht::method::kPropose, [](const transport::Request& /*request*/) {});
  }
  world.host(holders[3]).disk().set_latency(2 * kBriefly, 2 * kBriefly);
  ASSERT_TRUE(world.run_until([&] { return network.stored_at(holders[0], id).fence != dht::Version::none; }));
  world.run_for(kBriefly);
  EXPECT_EQ(network.postings_stored(), postings);
  world.run_for(RecordNetwork::kTidyTime);
  EXPECT_EQ(network.postings_stored(), 0);
}

// Slow links stretch the publish over the whole clean-up, so that the starts below meet each of its steps.
TEST(RemovalRacesInTime, APublishAtAnyMomentOfAnothersCleanUpKeepsAllItsPostings) {
  RecordNetwork network;
  network.world.fabric().set_all_links({.delay = 100ms, .jitter = 50ms});
  size_t met_a_fence = 0;
  for (uint32_t round = 0; round < 50; ++round) {
    const vision::Features image = made_up_image(round);
    const ImageId id = *network.publish(kOurs, image);
    ASSERT_TRUE(network.remove(kOurs, id));
    network.world.run_for(round * 60ms);
    ASSERT_TRUE(network.publish(kTheirs, image));
    network.world.run_for(5s);
    met_a_fence += network.stored_at(network.holders_of(id)[0], id).fence != dht::Version::none ? 1 : 0;
    ASSERT_EQ(network.read(id, RecordQuery::Extra::body).listings.size(), 1) << round;
    ASSERT_EQ(network.fewest_copies(id), 4) << round;
  }
  EXPECT_GT(met_a_fence, 5);
  EXPECT_LT(met_a_fence, 50);
}

TEST_F(RemovalRaces, PostingsThatReturnAfterCleanUpStayDeleted) {
  ASSERT_TRUE(network.publish(kOurs, image));
  const dht::Version version = network.stored_at(holders[0], id).body_version;
  ASSERT_TRUE(network.remove(kOurs, id));
  world.run_for(RecordNetwork::kTidyTime);

  ASSERT_TRUE(world.run(network.node(kOurs).index().save(id.key, version, postings_of(NewRecord::of(image).body), {},
                                                         {.deadline = network.in(10s, kOurs)})));
  EXPECT_EQ(network.postings_stored(), 0);
}

TEST_F(RemovalRaces, ASearchDeletesDeadPostingsThatHaveNoTombstone) {
  ASSERT_TRUE(network.publish(kOurs, image));
  const dht::Version version = network.stored_at(holders[0], id).body_version;
  ASSERT_TRUE(network.remove(kOurs, id));
  world.run_for(RecordNetwork::kTidyTime);
  // Ordinals past the image's own have no tombstones, just as if those had expired.
  const vision::Features longer = made_up_image(2, 2 * image.descriptors.size());
  ASSERT_TRUE(world.run(network.node(kOurs).index().save(id.key, version, postings_of(NewRecord::of(longer).body), {},
                                                         {.deadline = network.in(10s, kOurs)})));
  const uint64_t returned = network.postings_stored();
  ASSERT_EQ(returned, 4 * image.descriptors.size());

  EXPECT_TRUE(network.search(longer).empty());
  world.run_for(5s);
  EXPECT_LT(network.postings_stored(), returned / 2);
}

}  // namespace
}  // namespace mosaic::search
