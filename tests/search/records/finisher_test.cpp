#include <ranges>

#include "dht/context.h"
#include "search/records/new_record.h"
#include "search/records/statement.h"
#include "tests/open_bug.h"
#include "tests/search/records/record_network.h"

namespace mosaic::search {
namespace {

constexpr size_t kOurs = RecordNetwork::kOurs;

class Tidying : public testing::Test {
 protected:
  // The coordinator dies once every holder has the record, before it hears so.
  void abandon_publish() {
    {
      TaskScope scope;
      scope.spawn([](Task<Outcome<ImageId>> publishing) -> Task<> {
        co_await publishing;
      }(network.node(kOurs).publisher().publish(image, {.name = "a"}, network.in(10s, kOurs))));
      ASSERT_TRUE(world.run_until([&] {
        return std::ranges::all_of(holders,
                                   [&](size_t holder) { return network.stored_at(holder, id).has_live_listing(); });
      }));
    }
    network.crash(kOurs);
    network.start(kOurs);
    world.run_for(1s);
    ASSERT_EQ(network.postings_stored(), 0);
  }

  // Bytes of the values under the record's key, at all its holders.
  size_t bytes_stored(std::string_view kinds) {
    size_t bytes = 0;
    for (const size_t holder : network.holders_of(id)) {
      network.node(holder).store().scan(id.key, "", id.key, [&](const dht::Entry& entry) {
        bytes += kinds.find(entry.name[0]) == std::string_view::npos ? 0 : entry.value.size();
        return true;
      });
    }
    return bytes;
  }

  uint64_t disk_bytes_written() {
    uint64_t bytes = 0;
    for (size_t peer = 0; peer < RecordNetwork::kHolders; ++peer) {
      bytes += network.node(peer).store().totals().bytes_written;
    }
    return bytes;
  }

  RecordNetwork network;
  simulated::World& world = network.world;
  const vision::Features image = with_keypoints(made_up_image(1, 100));
  const ImageId id = id_of(image);
  const std::vector<size_t> holders = network.holders_of(id);
};

TEST_F(Tidying, FinishesAPublishWhoseCoordinatorDied) {
  abandon_publish();
  world.run_for(RecordNetwork::kTidyTime);
  EXPECT_EQ(network.fewest_copies(id), 4);
  EXPECT_EQ(network.list(kOurs).size(), 1);
  const size_t word_holder = network.holders_of({.key = index::kFirstWord}).front();
  EXPECT_EQ(network.node(word_holder).store().find_posting(index::kFirstWord, {id.key, 0})->version,
            network.stored_at(holders[0], id).body_version)
      << "finishing takes no version of its own";
}

TEST_F(Tidying, TheNextFirstHolderFinishesIt) {
  abandon_publish();
  network.crash(holders[0]);
  world.run_for(2 * RecordNetwork::kTidyTime);
  EXPECT_EQ(network.fewest_copies(id), 4);
  EXPECT_EQ(network.list(kOurs).size(), 1);
}

// No posting can be saved, since all holders of the only word are down.
class TidyingWithoutAWord : public testing::Test {
 protected:
  TidyingWithoutAWord() {
    for (const size_t holder : of_word) {
      network.crash(holder);
    }
  }

  // The next image whose record has the same first holder as the others.
  vision::Features next_image() {
    while (network.holders_of(id_of(made_up_image(++images, 100))).front() != finisher) {
    }
    return made_up_image(images, 100);
  }

  bool is_recorded(const vision::Features& image) {
    return network.stored_at(finisher, id_of(image)).has_live_listing();
  }

  void restore_word() {
    for (const size_t holder : of_word) {
      network.start(holder);
    }
    EXPECT_TRUE(world.run_until([&] { return network.node(finisher).records_to_tidy() == 0; }, 60s));
  }

