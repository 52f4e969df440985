#include <gtest/gtest-spi.h>

#include "search/archive/archive_file.h"
#include "search/forks/set_aside.h"
#include "tests/open_bug.h"
#include "tests/search/archive/backed_up_network.h"

namespace mosaic::search {
namespace {

using Texts = BackedUpNetwork::Texts;
constexpr size_t kOurs = RecordNetwork::kOurs;

// Two networks that both began with image 1 under the name "a".
class Forks : public testing::Test {
 protected:
  Forks() {
    one.add(1, {.name = "a", .title = "old"});
    other.restore(one.back_up());
  }

  // Its next write is later than all so far, on either side.
  BackedUpNetwork& then(BackedUpNetwork& side) {
    side.world.run_for(std::max(one.world.now(), other.world.now()) - side.world.now() + 5s);
    return side;
  }

  void expect_after_merging(const Texts& texts, const std::string& thumbnail) {
    const Backup of_one = one.back_up();
    one.restore(other.back_up());
    other.restore(of_one);
    for (BackedUpNetwork* side : {&one, &other}) {
      EXPECT_EQ(side->texts(1), texts);
      EXPECT_EQ(side->catalogue(), texts);
      EXPECT_EQ(side->thumbnail(1), thumbnail);
      EXPECT_EQ(side->finds(1), !texts.empty());
      EXPECT_EQ(side->postings_stored() > 0, !texts.empty());
    }
  }

  static OwnListing own_listing(BackedUpNetwork& side, uint32_t number) {
    Publisher& publisher = side.node(kOurs).publisher();
    return side.world.run(publisher.read_own(id_of(picture(number)), {}, side.soon()))->own.listings.at(0);
  }

  BackedUpNetwork one{1};
  BackedUpNetwork other{2};
};

TEST_F(Forks, TheLaterEditStands) {
  for (const char* title : {"1", "2", "3"}) {
    then(one).edit(1, {.name = "a", .title = title});
  }
  then(other).edit(1, {.name = "a", .title = "last"});
  expect_after_merging({"a=last"}, "thumbnail");
}

TEST_F(Forks, EditsOfDifferentTextsBothStand) {
  then(one).edit(1, {.name = "a", .title = "new"});
  then(other).edit(1, {.name = "a", .rights = "CC0"});
  expect_after_merging({"a=new"}, "thumbnail");
  then(other).edit(1, {.name = "a", .title = ""});
  then(one).edit(1, {.name = "a", .url = "u"});
  expect_after_merging({"a="}, "thumbnail");
  for (BackedUpNetwork* side : {&one, &other}) {
    EXPECT_EQ(own_listing(*side, 1).label, Label("a", "", "u", "CC0"));
    EXPECT_EQ(side->restore(one.back_up()).taken, 0);
  }
}

TEST_F(Forks, APublishWithoutTextsErasesNothingThatOnlyTheOtherSideHas) {
  then(one).add(2, {.name = "b", .title = "kept", .withdraws_thumbnail = true});
  then(other).add(2, {.name = "b", .unless_removed = true});
  then(other).add(2, {.name = "b", .url = "u"});
  other.restore(one.back_up());
  EXPECT_EQ(own_listing(other, 2).label, Label("b", "kept", "u", "", true));
  EXPECT_EQ(other.thumbnail(2), "");
}

// As a sync does, which repeats what the catalogue shows.
TEST_F(Forks, PuttingBackALostListingUndoesNoEdit) {
  then(one).add(2, {.name = "b", .title = "old", .withdraws_thumbnail = true});
  Backup catalogue = one.back_up();
  std::erase_if(catalogue,
                [](const CopiedItem& item) { return (*item.entries.begin()).name[0] != layout::kCatalogueKind; });
  other.restore(catalogue);
  then(one).add(2, {.name = "b", .title = "new", .url = "u", .withdraws_thumbnail = false});
  then(other).add(
      2,
      {.name = "b", .title = "old", .url = "", .rights = "CC0", .withdraws_thumbnail = true, .unless_removed = true});
  other.restore(one.back_up());
  EXPECT_EQ(own_listing(other, 2).label, Label("b", "new", "u", "CC0"));
  EXPECT_EQ(other.thumbnail(2), "thumbnail");
}

// An open bug: journal/bugs/removal-loses-to-a-fast-calendar.md
TEST_F(Forks, ARemovalEndsAListingFromAFastCalendarThatItNeverSaw) {
  one.world.host(kOurs).clock().set_calendar_error(1h);
  then(one).add(2, {.name = "b"});
  then(other).end(2);
  other.restore(one.back_up());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(other.texts(2), Texts()), "b=");
}

TEST_F(Forks, AnEditUndoesNoReturnOfTheThumbnail) {
  then(one).edit(1, {.name = "a", .withdraws_thumbnail = true});
  expect_after_merging({"a=old"}, "");
  then(one).add(1, {.name = "a", .withdraws_thumbnail = false});
  then(other).edit(1, {.name = "a", .title = "edited"});
  expect_after_merging({"a=edited"}, "thumbnail");
}

TEST_F(Forks, OfTextsThatReplacementsTookOverTheLaterGivenStands) {
  then(one).edit(1, {.name = "a", .title = "new"});
  ASSERT_TRUE(then(one).replace(kOurs, picture(2), {.name = "a"}));
  ASSERT_TRUE(then(other).replace(kOurs, picture(2), {.name = "a"}));
  other.restore(one.back_up());
  EXPECT_EQ(other.catalogue(), Texts{"a=new"});
}

// An open bug: journal/bugs/replacement-misses-the-other-side.md
TEST_F(Forks, AReplacementTakesOverAnEarlierEditOfTheOtherSide) {
  then(one).edit(1, {.name = "a", .title = "new"});
  ASSERT_TRUE(then(other).replace(kOurs, picture(2), {.name = "a"}));
  other.restore(one.back_up());
  EXPECT_EQ(other.texts(1), Texts());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(other.catalogue(), Texts{"a=new"}), "a=old");
}

