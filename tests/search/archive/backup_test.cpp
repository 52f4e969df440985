#include "dht/common_wire.h"
#include "dht/directory/directory.h"
#include "search/forks/forks.pb.h"
#include "search/records/new_record.h"
#include "tests/open_bug.h"
#include "tests/search/archive/backed_up_network.h"

namespace mosaic::search {
namespace {

using Texts = BackedUpNetwork::Texts;
constexpr size_t kOurs = RecordNetwork::kOurs;
constexpr size_t kTheirs = RecordNetwork::kTheirs;

class IntoANewNetwork : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(OnlyMine, IntoANewNetwork, testing::Bool());

TEST_P(IntoANewNetwork, ComeTextsThumbnailsWithdrawalsRemovalsAndNotes) {
  BackedUpNetwork old;
  old.add(1, {.name = "a", .title = "first"});
  old.edit(1, {.name = "a", .title = "edited"});
  old.add(2, {.name = "b"});
  old.edit(2, {.name = "b", .withdraws_thumbnail = true});
  old.add(3, {.name = "c"});
  old.end(3);
  old.add(4, {.name = "d"});
  old.end(4, "d");
  ASSERT_TRUE(old.publish(kTheirs, picture(1), {.name = "theirs"}));
  const Note note{"kind", "key", "value"};
  ASSERT_FALSE(old.world.run(old.node(kOurs).notes().put({note}, old.soon())));
  old.world.run_for(RecordNetwork::kTidyTime);
  const Backup backup =
      old.try_to_back_up(GetParam() ? std::optional(old.node(kOurs).publisher().id()) : std::nullopt).value();

  BackedUpNetwork fresh(2);
  fresh.restore(backup);
  EXPECT_EQ(fresh.texts(1), GetParam() ? Texts{"a=edited"} : Texts({"a=edited", "theirs="}));
  EXPECT_EQ(fresh.catalogue(), Texts({"a=edited", "b="}));
  EXPECT_EQ(fresh.thumbnail(1), "thumbnail");
  EXPECT_TRUE(fresh.finds(1) && fresh.finds(2));
  EXPECT_EQ(fresh.fewest_copies(id_of(picture(1))), 4);
  EXPECT_TRUE(fresh.counts_as_removed("c") && fresh.counts_as_removed("d"));
  EXPECT_EQ(fresh.world.run(fresh.node(kOurs).notes().find("kind", "key", fresh.soon()))->notes, std::vector{note});
  EXPECT_EQ(fresh.restore(backup).taken, 0);

  fresh.add(2, {.name = "b"});
  EXPECT_EQ(fresh.thumbnail(2), "");
  EXPECT_FALSE(fresh.publish(kOurs, picture(3), {.name = "c", .unless_removed = true}));
  EXPECT_FALSE(fresh.publish(kOurs, picture(4), {.name = "d", .unless_removed = true}));
  EXPECT_EQ(fresh.world.run(fresh.node(kOurs).publisher().remove_named("a", fresh.soon()))->removed, 1);
}

TEST(Backups, HaveCodesInFullAsEveryReleaseReadsThem) {
  BackedUpNetwork network;
  network.add(1, {.name = "a"});
  const Body body = NewRecord::of(picture(1)).body;
  ASSERT_LT(layout::encode_body(body).size(), body.codes.size() * sizeof(vision::Code));
  std::vector<std::string> bodies;
  for (const CopiedItem& item : network.back_up()) {
    for (const dht::Entry& entry : item.entries) {
      if (entry.name.starts_with(layout::kBodyKind)) {
        bodies.emplace_back(entry.value);
      }
    }
  }
  ASSERT_EQ(bodies.size(), 1);
  EXPECT_TRUE(bodies.front().starts_with(bytes_of_all(std::span(body.codes))));
}

TEST(Restore, ReplaysNoReplacement) {
  BackedUpNetwork old;
  for (const char* title : {"1", "2", "3", "4", "5", "6"}) {
    old.add(1, {.name = "a", .title = title});
  }
  ASSERT_TRUE(old.replace(kOurs, picture(2), {.name = "a"}));
  old.add(1, {.name = "a", .title = "again"});
  Backup backup = old.back_up();
  for (const uint64_t seed : {2, 3}) {
    BackedUpNetwork fresh(seed);
    fresh.restore(backup);
    fresh.world.run_for(RecordNetwork::kTidyTime);
    EXPECT_EQ(fresh.catalogue(), Texts({"a=again", "a=6"}));
    EXPECT_TRUE(fresh.finds(1) && fresh.finds(2));
    std::ranges::reverse(backup);
  }
}

TEST(Restore, UndoesNoLaterWriteWhateverTheCalendarSaid) {
  BackedUpNetwork network;
  for (uint32_t number = 1; number <= 6; ++number) {
    network.add(number, {.name = std::to_string(number), .withdraws_thumbnail = number == 6});
  }
  network.end(5);
  const Backup backup = network.back_up();
  network.world.host(kOurs).clock().set_calendar_error(-24h);
  network.edit(1, {.name = "1", .title = "later", .withdraws_thumbnail = true});
  network.end(2);
  network.end(3, "3");
  ASSERT_TRUE(network.replace(kOurs, picture(7), {.name = "4", .title = "rescan"}));
  network.add(5, {.name = "5"});
  network.end(6, "6");
  network.add(6, {.name = "6"});
  network.world.run_for(RecordNetwork::kTidyTime);

  EXPECT_EQ(network.restore(backup).taken, 0);
  EXPECT_EQ(network.catalogue(), Texts({"1=later", "4=rescan", "5=", "6="}));
  EXPECT_EQ(network.thumbnail(1), "");
  EXPECT_EQ(network.thumbnail(6), "thumbnail");
}

TEST(Restore, BringsBackOnlyOwnListingsThatWereRemoved) {
  BackedUpNetwork network;
  for (uint32_t number = 1; number <= 4; ++number) {
    network.add(number, {.name = std::to_string(number), .title = "old"});
  }
  ASSERT_TRUE(network.publish(kTheirs, picture(5)));
  const Backup backup = network.back_up();
  network.end(1);
  network.end(2, "2");
  network.edit(3, {.name = "3", .title = "later"});
  ASSERT_TRUE(network.replace(kOurs, picture(6), {.name = "4", .title = "rescan"}));
  ASSERT_TRUE(network.remove(kTheirs, id_of(picture(5))));
  network.world.run_for(RecordNetwork::kTidyTime);

  const PublisherKey key(RecordNetwork::kOurKey);
  Node& node = network.node(kOurs);
  size_t brought_back = 0;
  for (const CopiedItem& item : backup) {
    brought_back +=
        network.world.run(node.restorer().bring_back(item, &key, &node.records(), network.soon()))->brought_back;
  }
  EXPECT_EQ(brought_back, 2);
  EXPECT_EQ(network.catalogue(), Texts({"1=old", "2=old", "3=later", "4=rescan"}));
  EXPECT_TRUE(network.finds(1) && network.finds(2) && !network.finds(4) && !network.finds(5));
  EXPECT_EQ(network.thumbnail(1), "thumbnail");
  network.end(1);
  EXPECT_FALSE(network.finds(1));
}

TEST(Restore, ADryRunCountsAllHoweverEarlyItsFirstTryEnded) {
  BackedUpNetwork network;
  network.add(1, {.name = "1"});
  const Backup backup = network.back_up();
  const PublisherKey key(RecordNetwork::kOurKey);
  Node& node = network.node(kOurs);
  const auto bring_back = [&](const CopiedItem& item, Duration allowed, Absorbing mode) {
    return network.world.run(node.restorer().bring_back(item, &key, &node.records(), network.in(allowed, kOurs), mode));
  };
  size_t busy = 0;
  for (Duration limit = 1ms; limit < 1s; limit = limit * 5 / 4) {
    network.end(1);
    size_t counted = 0;
    for (const CopiedItem& item : backup) {
      busy += bring_back(item, limit, Absorbing::dry_run) ? 0 : 1;
      counted += bring_back(item, 10s, Absorbing::dry_run)->brought_back;
    }
    ASSERT_EQ(counted, 1);
    ASSERT_FALSE(network.finds(1));
    for (const CopiedItem& item : backup) {
      bring_back(item, limit, Absorbing::merge);
      ASSERT_TRUE(bring_back(item, 10s, Absorbing::merge));
    }
    ASSERT_TRUE(network.finds(1));
  }
  EXPECT_GT(busy, 0);
}

TEST(Restore, CarriesARecordThatIsLargerThanAMessage) {
  BackedUpNetwork old;
  vision::Features image = with_keypoints(made_up_image(1, vision::kMaxDescriptors));
  for (char letter = 'a'; letter <= 'z'; ++letter) {
    image.thumbnail.assign(vision::kMaxThumbnailBytes, letter);
    ASSERT_TRUE(old.publish(kOurs, image, {.name = {letter}, .title = std::string(kMaxTitleBytes, letter)}));
  }
  BackedUpNetwork fresh(2);
  EXPECT_EQ(fresh.restore(old.back_up()).refused, 0);
  EXPECT_EQ(fresh.catalogue(), old.catalogue());
  for (char letter = 'a'; letter <= 'z'; ++letter) {
    const Outcome<std::string> thumbnail =
        fresh.world.run(fresh.node(kOurs).thumbnail(id_of(image), std::nullopt, std::string{letter}, fresh.soon()));
    EXPECT_TRUE(thumbnail && *thumbnail == std::string(vision::kMaxThumbnailBytes, letter)) << letter;
  }
}

TEST(Restore, BringsTheBodyThatATornWriteLeftOut) {
  BackedUpNetwork network;
  const NewRecord record = NewRecord::of(picture(1));
  CopiedItem item;
  add_listing(item.entries, PublisherKey(RecordNetwork::kOurKey), record, dht::Version{2}, {.stamp = Stamp{1}});
  for (const size_t holder : network.holders_of(record.id)) {
    ASSERT_TRUE(network.node(holder).store().apply(item.entries));
  }
  record.add_to(item.entries, dht::Version{2});
  EXPECT_EQ(network.restore({item}).taken, 1);
  EXPECT_TRUE(network.finds(1));
}

TEST(Restore, RefusesAListingThatWasChanged) {
  BackedUpNetwork network;
  network.add(1, {.name = "a", .title = "genuine"});
  BackedUpNetwork fresh(2);
  for (const CopiedItem& item : network.back_up()) {
    std::string bytes = item.entries.bytes();
    bytes.at(bytes.find("genuine")) = 'G';
    const Outcome<Absorbed> absorbed =
        fresh.world.run(fresh.node(kOurs).restorer().absorb({0, *dht::Batch::parse(bytes)}, fresh.soon()));
    EXPECT_TRUE(!absorbed && absorbed.failure().kind == Failure::Kind::bad_request);
  }
  EXPECT_EQ(fresh.images_stored(), 0);
}

TEST(Backup, HasEveryImageOnceThoughNoPeerHoldsAWholePart) {
  BackedUpNetwork network(1, 33);
  std::multiset<dht::Key> published;
  for (uint32_t number = 0; number < 200; ++number) {
    network.add(number, {});
    published.insert(id_of(picture(number)).key);
  }
  std::multiset<dht::Key> backed_up;
  for (const CopiedItem& item : network.back_up()) {
    if (const Offer offer = Offer::parse(item).value(); offer.record) {
      backed_up.insert(offer.id.key);
    }
  }
  EXPECT_EQ(backed_up, published);
}

void let_an_edit_outlive_a_removal(BackedUpNetwork& old) {
  const ImageId id = id_of(picture(1));
  old.add(1, {.name = "a"});
  old.world.run_for(1s);
  dht::Batch late_removal;
  add_tombstone(late_removal, PublisherKey(RecordNetwork::kOurKey), id,
                old.world.run(old.node(kOurs).dht().take_version(id.key, old.soon())).value(), std::nullopt,
                stamp_after(Stamp::none, old.world.host(kOurs).clock()));
  old.world.run_for(1s);
  old.edit(1, {.name = "a", .title = "edited"});
  for (const size_t holder : old.holders_of(id)) {
    ASSERT_TRUE(old.node(holder).store().apply(late_removal));
  }
  old.world.run_for(RecordNetwork::kTidyTime);
  ASSERT_EQ(old.texts(1), Texts{"a=edited"});
}

TEST(Backup, KeepsAListingThatHasOutlivedARemovalAndIsEditedAfterARecovery) {
  BackedUpNetwork old(1, 6);
  let_an_edit_outlive_a_removal(old);
  const ImageId id = id_of(picture(1));
  std::set<size_t> dead;
  for (size_t peer = 0; peer < RecordNetwork::kHolders + 2 + 6; ++peer) {
    if (old.node(peer).dht().holding(id.key) && peer != old.holders_of(id).front()) {
      dead.insert(peer);
    }
  }
  old.kill(dead);
  old.recover_without(dead);
  old.world.run_for(3min);
  old.edit(1, {.name = "a", .title = "later"});
  BackedUpNetwork fresh(2);
  fresh.restore(old.back_up());
  EXPECT_EQ(fresh.texts(1), Texts{"a=later"});
}

TEST(Backup, KeepsAListingWhoseEditHasOutlivedARemoval) {
  BackedUpNetwork old;
  let_an_edit_outlive_a_removal(old);
  Backup backup = old.back_up();
  for (const uint64_t seed : {2, 3}) {
    BackedUpNetwork fresh(seed);
    fresh.restore(backup);
    EXPECT_EQ(fresh.texts(1), Texts{"a=edited"});
    std::ranges::reverse(backup);
  }
  old.edit(1, {.name = "a", .title = "later"});
  EXPECT_EQ(old.restore(backup).taken, 0);
  EXPECT_EQ(old.texts(1), Texts{"a=later"});
}

TEST_P(IntoANewNetwork, ComesWhatWasReplacedOrRenamedDuringTheBackup) {
  constexpr uint32_t kNames = 40;
  BackedUpNetwork old;
  for (uint32_t number = 0; number < kNames; ++number) {
    old.add(number, {.name = std::to_string(number)});
  }
  const auto move_all = [&] {
    for (uint32_t number = 0; number < kNames; number += 2) {
      EXPECT_TRUE(old.replace(kOurs, picture(kNames + number), {.name = std::to_string(number)}));
      old.add(number + 1, {.name = "renamed " + std::to_string(number)});
      old.end(number + 1, std::to_string(number + 1));
    }
    old.world.run_for(RecordNetwork::kTidyTime);
  };
  const auto read = [&](const BackupQuery& query) {
    if (query.part == BackupQuery::kParts / 2 && query.after.empty()) {
      move_all();
    }
    return old.world.run(old.node(kOurs).backups().read(query, old.soon()));
  };
  const Backup backup =
      read_whole_backup(read, GetParam() ? std::optional(old.node(kOurs).publisher().id()) : std::nullopt).value();

  BackedUpNetwork fresh(2);
  fresh.restore(backup);
  for (uint32_t number = 0; number < kNames; ++number) {
    EXPECT_TRUE(fresh.finds(number) || fresh.finds(kNames + number)) << number;
  }
}

TEST_P(IntoANewNetwork, ComesEveryNameOfAnImageThatWasRenamedAMomentAgo) {
  BackedUpNetwork old;
  const PublisherId publisher = old.node(kOurs).publisher().id();
  size_t tried = 0;
  const auto name_in_part = [&](size_t part) {
    while (BackupQuery::from({.key = layout::catalogue_key({}, layout::Slot::of(publisher, std::to_string(++tried)))})
               .part != part) {
    }
    return std::to_string(tried);
  };
  std::map<std::string, uint32_t> before;
  for (const uint32_t number : {1, 1, 1, 2}) {
    old.add(number, {.name = before.emplace(name_in_part(1), number).first->first});
  }
  const auto read = [&](const BackupQuery& query) {
    if (query.part == 1) {
      for (const auto& [name, number] : std::exchange(before, {})) {
        old.add(number, {.name = name_in_part(0), .title = name});
        old.end(number, name);
      }
    }
    return old.world.run(old.node(kOurs).backups().read(query, old.soon()));
  };
  BackedUpNetwork fresh(2);
  fresh.restore(read_whole_backup(read, GetParam() ? std::optional(publisher) : std::nullopt).value());
  EXPECT_EQ(fresh.catalogue().size(), 4);
  EXPECT_EQ(fresh.texts(1), old.texts(1));
  EXPECT_EQ(fresh.texts(2), old.texts(2));
}

TEST(Backup, OfOnePublisherWaitsForARebuiltCatalogue) {
  BackedUpNetwork network(1, 17);
  const PublisherId publisher = network.node(kOurs).publisher().id();
  const dht::Key shard = layout::catalogue_key({}, layout::Slot::of(publisher, "a"));
  const std::set<size_t> doomed = network.holders(shard);
  uint32_t number = 1;
  while (network.holders(id_of(picture(number)).key) == doomed) {
    ++number;
  }
  network.add(number, {.name = "a"});
  network.kill(doomed);
  const BackupQuery query{static_cast<uint64_t>(shard) >> 60, to_hex(bytes_of(shard)), publisher};
  Outcome<BackupPage> page = Failure();
  // The repair may be over by the time that the recovery returns.
  TaskScope asking;
  asking.spawn([](BackedUpNetwork* network, BackupQuery query, Outcome<BackupPage>* page) -> Task<> {
    while (!*page) {
      *page = co_await network->node(kOurs).backups().read(query, network->in(50ms, kOurs));
    }
  }(&network, query, &page));
  network.recover_without(doomed);
  network.world.run_for(1min);
  ASSERT_TRUE(page);
  EXPECT_EQ(page->items.size(), 2);
}

TEST(Backup, TakesNoPageFromAHolderWhoseClockStoodStill) {
  BackedUpNetwork network;
  const dht::Key key = id_of(picture(1)).key;
  const size_t frozen = network.holders_of({key}).back();
  simulated::Host& host = network.world.host(frozen);
  network.world.fabric().isolate(host.address());
  host.clock().pause();
  host.clock().set_drift(-0.9999);
  network.add(1, {});
  host.clock().set_drift(0);
  host.clock().resume();
  ASSERT_TRUE(network.node(frozen).dht().is_current(key));

  // Each begins with a holder of its own choice.
  std::vector<Task<Outcome<BackupPage>>> reads;
  while (reads.size() < 20) {
    const BackupQuery query{.part = static_cast<uint64_t>(key) >> 60, .after = to_hex(bytes_of(key))};
    reads.push_back(network.node(frozen).backups().read(query, network.in(5s, frozen)));
  }
  for (const Outcome<BackupPage>& page : network.world.run(when_all(host.clock(), std::move(reads)))) {
    ASSERT_FALSE(page) << "it has " << page->items.size() << " items";
  }
}

TEST(Backup, AndNotesAreBusyWhileAHandInIsAwaited) {
  BackedUpNetwork network;
  const auto reads_notes = [&] {
    return static_cast<bool>(network.world.run(network.node(kOurs).notes().find("kind", "key", network.in(2s, kOurs))));
  };
  wire::HandInNotice notice;
  *notice.add_ranges() = dht::to_wire(dht::Range());
  for (size_t holder = 0; holder < RecordNetwork::kHolders; ++holder) {
    ASSERT_TRUE(network.world.run(network.node(kTheirs).rpc().call(network.node(holder).dht().self().contact(),
                                                                   {60, transport::Priority::control},
                                                                   notice.SerializeAsString(), {.timeout = 1s})));
  }
  EXPECT_FALSE(reads_notes());
  EXPECT_FALSE(network.try_to_back_up());
  EXPECT_FALSE(network.try_to_back_up(network.node(kOurs).publisher().id()));
  network.world.run_for(30s);
  EXPECT_TRUE(reads_notes() && network.try_to_back_up());
}

// The holders of an image's record die. Its catalogue entry and the postings outlive them.
class LostRecord : public testing::Test {
 protected:
  LostRecord() {
    while (network.holders(id_of(picture(number)).key) == network.holders(index::kFirstWord)) {
      ++number;
    }
    const ImageId id = id_of(picture(number));
    doomed = network.holders(id.key);
    while (network.holders(layout::catalogue_key(id, layout::Slot::of(network.node(kOurs).publisher().id(), name))) ==
           doomed) {
      name += "a";
    }
    network.add(number, {.name = name, .title = "old"});
    backup = network.back_up();
  }