  RecordNetwork network{1, 120};
  simulated::World& world = network.world;
  const std::vector<size_t> of_word = network.holders_of({.key = index::kFirstWord});
  const size_t finisher = network.holders_of(id_of(made_up_image(1, 100))).front();
  uint32_t images = 0;
};

TEST_F(TidyingWithoutAWord, SavesTheRecordOnlyOnceMoreAndSendsSilentHoldersLittle) {
  const vision::Features image = next_image();
  ASSERT_FALSE(network.publish(kOurs, image));
  ASSERT_TRUE(is_recorded(image));
  world.run_for(120s);

  Node& follower = network.node(network.holders_of(id_of(image)).back());
  const auto forwards = [&] {
    return follower.rpc().counters().received[static_cast<size_t>(transport::Priority::write)].bytes;
  };
  const uint64_t before = forwards();
  size_t datagrams = 0;
  std::vector<Time> large;
  world.fabric().set_filter([&](Address from, Address to, std::string_view datagram) {
    if (from == world.host(finisher).address() && to == world.host(of_word.front()).address()) {
      ++datagrams;
      if (datagram.size() > 500) {
        large.push_back(world.now());
      }
    }
    return true;
  });
  world.run_for(200s);
  world.fabric().set_filter(nullptr);
  EXPECT_LT(forwards() - before, 100 * sizeof(vision::Code));
  EXPECT_LT(datagrams, 2 * 200);
  EXPECT_NE(std::ranges::adjacent_find(large, [](Time one, Time next) { return next - one > 8s; }), large.end());

  restore_word();
  EXPECT_EQ(network.fewest_copies(id_of(image)), 4);
}

TEST_F(TidyingWithoutAWord, AReplacementWhoseImageIsRemovedWhileItWaitsEndsNoOther) {
  restore_word();
  for (const std::optional<std::string>& name : {std::optional<std::string>(), std::optional<std::string>("a")}) {
    const vision::Features old = next_image();
    ASSERT_TRUE(network.publish(kOurs, old, {.name = "a"}, 60s));
    for (const size_t holder : of_word) {
      network.crash(holder);
    }
    const vision::Features rescan = next_image();
    ASSERT_FALSE(network.replace(kOurs, rescan, {.name = "a"}));
    world.run_for(RecordNetwork::kTidyTime);
    ASSERT_EQ(network.remove(kOurs, id_of(rescan), name)->removed, 1);
    restore_word();
    world.run_for(RecordNetwork::kTidyTime);
    EXPECT_TRUE(network.read(id_of(old)).live());
    ASSERT_EQ(network.list(kOurs).size(), 1);
    EXPECT_EQ(network.list(kOurs).front().id, id_of(old));
    ASSERT_TRUE(network.remove(kOurs, id_of(old)));
    world.run_for(RecordNetwork::kTidyTime);
  }
}

TEST_F(TidyingWithoutAWord, AHolderThatComesAndGoesSendsTheRecordOnlyOnce) {
  const vision::Features image = next_image();
  ASSERT_FALSE(network.publish(kOurs, image));
  size_t arrivals = 0;
  network.node(finisher).dht().add_write_guard([&](const dht::Entry& entry) {
    arrivals += entry.name.starts_with(layout::kBodyKind) ? 1 : 0;
    return std::optional<std::string>();
  });
  simulated::HostClock& clock = world.host(network.holders_of(id_of(image)).back()).clock();
  for (int absence = 0; absence < 2; ++absence) {
    clock.pause();
    world.run_for(6s);
    clock.resume();
    world.run_for(2 * RecordNetwork::kTidyTime);
  }
  EXPECT_EQ(arrivals, 1);
}

TEST_F(TidyingWithoutAWord, RefusesNewPublishesWhileSeveralAreStuck) {
  for (int publish = 0; publish < 4; ++publish) {
    const vision::Features image = next_image();
    ASSERT_FALSE(network.publish(kOurs, image));
    ASSERT_TRUE(is_recorded(image));
  }
  world.run_for(RecordNetwork::kTidyTime);
  const vision::Features image = next_image();
  const Time began = world.now();
  const Outcome<ImageId> refused = network.publish(kOurs, image);
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.failure().kind, Failure::Kind::busy);
  EXPECT_LT(world.now() - began, 1s);
  EXPECT_FALSE(is_recorded(image));