TEST_F(Forks, AReplacementEndsAnEarlierImageThatOnlyTheOtherSideHas) {
  then(one).add(2, {.name = "b", .title = "earlier"});
  ASSERT_TRUE(then(other).replace(kOurs, picture(3), {.name = "b", .title = "later"}));
  other.restore(one.back_up());
  EXPECT_EQ(other.texts(3), Texts{"b=later"});
  expect_open_bug("replacement-misses-the-other-side", other.texts(2).empty());
}

TEST_F(Forks, NoTextOrWithdrawalReturnsFromBeforeARemoval) {
  for (const std::optional<std::string>& name : {std::optional<std::string>("a"), {}}) {
    then(one).edit(1, {.name = "a", .title = "removed", .withdraws_thumbnail = true});
    const Backup before = one.back_up();
    then(one).end(1, name);
    then(one).add(1, {.name = "a"});
    EXPECT_EQ(one.restore(before).taken, 0);
    expect_after_merging({"a="}, "thumbnail");
  }
}

TEST_F(Forks, ARemovalThatIsMergedLastStillErasesTheEarlierText) {
  for (const uint32_t number : {2, 3}) {
    then(one).add(number, {.name = "b", .title = "removed"});
    const Backup before = one.back_up();
    then(one).end(number, number == 2 ? std::optional<std::string>("b") : std::nullopt);
    then(other).add(number, {.name = "b"});
    other.restore(before);
    EXPECT_EQ(other.texts(number), Texts{"b=removed"});
    other.restore(one.back_up());
    other.restore(before);
    EXPECT_EQ(other.texts(number), Texts{"b="});
    EXPECT_EQ(other.thumbnail(number), "thumbnail");
  }
}

TEST_F(Forks, PreconditionsNoticeAMergedText) {
  then(one).edit(1, {.name = "a", .title = "new"});
  then(other).edit(1, {.name = "a", .rights = "CC0"});
  const Rank seen = own_listing(other, 1).rank;
  other.restore(one.back_up());
  Publisher& publisher = other.node(kOurs).publisher();
  const ImageId id = id_of(picture(1));
  EXPECT_FALSE(other.world.run(publisher.amend(id, {.name = "a", .title = "", .seen = std::set{seen}}, other.soon())));
  EXPECT_FALSE(other.world.run(publisher.supersede(id, "a", seen, other.soon())));
  EXPECT_EQ(other.texts(1), Texts{"a=new"});
  EXPECT_TRUE(other.world.run(publisher.supersede(id, "a", own_listing(other, 1).rank, other.soon())));
  expect_after_merging({}, "");
}

