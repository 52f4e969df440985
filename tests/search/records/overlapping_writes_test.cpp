// Two writes to one name, overlapping by every amount, end as some order of them would.
#include "search/records/statement.h"
#include "tests/open_bug.h"
#include "tests/search/records/record_network.h"

namespace mosaic::search {
namespace {

constexpr size_t kFar = RecordNetwork::kOurs;
constexpr size_t kNear = 0;
constexpr Duration kDelay = 10ms;

class OverlappingWrites : public testing::Test {
 protected:
  // Whether it was acknowledged.
  using Write = std::function<Task<bool>(size_t peer)>;
  struct Acknowledged {
    bool first = false;
    bool second = false;
  };

  OverlappingWrites() {
    world.fabric().set_links([far = world.host(kFar).address()](Address from, Address /*to*/) {
      return simulated::Link{.delay = from == far ? 10 * kDelay : kDelay};
    });
  }

  template <typename T>
  static Task<bool> succeeds(Task<Outcome<T>> write) {
    co_return static_cast<bool>(co_await write);
  }
  static Task<bool> replaces_one(Task<Outcome<Published>> write) {
    const Outcome<Published> published = co_await write;
    co_return published && published->replaced == 1;
  }
  Publisher& at(size_t peer) { return network.node(peer).publisher(); }
  Time soon(size_t peer) { return network.in(10s, peer); }

  Write publishing(const vision::Features& image, const ListingEdit& edit) {
    return [=, this](size_t peer) { return succeeds(at(peer).publish(image, edit, soon(peer))); };
  }
  Write replacing(const vision::Features& image, const ListingEdit& edit) {
    return [=, this](size_t peer) { return succeeds(at(peer).replace(image, edit, soon(peer))); };
  }
  // Its client gives up if an edit of the old listing comes too late to be taken over at the first try. That counts as
  // success. Every other such replacement is then finished by a holder.
  Write replacing_once(const vision::Features& image, const ListingEdit& edit) {
    return [=, this](size_t peer) { return replace_once(peer, image, edit); };
  }
  Task<bool> replace_once(size_t peer, vision::Features rescan, ListingEdit edit) {
    const auto is_awaited = [this, rescanned = id_of(rescan)] { return !has_missed_an_edit(rescanned); };
    const bool acknowledged = co_await succeeds(at(peer).replace(rescan, edit, {soon(peer), is_awaited}));
    if (acknowledged || is_awaited()) {
      co_return acknowledged;
    }
    co_await Sleep(world.clock(), ++given_up_ % 2 == 0 ? RecordNetwork::kTidyTime : 0s);
    co_return true;
  }
  bool has_missed_an_edit(ImageId rescanned) {
    const auto listings_of = [this](ImageId of) { return network.stored_at(network.holders_of(of)[0], of).listings; };
    const StoredListing old = listings_of(id).at(0);
    for (const StoredListing& heir : listings_of(rescanned)) {
      const dht::Batch tombstones = *dht::Batch::parse(heir.replaces);
      for (const dht::Entry& tombstone : tombstones) {
        if (tombstone.key == id.key && old.live && old.version > tombstone.version) {
          return true;
        }
      }
    }
    return false;
  }
  Write editing(const ListingEdit& edit) {
    return [=, this](size_t peer) { return succeeds(at(peer).amend(id, edit, soon(peer))); };
  }
  Write removing(const std::optional<std::string>& only) {
    return [=, this](size_t peer) { return succeeds(at(peer).remove(id, only, soon(peer))); };
  }
  Write removing_by_name() {
    return [this](size_t peer) { return succeeds(at(peer).remove_named(name, soon(peer))); };
  }

  // The second decides whether it counts as acknowledged.
  static Write in_turn(const Write& first, const Write& second) {
    return [=](size_t peer) { return write_in_turn(first, second, peer); };
  }
  static Task<bool> write_in_turn(Write first, Write second, size_t peer) {
    co_await first(peer);
    co_return co_await second(peer);
  }

  Task<bool> after(Duration wait, Write write, size_t peer) {
    co_await Sleep(world.clock(), wait);
    co_return co_await write(peer);
  }