  restore_word();
  EXPECT_TRUE(network.publish(kOurs, image));
}

TEST_F(TidyingWithoutAWord, StuckRemovalsRefusePublishesOnlyOnceTheyLast) {
  restore_word();
  world.run_for(RecordNetwork::kTidyTime);
  std::vector<ImageId> ids;
  while (ids.size() < 4) {
    ids.push_back(id_of(next_image()));
    ASSERT_TRUE(network.publish(kOurs, made_up_image(images, 100)));
  }
  world.run_for(RecordNetwork::kTidyTime);
  for (const size_t holder : network.holders_of({.key = index::kFirstWord})) {
    network.crash(holder);
  }
  for (const ImageId id : ids) {
    ASSERT_TRUE(network.remove(kOurs, id));
  }
  const auto takes_a_record = [&] {
    const vision::Features image = next_image();
    EXPECT_FALSE(network.publish(kOurs, image));
    return is_recorded(image);
  };
  world.run_for(20s);
  EXPECT_TRUE(takes_a_record());
  world.run_for(30s);
  EXPECT_FALSE(takes_a_record());
}

// The first holder of every image gets a longer path. The images are then removed, and perhaps published again at once.
void expect_publishes_to_pass(Duration delay, const std::optional<std::string>& new_name,
                              bool may_be_suspended = true) {
  SCOPED_TRACE(testing::Message() << delay << " " << new_name.value_or(""));
  RecordNetwork network;
  simulated::World& world = network.world;
  const size_t far = network.holders_of(id_of(made_up_image(0, 10))).front();
  uint32_t number = 0;
  const auto next_image = [&] {
    while (network.holders_of(id_of(made_up_image(++number, 10))).front() != far) {
    }
    return made_up_image(number, 10);
  };
  std::vector<vision::Features> images(20);
  for (vision::Features& image : images) {
    image = next_image();
    ASSERT_TRUE(network.publish(kOurs, image, {.name = "a"}));
  }
  // They are picked now, since a holder that is suspended is first holder of nothing.
  std::vector<vision::Features> later(120);
  std::ranges::generate(later, next_image);
  world.run_for(RecordNetwork::kTidyTime);
  for (const vision::Features& image : std::span(later).first(may_be_suspended ? 0 : later.size())) {
    for (const size_t holder : network.holders_of(id_of(image))) {
      network.node(holder).rpc().serve(dht::method::kPropose, [](const transport::Request& /*request*/) {});
    }
  }
  world.fabric().set_links([delay, end = world.host(far).address()](Address from, Address to) {
    return from == end || to == end ? simulated::Link{.delay = delay} : simulated::Link{};
  });
  world.run_for(2s);
  Publisher& publisher = network.node(kOurs).publisher();
  ASSERT_TRUE(world.run(publisher.remove_named("a", network.in(10s, kOurs))));
  if (new_name) {
    std::vector<Task<Outcome<ImageId>>> publishes;
    publishes.reserve(images.size());
    for (const vision::Features& image : images) {
      publishes.push_back(publisher.publish(image, {.name = *new_name}, network.in(10s, kOurs)));
    }
    ASSERT_EQ(std::ranges::count_if(world.run(when_all(world.clock(), std::move(publishes))), std::logical_not()), 0);
  }
  auto image = later.begin();
  for (const Time end = world.now() + 60s; world.now() < end && image != later.end(); world.run_for(500ms)) {
    const Outcome<ImageId> outcome = network.publish(kOurs, *image++);
    ASSERT_TRUE(outcome) << outcome.failure().message;
  }
  EXPECT_TRUE(may_be_suspended || network.holders_of(id_of(later.front())).front() == far);
}

TEST(TidyingOverALongerPath, OfRemovalsRefusesNoPublish) {
  expect_publishes_to_pass(100ms, std::nullopt);
  expect_publishes_to_pass(200ms, std::nullopt);
  expect_publishes_to_pass(200ms, std::nullopt, false);
}

TEST(TidyingOverALongerPath, OfImagesThatReturnAtOnceRefusesNoPublish) {
  expect_publishes_to_pass(100ms, "a");
  expect_publishes_to_pass(100ms, "b");
}

// The only word is well, and what is lost is the range of one shard of our catalogue.
class TidyingBesideALostRange : public testing::Test {
 protected:
  void SetUp() override {
    const auto catalogue_holders = [&](ImageId id) {
      const auto slot = layout::Slot::of(network.node(kOurs).publisher().id(), "");
      return network.holders_of({.key = layout::catalogue_key(id, slot)});
    };
    const auto are_apart = [](const std::vector<size_t>& some, const std::vector<size_t>& others) {
      return std::ranges::find_first_of(some, others) == some.end();
    };
    uint32_t number = 0;
    const auto next_image = [&](const auto& fits) {
      while (!fits(id_of(made_up_image(++number, 4)))) {
      }
      return made_up_image(number, 4);
    };
    const ImageId first = id_of(next_image([&](ImageId id) {
      return are_apart(catalogue_holders(id), network.holders_of(id)) &&
             are_apart(catalogue_holders(id), network.holders_of({.key = index::kFirstWord}));
    }));
    const std::vector<size_t> lost = catalogue_holders(first);
    of_record = network.holders_of(first);
    for (vision::Features& image : needing_it) {
      image =
          next_image([&](ImageId id) { return network.holders_of(id) == of_record && catalogue_holders(id) == lost; });
    }
    unrelated = next_image(
        [&](ImageId id) { return network.holders_of(id) == of_record && are_apart(catalogue_holders(id), lost); });

    for (const size_t holder : lost) {
      network.crash(holder);
    }
    for (const vision::Features& image : std::span(needing_it).first(4)) {
      ASSERT_FALSE(network.publish(kOurs, image, {}, 1s));
    }
  }

