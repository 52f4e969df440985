#include "search/records/recovery_repair.h"

#include <numeric>
#include <set>

#include "dht/directory/directory.h"
#include "index/postings/ending.h"
#include "search/records/catalogue_entry.h"
#include "search/records/new_record.h"
#include "search/records/statement.h"
#include "tests/open_bug.h"
#include "tests/search/records/record_network.h"

namespace mosaic::search {
namespace {

constexpr size_t kOurs = RecordNetwork::kOurs;
constexpr size_t kPostingsPerImage = 20;
constexpr Duration kRepairTime = 3min;

std::string name_of(uint32_t number) { return "n" + std::to_string(number); }

// Three of seven peers survive, and none of them was a holder of the `doomed` range at the end.
class AfterRecovery : public testing::TestWithParam<uint64_t> {
 protected:
  // A handover's second chunk follows the first after nearly a minute.
  explicit AfterRecovery(size_t more = 0)
      : more_holders(more), network(GetParam(), more, {.handover_postings_per_second = 20}) {}

  dht::Range range_of(dht::Key key) { return network.node(kOurs).dht().directory().route(key).value().range; }

  std::vector<size_t> strangers_to(dht::Key key) {
    std::vector<size_t> peers(RecordNetwork::kHolders + more_holders);
    std::iota(peers.begin(), peers.end(), 0);
    std::iota(peers.begin() + RecordNetwork::kHolders, peers.end(), RecordNetwork::kTheirs + 1);
    for (const size_t holder : network.holders_of({key})) {
      std::erase(peers, holder);
    }
    return peers;
  }

  // A range that can be lost without the first word, which has all postings.
  dht::Range range_apart_from_postings() {
    for (uint32_t number = 0;; ++number) {
      if (const dht::Key key = id_of(made_up_image(number)).key; strangers_to(key) != strangers_to(index::kFirstWord)) {
        return range_of(key);
      }
    }
  }

  dht::Key shard_of(uint32_t number) {
    const auto slot = layout::Slot::of(network.node(kOurs).publisher().id(), name_of(number));
    return layout::catalogue_key(slot.publisher, layout::catalogue_shard(slot.name));
  }

  bool survives(dht::Key key) { return strangers_to(key) != strangers_to(doomed.first); }

  // Also if one of the doomed holders is replaced first, in all its ranges.
  bool is_sure_to_survive(dht::Key key) {
    const std::vector<size_t> spared = strangers_to(doomed.first);
    return std::ranges::count_if(network.holders_of({key}),
                                 [&](size_t one) { return std::ranges::count(spared, one) > 0; }) >= 2;
  }

  // Images whose records and catalogue entries lie in the doomed range, or else outlive it.
  std::vector<uint32_t> publish(bool records_doomed, bool entries_doomed, size_t count = 8) {
    const auto fits = [&](dht::Key key, bool is_doomed) { return is_doomed ? doomed.contains(key) : survives(key); };
    std::vector<uint32_t> numbers;
    for (; numbers.size() < count; ++next_number) {
      const dht::Key shard = shard_of(next_number);
      if (fits(shard, entries_doomed) && fits(id_of(made_up_image(next_number)).key, records_doomed) &&
          (entries_doomed || !records_doomed || is_sure_to_survive(shard))) {
        EXPECT_TRUE(network.publish(kOurs, made_up_image(next_number), {.name = name_of(next_number), .title = "old"}));
        numbers.push_back(next_number);
      }
    }
    world.run_for(5s);
    return numbers;
  }

  // One holder of the doomed range misses what `meanwhile` does, and then has the only copy.
  void set_back(const std::function<void()>& meanwhile) {
    const size_t away = network.holders_of({doomed.first}).back();
    network.crash(away);
    world.run_for(90s);
    meanwhile();
    world.run_for(RecordNetwork::kTidyTime);
    lose_doomed_range(away);
  }

  void lose_doomed_range(std::optional<size_t> returning = std::nullopt) {
    survivors = strangers_to(doomed.first);
    ASSERT_EQ(survivors.size(), 3 + more_holders);
    for (const size_t holder : network.holders_of({doomed.first})) {
      network.crash(holder);
    }
    if (returning) {
      network.start(*returning);
    }
    world.run_for(15s);
    asked = survivors.front() == returning ? survivors.back() : survivors.front();
    const dht::Recovery recovery = world.run(node().dht().force_recovery());
    ASSERT_FALSE(recovery.failure) << *recovery.failure;
  }

  Node& node() { return network.node(asked); }
  Time soon() { return network.in(10s, asked); }

