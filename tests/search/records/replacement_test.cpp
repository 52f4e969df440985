// Of a name's replacements exactly one remains, however they race and whichever fails.
#include "search/records/guard.h"
#include "search/records/statement.h"
#include "tests/search/records/record_network.h"

namespace mosaic::search {
namespace {

constexpr size_t kOurs = RecordNetwork::kOurs;
constexpr Duration kDelay = 10ms;

class Replacements : public testing::Test {
 protected:
  Replacements() { world.fabric().set_all_links({.delay = kDelay, .jitter = kDelay}); }

  void slow_down(size_t peer) {
    world.fabric().set_links([far = world.host(peer).address()](Address from, Address /*to*/) {
      return simulated::Link{.delay = from == far ? 10 * kDelay : kDelay, .jitter = kDelay};
    });
  }

  Task<bool> replace(size_t peer, uint32_t image, std::string name, Duration wait = {}, Duration limit = 10s) {
    co_await Sleep(world.clock(), wait);
    const Outcome<Published> published =
        co_await network.node(peer).publisher().replace(made_up_image(image), {.name = name}, network.in(limit, peer));
    co_return static_cast<bool>(published);
  }

  // One from far away, and a rival with bare descriptors that begins later.
  void race_with_bare(vision::Features far, uint32_t bare, const std::string& name, Duration wait) {
    slow_down(kOurs);
    const auto save = [](Task<Outcome<Published>> replacing) -> Task<bool> {
      co_return static_cast<bool>(co_await replacing);
    };
    std::vector<Task<bool>> racers;
    racers.push_back(
        save(network.node(kOurs).publisher().replace(std::move(far), {.name = name}, network.in(10s, kOurs))));
    racers.push_back(replace(1, bare, name, wait));
    EXPECT_EQ(race(std::move(racers)), std::vector(2, true)) << name;
  }

  Task<bool> remove_named(std::string name, Duration wait) {
    co_await Sleep(world.clock(), wait);
    co_return static_cast<bool>(co_await network.node(kOurs).publisher().remove_named(name, network.in(10s, kOurs)));
  }

  Task<bool> take_turns(uint32_t first, uint32_t images, std::string name, const bool* is_over, Duration wait = {}) {
    if (wait > 0s) {
      co_await Sleep(world.clock(), wait);
    }
    bool succeeded = true;
    for (uint32_t turn = 1; !*is_over; ++turn) {
      succeeded &= co_await replace(1, first + (turn % images), name);
    }
    co_return succeeded;
  }

  Task<bool> remove_and_tell(std::string name, Duration wait, bool* is_over) {
    const bool succeeded = co_await remove_named(name, wait);
    *is_over = true;
    co_return succeeded;
  }

  std::vector<bool> race(std::vector<Task<bool>> racers) {
    return world.run(when_all(world.clock(), std::move(racers)));
  }

  // Of the images numbered from `first`.
  std::vector<ImageId> live_among(uint32_t first, uint32_t count) {
    std::vector<ImageId> live;
    for (uint32_t image = first; image < first + count; ++image) {
      if (const ImageId id = id_of(made_up_image(image)); network.read(id).live()) {
        live.push_back(id);
      }
    }
    return live;
  }