  RecordNetwork network{1, 40};
  std::vector<size_t> of_record;
  std::vector<vision::Features> needing_it{5};
  vision::Features unrelated;
};

TEST_F(TidyingBesideALostRange, RefusesOnlyThePublishesThatNeedIt) {
  network.world.run_for(2 * RecordNetwork::kTidyTime);
  EXPECT_FALSE(network.publish(kOurs, needing_it.back()));
  EXPECT_FALSE(network.stored_at(of_record.front(), id_of(needing_it.back())).has_live_listing());
  EXPECT_TRUE(network.publish(kOurs, unrelated));
}

TEST_F(TidyingBesideALostRange, RefusesNoOtherPublishAtFirstEither) {
  network.world.run_for(RecordNetwork::kTidyTime);
  expect_open_bug("K17-lost-range-stops-unrelated-publishes", static_cast<bool>(network.publish(kOurs, unrelated)));
}

// A first holder that retires starts no comparison between the holders.
class TidyingAfterARetirement : public Tidying {
 protected:
  // The first holder's next write reaches only the last holder.
  void cut_off_successors() {
    for (const size_t holder : {holders[1], holders[2]}) {
      world.fabric().block(world.host(holders[0]).address(), world.host(holder).address());
    }
  }

  void retire(size_t peer) {
    world.fabric().heal();
    ASSERT_EQ(world.run(network.node(peer).dht().leave(network.in(10s, peer))), std::nullopt);
    network.crash(peer);
    world.run_for(1s);
  }