  bool is_live(uint32_t number) {
    return world.run(node().records().read(RecordQuery::of(id_of(made_up_image(number))), soon())).value().live();
  }

  std::set<std::string> listed(std::string Label::* text = &Label::name) {
    std::set<std::string> texts;
    for (const CatalogueItem& item : network.list(asked)) {
      texts.insert(item.label.*text);
    }
    return texts;
  }

  CataloguePage whole_catalogue() {
    return *world.run(node().catalogues().list({.publisher = node().publisher().id(), .finds_lost = true}, soon()));
  }

  std::set<std::string> listed_as_lost() {
    const CataloguePage page = whole_catalogue();
    EXPECT_FALSE(page.partial);
    std::set<std::string> names;
    for (const CatalogueItem& item : page.items) {
      if (item.lost) {
        names.insert(item.label.name);
      }
    }
    return names;
  }

  // Only the postings can find it.
  Outcome<SearchAnswer> search_for_near_copy(uint32_t number) {
    vision::Features copy = made_up_image(number);
    copy.descriptors.pop_back();
    return world.run(node().searcher().search({.image = std::move(copy)}));
  }

  // Searches for each image in turn, until one round of answers is complete. Returns how many were partial.
  size_t search_until_complete(const std::vector<uint32_t>& numbers) {
    size_t partial = 0;
    const Time end = network.in(kRepairTime, asked);
    for (size_t complete = 0, turn = 0; complete < numbers.size() && !HasFailure(); ++turn) {
      const uint32_t number = numbers[turn % numbers.size()];
      const Outcome<SearchAnswer> answer = search_for_near_copy(number);
      partial += answer && answer->partial() ? 1 : 0;
      complete = answer && !answer->partial() ? complete + 1 : 0;
      const auto is_it = [&](const SearchResult& result) { return result.record.id == id_of(made_up_image(number)); };
      EXPECT_TRUE(complete == 0 || std::ranges::any_of(answer->results, is_it))
          << "a complete answer misses " << number;
      EXPECT_LT(network.in(0s, asked), end);
      world.run_for(5ms);
    }
    return partial;
  }

  index::Plan spread_postings() {
    const index::Plan stripes = index::Plan::stripe(index::kFirstWord, 64, index::Cause::imported, 0);
    EXPECT_TRUE(world.run(network.node(kOurs).index().propose({stripes}, network.in(10s, kOurs))));
    return stripes;
  }

  // For as long as `is_doomed_range_shut`, and the peers do not restart.
  void refuse_postings_in_doomed_range() {
    for (size_t peer = 0; peer < RecordNetwork::kHolders; ++peer) {
      network.node(peer).dht().add_write_guard([this](const dht::Entry& entry) {
        const bool is_refused = is_doomed_range_shut && doomed.contains(entry.key) && storage::Posting::parse(entry);
        return is_refused ? std::optional<std::string>("") : std::nullopt;
      });
    }
  }

  bool lacks(RepairStep step, dht::Key key) { return RepairMarks(node().dht(), node().store()).lacks(step, key); }

  RepairCounters repair_counters() {
    RepairCounters sum;
    for (const size_t peer : survivors) {
      sum.postings_checked += network.node(peer).repair_counters().postings_checked;
      sum.postings_resent += network.node(peer).repair_counters().postings_resent;
      sum.lists_swept += network.node(peer).repair_counters().lists_swept;
    }
    return sum;
  }

  bool counts_as_removed(uint32_t number) {
    const CatalogueQuery query{
        .publisher = node().publisher().id(), .name = name_of(number), .items = CatalogueQuery::Items::removals};
    return !world.run(node().catalogues().list(query, soon()))->items.empty();
  }

  static std::set<std::string> names_of(const std::vector<uint32_t>& numbers) {
    std::set<std::string> names;
    std::ranges::transform(numbers, std::inserter(names, names.end()), name_of);
    return names;
  }

  std::vector<uint32_t> revive() {
    doomed = range_apart_from_postings();
    const std::vector<uint32_t> numbers = publish(true, false);
    set_back([&] {
      for (const uint32_t number : numbers) {
        EXPECT_TRUE(world.run(network.node(kOurs).publisher().remove_named(name_of(number), network.in(10s, kOurs))));
      }
    });
    return numbers;
  }