TEST(AnOlderBackup, WithdrawsNoThumbnailOfALaterPublishThatGivesEveryPart) {
  const std::array<std::function<void(BackedUpNetwork&)>, 3> endings = {
      [](BackedUpNetwork& network) { network.end(1); }, [](BackedUpNetwork& network) { network.end(1, "a"); },
      [](BackedUpNetwork& network) { ASSERT_TRUE(network.replace(kOurs, picture(2), {.name = "a"})); }};
  for (const auto& end : endings) {
    BackedUpNetwork network;
    network.add(1, {.name = "a", .withdraws_thumbnail = true});
    const Backup backup = network.back_up();
    end(network);
    network.add(1, {.name = "a", .title = "A", .url = "https://example.org/a", .rights = "CC0"});
    ASSERT_EQ(network.thumbnail(1), "thumbnail");
    network.restore(backup);
    EXPECT_EQ(network.thumbnail(1), "thumbnail");
  }
}

TEST(Recovered, ASyncOfALostListingErasesNoTextOrWithdrawalThatReturns) {
  BackedUpNetwork lost(1);
  BackedUpNetwork recovered(2);
  lost.add(1, {.name = "a", .title = "kept", .withdraws_thumbnail = true});
  recovered.world.run_for(1min);
  recovered.add(1, {.name = "a", .unless_removed = true});
  recovered.restore(lost.back_up());
  EXPECT_TRUE(recovered.finds(1));
  EXPECT_EQ(recovered.texts(1), Texts{"a=kept"});
  EXPECT_EQ(recovered.thumbnail(1), "");
}

TEST_F(Forks, ABorrowedTextCannotBeForged) {
  then(one).edit(1, {.name = "a", .title = "signed"});
  then(other).edit(1, {.name = "a", .rights = "CC0"});
  other.restore(one.back_up());
  size_t forged = 0;
  for (const CopiedItem& item : other.back_up()) {
    if (std::string bytes = item.entries.bytes(); bytes.find("signed") != std::string::npos) {
      const CopiedItem changed{item.lineage, *dht::Batch::parse(bytes.replace(bytes.find("signed"), 6, "forged"))};
      EXPECT_FALSE(one.world.run(one.node(kOurs).restorer().absorb(changed, one.soon())));
      ++forged;
    }
  }
  EXPECT_EQ(forged, 2);
}

TEST_F(Forks, AnEditUndoesNoRemovalById) {
  then(one).end(1);
  then(other).edit(1, {.name = "a", .title = "edited"});
  expect_after_merging({}, "");
}

TEST_F(Forks, ACarefulPublishUndoesNoRemovalByName) {
  then(one).end(1, "a");
  then(other).add(1, {.name = "a", .title = "old", .unless_removed = true});
  expect_after_merging({}, "");
}

TEST_F(Forks, APlainPublishUndoesAnEarlierRemoval) {
  then(one).end(1);
  then(other).add(1, {.name = "a", .title = "again"});
  expect_after_merging({"a=again"}, "thumbnail");
}

TEST_F(Forks, ARemovalByIdEndsTheEarlierListingsAndSparesTheLater) {
  then(other).add(1, {.name = "earlier"});
  then(one).end(1);
  then(other).add(1, {.name = "later"});
  then(other).edit(1, {.name = "earlier", .title = "edited"});
  expect_after_merging({"later="}, "thumbnail");
}

TEST_F(Forks, AnEditUndoesNoWithdrawal) {
  then(one).edit(1, {.name = "a", .withdraws_thumbnail = true});
  then(other).edit(1, {.name = "a", .title = "edited"});
  expect_after_merging({"a=edited"}, "");
  then(other).add(1, {.name = "a"});
  expect_after_merging({"a=edited"}, "");
  then(one).add(1, {.name = "a", .withdraws_thumbnail = false});
  expect_after_merging({"a=edited"}, "thumbnail");
}