  size_t holders_with_listing() {
    return std::ranges::count_if(network.holders_of(id),
                                 [&](size_t holder) { return network.stored_at(holder, id).has_live_listing(); });
  }
};

TEST_F(TidyingAfterARetirement, FinishesAPublishThatTheNewFirstHolderLacks) {
  cut_off_successors();
  ASSERT_FALSE(network.publish(kOurs, image, {}, 100ms));
  retire(holders[0]);
  ASSERT_FALSE(network.stored_at(network.holders_of(id).front(), id).has_live_listing());
  ASSERT_GT(holders_with_listing(), 0);

  world.run_for(2 * RecordNetwork::kTidyTime);
  EXPECT_EQ(holders_with_listing(), 4);
  EXPECT_EQ(network.fewest_copies(id), 4);
  EXPECT_EQ(network.list(kOurs).size(), 1);
}

TEST_F(TidyingAfterARetirement, FinishesARemovalThatTheNewFirstHolderLacks) {
  ASSERT_TRUE(network.publish(kOurs, image));
  world.run_for(5s);
  cut_off_successors();
  ASSERT_FALSE(network.remove(kOurs, id, {}, 100ms));
  retire(holders[0]);
  ASSERT_TRUE(network.stored_at(network.holders_of(id).front(), id).has_live_listing());
  ASSERT_LT(holders_with_listing(), 4);

  world.run_for(2 * RecordNetwork::kTidyTime);
  EXPECT_EQ(network.images_stored(), 0);
  EXPECT_EQ(network.postings_stored(), 0);
}

TEST_F(TidyingAfterARetirement, FinishesARemovalWhoseFenceWasHalfPassedOnToo) {
  for (const bool tombstone_arrives : {true, false}) {
    SCOPED_TRACE(tombstone_arrives);
    ASSERT_TRUE(network.publish(kOurs, image));
    world.run_for(5s);
    const std::vector<size_t> now = network.holders_of(id);
    dht::Dht& first = network.node(now[0]).dht();
    dht::Batch passed_on;
    if (tombstone_arrives) {
      add_tombstone(passed_on, PublisherKey(RecordNetwork::kOurKey), id, first.next_version(id.key), std::nullopt);
    }
    passed_on.add({id.key, layout::part_name(layout::kFenceKind, id), first.next_version(id.key), {}});
    ASSERT_TRUE(network.node(now[3]).store().apply(passed_on));
    retire(now[0]);
    ASSERT_TRUE(network.stored_at(network.holders_of(id).front(), id).has_live_listing());

    world.run_for(2 * RecordNetwork::kTidyTime);
    EXPECT_EQ(network.images_stored(), 0);
    EXPECT_EQ(network.postings_stored(), 0);
  }
}

TEST_F(Tidying, FinishesAPublishOfWhoseRetryAFullDiskKeptOnlyTheSummary) {
  abandon_publish();
  dht::Batch retry;
  NewRecord::of(made_up_image(1, 100)).add_to(retry, network.node(holders[0]).dht().next_version(id.key));
  dht::Batch kept;
  kept.add(*retry.begin());
  ASSERT_TRUE(network.node(holders[0]).store().apply(kept));
  world.run_for(RecordNetwork::kTidyTime);
  EXPECT_EQ(network.fewest_copies(id), 4);
  EXPECT_EQ(network.list(kOurs).size(), 1);
}

TEST_F(Tidying, SettlesMoreEndedListingsThanOneMessageHasRoomForAfterARestart) {
  ASSERT_TRUE(network.publish(kOurs, image));
  const PublisherKey key(RecordNetwork::kOurKey);
  const dht::Version version = network.node(holders[0]).dht().next_version(id.key);
  dht::Batch tombstones;
  for (int name = 0; name < 7000; ++name) {
    add_tombstone(tombstones, key, id, version, std::to_string(name));
  }
  for (const size_t holder : holders) {
    ASSERT_TRUE(network.node(holder).store().apply(tombstones));
    ASSERT_TRUE(world.run(network.node(holder).store().sync()));
  }
  network.crash(holders[0]);
  network.start(holders[0]);
  world.run_for(2 * RecordNetwork::kTidyTime);
  for (const size_t holder : network.holders_of(id)) {
    EXPECT_TRUE(is_settled(network.node(holder).store(), id));
  }
  EXPECT_TRUE(network.read(id).live());
}

TEST_F(Tidying, KeepsUpWithABulkRemoval) {
  world.fabric().set_all_links({.delay = 20ms});
  for (uint32_t first = 0; first < 3000; first += 50) {
    std::vector<Task<Outcome<ImageId>>> publishes;
    for (uint32_t number = first; number < first + 50; ++number) {
      publishes.push_back(
          network.node(kOurs).publisher().publish(made_up_image(number, 1), {.name = "a"}, network.in(10s, kOurs)));
    }
    world.run(when_all(world.clock(), std::move(publishes)));
  }
  world.run_for(RecordNetwork::kTidyTime);
  ASSERT_EQ(world.run(network.node(kOurs).publisher().remove_named("a", network.in(10s, kOurs)))->removed, 3000);
  world.run_for(20s);
  EXPECT_EQ(network.images_stored(), 0);
}

// Its descriptors are the same too, so that every posting has the same name and word.
class SharedKey : public Tidying {
 protected:
  void store_other_image() {
    NewRecord record = NewRecord::of(image);
    record.id = other;
    dht::Dht& first = network.node(holders[0]).dht();
    const dht::Version version = first.next_version(id.key);
    record.filing = read_filing(network.node(holders[0]).store(), id).value_or(index::Filing());
    dht::Batch batch;
    record.add_to(batch, version);
    add_listing(batch, PublisherKey(RecordNetwork::kOurKey), record, version, {});
    ASSERT_TRUE(world.run(first.write_as_first_holder(batch)));
  }

  const ImageId other{id.key, id.tail + 1};
};

TEST_F(SharedKey, ASecondImageIsRefusedUntilTheFirstIsCleanedUp) {
  store_other_image();
  const Outcome<ImageId> refused = network.publish(kOurs, image);
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.failure().kind, Failure::Kind::bad_request);
  ASSERT_TRUE(network.remove(kOurs, other));
  EXPECT_EQ(network.publish(kOurs, image).failure().kind, Failure::Kind::busy);
  world.run_for(RecordNetwork::kTidyTime);
  ASSERT_TRUE(network.publish(kOurs, image));
  ASSERT_TRUE(network.remove(kOurs, other));
  world.run_for(RecordNetwork::kTidyTime);
  EXPECT_EQ(network.fewest_copies(id), 4);
}