  void expect_removal_by_name(const std::vector<uint32_t>& numbers) {
    for (const uint32_t number : numbers) {
      const Outcome<Removal> removal = world.run(node().publisher().remove_named(name_of(number), soon()));
      ASSERT_TRUE(removal) << removal.failure().message;
      EXPECT_EQ(removal->removed, 1);
      EXPECT_FALSE(is_live(number));
    }
    world.run_for(kRepairTime);
    EXPECT_TRUE(listed().empty());
    EXPECT_EQ(network.postings_stored(), 0);
  }

  void expect_all_postings(const std::vector<uint32_t>& numbers) {
    const size_t copies = std::min<size_t>(survivors.size(), 4);
    for (const uint32_t number : numbers) {
      const Outcome<index::Audit> audit = world.run(node().audit(id_of(made_up_image(number)), soon()));
      ASSERT_TRUE(audit) << audit.failure().message;
      EXPECT_EQ(audit->min_copies, copies);
    }
    EXPECT_EQ(network.postings_stored(), copies * kPostingsPerImage * numbers.size());
  }

  size_t more_holders;
  RecordNetwork network;
  simulated::World& world = network.world;
  dht::Range doomed;
  bool is_doomed_range_shut = true;
  std::vector<size_t> survivors;
  size_t asked = 0;
  uint32_t next_number = 0;
};

// Here most ranges keep their quorum, and are not rebuilt.
class AfterSmallRecovery : public AfterRecovery {
 protected:
  AfterSmallRecovery() : AfterRecovery(17) {}
};

TEST_P(AfterRecovery, AnOldCopyRevivesNoImageWhoseRemovalTheCatalogueKept) {
  const std::vector<uint32_t> numbers = revive();
  ASSERT_GE(network.images_stored(), numbers.size());
  for (const Duration wait : {Duration(0), kRepairTime}) {
    world.run_for(wait);
    for (const uint32_t number : numbers) {
      EXPECT_FALSE(is_live(number));
    }
  }
  EXPECT_TRUE(listed().empty());
  EXPECT_EQ(network.images_stored(), 0);
  EXPECT_EQ(network.postings_stored(), 0);
  const ListingEdit careful{.name = name_of(numbers[0]), .unless_removed = true};
  EXPECT_FALSE(network.publish(asked, made_up_image(numbers[0]), careful));
}

TEST_P(AfterRecovery, AnOldCopyNeverShowsAnImageThatWasRemovedUnderALaterName) {
  doomed = range_apart_from_postings();
  const uint32_t number = publish(true, true, 1).front();
  const ImageId id = id_of(made_up_image(number));
  while (!is_sure_to_survive(shard_of(next_number))) {
    ++next_number;
  }
  set_back([&] {
    ASSERT_TRUE(network.publish(kOurs, made_up_image(number), {.name = name_of(next_number)}));
    ASSERT_TRUE(network.remove(kOurs, id, name_of(number)));
    ASSERT_TRUE(network.remove(kOurs, id));
  });
  // This holds up the reminders of the catalogues.
  for (const size_t peer : survivors) {
    network.node(peer).dht().reads().withhold(kVersionService, [this](dht::Key) { return is_doomed_range_shut; });
  }
  bool was_shown = false;
  for (const Time end = world.now() + 20s; !was_shown && world.now() < end; world.run_for(20ms)) {
    was_shown = is_live(number);
  }
  expect_open_bug("lost-record-forgets-its-removal", !was_shown);
  is_doomed_range_shut = false;
  world.run_for(kRepairTime);
  EXPECT_FALSE(is_live(number));
}

TEST_P(AfterRecovery, ALostRecordDeniesNoRemovalWhileTheCataloguesHaveYetToRemindIt) {
  doomed = range_apart_from_postings();
  const uint32_t number = publish(true, false, 1).front();
  const ImageId id = id_of(made_up_image(number));
  const NewRecord record = NewRecord::of(made_up_image(number));
  CopiedItem under_former_name;
  record.add_to(under_former_name.entries, dht::Version{2});
  add_listing(under_former_name.entries, PublisherKey(RecordNetwork::kOurKey), record, dht::Version{2},
              {.label = {.name = "former"}, .stamp = Stamp{1}});
  ASSERT_TRUE(network.remove(kOurs, id));
  for (size_t peer = 0; peer < RecordNetwork::kHolders; ++peer) {
    network.node(peer).dht().reads().withhold(kVersionService, [this](dht::Key) { return is_doomed_range_shut; });
  }
  lose_doomed_range();

  for (const Failure::Kind expected : {Failure::Kind::busy, Failure::Kind::not_found}) {
    const auto careful = network.publish(asked, made_up_image(number), {.name = "renamed", .unless_removed = true});
    ASSERT_FALSE(careful);
    EXPECT_EQ(careful.failure().kind, expected);
    const Outcome<Absorbed> restored = world.run(node().restorer().absorb(under_former_name, soon()));
    EXPECT_EQ(!restored, is_doomed_range_shut);
    EXPECT_FALSE(is_live(number));
    is_doomed_range_shut = false;
    world.run_for(30s);
  }
}

TEST_P(AfterRecovery, TwoSurvivorsShowWhatTheyHaveExceptWhatTheirCatalogueHasRemoved) {
  doomed = range_apart_from_postings();
  const uint32_t removed = publish(true, false, 1).front();
  const std::vector<uint32_t> kept = publish(true, false);
  const std::vector<size_t> of_entry = network.holders_of({shard_of(removed)});
  const std::vector<size_t> of_record = network.holders_of({doomed.first});
  const auto first_not_among = [](const std::vector<size_t>& some, const std::vector<size_t>& others) {
    return *std::ranges::find_if(some, [&](size_t peer) { return std::ranges::count(others, peer) == 0; });
  };
  const size_t old = first_not_among(of_record, of_entry);
  asked = first_not_among(of_entry, of_record);
  network.crash(old);
  ASSERT_TRUE(world.run(network.node(kOurs).publisher().remove_named(name_of(removed), network.in(10s, kOurs))));
  for (size_t peer = 0; peer < RecordNetwork::kHolders; ++peer) {
    if (peer != old && peer != asked) {
      network.crash(peer);
    }
  }
  network.start(old);
  world.run_for(15s);
  ASSERT_FALSE(world.run(node().dht().force_recovery()).failure);

  EXPECT_TRUE(std::ranges::all_of(kept, [this](uint32_t number) { return is_live(number); }));
  const auto record = world.run(node().records().read(RecordQuery::of(id_of(made_up_image(removed))), soon()));
  EXPECT_FALSE(record && record->live());
}

TEST(RecoveryByTwo, EndsWithCompleteSearches) {
  RecordNetwork network;
  ASSERT_TRUE(network.publish(kOurs, made_up_image(1)));
  const size_t asked = network.holders_of({index::kFirstWord}).front();
  for (size_t next = 2; next < RecordNetwork::kHolders; ++next) {
    network.crash((asked + next) % RecordNetwork::kHolders);
  }
  network.world.run_for(15s);
  ASSERT_FALSE(network.world.run(network.node(asked).dht().force_recovery()).failure);
  network.world.run_for(kRepairTime);
  const auto answer = network.world.run(network.node(asked).searcher().search({made_up_image(2), {}}));
  expect_open_bug("two-survivors-return-removed-images", answer && !answer->partial());
}

TEST_P(AfterRecovery, AnImageThatAnOldCopyHasCanBePublishedAgainOrReplacedAtOnce) {
  const std::vector<uint32_t> numbers = revive();
  const std::vector<uint32_t> again(numbers.begin(), numbers.begin() + 4);
  for (const uint32_t number : again) {
    EXPECT_TRUE(network.publish(asked, made_up_image(number), {.name = name_of(number)}));
  }
  for (const uint32_t number : std::span(numbers).subspan(again.size())) {
    EXPECT_TRUE(network.replace(asked, made_up_image(~number), {.name = name_of(number)}));
    EXPECT_FALSE(is_live(number));
  }
  world.run_for(kRepairTime);
  EXPECT_EQ(network.list(asked).size(), numbers.size());
  EXPECT_EQ(search_until_complete(again), 0);
}

TEST_P(AfterRecovery, AnImageWhoseRemovalWasLostAltogetherHasItsPostingsAndItsName) {
  doomed = range_apart_from_postings();
  const std::vector<uint32_t> numbers = publish(true, true);
  set_back([&] {
    for (const uint32_t number : numbers) {
      EXPECT_TRUE(network.remove(kOurs, id_of(made_up_image(number))));
    }
  });
  world.run_for(kRepairTime);
  EXPECT_EQ(listed(), names_of(numbers));
  expect_all_postings(numbers);
  expect_removal_by_name(numbers);
}

TEST_P(AfterRecovery, NoCompleteSearchMissesASurvivingImage) {
  doomed = range_of(index::kFirstWord);
  const std::vector<uint32_t> numbers = publish(false, false);
  lose_doomed_range();
  EXPECT_GT(search_until_complete(numbers), 0);
}

TEST_P(AfterRecovery, NoCompletePageOfACatalogueLacksASurvivingListing) {
  doomed = range_apart_from_postings();
  const std::vector<uint32_t> numbers = publish(false, true);
  lose_doomed_range();
  CataloguePage page = whole_catalogue();
  for (int tries = 0; tries < 1000 && (page.partial || !page.next.empty()); ++tries) {
    world.run_for(10ms);
    page = whole_catalogue();
  }
  EXPECT_FALSE(page.partial);
  EXPECT_EQ(page.items.size(), numbers.size());
}

TEST_P(AfterSmallRecovery, OnlyTheLostPostingsAreSentAgain) {
  doomed = range_apart_from_postings();
  const index::Plan stripes = spread_postings();
  const std::vector<uint32_t> numbers = publish(false, false, 96);
  const size_t lost = std::ranges::count_if(
      numbers, [&](uint32_t number) { return !survives(stripes.successor_for({}, id_of(made_up_image(number)).key)); });
  ASSERT_GT(lost, 0);
  ASSERT_LT(lost, numbers.size() / 4);
  lose_doomed_range();
  world.run_for(kRepairTime);
  expect_all_postings(numbers);
  EXPECT_LT(repair_counters().postings_checked, numbers.size() * kPostingsPerImage / 2);
  // A rebuilt range also checks its own records' postings, so two steps may find the same one lacking.
  EXPECT_GE(repair_counters().postings_resent, lost * kPostingsPerImage);
  EXPECT_LE(repair_counters().postings_resent, 2 * lost * kPostingsPerImage);
}

TEST_P(AfterSmallRecovery, WhatAHandoverHadCopiedIntoALostRangeIsSentAgain) {
  doomed = range_apart_from_postings();
  const std::vector<uint32_t> numbers = publish(false, false, 96);
  // It has got a quarter of the way.
  const index::Ending ending{index::Plan::merge(index::kFirstWord, doomed.last(), index::Cause::imported),
                             index::Phase::frozen, dht::Key{uint64_t{1} << 62}};
  dht::Dht& first_holder = network.node(network.holders_of({index::kFirstWord}).front()).dht();
  ASSERT_EQ(
      world
          .run(first_holder.write(ending.as_entry(first_holder.next_version(index::kFirstWord)), {.past_guards = true}))
          .status,
      dht::WriteResult::Status::saved);
  lose_doomed_range();
  world.run_for(10s);
  ASSERT_EQ(node().index().status().merges, 0);
  world.run_for(kRepairTime);
  ASSERT_EQ(node().index().status().merges, 1);
  expect_all_postings(numbers);
}

TEST_P(AfterRecovery, ARangeThatTakesNoPostingsHoldsUpNeitherAnotherNorItsCatalogues) {
  doomed = range_apart_from_postings();
  const index::Plan stripes = spread_postings();
  const std::vector<uint32_t> numbers = publish(false, true, 96);
  refuse_postings_in_doomed_range();
  lose_doomed_range();
  world.run_for(kRepairTime);
  for (size_t i = 0; i < stripes.fanout(); ++i) {
    EXPECT_EQ(lacks(RepairStep::postings, stripes.successor(i)), doomed.contains(stripes.successor(i)));
  }
  EXPECT_FALSE(whole_catalogue().partial);
  EXPECT_EQ(listed(), names_of(numbers));

  is_doomed_range_shut = false;
  world.run_for(kRepairTime);
  expect_all_postings(numbers);
}

TEST_P(AfterRecovery, APublishThatCannotBeFinishedHoldsUpNoCatalogue) {
  doomed = range_of(index::kFirstWord);
  while (!doomed.contains(shard_of(next_number)) || !survives(id_of(made_up_image(next_number)).key)) {
    ++next_number;
  }
  refuse_postings_in_doomed_range();
  ASSERT_FALSE(network.publish(kOurs, made_up_image(next_number), {.name = name_of(next_number)}));
  lose_doomed_range();
  world.run_for(kRepairTime);
  EXPECT_FALSE(whole_catalogue().partial);
  EXPECT_EQ(listed(), names_of({next_number}));
}

TEST_P(AfterRecovery, ARangeGoesOnMendingThroughRestarts) {
  doomed = range_of(index::kFirstWord);
  const std::vector<uint32_t> numbers = publish(false, false);
  refuse_postings_in_doomed_range();
  lose_doomed_range();
  world.run_for(kRepairTime);
  const Outcome<SearchAnswer> answer = search_for_near_copy(numbers[0]);
  ASSERT_TRUE(answer) << answer.failure().message;
  EXPECT_TRUE(answer->partial());

  for (const size_t peer : survivors) {
    network.crash(peer);
    network.start(peer);
  }
  search_until_complete(numbers);
}

TEST_P(AfterRecovery, ARecordGetsBackTheTextsThatTheCatalogueKept) {
  doomed = range_apart_from_postings();
  const std::vector<uint32_t> numbers = publish(true, false);
  set_back([&] {
    for (const uint32_t number : numbers) {
      EXPECT_TRUE(network.publish(kOurs, made_up_image(number), {.name = name_of(number), .title = "new"}));
    }
  });
  world.run_for(kRepairTime);
  EXPECT_EQ(listed(&Label::title), std::set<std::string>{"new"});
  EXPECT_TRUE(listed_as_lost().empty());
  for (const uint32_t number : numbers) {
    EXPECT_EQ(world.run(node().get(id_of(made_up_image(number)), {}, soon()))->listings.at(0).label.title, "new");
  }
}

TEST_P(AfterRecovery, ACatalogueThatWasSetBackLearnsOfRemovalsAgain) {
  doomed = range_apart_from_postings();
  const std::vector<uint32_t> numbers = publish(false, true, 16);
  // Replacing the holder that is away can give a record the very holders that are doomed. No removal outlives that.
  std::set<std::string> without_record;
  set_back([&] {
    for (const uint32_t number : numbers) {
      EXPECT_TRUE(network.remove(kOurs, id_of(made_up_image(number))));
      if (!survives(id_of(made_up_image(number)).key)) {
        without_record.insert(name_of(number));
      }
    }
  });
  ASSERT_GE(numbers.size() - without_record.size(), 8);
  world.run_for(kRepairTime);
  EXPECT_EQ(listed(), without_record);
}

TEST_P(AfterRecovery, AnImageWhoseEntryWasLostCanBeRemovedByNameAtOnce) {
  doomed = range_apart_from_postings();
  const std::vector<uint32_t> numbers = publish(false, true);
  lose_doomed_range();
  expect_removal_by_name(numbers);
}

TEST_P(AfterRecovery, SuchAnImageCanBeRemovedByNameWhileItsEntryCannotBeSaved) {
  doomed = range_apart_from_postings();
  const std::vector<uint32_t> numbers = publish(false, true);
  for (const size_t peer : strangers_to(doomed.first)) {
    network.node(peer).dht().add_write_guard([](const dht::Entry& entry) {
      const bool is_listed = entry.name.starts_with(layout::kCatalogueKind) && listed_label(entry.value);
      return is_listed ? std::optional<std::string>("") : std::nullopt;
    });
  }
  lose_doomed_range();
  expect_removal_by_name(numbers);
}

TEST_P(AfterRecovery, LostEntriesAndPostingsAreSavedAgain) {
  doomed = range_of(index::kFirstWord);
  const std::vector<uint32_t> numbers = publish(false, true);
  lose_doomed_range();
  world.run_for(kRepairTime);
  EXPECT_EQ(listed(), names_of(numbers));
  expect_all_postings(numbers);
}

TEST_P(AfterRecovery, ALostRecordLeavesItsEntryButNoPostings) {
  doomed = range_apart_from_postings();
  const std::vector<uint32_t> kept = publish(false, false);
  const std::vector<uint32_t> lost = publish(true, false);
  lose_doomed_range();
  world.run_for(kRepairTime);
  EXPECT_EQ(listed().size(), kept.size() + lost.size());
  EXPECT_EQ(listed_as_lost(), names_of(lost));
  expect_all_postings(kept);

  EXPECT_FALSE(counts_as_removed(lost[0]));
  EXPECT_TRUE(network.publish(asked, made_up_image(lost[0]), {.name = name_of(lost[0]), .unless_removed = true}));
  EXPECT_TRUE(network.replace(asked, made_up_image(~lost[1]), {.name = name_of(lost[1])}));
  EXPECT_TRUE(world.run(node().publisher().remove_named(name_of(lost[2]), soon())));
  EXPECT_EQ(network.list(asked).size(), kept.size() + lost.size() - 1);
  EXPECT_EQ(listed_as_lost(), names_of({lost.begin() + 3, lost.end()}));
}

TEST_P(AfterSmallRecovery, RangesThatAskTogetherAreEachSwept) {
  doomed = range_apart_from_postings();
  publish(false, false);
  survivors = network.holders_of({index::kFirstWord});
  for (const size_t peer : strangers_to(index::kFirstWord)) {
    network.crash(peer);
  }
  world.run_for(15s);
  asked = survivors.front();
  const size_t rebuilt = world.run(node().dht().force_recovery()).rebuilt.size();
  ASSERT_GT(rebuilt, 16);
  world.run_for(kRepairTime);
  // There is one list.
  EXPECT_GE(repair_counters().lists_swept, rebuilt);
  EXPECT_EQ(network.postings_stored(), kPostingsPerImage * network.images_stored());
}

TEST_P(AfterRecovery, AListingWhoseRecordSurvivesOnlyInPartIsLost) {
  doomed = range_apart_from_postings();
  const uint32_t number = publish(true, false, 1).front();
  const ImageId id = id_of(made_up_image(number));
  dht::Batch before_the_summary;
  network.node(network.holders_of(id).front()).store().scan(id.key, "a", id.key, [&](const dht::Entry& entry) {
    if (entry.name.front() < layout::kSummaryKind) {
      before_the_summary.add(entry);
    }
    return true;
  });
  lose_doomed_range();
  const auto leads = [&](size_t peer) { return network.node(peer).dht().leads(id.key).has_value(); };
  ASSERT_TRUE(world.run_until([&] { return std::ranges::any_of(survivors, leads); }));
  world.run(
      network.node(*std::ranges::find_if(survivors, leads)).dht().write(before_the_summary, {.past_guards = true}));
  world.run_for(kRepairTime);
  ASSERT_FALSE(is_live(number));
  EXPECT_EQ(listed_as_lost(), names_of({number}));
  EXPECT_TRUE(network.publish(asked, made_up_image(number), {.name = name_of(number), .unless_removed = true}));
  EXPECT_TRUE(is_live(number));
  EXPECT_EQ(listed(&Label::title), std::set<std::string>{"old"});
}

TEST_P(AfterRecovery, NoLiveImageLosesAPostingMeanwhile) {
  doomed = range_apart_from_postings();
  const std::vector<uint32_t> numbers = publish(true, false, 96);
  set_back([] {});
  const auto postings = [&] { return node().store().totals().postings; };
  asked = *std::ranges::max_element(survivors, {},
                                    [&](size_t peer) { return network.node(peer).store().totals().postings; });
  ASSERT_TRUE(world.run_until([&] { return postings() == kPostingsPerImage * numbers.size(); }));
  EXPECT_FALSE(world.run_until([&] { return postings() < kPostingsPerImage * numbers.size(); }, kRepairTime));
  EXPECT_EQ(repair_counters().postings_resent, 0);
}

TEST_P(AfterRecovery, TheRepairIsNotRepeatedAfterARestart) {
  doomed = range_of(index::kFirstWord);
  const std::vector<uint32_t> numbers = publish(false, false);
  lose_doomed_range();
  world.run_for(kRepairTime);
  ASSERT_GT(repair_counters().postings_checked, 0);
  ASSERT_GT(repair_counters().lists_swept, 0);
  for (const size_t peer : survivors) {
    network.crash(peer);
    network.start(peer);
  }
  world.run_for(kRepairTime);
  EXPECT_EQ(network.postings_stored(), 3 * kPostingsPerImage * numbers.size());
  EXPECT_EQ(repair_counters().postings_checked, 0);
  EXPECT_EQ(repair_counters().lists_swept, 0);
}

TEST_P(AfterRecovery, TheCatalogueIsNotRepairedAgainAfterARestart) {
  doomed = range_of(index::kFirstWord);
  const std::vector<uint32_t> numbers = publish(false, false);
  lose_doomed_range();
  world.run_for(kRepairTime);
  // Only a repair would enter this listing, since it is marked as done.
  const ImageId id = id_of(made_up_image(numbers.front()));
  const StoredListing listing = network.stored_at(survivors.front(), id).listings.at(0);
  const std::string name = layout::slot_name(layout::kListingKind, id, listing.slot);
  const std::string value = node().store().get(id.key, name).value_or(storage::StoredValue()).value;
  const dht::Version later = dht::just_after(dht::just_after(listing.version));
  dht::Batch bait;
  bait.add({id.key, name, later, value});
  bait.add({id.key, layout::slot_name(layout::kDoneKind, id, listing.slot), later, {}});
  for (const size_t peer : survivors) {
    ASSERT_TRUE(network.node(peer).store().apply(bait));
  }
  world.run_for(5s);
  for (const size_t peer : survivors) {
    network.crash(peer);
    network.start(peer);
  }
  world.run_for(kRepairTime);
  const std::vector<CatalogueItem> items = network.list(asked);
  const auto item = std::ranges::find(items, id, &CatalogueItem::id);
  ASSERT_NE(item, items.end());
  EXPECT_LT(item->version, later);
}

INSTANTIATE_TEST_SUITE_P(Seeds, AfterSmallRecovery, testing::Values(1, 2, 3));
INSTANTIATE_TEST_SUITE_P(Seeds, AfterRecovery, testing::Values(1, 2, 3));

TEST_P(AfterRecovery, ALostListingKeepsItsTextsAndWithdrawalWhenItIsPublishedAgainOrReplaced) {
  doomed = range_apart_from_postings();
  const std::vector<uint32_t> numbers = publish(true, false, 4);
  for (const uint32_t number : numbers) {
    ASSERT_TRUE(network.publish(kOurs, made_up_image(number), {.name = name_of(number), .withdraws_thumbnail = true}));
  }
  lose_doomed_range();
  world.run_for(kRepairTime);
  ASSERT_TRUE(network.publish(asked, made_up_image(numbers[0]), {.name = name_of(numbers[0])}));
  ASSERT_TRUE(network.replace(asked, made_up_image(numbers[1]), {.name = name_of(numbers[1])}));
  ASSERT_TRUE(network.replace(asked, made_up_image(~numbers[2]), {.name = name_of(numbers[2])}));
  ASSERT_TRUE(network.remove(asked, id_of(made_up_image(numbers[3]))));
  ASSERT_TRUE(network.publish(asked, made_up_image(numbers[3]), {.name = name_of(numbers[3])}));
  const std::vector<CatalogueItem> items = network.list(asked);
  EXPECT_EQ(items.size(), numbers.size());
  for (const CatalogueItem& item : items) {
    const bool was_removed = item.label.name == name_of(numbers[3]);
    EXPECT_EQ(item.label.title, was_removed ? "" : "old") << item.label.name;
    EXPECT_NE(item.label.thumbnail_withdrawn, was_removed) << item.label.name;
  }
}

TEST_P(AfterRecovery, AWriteBeforeTheRepairKeepsWhatOnlyTheCatalogueKnows) {
  doomed = range_apart_from_postings();
  const std::vector<uint32_t> numbers = publish(true, false, 4);
  set_back([&] {
    for (const uint32_t number : numbers) {
      EXPECT_TRUE(network.publish(kOurs, made_up_image(number), {.name = name_of(number), .title = "corrected"}));
    }
    EXPECT_TRUE(network.remove(kOurs, id_of(made_up_image(numbers[3]))));
  });
  const auto edit = [&](size_t place) { return ListingEdit{.name = name_of(numbers.at(place)), .rights = "CC0"}; };
  Publisher& publisher = node().publisher();
  std::optional<Outcome<ImageId>> published;
  std::optional<Outcome<Published>> changed;
  TaskScope writes;
  for (const size_t place : {0, 3}) {
    writes.spawn(
        RecordNetwork::keep_result(publisher.publish(made_up_image(numbers[place]), edit(place), soon()), &published));
  }
  writes.spawn(
      RecordNetwork::keep_result(publisher.amend(id_of(made_up_image(numbers[1])), edit(1), soon()), &changed));
  writes.spawn(RecordNetwork::keep_result(publisher.replace(made_up_image(~numbers[2]), edit(2), soon()), &changed));
  world.run_for(kRepairTime);
  const std::vector<CatalogueItem> items = network.list(asked);
  EXPECT_EQ(items.size(), numbers.size());
  for (const CatalogueItem& item : items) {
    EXPECT_EQ(item.label.rights, "CC0") << item.label.name;
    EXPECT_EQ(item.label.title, item.label.name == name_of(numbers[3]) ? "" : "corrected") << item.label.name;
  }
}

TEST(RecoveryOfHundredsOfRanges, EndsAtAFewSurvivors) {
  constexpr size_t kSurvivors = 4;
  constexpr size_t kMoreHolders = 193;
  RecordNetwork network(1, kMoreHolders);
  for (size_t peer = kSurvivors; peer <= RecordNetwork::kTheirs + kMoreHolders; ++peer) {
    network.crash(peer);
  }
  network.world.run_for(15s);
  const dht::Recovery recovery = network.world.run(network.node(0).dht().force_recovery());
  ASSERT_GE(recovery.rebuilt.size(), 500);
  network.world.run_for(1min);
  for (size_t peer = 0; peer < kSurvivors; ++peer) {
    EXPECT_FALSE(network.node(peer).is_mending());
  }
  EXPECT_TRUE(network.publish(0, made_up_image(1), {.name = "a", .unless_removed = true}));
}

}  // namespace
}  // namespace mosaic::search