TEST_F(Forks, ARepeatedPublishUndoesNoWithdrawal) {
  then(one).edit(1, {.name = "a", .withdraws_thumbnail = true});
  then(other).add(1, {.name = "a", .title = "old"});
  expect_after_merging({"a=old"}, "");
}

TEST_F(Forks, AnEditReachesAListingThatWasRemovedAndPublishedAgain) {
  then(one).end(1);
  then(one).add(1, {.name = "a", .title = "again"});
  then(other).edit(1, {.name = "a", .title = "edited", .withdraws_thumbnail = true});
  expect_after_merging({"a=edited"}, "");
}

// Whenever the edit comes, the removal must end its listing, and must spare the other.
TEST_F(Forks, AnEditDuringAMergeUndoesNoRemoval) {
  for (uint32_t number = 2; number < 60; ++number) {
    then(other).add(number, {.name = "earlier"});
    then(one).end(number);
    then(other).add(number, {.name = "later"});
    const ImageId id = id_of(picture(number));
    const Backup backup = one.back_up();
    const auto item =
        std::ranges::find(backup, id.key, [](const CopiedItem& any) { return (*any.entries.begin()).key; });
    TaskScope editing;
    editing.spawn([](BackedUpNetwork* side, ImageId id, Duration wait) -> Task<> {
      co_await Sleep(side->world.host(kOurs).clock(), wait);
      co_await side->node(kOurs).publisher().amend(id, {.name = "earlier", .title = "edited"}, side->soon());
    }(&other, id, number * 1ms));
    other.world.run_for(30ms);
    other.restore({*item});
    other.world.run_for(2s);
    EXPECT_EQ(other.texts(number), Texts{"later="}) << number;
  }
}

// As a release without stamps stored them.
class Unstamped : public testing::Test {
 protected:
  static uint64_t after_restarts(uint64_t count) { return ((count + 1) << 32) | count; }
  CopiedItem listing(uint64_t lineage, uint64_t version) const {
    CopiedItem item{.lineage = lineage};
    record.add_to(item.entries, dht::Version{version});
    add_listing(item.entries, key, record, dht::Version{version},
                {.label = {.name = "a", .title = std::to_string(version)}});
    return item;
  }
  CopiedItem removal(uint64_t lineage, uint64_t version, const std::optional<std::string>& name) const {
    CopiedItem item{.lineage = lineage};
    add_tombstone(item.entries, key, record.id, dht::Version{version}, name, Stamp::none);
    return item;
  }

  const PublisherKey key{RecordNetwork::kOurKey};
  const NewRecord record = NewRecord::of(picture(1));
  const std::array<std::optional<std::string>, 2> both_removals{"a", std::nullopt};
};

TEST_F(Unstamped, StatementsOfOnePastAreOrderedByVersion) {
  for (const std::optional<std::string>& name : both_removals) {
    BackedUpNetwork network;
    EXPECT_EQ(network.restore({listing(7, 90), removal(7, 92, name), listing(7, 88)}).undecided, 0);
    EXPECT_EQ(network.texts(1), Texts());
    EXPECT_EQ(network.restore({listing(7, 100), removal(7, 96, name), listing(7, 98)}).undecided, 0);
    EXPECT_EQ(network.texts(1), Texts{"a=100"});
  }
}

TEST_F(Unstamped, SuccessiveCopiesGiveTheSameInEitherOrder) {
  for (const std::optional<std::string>& name : both_removals) {
    Backup copies = {listing(after_restarts(1), 90), listing(after_restarts(2), 92)};
    for (const Texts& expected : {Texts{"a=92"}, Texts()}) {
      for (const Backup& order : {copies, Backup(copies.rbegin(), copies.rend())}) {
        BackedUpNetwork network;
        EXPECT_EQ(network.restore(order).undecided, 0);
        EXPECT_EQ(network.texts(1), expected);
      }
      copies.push_back(removal(after_restarts(3), 94, name));
    }
  }
}

TEST_F(Unstamped, ACopyThatRanOnWithFewerRestartsUndoesNoRemoval) {
  BackedUpNetwork network;
  EXPECT_EQ(network.restore({removal(after_restarts(2), 92, "a"), listing(after_restarts(1), 100)}).undecided, 1);
  EXPECT_EQ(network.texts(1), Texts());
}