TEST_F(SharedKey, OfTwoThatAreStoredAlreadyOneKeepsItsPostingsWhenTheOtherIsRemoved) {
  ASSERT_TRUE(network.publish(kOurs, image));
  store_other_image();
  ASSERT_TRUE(network.publish(kOurs, image, {.title = "it can still be changed"}));
  ASSERT_TRUE(network.remove(kOurs, other));
  world.run_for(RecordNetwork::kTidyTime);
  EXPECT_EQ(network.fewest_copies(id), 4);
  ASSERT_TRUE(network.remove(kOurs, id));
  world.run_for(RecordNetwork::kTidyTime);
  EXPECT_EQ(network.postings_stored(), 0);
}

TEST_F(Tidying, DoesNotFinishAPublishThatWasRemoved) {
  abandon_publish();
  ASSERT_TRUE(network.remove(0, id));
  world.run_for(RecordNetwork::kTidyTime);
  EXPECT_EQ(network.postings_stored(), 0);
  EXPECT_TRUE(network.list(kOurs).empty());
}

TEST_F(Tidying, LeavesAFinishedPublishAlone) {
  ASSERT_TRUE(network.publish(kOurs, image));
  world.run_for(5s);
  const uint64_t written = disk_bytes_written();
  world.run_for(RecordNetwork::kTidyTime);
  EXPECT_EQ(disk_bytes_written(), written);
  EXPECT_EQ(network.node(holders[0]).records_to_tidy(), 0);
}

TEST_F(Tidying, ASweepQueuesNoRecordThatNeedsNothing) {
  ASSERT_TRUE(network.publish(kOurs, image));
  for (int removal = 0; removal < 2; ++removal) {
    ASSERT_TRUE(network.remove(kOurs, id));
    world.run_for(RecordNetwork::kTidyTime);
  }
  ASSERT_FALSE(is_settled(network.node(holders[1]).store(), id)) << "its versions alone look unfinished";
  network.crash(holders[0]);
  const auto has_backlog = [&](size_t holder) { return network.node(holder).records_to_tidy() > 0; };
  EXPECT_FALSE(world.run_until([&] { return std::ranges::any_of(holders | std::views::drop(1), has_backlog); },
                               RecordNetwork::kTidyTime));
}

TEST_F(Tidying, DeletesPostingsBodyThumbnailAndText) {
  ASSERT_TRUE(network.publish(kOurs, image, {.title = std::string(1000, 't')}));
  ASSERT_GT(bytes_stored("l"), 4 * 1000);
  ASSERT_GT(bytes_stored("bsv"), 4 * layout::encode_body(NewRecord::of(image).body).size());
  ASSERT_TRUE(network.remove(kOurs, id));
  world.run_for(RecordNetwork::kTidyTime);

  EXPECT_EQ(network.postings_stored(), 0);
  EXPECT_EQ(bytes_stored("bsv"), 0);
  const StoredListing ended = network.stored_at(holders[0], id).listings.at(0);
  const std::string tombstone = network.node(holders[0]).store().get(id.key, ended.entry_name(id))->value;
  EXPECT_TRUE(parse_statement(tombstone)->removed());
  EXPECT_LE(tombstone.size(), 128);
  EXPECT_EQ(tombstone.find("tttttttt"), std::string::npos);
  EXPECT_EQ(bytes_stored("l"), 4 * tombstone.size()) << "only the signed tombstone is left";
  ASSERT_TRUE(network.publish(kOurs, image));
  EXPECT_EQ(network.fewest_copies(id), 4);
}

TEST_F(Tidying, TheNextFirstHolderCleansUpAfterACrashBeforeTheFence) {
  ASSERT_TRUE(network.publish(kOurs, image));
  ASSERT_TRUE(network.remove(kOurs, id));
  network.crash(holders[0]);
  world.run_for(RecordNetwork::kTidyTime);
  EXPECT_EQ(network.postings_stored(), 0);
  EXPECT_EQ(network.images_stored(), 0);
}

TEST_F(Tidying, TheNextFirstHolderCleansUpAfterACrashBehindTheFence) {
  ASSERT_TRUE(network.publish(kOurs, image));
  ASSERT_TRUE(network.remove(kOurs, id));
  ASSERT_TRUE(world.run_until([&] { return network.stored_at(holders[1], id).fence != dht::Version::none; }));
  network.crash(holders[0]);
  ASSERT_GT(network.postings_stored(), 0);
  world.run_for(RecordNetwork::kTidyTime);
  EXPECT_EQ(network.postings_stored(), 0);
  EXPECT_EQ(network.images_stored(), 0);
}

}  // namespace
}  // namespace mosaic::search