  RecordNetwork network;
  simulated::World& world = network.world;
};

TEST_F(Replacements, OfTwoThatOverlapByAnyAmountOneRemains) {
  for (uint32_t step = 0; step < 40; ++step) {
    std::vector<Task<bool>> racers;
    racers.push_back(replace(0, 2 * step, std::to_string(step)));
    racers.push_back(replace(1, (2 * step) + 1, std::to_string(step), step * kDelay));
    EXPECT_EQ(race(std::move(racers)), std::vector(2, true)) << step;
    EXPECT_EQ(live_among(2 * step, 2).size(), 1) << step;
  }
  world.run_for(RecordNetwork::kTidyTime);
  EXPECT_EQ(live_among(0, 80).size(), 40);
  EXPECT_EQ(network.list(kOurs).size(), 40);
}

TEST_F(Replacements, ALoserWhoseIntentCameLateCountsAsReplaced) {
  slow_down(kOurs);
  for (uint32_t step = 0; step < 30; ++step) {
    const std::string name = std::to_string(step);
    std::vector<Task<bool>> racers;
    racers.push_back(replace(kOurs, 2 * step, name));
    racers.push_back(replace(1, (2 * step) + 1, name, 2 * step * kDelay));
    ASSERT_EQ(race(std::move(racers)), std::vector(2, true));
    const std::vector<ImageId> live = live_among(2 * step, 2);
    ASSERT_EQ(live.size(), 1);
    const vision::Features loser = made_up_image((2 * step) + (live[0] == id_of(made_up_image(2 * step)) ? 1 : 0));
    EXPECT_FALSE(network.publish(1, loser, {.name = name, .unless_removed = true})) << step;
    EXPECT_TRUE(network.publish(1, loser, {.name = name})) << step;
  }
  world.run_for(RecordNetwork::kTidyTime);
  EXPECT_EQ(network.list(kOurs).size(), 60);
}

TEST_F(Replacements, OfManyThatAlsoShareImagesOneRemains) {
  for (int round = 0; round < 15; ++round) {
    std::vector<Task<bool>> racers;
    for (uint32_t peer = 0; peer < 6; ++peer) {
      racers.push_back(replace(peer, peer % 3, "a", world.random().between({}, 30 * kDelay)));
    }
    EXPECT_EQ(race(std::move(racers)), std::vector(6, true)) << round;
    const std::vector<ImageId> live = live_among(0, 3);
    ASSERT_EQ(live.size(), 1) << round;
    ASSERT_EQ(network.list(kOurs).size(), 1);
    EXPECT_EQ(network.list(kOurs)[0].id, live[0]);
  }
}

TEST_F(Replacements, OfDozensAllSucceedAndNoTextIsLost) {
  ASSERT_TRUE(network.publish(0, made_up_image(64), {.name = "a", .title = "Old", .url = "old", .rights = "CC0"}));
  std::vector<Task<Outcome<Published>>> racers;
  for (uint32_t image = 0; image < 64; ++image) {
    ListingEdit edit{.name = "a", .title = std::to_string(image)};
    if (image == 5) {
      edit.rights = "Reserved";
    } else if (image == 9) {
      edit.withdraws_thumbnail = true;
    }
    const size_t peer = image % 5;
    racers.push_back(network.node(peer).publisher().replace(made_up_image(image), edit, network.in(10s, peer)));
  }
  EXPECT_EQ(std::ranges::count_if(world.run(when_all(world.clock(), std::move(racers))), std::logical_not()), 0);
  const std::vector<ImageId> live = live_among(0, 65);
  ASSERT_EQ(live.size(), 1);
  const Label label = network.read(live[0]).listings.at(0).label;
  EXPECT_EQ(id_of(made_up_image(std::stoi(label.title))), live[0]);
  EXPECT_EQ(label.url, "old");
  EXPECT_EQ(label.rights, "Reserved");
  EXPECT_TRUE(label.thumbnail_withdrawn);
  EXPECT_EQ(network.fewest_copies(live[0]), 4);
  world.run_for(RecordNetwork::kTidyTime);
  EXPECT_EQ(live_among(0, 65), live);
}

TEST_F(Replacements, OneThatIsRepeatedKeepsTheTextOfARivalThatHasTakenOverFromItsFirstTry) {
  const Address far = world.host(kOurs).address();
  const Address middle = world.host(1).address();
  world.fabric().set_links([=](Address from, Address /*to*/) {
    return simulated::Link{.delay = from == far ? 40 * kDelay : from == middle ? 4 * kDelay : 1ms};
  });
  for (uint32_t step = 0; step < 8; ++step) {
    const std::string name = std::to_string(step);
    ASSERT_TRUE(network.publish(0, made_up_image(3 * step), {.name = name, .rights = "CC0"}));
    const auto begin = [&](size_t peer, uint32_t image, ListingEdit edit, std::optional<Outcome<Published>>* result) {
      return RecordNetwork::keep_result(
          network.node(peer).publisher().replace(made_up_image(image), std::move(edit), network.in(20s, peer)), result);
    };
    const auto await_listing = [&](uint32_t image) {
      const ImageId id = id_of(made_up_image(image));
      const size_t holder = network.holders_of(id).front();
      return world.run_until([&] { return !network.stored_at(holder, id).listings.empty(); });
    };
    std::optional<Outcome<Published>> first;
    std::optional<Outcome<Published>> rival;
    TaskScope racers;
    racers.spawn(begin(kOurs, (3 * step) + 1, {.name = name}, &first));
    ASSERT_TRUE(await_listing((3 * step) + 1));
    racers.spawn(begin(1, (3 * step) + 2, {.name = name, .rights = "Reserved"}, &rival));
    ASSERT_TRUE(await_listing((3 * step) + 2));
    ASSERT_TRUE(network.replace(2, made_up_image((3 * step) + 1), {.name = name}));
    ASSERT_TRUE(world.run_until([&] { return racers.size() == 0; }));
    ASSERT_TRUE(*rival);
  }
  const std::vector<CatalogueItem> listed = network.list(0);
  EXPECT_EQ(listed.size(), 8);
  for (const CatalogueItem& item : listed) {
    EXPECT_EQ(item.label.rights, "Reserved");
  }
}

TEST_F(Replacements, AThumbnailOrSizeIsSavedBesideARivalThatOnlyKeepsTheOldOne) {
  for (uint32_t step = 0; step < 20; ++step) {
    const std::string name = std::to_string(step);
    const vision::Features old = with_keypoints(made_up_image(step));
    ASSERT_TRUE(network.publish(0, old, {.name = name}));
    const bool brings_size = step % 2 == 0;
    vision::Features corrected = brings_size ? old : made_up_image(step);
    corrected.width = brings_size ? 800 : 0;
    corrected.thumbnail = brings_size ? "" : "new";
    race_with_bare(corrected, step, name, 2 * step * kDelay);
    const Record record = network.read(id_of(old), RecordQuery::Extra::thumbnail);
    EXPECT_EQ(record.width, brings_size ? 800 : old.width) << step;
    EXPECT_EQ(record.thumbnail, brings_size ? old.thumbnail : "new") << step;
  }
}

TEST_F(Replacements, ALoserCorrectsTheSizeOfAnImageThatHasAnotherName) {
  for (uint32_t step = 0; step < 20; ++step) {
    vision::Features image = with_keypoints(made_up_image(2 * step));
    ASSERT_TRUE(network.publish(0, image, {.name = "other"}));
    image.width = 800;
    race_with_bare(image, (2 * step) + 1, std::to_string(step), 2 * step * kDelay);
    EXPECT_EQ(network.read(id_of(image)).width, 800) << step;
  }
}

TEST_F(Replacements, OfSeveralOfOneImageAllSucceedWhateverTheyBring) {
  ASSERT_TRUE(network.publish(0, with_keypoints(made_up_image(1)), {.name = "a"}));
  std::vector<Task<Outcome<Published>>> racers;
  for (uint32_t racer = 0; racer < 6; ++racer) {
    vision::Features image = racer % 2 == 0 ? made_up_image(1) : with_keypoints(made_up_image(1));
    image.width *= 1 + racer;
    image.thumbnail = racer % 3 == 0 ? "new " + std::to_string(racer) : "";
    racers.push_back(network.node(racer % 5).publisher().replace(image, {.name = "a"}, network.in(10s, racer % 5)));
  }
  EXPECT_EQ(std::ranges::count_if(world.run(when_all(world.clock(), std::move(racers))), std::logical_not()), 0);
  const Record record = network.read(id_of(made_up_image(1)), RecordQuery::Extra::thumbnail);
  EXPECT_GT(record.width, 640);
  EXPECT_TRUE(record.thumbnail.starts_with("new"));
}

TEST_F(Replacements, OfAFewDistantOnesOfTheListedImageAllSucceed) {
  world.fabric().set_links([far = world.host(kOurs).address()](Address from, Address /*to*/) {
    return simulated::Link{.delay = from == far ? 25 * kDelay : kDelay, .jitter = kDelay};
  });
  for (uint32_t image = 0; image < 20; ++image) {
    const std::string name = std::to_string(image);
    ASSERT_TRUE(network.publish(0, made_up_image(image), {.name = name, .title = "old"}));
    std::vector<Task<Outcome<Published>>> racers;
    for (int racer = 0; racer < 6; ++racer) {
      racers.push_back(network.node(kOurs).publisher().replace(
          made_up_image(image), {.name = name, .title = std::to_string(racer)}, network.in(10s, kOurs)));
    }
    EXPECT_EQ(std::ranges::count_if(world.run(when_all(world.clock(), std::move(racers))), std::logical_not()), 0);
  }
}

TEST_F(Replacements, NoneIsAcknowledgedWhileTheOldImageIsListed) {
  const ImageId old = *network.publish(0, made_up_image(64), {.name = "a"});
  network.node(network.holders_of(old).front()).dht().add_write_guard([old](const dht::Entry& entry) {
    return entry.key == old.key ? std::optional<std::string>("no tombstone is saved") : std::nullopt;
  });
  std::vector<Task<bool>> racers;
  racers.reserve(16);
  for (uint32_t image = 0; image < 16; ++image) {
    racers.push_back(replace(image % 5, image, "a"));
  }
  EXPECT_EQ(race(std::move(racers)), std::vector(16, false));
  EXPECT_GT(live_among(0, 16).size(), 0);
}

TEST_F(Replacements, OneThatOverlapsARemovalOfItsNameKeepsNoRemovedText) {
  size_t survivors = 0;
  constexpr uint32_t kSteps = 60;
  for (uint32_t step = 0; step < kSteps; ++step) {
    const std::string name = std::to_string(step);
    ASSERT_TRUE(network.publish(0, made_up_image(2 * step), {.name = name, .title = "Removed"}));
    std::vector<Task<bool>> racers;
    racers.push_back(replace(1, (2 * step) + 1, name, step * kDelay));
    racers.push_back(remove_named(name, 20 * kDelay));
    ASSERT_EQ(race(std::move(racers)), std::vector(2, true));
    for (const ImageId id : live_among(2 * step, 2)) {
      ++survivors;
      EXPECT_EQ(network.read(id).listings.at(0).label.title, "") << step;
    }
  }
  EXPECT_GT(survivors, 0);
  EXPECT_LT(survivors, kSteps);
}

TEST_F(Replacements, ImagesThatTakeTurnsKeepNoRemovedTextAndLetTheRemovalEnd) {
  slow_down(kOurs);
  for (uint32_t step = 0; step < 60; ++step) {
    const std::string name = std::to_string(step);
    const uint32_t images = 1 + (step % 3);
    ASSERT_TRUE(network.publish(0, made_up_image(3 * step), {.name = name, .title = "Removed"}));
    bool is_over = false;
    std::vector<Task<bool>> racers;
    racers.push_back(take_turns(3 * step, images, name, &is_over));
    racers.push_back(remove_and_tell(name, step * kDelay, &is_over));
    EXPECT_TRUE(race(std::move(racers)).back()) << step;
    for (const ImageId id : live_among(3 * step, images)) {
      EXPECT_EQ(network.read(id).listings.at(0).label.title, "") << step;
    }
  }
}

// The listing stems from a replacement that found the name empty, and a recovery has lost the claim of that.
TEST_F(Replacements, NorDoTheyIfTheNameHasLostItsClaim) {
  slow_down(kOurs);
  for (uint32_t step = 0; step < 40; ++step) {
    const std::string name = std::to_string(step);
    const NewRecord record = NewRecord::of(made_up_image(2 * step));
    dht::Dht& dht = network.node(0).dht();
    const dht::Version version = *world.run(dht.take_version(record.id.key, network.in(10s, 0)));
    dht::Batch batch;
    record.add_to(batch, version);
    add_listing(batch, PublisherKey(RecordNetwork::kOurKey), record, version,
                {.label = {.name = name}, .emptied_at = dht::Version{2}, .date = kDateToCome});
    ASSERT_TRUE(world.run(dht.write(batch, {.deadline = network.in(10s, 0)})).refusals.empty());
    ASSERT_TRUE(network.publish(0, made_up_image(2 * step), {.name = name, .title = "Removed"}));
    bool is_over = false;
    std::vector<Task<bool>> racers;
    racers.push_back(take_turns(2 * step, 2, name, &is_over, (20 + step) * kDelay));
    racers.push_back(remove_and_tell(name, 0s, &is_over));
    EXPECT_TRUE(race(std::move(racers)).back()) << step;
    for (const ImageId id : live_among(2 * step, 2)) {
      EXPECT_EQ(network.read(id).listings.at(0).label.title, "") << step;
    }
  }
}

TEST_F(Replacements, TwoClientsThatReplaceAndEditKeepNoRemovedText) {
  const auto replace_and_edit = [](RecordNetwork* network, size_t peer, uint32_t first, std::string name,
                                   const bool* is_over) -> Task<bool> {
    Publisher& publisher = network->node(peer).publisher();
    for (uint32_t turn = peer; !*is_over; ++turn) {
      const vision::Features image = made_up_image(first + (turn % 2), 2);
      co_await publisher.replace(image, {.name = name}, network->in(10s, peer));
      co_await publisher.amend(id_of(image), {.name = name, .url = std::to_string(turn)}, network->in(10s, peer));
    }
    co_return true;
  };
  world.fabric().set_links([far = world.host(kOurs).address()](Address from, Address to) {
    return simulated::Link{.delay = from == far || to == far ? 150ms : 3ms, .jitter = 3ms};
  });
  size_t acknowledged = 0;
  for (uint32_t step = 0; step < 100; ++step) {
    const std::string name = std::to_string(step);
    ASSERT_TRUE(network.publish(0, made_up_image(2 * step, 2), {.name = name, .title = "Removed"}));
    bool is_over = false;
    std::vector<Task<bool>> racers;
    for (const size_t peer : {1, 2}) {
      racers.push_back(replace_and_edit(&network, peer, 2 * step, name, &is_over));
    }
    racers.push_back(remove_and_tell(name, 300ms + ((step % 50) * kDelay), &is_over));
    if (!race(std::move(racers)).back()) {
      continue;
    }
    ++acknowledged;
    for (const uint32_t image : {2 * step, (2 * step) + 1}) {
      for (const Listing& listing : network.read(id_of(made_up_image(image, 2))).listings) {
        EXPECT_EQ(listing.label.title, "") << step;
      }
    }
  }
  // The rest are busy: see journal/bugs/removal-by-name-never-ends.md.
  EXPECT_GT(acknowledged, 10);
}

TEST_F(Replacements, PublishesThatGetNoFurtherThanTheirIntentLetTheRemovalEnd) {
  ASSERT_TRUE(network.publish(0, made_up_image(0), {.name = "a"}));
  slow_down(kOurs);
  const ImageId refused = id_of(made_up_image(1));
  network.node(network.holders_of(refused).front()).dht().add_write_guard([refused](const dht::Entry& entry) {
    const bool is_its_body = entry.name == layout::part_name(layout::kBodyKind, refused) && !entry.value.empty();
    return is_its_body ? std::optional(Objection{.kind = Objection::Kind::in_debt}.reason()) : std::nullopt;
  });
  const auto keep_trying = [](RecordNetwork* network, const bool* is_over) -> Task<bool> {
    bool any_saved = false;
    while (!*is_over) {
      any_saved |= static_cast<bool>(
          co_await network->node(1).publisher().publish(made_up_image(1), {.name = "a"}, network->in(10s, 1)));
    }
    co_return any_saved;
  };
  bool is_over = false;
  std::vector<Task<bool>> racers;
  racers.push_back(keep_trying(&network, &is_over));
  racers.push_back(remove_and_tell("a", 1s, &is_over));
  EXPECT_EQ(race(std::move(racers)), (std::vector{false, true}));
  EXPECT_TRUE(live_among(0, 2).empty());
}

TEST_F(Replacements, APlainPublishThatIsRepeatedWithoutPauseLetsADistantRemovalOrReplacementEnd) {
  slow_down(kOurs);
  const auto keep_publishing = [](RecordNetwork* network) -> Task<> {
    for (;;) {
      co_await network->node(1).publisher().publish(made_up_image(0), {.name = "a"}, network->in(10s, 1));
    }
  };
  TaskScope scope;
  scope.spawn(keep_publishing(&network));
  for (uint32_t round = 1; round <= 5; ++round) {
    EXPECT_TRUE(world.run(remove_named("a", 1s)));
    EXPECT_TRUE(network.remove(kOurs, id_of(made_up_image(0))));
    EXPECT_TRUE(world.run(replace(kOurs, round, "a")));
  }
}

// One that spares other images stands in for no rival, so each of these needs a turn.
TEST_F(Replacements, ThoseWhoseTurnDoesNotComeAreToldOfTheirRivals) {
  std::set<ImageId> all;
  for (uint32_t image = 0; image < 64; ++image) {
    all.insert(id_of(made_up_image(image)));
  }
  std::vector<Task<Outcome<Published>>> racers;
  for (uint32_t image = 0; image < 64; ++image) {
    racers.push_back(network.node(0).publisher().replace(made_up_image(image), {.name = "a"}, network.in(5s, 0), all));
  }
  const std::vector<Outcome<Published>> outcomes = world.run(when_all(world.clock(), std::move(racers)));
  const auto names_rivals = [](const Outcome<Published>& outcome) {
    return outcome || outcome.failure().message.starts_with("other replacements");
  };
  EXPECT_TRUE(std::ranges::all_of(outcomes, names_rivals));
  EXPECT_GT(std::ranges::count_if(outcomes, std::logical_not()), 0);
  world.run_for(RecordNetwork::kTidyTime);
  EXPECT_EQ(live_among(0, 64).size(), 1);
}

TEST_F(Replacements, OneThatStopsAtAnyStepLeavesTheOldImageOrTheNew) {
  uint32_t steps = 0;
  size_t both_for_a_while = 0;
  for (bool acknowledged = false; !acknowledged; ++steps) {
    const std::string name = std::to_string(steps);
    ASSERT_TRUE(network.publish(0, made_up_image(2 * steps), {.name = name}));
    acknowledged = world.run(replace(kOurs, (2 * steps) + 1, name, {}, steps * kDelay));
    both_for_a_while += live_among(2 * steps, 2).size() == 2 ? 1 : 0;
  }
  network.crash(kOurs);
  world.run_for(RecordNetwork::kTidyTime);
  for (uint32_t step = 0; step < steps; ++step) {
    EXPECT_EQ(live_among(2 * step, 2).size(), 1) << step;
  }
  EXPECT_EQ(network.list(0).size(), steps);
  EXPECT_GT(both_for_a_while, 0);
}

TEST_F(Replacements, OneThatIsFinishedLateSparesWhatWasPublishedSince) {
  const ImageId old_scan = *network.publish(0, made_up_image(0), {.name = "a"});
  {
    TaskScope scope;
    scope.spawn([](Task<bool> replacing) -> Task<> { co_await replacing; }(replace(kOurs, 1, "a")));
    const ImageId rescan = id_of(made_up_image(1));
    ASSERT_TRUE(
        world.run_until([&] { return network.stored_at(network.holders_of(rescan)[0], rescan).summary.has_value(); }));
  }
  network.crash(kOurs);
  ASSERT_TRUE(network.publish(0, made_up_image(0), {.name = "a"}));
  world.run_for(RecordNetwork::kTidyTime);
  EXPECT_TRUE(network.read(old_scan).live());
}

TEST_F(Replacements, TakeOverTheTextThatTheyLeaveOut) {
  ASSERT_TRUE(network.publish(kOurs, made_up_image(0), {"a", "title", "url", "rights"}));
  const Outcome<Published> published = network.replace(kOurs, made_up_image(1), {.name = "a", .url = ""});
  EXPECT_EQ(network.read(published->id).listings.at(0).label, (Label{"a", "title", "", "rights"}));
}

TEST_F(Replacements, HundredsOfImagesOfOneNameAreReplacedOrRemovedInOneRequestAndCounted) {
  const auto publish_all = [&] {
    for (uint32_t first = 0; first < 300; first += 50) {
      std::vector<Task<Outcome<ImageId>>> publishes;
      for (uint32_t image = first; image < first + 50; ++image) {
        publishes.push_back(
            network.node(0).publisher().publish(made_up_image(image, 2), {.name = "a"}, network.in(10s, 0)));
      }
      for (const Outcome<ImageId>& id : world.run(when_all(world.clock(), std::move(publishes)))) {
        ASSERT_TRUE(id);
      }
    }
  };
  publish_all();
  EXPECT_EQ(world.run(network.node(kOurs).publisher().remove_named("a", network.in(10s, kOurs)))->removed, 300);
  EXPECT_TRUE(network.list(kOurs).empty());

  publish_all();
  vision::Features largest = with_keypoints(made_up_image(1000, vision::kMaxDescriptors));
  largest.thumbnail.resize(vision::kMaxThumbnailBytes);
  EXPECT_EQ(network.replace(kOurs, largest, {.name = "a"})->replaced, 300);
  EXPECT_EQ(network.list(kOurs).size(), 1);
}

}  // namespace
}  // namespace mosaic::search