  // Each case has a new name, and a new image that is listed under it. `run` is given a function that races two writes.
  using Race = std::function<Acknowledged(Write, Write)>;
  void for_every_overlap(const std::function<void(const Race&)>& run) {
    for (const bool first_is_far : {false, true}) {
      for (Duration lead{}; lead < 150 * kDelay; lead += 4 * kDelay) {
        SCOPED_TRACE(testing::Message() << "lead " << lead / 1ms << " ms, first is far: " << first_is_far);
        list_new_image();
        run([&](Write first, Write second) {
          std::vector<Task<bool>> racers;
          racers.push_back(after(first_is_far ? Duration() : lead, std::move(first), first_is_far ? kFar : kNear));
          racers.push_back(after(first_is_far ? lead : Duration(), std::move(second), first_is_far ? kNear : kFar));
          const std::vector<bool> results = world.run(when_all(world.clock(), std::move(racers)));
          return Acknowledged{results[0], results[1]};
        });
      }
    }
  }

  vision::Features new_image() { return with_keypoints(made_up_image(++images_, 4)); }
  void list_new_image() {
    image = new_image();
    id = id_of(image);
    name = std::to_string(images_);
    ASSERT_TRUE(network.publish(kNear, image, {.name = name, .title = "old", .rights = "old"}));
  }

  std::vector<Label> labels_of(std::initializer_list<ImageId> ids) {
    std::vector<Label> labels;
    for (const ImageId any : ids) {
      for (const Listing& listing : network.read(any).listings) {
        labels.push_back(listing.label);
      }
    }
    return labels;
  }

  // Its coordinator crashes once the record's first holder has the listing.
  ImageId leave_replacement_unfinished() {
    const vision::Features rescan = new_image();
    const ImageId rescanned = id_of(rescan);
    {
      TaskScope scope;
      scope.spawn([](Task<bool> write) -> Task<> { co_await write; }(replacing(rescan, {.name = name})(kFar)));
      EXPECT_TRUE(world.run_until(
          [&] { return network.stored_at(network.holders_of(rescanned)[0], rescanned).has_live_listing(); }));
    }
    world.run_for(1s);
    return rescanned;
  }

  RecordNetwork network;
  simulated::World& world = network.world;
  vision::Features image;
  ImageId id;
  std::string name;