  void lose() {
    network.kill(doomed);
    network.recover_without(doomed);
    network.world.run_for(2min);
  }

  // Its catalogue entry is not lost with the record.
  std::string another_surviving_name() {
    const PublisherId& publisher = network.node(kOurs).publisher().id();
    std::string other = "b";
    while (network.holders(layout::catalogue_key(id_of(picture(number)), layout::Slot::of(publisher, other))) ==
           doomed) {
      other += "b";
    }
    return other;
  }

  void lose_and_restore() {
    lose();
    ASSERT_EQ(network.texts(number), Texts());
    network.restore(backup);
  }

  // Large enough for the recovery to leave its lineage, and so its clients, alone.
  BackedUpNetwork network{1, 17};
  uint32_t number = 1;
  std::string name = "a";
  std::set<size_t> doomed;
  Backup backup;
};

class LostRecordAndSlowCalendar : public LostRecord {
 protected:
  LostRecordAndSlowCalendar() {
    lose();
    network.world.host(kOurs).clock().set_calendar_error(-24h);
  }
};

TEST_F(LostRecordAndSlowCalendar, ARestoreUndoesNoRemoval) {
  network.end(number, name);
  network.restore(backup);
  EXPECT_EQ(network.texts(number), Texts());
}

TEST_F(LostRecordAndSlowCalendar, ARestoreUndoesNoRemovalById) {
  EXPECT_EQ(network.remove(kOurs, id_of(picture(number)))->removed, 1);
  network.restore(backup);
  EXPECT_EQ(network.texts(number), Texts());
}

TEST_F(LostRecordAndSlowCalendar, ARestoreUndoesNoPublish) {
  network.add(number, {.name = name, .title = "new"});
  network.restore(backup);
  EXPECT_EQ(network.texts(number), Texts{name + "=new"});
}

TEST_F(LostRecordAndSlowCalendar, ARestoreUndoesNoReplacement) {
  ASSERT_TRUE(network.replace(kOurs, picture(number + 1), {.name = name}));
  network.restore(backup);
  EXPECT_EQ(network.texts(number), Texts());
}

TEST_F(LostRecord, ACarefulPublishUndoesNoRemovalThatTheCatalogueHas) {
  network.end(number);
  lose();
  ASSERT_TRUE(network.counts_as_removed(name));
  network.publish(kOurs, picture(number), {.name = name, .unless_removed = true});
  EXPECT_EQ(network.texts(number), Texts());
}

TEST_F(LostRecord, ARestoreUndoesNoRemovalThatTheCatalogueHasUnderALaterName) {
  const auto holders_of_entry = [&](const std::string& of) {
    const auto slot = layout::Slot::of(network.node(kOurs).publisher().id(), of);
    return network.holders(layout::catalogue_key(id_of(picture(number)), slot));
  };
  // This time the entry of the first name is lost with the record.
  doomed = holders_of_entry(name);
  while (network.holders(id_of(picture(number)).key) != doomed) {
    ++number;
  }
  std::string later = "b";
  while (holders_of_entry(later) == doomed) {
    later += "b";
  }
  network.add(number, {.name = name});
  backup = network.back_up();
  network.add(number, {.name = later});
  network.end(number, name);
  network.end(number);
  lose_and_restore();
  ASSERT_TRUE(network.counts_as_removed(later));
  EXPECT_EQ(network.texts(number), Texts());
}

TEST_F(LostRecord, ARemovalByIdEndsItsCatalogueEntry) {
  lose();
  network.end(number);
  EXPECT_EQ(network.catalogue(), Texts());
  network.world.run_for(RecordNetwork::kTidyTime);
  EXPECT_EQ(network.catalogue(), Texts());
}

TEST_F(LostRecord, CountsAsRemovedOnlyIfTheRemovalWasLaterThanItsListing) {
  const ImageId id = id_of(picture(number));
  std::string later = "b";
  while (network.holders(layout::catalogue_key(id, layout::Slot::of(network.node(kOurs).publisher().id(), later))) ==
         doomed) {
    later += "b";
  }
  network.end(number);
  network.add(number, {.name = later});
  lose();
  EXPECT_FALSE(network.world.run(network.node(kOurs).publisher().read_own(id, {}, network.soon()))->own.removed);
  EXPECT_FALSE(network.publish(kOurs, picture(number), {.name = name, .unless_removed = true}));
  EXPECT_FALSE(network.publish(kOurs, picture(number), {.name = "third", .unless_removed = true}));
  EXPECT_TRUE(network.publish(kOurs, picture(number), {.name = later, .unless_removed = true}));
}

TEST_F(LostRecord, IsNotKeptOutByAnEarlierRemovalThatARestoreBrings) {
  network.end(number);
  backup = network.back_up();
  network.add(number, {.name = name, .title = "again"});
  lose_and_restore();
  network.restore(backup);
  EXPECT_FALSE(network.publish(kOurs, picture(number), {.name = "third", .unless_removed = true}));
  EXPECT_TRUE(network.publish(kOurs, picture(number), {.name = name, .unless_removed = true}));
  EXPECT_EQ(network.texts(number), Texts{name + "=again"});
}

TEST_F(LostRecord, StaysRemovedThoughARestoreHasLiftedItsSeal) {
  network.end(number);
  backup = network.back_up();
  network.add(number, {.name = name, .title = "again"});
  lose_and_restore();
  const Backup while_lost = network.back_up();
  network.end(number);
  network.restore(backup);
  network.restore(while_lost);
  EXPECT_FALSE(network.publish(kOurs, picture(number), {.name = name, .unless_removed = true}));
  EXPECT_EQ(network.texts(number), Texts());
}

TEST_F(LostRecord, IsNotKeptOutOfANewNetworkByAnEarlierRemoval) {
  const std::string later = another_surviving_name();
  network.end(number);
  network.add(number, {.name = later, .title = "again"});
  lose();
  backup = network.back_up();
  for (const bool is_reversed : {false, true}) {
    BackedUpNetwork fresh(2);
    fresh.restore(is_reversed ? Backup(backup.rbegin(), backup.rend()) : backup);
    EXPECT_FALSE(fresh.publish(kOurs, picture(number), {.name = name, .unless_removed = true}));
    EXPECT_TRUE(fresh.publish(kOurs, picture(number), {.name = later, .unless_removed = true})) << is_reversed;
    EXPECT_EQ(fresh.texts(number), Texts{later + "=again"});
  }
}

TEST_F(LostRecord, OutranksTheRemovalOfItsNameInABackupThatWasRestoredFirst) {
  network.end(number);
  BackedUpNetwork fresh(2);
  fresh.restore(network.back_up());
  network.add(number, {.name = name, .title = "again"});
  lose();
  fresh.restore(network.back_up());
  expect_open_bug("restore-makes-a-lost-listing-look-removed", fresh.catalogue() == Texts{name + "=again"});
}

TEST_F(LostRecord, CanBePublishedCarefullyIfItWasNotRemoved) {
  lose();
  network.add(number, {.name = name, .unless_removed = true});
  EXPECT_EQ(network.texts(number), Texts{name + "=old"});
}

TEST_F(LostRecord, MakesABackupFail) {
  network.kill(doomed);
  EXPECT_FALSE(network.try_to_back_up());
  EXPECT_FALSE(network.try_to_back_up(network.node(kOurs).publisher().id()));
}

TEST_F(LostRecord, IsRestored) {
  lose_and_restore();
  EXPECT_EQ(network.texts(number), Texts{name + "=old"});
  EXPECT_EQ(network.thumbnail(number), "thumbnail");
  EXPECT_TRUE(network.finds(number));
}

TEST_F(LostRecord, LeavesItsTextsToANewNetworkUntilItsRecordFollows) {
  network.world.run_for(1s);
  network.edit(number, {.name = name, .title = "later"});
  network.kill(doomed);
  network.recover_without(doomed);
  network.world.run_for(2min);
  BackedUpNetwork fresh(2);
  fresh.restore(network.back_up());
  ASSERT_EQ(fresh.catalogue(), Texts{name + "=later"});
  EXPECT_TRUE(fresh.list(kOurs).front().lost);

  fresh.restore(backup);
  EXPECT_EQ(fresh.texts(number), Texts{name + "=later"});
  EXPECT_FALSE(fresh.list(kOurs).at(0).lost);
  EXPECT_TRUE(fresh.finds(number));
}

Backup without_records(Backup backup) {
  std::erase_if(backup, [](const CopiedItem& item) { return (*item.entries.begin()).name[0] == layout::kListingKind; });
  return backup;
}

TEST(LostTexts, MergeInAnyOrderAndUndoNoWrite) {
  BackedUpNetwork old;
  std::vector<Backup> backups;
  for (const char* title : {"first", "second", "third"}) {
    for (uint32_t number = 1; number <= 5; ++number) {
      old.add(number, {.name = std::to_string(number), .title = title});
    }
    backups.push_back(without_records(old.back_up()));
    old.world.run_for(1s);
  }
  BackedUpNetwork fresh(2);
  fresh.world.run_for(1min);
  fresh.end(2);
  fresh.restore(backups[1]);
  fresh.restore(backups[0]);
  EXPECT_EQ(fresh.catalogue(), Texts({"1=second", "3=second", "4=second", "5=second"}));
  ASSERT_TRUE(fresh.world.run(fresh.node(kOurs).publisher().remove_named("3", fresh.soon())));
  ASSERT_TRUE(fresh.replace(kOurs, picture(6), {.name = "4", .title = "rescan"}));
  fresh.add(5, {.name = "5", .title = "again"});
  fresh.restore(backups[2]);
  EXPECT_EQ(fresh.catalogue(), Texts({"1=third", "4=rescan", "5=again"}));
}

// As the releases before stamps stored it.
CopiedItem unsigned_catalogue_entry() {
  const ImageId id = id_of(picture(1));
  const auto slot = layout::Slot::of(PublisherKey(RecordNetwork::kOurKey).id(), "a");
  CopiedItem item;
  item.entries.add({layout::catalogue_key(id, slot), layout::catalogue_name(layout::kCatalogueKind, id, slot),
                    dht::Version{uint64_t{dht::kFirstEpoch} << dht::kTicketBits},
                    '\1' + layout::encode_label({.name = "a", .title = "old"})});
  return item;
}

TEST(LostTexts, AreKeptWhenTheImageIsPublishedInTheNewNetwork) {
  BackedUpNetwork network;
  network.add(1, {.name = "a", .title = "kept", .withdraws_thumbnail = true});
  BackedUpNetwork fresh(2);
  fresh.restore(without_records(network.back_up()));
  fresh.add(1, {.name = "a"});
  EXPECT_EQ(fresh.texts(1), Texts{"a=kept"});
  EXPECT_EQ(fresh.thumbnail(1), "");
}

TEST(LostTexts, AreKeptAlsoForAListingWithoutAName) {
  BackedUpNetwork network;
  network.add(1, {.title = "kept", .withdraws_thumbnail = true});
  BackedUpNetwork fresh(2);
  fresh.restore(without_records(network.back_up()));
  fresh.add(1, {});
  EXPECT_EQ(fresh.texts(1), Texts{"=kept"});
  EXPECT_EQ(fresh.thumbnail(1), "");
}

TEST(LostTexts, GoWithARemovalById) {
  BackedUpNetwork network;
  network.add(1, {.name = "a", .title = "private"});
  const Backup backup = network.back_up();
  BackedUpNetwork fresh(2);
  fresh.restore(without_records(backup));
  fresh.end(1);
  EXPECT_EQ(fresh.catalogue(), Texts());
  fresh.restore(backup);
  EXPECT_EQ(fresh.texts(1), Texts());
}

TEST(LostTexts, FromBeforeStampsYieldToNoOthersOfThatTime) {
  BackedUpNetwork network;
  network.world.run(network.node(kOurs).dht().write(unsigned_catalogue_entry().entries, {.deadline = network.soon()}));
  const auto restore_with = [&](const std::string& title) {
    const NewRecord record = NewRecord::of(picture(1));
    CopiedItem item;
    record.add_to(item.entries, dht::Version{2});
    add_listing(item.entries, PublisherKey(RecordNetwork::kOurKey), record, dht::Version{2},
                {.label = {.name = "a", .title = title}});
    return network.restore({item});
  };
  EXPECT_EQ(restore_with("older").undecided, 1);
  EXPECT_EQ(network.catalogue(), Texts{"a=old"});
  restore_with("old");
  EXPECT_EQ(network.texts(1), Texts{"a=old"});
}

TEST(LostTexts, WithoutASignatureAreRestoredOnlyByTheirPublisher) {
  BackedUpNetwork network;
  const CopiedItem item = unsigned_catalogue_entry();
  network.restore({item});
  EXPECT_EQ(network.catalogue(), Texts());
  ASSERT_TRUE(network.world.run(network.node(kOurs).restorer().absorb(item, network.soon())));
  EXPECT_EQ(network.catalogue(), Texts{"a=old"});
}

TEST_F(LostRecord, StaysRemovedIfTheCatalogueKnowsOfARemovalById) {
  network.end(number);
  lose_and_restore();
  EXPECT_EQ(network.texts(number), Texts());
  EXPECT_EQ(network.catalogue(), Texts());
}

TEST_F(LostRecord, StaysRemovedIfTheCatalogueKnowsOfARemovalByName) {
  network.end(number, name);
  lose_and_restore();
  EXPECT_EQ(network.texts(number), Texts());
  EXPECT_EQ(network.catalogue(), Texts());
}

TEST_F(LostRecord, KeepsTheEditAndTheWithdrawalThatTheCatalogueKnows) {
  network.edit(number, {.name = name, .title = "later", .withdraws_thumbnail = true});
  lose_and_restore();
  EXPECT_EQ(network.texts(number), Texts{name + "=later"});
  EXPECT_EQ(network.thumbnail(number), "");
}

}  // namespace
}  // namespace mosaic::search