TEST_F(Unstamped, NoCopyUndoesTheNetworksOwnRemoval) {
  BackedUpNetwork network;
  network.world.run(network.node(kOurs).dht().write(removal(0, 92, "a").entries, {.deadline = network.soon()}));
  EXPECT_EQ(network.restore({listing(after_restarts(50), 100)}).undecided, 1);
  EXPECT_EQ(network.texts(1), Texts());
}

TEST_F(Unstamped, AnEditFromAnotherPastCounts) {
  for (const bool was_once_removed : {false, true}) {
    CopiedItem edited = was_once_removed ? removal(7, 80, std::nullopt) : CopiedItem{.lineage = 7};
    record.add_to(edited.entries, dht::Version{100});
    add_listing(edited.entries, key, record, dht::Version{100},
                {.label = {.name = "a", .title = "edited"},
                 .stamp = Stamp{1000},
                 .published = Rank{.version = dht::Version{90}}});

    BackedUpNetwork network;
    if (was_once_removed) {
      network.restore({removal(8, 80, std::nullopt), listing(8, 90)});
    } else {
      // Only the catalogue's entry is left, which has no signature.
      const auto slot = layout::Slot::of(key.id(), "a");
      dht::Batch entry;
      entry.add({layout::catalogue_key(record.id, slot),
                 layout::catalogue_name(layout::kCatalogueKind, record.id, slot),
                 dht::Version{uint64_t{dht::kFirstEpoch} << dht::kTicketBits},
                 "\1" + layout::encode_label({.name = "a", .title = "90"})});
      network.world.run(network.node(kOurs).dht().write(entry, {.deadline = network.soon()}));
    }
    EXPECT_EQ(network.restore({edited}).undecided, 0);
    EXPECT_EQ(network.texts(1), Texts{"a=edited"});
  }
}

TEST_F(Unstamped, AListingOfAnotherPastUndoesNoRemoval) {
  for (const std::optional<std::string>& name : both_removals) {
    BackedUpNetwork network;
    EXPECT_EQ(network.restore({removal(7, 92, name), listing(8, 100)}).undecided, 1);
    EXPECT_EQ(network.texts(1), Texts());
  }
}

TEST_F(Unstamped, TheLaterOfTwoPastsStandsInEitherOrder) {
  BackedUpNetwork one(1);
  BackedUpNetwork other(2);
  one.restore({listing(7, 92), listing(8, 100)});
  other.restore({listing(8, 100), listing(7, 92)});
  expect_open_bug("hand-in-drops-edits-of-unstamped-listings", one.texts(1) == other.texts(1));
}

TEST_F(Unstamped, AHandInKeepsWhatItCannotOrderAsABackup) {
  BackedUpNetwork network;
  network.restore({listing(7, 92)});
  const auto disk = [&]() -> Disk& { return network.world.host(0).runtime().disk; };
  const std::string file = SetAsideFile{.number = 1}.name();
  ASSERT_TRUE(network.world.run(disk().replace(file, archive_of(Backup{listing(8, 100)}))));
  network.crash(0);
  network.start(0);
  network.world.run_for(2min);
  EXPECT_EQ(network.texts(1), Texts{"a=92"});
  EXPECT_EQ(disk().map(file), nullptr);
  const auto kept = disk().map("not-merged-0000000000000001.backup");
  ASSERT_NE(kept, nullptr);
  BackedUpNetwork fresh(2);
  fresh.restore(ArchiveReader(kept->bytes()).rest());
  EXPECT_EQ(fresh.texts(1), Texts{"a=100"});
}

TEST_F(Unstamped, ARemovalOfAnotherPastEndsNoListing) {
  for (const std::optional<std::string>& name : both_removals) {
    BackedUpNetwork network;
    EXPECT_EQ(network.restore({listing(7, 92), removal(8, 100, name)}).undecided, 1);
    EXPECT_EQ(network.texts(1), Texts{"a=92"});
    BackedUpNetwork fresh(2);
    fresh.restore(network.back_up());
    EXPECT_EQ(fresh.texts(1), Texts{"a=92"});
  }
}

}  // namespace
}  // namespace mosaic::search