 private:
  uint32_t images_ = 0;
  size_t given_up_ = 0;
};

TEST_F(OverlappingWrites, NoEditUndoesARemoval) {
  for (int way = 0; way < 3; ++way) {
    for_every_overlap([&](const Race& race) {
      const std::array removals = {removing(std::nullopt), removing(name), removing_by_name()};
      EXPECT_TRUE(race(removals.at(way), editing({.name = name, .title = "new"})).first);
      EXPECT_FALSE(network.read(id).live()) << way;
    });
  }
  world.run_for(RecordNetwork::kTidyTime);
  EXPECT_TRUE(network.list(kNear).empty());
}

TEST_F(OverlappingWrites, APublishKeepsNoTextThatWasRemoved) {
  for_every_overlap([&](const Race& race) {
    const Acknowledged both = race(removing_by_name(), publishing(image, {.name = name}));
    EXPECT_TRUE(both.first && both.second);
    for (const Label& label : labels_of({id})) {
      EXPECT_EQ(label, Label{.name = name});
    }
  });
}

TEST_F(OverlappingWrites, AReplacementLosesNoAcknowledgedEdit) {
  for_every_overlap([&](const Race& race) {
    const vision::Features rescan = new_image();
    const Acknowledged both =
        race(replacing(rescan, {.name = name}), editing({.name = name, .rights = "new", .withdraws_thumbnail = true}));
    EXPECT_TRUE(both.first);
    const Label edited{.name = name, .title = "old", .rights = "new", .thumbnail_withdrawn = true};
    EXPECT_TRUE(!both.second || std::ranges::count(labels_of({id, id_of(rescan)}), edited) > 0);
  });
}

TEST_F(OverlappingWrites, NoEditOutlivesAnAcknowledgedReplacement) {
  size_t taken_over = 0;
  for_every_overlap([&](const Race& race) {
    const vision::Features rescan = new_image();
    const Write replace = [&](size_t peer) {
      return replaces_one(at(peer).replace(rescan, {.name = name, .rights = "new"}, soon(peer)));
    };
    const Acknowledged both = race(replace, editing({.name = name, .title = "corrected"}));
    EXPECT_TRUE(both.first);
    taken_over += both.second ? 1 : 0;
    const Label expected{.name = name, .title = both.second ? "corrected" : "old", .rights = "new"};
    EXPECT_EQ(labels_of({id_of(rescan)}), std::vector{expected});
    EXPECT_FALSE(network.read(id).live());
  });
  EXPECT_GT(taken_over, 0);
}

TEST_F(OverlappingWrites, TheNextReplacementKeepsAnEditThatOutlivedTheFirst) {
  for (const bool repeats : {true, false}) {
    for (const std::string title : {"corrected", ""}) {
      size_t outlived = 0;
      for_every_overlap([&](const Race& race) {
        const vision::Features rescan = new_image();
        const Acknowledged both =
            race(replacing_once(rescan, {.name = name, .rights = "new"}), editing({.name = name, .title = title}));
        outlived += network.read(id).live() ? 1 : 0;
        const vision::Features last = repeats ? rescan : new_image();
        ASSERT_TRUE(both.first && network.replace(kNear, last, {.name = name}));
        const Label expected{.name = name, .title = both.second ? title : "old", .rights = "new"};
        EXPECT_EQ(labels_of({id, id_of(last)}), std::vector{expected});
      });
      EXPECT_GT(outlived, 0);
    }
  }
}

TEST_F(OverlappingWrites, TheNextReplacementKeepsTheNewListingsTextsIfThoseAreAllItsOwn) {
  for (const bool sets_them_later : {false, true}) {
    size_t outlived = 0;
    for_every_overlap([&](const Race& race) {
      const vision::Features rescan = new_image();
      const ListingEdit texts{.name = name, .title = "new", .url = "", .rights = ""};
      ASSERT_TRUE(race(replacing_once(rescan, sets_them_later ? ListingEdit{.name = name} : texts),
                       editing({.name = name, .url = "edited"}))
                      .first);
      outlived += network.read(id).live() ? 1 : 0;
      world.run_for(5s);
      ASSERT_TRUE(!sets_them_later || network.publish(kNear, rescan, texts));
      const vision::Features last = new_image();
      ASSERT_TRUE(network.replace(kNear, last, {.name = name}));
      EXPECT_EQ(labels_of({id, id_of(rescan), id_of(last)}), std::vector{texts.applied_to({})});
    });
    EXPECT_GT(outlived, 0);
  }
}

TEST_F(OverlappingWrites, AReplacementTakesOverTheTextsThoughOneHolderHasAnEarlierTryOfIt) {
  list_new_image();
  const Label old = network.read(id).listings.at(0).label;
  const NewRecord rescan = NewRecord::of(image = new_image());
  const size_t holder = network.holders_of(rescan.id).back();
  const auto version_for = [&](ImageId of) {
    return *world.run(network.node(kNear).dht().take_version(of.key, soon(kNear)));
  };
  const PublisherKey key(RecordNetwork::kOurKey);
  NewListing listing{.label = old, .inherited = Label::Texts().set()};
  add_tombstone(listing.replaces, key, id, dht::just_after(version_for(id)), name);
  dht::Batch earlier_try;
  const dht::Version version = version_for(rescan.id);
  rescan.add_to(earlier_try, version);
  add_listing(earlier_try, key, rescan, version, listing);
  ASSERT_TRUE(network.node(holder).store().apply(earlier_try));

  // Asked itself, that holder reads its own copy.
  ASSERT_TRUE(network.replace(holder, image, {.name = name}));
  EXPECT_EQ(labels_of({id, rescan.id}), std::vector{old});
}

TEST_F(OverlappingWrites, ARepeatedReplacementTakesOverOnlyWhatWasEdited) {
  size_t outlived = 0;
  for_every_overlap([&](const Race& race) {
    ASSERT_TRUE(network.publish(kNear, image, {.name = name, .rights = "", .withdraws_thumbnail = true}));
    ASSERT_TRUE(network.publish(kNear, new_image(), {.name = name, .title = "final", .url = "url", .rights = "CC0"}));
    const vision::Features rescan = new_image();
    ASSERT_TRUE(race(replacing_once(rescan, {.name = name, .withdraws_thumbnail = false}),
                     editing({.name = name, .url = "edited"}))
                    .first);
    const bool outlives = network.read(id).live();
    outlived += outlives ? 1 : 0;
    ASSERT_TRUE(network.replace(kNear, rescan, {.name = name}));
    const Label expected{.name = name, .title = "final", .url = outlives ? "edited" : "url", .rights = "CC0"};
    EXPECT_EQ(labels_of({id, id_of(rescan)}), std::vector{expected});
  });
  EXPECT_GT(outlived, 0);
}

TEST_F(OverlappingWrites, AListingThatOutlivedItsReplacementStaysTheOlderThoughItIsSparedOnce) {
  size_t outlived = 0;
  for_every_overlap([&](const Race& race) {
    const vision::Features second = new_image();
    const Acknowledged both = race(replacing_once(second, {.name = name, .title = "new", .rights = ""}),
                                   editing({.name = name, .url = "edited"}));
    outlived += network.read(id).live() ? 1 : 0;
    const std::set<ImageId> only{id_of(second)};
    ASSERT_TRUE(both.first && world.run(at(kNear).replace(new_image(), {.name = name}, soon(kNear), only)));
    const vision::Features last = new_image();
    ASSERT_TRUE(network.replace(kNear, last, {.name = name}));
    const Label expected{.name = name, .title = "new", .url = both.second ? "edited" : ""};
    EXPECT_EQ(labels_of({id, id_of(last)}), std::vector{expected});
  });
  EXPECT_GT(outlived, 0);
}

TEST_F(OverlappingWrites, ARepeatedReplacementKeepsTheEditsOfBothListings) {
  for_every_overlap([&](const Race& race) {
    const vision::Features rescan = new_image();
    const Acknowledged both = race(replacing_once(rescan, {.name = name}), editing({.name = name, .title = "new"}));
    world.run_for(5s);
    const ImageId old_scan = std::exchange(id, id_of(rescan));
    ASSERT_TRUE(world.run(editing({.name = name, .rights = "new"})(kNear)));
    ASSERT_TRUE(network.replace(kNear, rescan, {.name = name}));
    const Label expected{.name = name, .title = both.second ? "new" : "old", .rights = "new"};
    EXPECT_EQ(labels_of({old_scan, id}), std::vector{expected});
  });
}

TEST_F(OverlappingWrites, ARepeatedReplacementKeepsItsTextsIfTheOldImageWasPublishedAnew) {
  list_new_image();
  const vision::Features rescan = new_image();
  ASSERT_TRUE(network.replace(kNear, rescan, {.name = name}));
  ASSERT_TRUE(network.publish(kNear, image, {.name = name, .title = "anew"}));
  ASSERT_TRUE(network.replace(kNear, rescan, {.name = name}));
  EXPECT_EQ(labels_of({id, id_of(rescan)}), (std::vector{Label{.name = name, .title = "old", .rights = "old"}}));
}

TEST_F(OverlappingWrites, OfTwoReplacementsTheOneThatRemainsHasTheTextsOfBoth) {
  for_every_overlap([&](const Race& race) {
    const vision::Features one = new_image();
    const vision::Features other = new_image();
    const Acknowledged both =
        race(replacing(one, {.name = name, .rights = "new"}), replacing(other, {.name = name, .title = ""}));
    EXPECT_TRUE(both.first && both.second);
    EXPECT_EQ(labels_of({id, id_of(one), id_of(other)}), (std::vector{Label{.name = name, .rights = "new"}}));
  });
}

TEST_F(OverlappingWrites, NeitherAnEditNorBareDescriptorsUndoACorrectionOfTheSize) {
  for (const bool by_edit : {true, false}) {
    for_every_overlap([&](const Race& race) {
      vision::Features corrected = image;
      corrected.width = 1000;
      const ListingEdit edit{.name = name, .title = "new"};
      race(publishing(corrected, {.name = name}),
           by_edit ? editing(edit) : publishing({.descriptors = image.descriptors}, edit));
      EXPECT_EQ(network.read(id).width, corrected.width);
    });
  }
}

TEST_F(OverlappingWrites, AReplacementByAnImageThatIsListedAlreadyTakesOverTheTextsThatItLacks) {
  list_new_image();
  ASSERT_TRUE(world.run(editing({.name = name, .url = "url", .withdraws_thumbnail = true})(kNear)));
  const vision::Features rescan = new_image();
  ASSERT_TRUE(network.publish(kNear, rescan, {.name = name, .title = "own"}));
  ASSERT_TRUE(network.replace(kNear, rescan, {.name = name, .url = ""}));
  EXPECT_EQ(labels_of({id, id_of(rescan)}), (std::vector{Label{name, "own", "", "old", true}}));
}

TEST_F(OverlappingWrites, TwoReplacementsThatMayUndoNoRemovalBothSucceed) {
  for_every_overlap([&](const Race& race) {
    const vision::Features one = new_image();
    const vision::Features other = new_image();
    const ListingEdit careful{.name = name, .unless_removed = true};
    const Acknowledged acknowledged = race(replacing(one, careful), replacing(other, careful));
    EXPECT_TRUE(acknowledged.first);
    EXPECT_TRUE(acknowledged.second);
    const std::vector<Label> labels = labels_of({id_of(one), id_of(other)});
    ASSERT_EQ(labels.size(), 1);
    EXPECT_EQ(labels[0].title, "old");
    EXPECT_FALSE(network.read(id).live());
  });
}

TEST_F(OverlappingWrites, ARepublishThatMayUndoNoRemovalStandsInForNoReplacement) {
  for_every_overlap([&](const Race& race) {
    const vision::Features rescan = new_image();
    const Write replace = [&](size_t peer) {
      return replaces_one(at(peer).replace(rescan, {.name = name}, soon(peer)));
    };
    EXPECT_TRUE(race(replace, replacing(image, {.name = name, .unless_removed = true})).first);
    EXPECT_EQ(labels_of({id, id_of(rescan)}).size(), 1);
  });
}

TEST_F(OverlappingWrites, ARepublishThatMayUndoNoRemovalUndoesNoAcknowledgedReplacement) {
  size_t undone = 0;
  for_every_overlap([&](const Race& race) {
    const vision::Features rescan = new_image();
    const Acknowledged acknowledged =
        race(replacing(rescan, {.name = name}), replacing(image, {.name = name, .unless_removed = true}));
    undone += acknowledged.first && !network.read(id_of(rescan)).live() ? 1 : 0;
  });
  EXPECT_EQ(undone, 0);
}

TEST_F(OverlappingWrites, ARepublishThatMayUndoNoRemovalBacksOutOfAnUnfinishedReplacement) {
  list_new_image();
  const ImageId rescanned = leave_replacement_unfinished();
  ASSERT_TRUE(network.replace(kNear, image, {.name = name, .unless_removed = true}));
  world.run_for(RecordNetwork::kTidyTime);
  EXPECT_TRUE(network.read(id).live());
  EXPECT_FALSE(network.read(rescanned).live());
}

TEST_F(OverlappingWrites, AReplacementIsFinishedThoughItsListingIsWrittenAgain) {
  for (const bool changes_it : {true, false}) {
    list_new_image();
    const ImageId old_scan = id;
    id = leave_replacement_unfinished();
    ASSERT_TRUE(network.read(old_scan).live());
    const ListingEdit same{.name = name, .title = "old", .rights = "old"};
    ASSERT_TRUE(world.run(editing(changes_it ? ListingEdit{.name = name, .title = "new"} : same)(kNear)));
    world.run_for(RecordNetwork::kTidyTime);
    EXPECT_FALSE(network.read(old_scan).live());
  }
}

TEST_F(OverlappingWrites, AReplacementCountsWhatItEndsThoughTheFinisherIsQuicker) {
  list_new_image();
  vision::Features other = new_image();
  world.fabric().set_links([far = world.host(kFar).address()](Address from, Address /*to*/) {
    return simulated::Link{.delay = from == far ? 30 * kDelay : kDelay};
  });
  for (int round = 0; round < 20; ++round, std::swap(image, other)) {
    EXPECT_EQ(network.replace(kFar, other, {.name = name})->replaced, 1) << round;
  }
}

TEST_F(OverlappingWrites, TheOldestListingKeepsShowingItsThumbnailThroughEditsAndRepeats) {
  list_new_image();
  vision::Features theirs = image;
  theirs.thumbnail = "theirs";
  ASSERT_TRUE(network.publish(RecordNetwork::kTheirs, theirs));
  ASSERT_TRUE(world.run(editing({.name = name, .title = "new"})(kNear)));
  EXPECT_EQ(network.read(id, RecordQuery::Extra::thumbnail).thumbnail, image.thumbnail);
  ASSERT_TRUE(network.publish(kNear, image, {.name = name, .title = "new", .rights = "old"}));
  EXPECT_EQ(network.read(id, RecordQuery::Extra::thumbnail).thumbnail, image.thumbnail);
}

TEST_F(OverlappingWrites, AReplacementByTheEditedOldImageKeepsTheTextsOfTheOneThatItOverlaps) {
  for_every_overlap([&](const Race& race) {
    const vision::Features rescan = new_image();
    const Acknowledged both = race(replacing(rescan, {.name = name, .title = "new"}),
                                   in_turn(editing({.name = name, .url = "edited"}), replacing(image, {.name = name})));
    EXPECT_TRUE(both.first && both.second);
    const std::vector<Label> labels = labels_of({id, id_of(rescan)});
    ASSERT_EQ(labels.size(), 1);
    EXPECT_EQ(labels[0].title, "new");
  });
}

TEST_F(OverlappingWrites, AReplacementByAnOldImageKeepsItsEditsSinceAFailedOneWasFinished) {
  size_t outlived = 0;
  for_every_overlap([&](const Race& race) {
    race(replacing_once(new_image(), {.name = name, .title = "new"}), editing({.name = name, .url = "edited"}));
    if (network.read(id).live()) {
      ++outlived;
      world.run_for(RecordNetwork::kTidyTime);
      ASSERT_TRUE(world.run(editing({.name = name, .title = "corrected"})(kNear)));
      EXPECT_EQ(network.replace(kNear, image, {.name = name})->label.title, "corrected");
    }
  });
  EXPECT_GT(outlived, 0);
}

TEST_F(OverlappingWrites, AReplacementThatGoesRoundAgainKeepsTheEditsOfItsNewListing) {
  size_t edited = 0;
  for_every_overlap([&](const Race& race) {
    const vision::Features rescan = new_image();
    const ListingEdit correction{.name = name, .title = "corrected", .withdraws_thumbnail = true};
    const Write edit_new = [&](size_t peer) { return succeeds(at(peer).amend(id_of(rescan), correction, soon(peer))); };
    const Acknowledged both = race(replacing(rescan, {.name = name, .title = "first", .withdraws_thumbnail = false}),
                                   in_turn(editing({.name = name, .url = "edited"}), edit_new));
    EXPECT_TRUE(both.first);
    edited += both.second ? 1 : 0;
    const Label label = labels_of({id_of(rescan)}).at(0);
    EXPECT_EQ(label.title, both.second ? "corrected" : "first");
    EXPECT_EQ(label.thumbnail_withdrawn, both.second);
  });
  EXPECT_GT(edited, 0);
}

TEST_F(OverlappingWrites, AReplacementEndsTheRepublishWhoseTextsItTakes) {
  for_every_overlap([&](const Race& race) {
    const vision::Features rescan = new_image();
    const ListingEdit texts{.name = name, .title = "second", .rights = "second"};
    const Acknowledged both = race(replacing(rescan, {.name = name}), publishing(image, texts));
    EXPECT_TRUE(both.first && both.second);
    EXPECT_EQ(labels_of({id_of(rescan)}).at(0).title, network.read(id).live() ? "old" : "second");
  });
}

TEST_F(OverlappingWrites, NoReplacementGivesWayToOneThatKeepsATextWhichItWouldHaveEnded) {
  for_every_overlap([&](const Race& race) {
    const vision::Features rescan = new_image();
    const Acknowledged both =
        race(replacing(rescan, {.name = name}),
             in_turn(publishing(rescan, {.name = name, .title = "new"}), replacing(image, {.name = name})));
    EXPECT_TRUE(both.first && both.second);
    const std::vector<Label> labels = labels_of({id, id_of(rescan)});
    ASSERT_EQ(labels.size(), 1);
    EXPECT_EQ(labels[0].title, network.read(id).live() ? "new" : "old");
  });
}

// Backing out disarms only the tombstones of a live listing.
TEST_F(OverlappingWrites, AReplacementEndsNothingForAListingThatWasNeverLive) {
  for (const bool gives_name : {false, true}) {
    size_t ended = 0;
    for_every_overlap([&](const Race& race) {
      const vision::Features rescan = new_image();
      const ImageId old_scan = std::exchange(id, id_of(rescan));
      bool was_live = false;
      world.fabric().set_filter([&, holder = network.holders_of(id)[0]](Address, Address, std::string_view) {
        was_live = was_live || network.stored_at(holder, id).has_live_listing();
        return true;
      });
      race(replacing(rescan, {.name = name}), removing(gives_name ? std::optional(name) : std::nullopt));
      world.fabric().set_filter([](Address, Address, std::string_view) { return true; });
      if (!network.read(old_scan).live()) {
        ++ended;
        EXPECT_TRUE(was_live);
      }
    });
    EXPECT_GT(ended, 0);
  }
}

TEST_F(OverlappingWrites, TwoRemovalsCountAListingOnce) {
  for_every_overlap([&](const Race& race) {
    const Write removal = [this](size_t peer) {
      return [](Task<Outcome<Removal>> write) -> Task<bool> {
        const Outcome<Removal> outcome = co_await write;
        co_return outcome && outcome->removed == 1;
      }(at(peer).remove(id, std::nullopt, soon(peer)));
    };
    const Acknowledged counted = race(removal, removal);
    EXPECT_NE(counted.first, counted.second);
  });
}

TEST_F(OverlappingWrites, TwoReplacementsThatMayUndoNoRemovalBothAddTheirTexts) {
  for_every_overlap([&](const Race& race) {
    const vision::Features one = new_image();
    const vision::Features other = new_image();
    const Acknowledged both = race(replacing(one, {.name = name, .title = "new", .unless_removed = true}),
                                   replacing(other, {.name = name, .url = "new", .unless_removed = true}));
    EXPECT_TRUE(both.first && both.second);
    EXPECT_EQ(labels_of({id, id_of(one), id_of(other)}), (std::vector{Label{name, "new", "new", "old"}}));
  });
}

TEST_F(OverlappingWrites, RemovingAnEditedSuccessorLeavesTheVersionOfAnImageThatWasPublishedAnew) {
  list_new_image();
  const vision::Features rescan = new_image();
  ASSERT_TRUE(network.replace(kNear, rescan, {.name = name}));
  ASSERT_TRUE(network.publish(kNear, image, {.name = name}));
  const Rank read = network.stored_at(network.holders_of(id)[0], id).listings.at(0).rank;
  ASSERT_TRUE(world.run(at(kNear).amend(id_of(rescan), {.name = name, .title = "edited"}, soon(kNear))));
  ASSERT_TRUE(network.remove(kNear, id_of(rescan)));
  EXPECT_TRUE(world.run(at(kNear).supersede(id, name, read, soon(kNear))));
}

TEST_F(OverlappingWrites, ADistantRemovalGetsPastWritesThatNeverPause) {
  size_t count = 0;
  const auto next = [&] { return std::to_string(++count); };
  const std::vector<std::pair<std::function<Write()>, Write>> cases = {
      {[&] { return publishing(image, {.name = "new " + next()}); }, removing(std::nullopt)},
      {[&] { return publishing(image, {.name = "new " + next(), .unless_removed = true}); }, removing(std::nullopt)},
      {[&] { return publishing(image, {.name = name, .url = next()}); }, removing(std::nullopt)},
      {[&] { return replacing(new_image(), {.name = name}); }, removing_by_name()}};
  world.fabric().set_links([far = world.host(kFar).address()](Address from, Address /*to*/) {
    return simulated::Link{.delay = from == far ? 200ms : 1ms};
  });
  for (const auto& [write, removal] : cases) {
    list_new_image();
    TaskScope writer;
    writer.spawn([](std::function<Write()> make) -> Task<> {
      while (co_await make()(kNear)) {
      }
    }(write));
    world.run_for(1s);
    EXPECT_TRUE(world.run(removal(kFar))) << "the name " << name;
  }
}

TEST_F(OverlappingWrites, PublishesGetPastRemovalsThatNeverPause) {
  list_new_image();
  TaskScope removers;
  for (const size_t peer : {kNear, kNear + 1}) {
    removers.spawn([](Write removal, size_t at) -> Task<> {
      for (;;) {
        co_await removal(at);
      }
    }(removing(std::nullopt), peer));
  }
  size_t busy = 0;
  for (int count = 0; count < 30; ++count) {
    busy += world.run(publishing(image, {.name = name})(kFar)) ? 0 : 1;
  }
  expect_open_bug("removal-by-id-starves", busy == 0);
}

}  // namespace
}  // namespace mosaic::search
