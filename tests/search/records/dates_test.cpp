// A listing's date says since when its publisher has listed the image.
#include "search/records/catalogue_entry.h"
#include "search/records/statement.h"
#include "tests/search/archive/backed_up_network.h"

namespace mosaic::search {
namespace {

constexpr size_t kOurs = RecordNetwork::kOurs;

Stamp date_in(BackedUpNetwork& network, const std::string& name) {
  const std::vector<Listing> listings = network.read(id_of(picture(1))).listings;
  const auto found = std::ranges::find(listings, name, [](const Listing& any) { return any.label.name; });
  return listings.at(found - listings.begin()).date;
}

class Dates : public testing::Test {
 protected:
  Dates() {
    network.add(1, {.name = "a"});
    first = date();
    network.world.run_for(5s);
  }

  Stamp date(const std::string& name = "a") { return date_in(network, name); }
  Stamp now() { return stamp_after(Stamp::none, network.world.host(0).clock()); }
  void set_calendar_error(Duration error) { network.world.host(kOurs).clock().set_calendar_error(error); }
  void expect_a_new_date(const std::string& name) {
    const Stamp before = now();
    network.add(1, {.name = name});
    EXPECT_GE(date(name), before);
    EXPECT_LE(date(name), now());
  }

  BackedUpNetwork network;
  Stamp first{};
};

TEST_F(Dates, OutlastEditsRepeatedPublishesAndRenames) {
  set_calendar_error(-24h);
  network.edit(1, {.name = "a", .title = "new"});
  EXPECT_EQ(date(), first);
  network.add(1, {.name = "a"});
  EXPECT_EQ(date(), first);
  network.add(1, {.name = "b"});
  network.end(1, "a");
  EXPECT_EQ(date("b"), first);
  EXPECT_EQ(network.list(kOurs).at(0).date, first);
}

TEST_F(Dates, AreSharedByAtMost64Names) {
  for (int number = 2; number <= 64; ++number) {
    network.add(1, {.name = std::to_string(number)});
  }
  EXPECT_EQ(date("64"), first);
  expect_a_new_date("65");
}

// The other publisher keeps the image from being cleaned up, so the ended listings keep their texts.
TEST_F(Dates, BeginAgainAfterEveryKindOfRemoval) {
  ASSERT_TRUE(network.publish(RecordNetwork::kTheirs, picture(1), {.name = "theirs"}));
  EXPECT_GT(date("theirs"), first);
  network.end(1);
  expect_a_new_date("a");
  network.end(1);
  expect_a_new_date("b");
  network.end(1, "b");
  expect_a_new_date("b");
  ASSERT_TRUE(network.replace(kOurs, picture(2), {.name = "b"}));
  expect_a_new_date("b");
}

TEST_F(Dates, AreNotSetBackByASlowCalendarNorForwardByAnEarlierFastOne) {
  network.end(1);
  set_calendar_error(-61s);
  expect_a_new_date("a");
  set_calendar_error(24h);
  network.end(1);
  set_calendar_error(0s);
  expect_a_new_date("a");
}

TEST_F(Dates, ThatAModifiedPublisherChoosesAreRefused) {
  const NewRecord record = NewRecord::of(picture(1));
  dht::Dht& dht = network.node(kOurs).dht();
  for (const PublisherSeed& seed : {RecordNetwork::kOurKey, RecordNetwork::kTheirKey}) {
    for (const Stamp wanted : {Stamp::none, Stamp{1}}) {
      dht::Batch batch;
      add_listing(batch, PublisherKey(seed), record,
                  *network.world.run(dht.take_version(record.id.key, network.soon())),
                  {.stamp = now(), .date = wanted});
      const dht::WriteResult result = network.world.run(dht.write(batch, {.deadline = network.soon()}));
      EXPECT_EQ(Objection::parse(result.refusals.at(0).reason).kind, Objection::Kind::misdated);
    }
  }
}

TEST_F(Dates, MoveWithABackup) {
  network.edit(1, {.name = "a", .title = "new"});
  Backup backup = network.back_up();
  for (const uint64_t seed : {2, 3}) {
    BackedUpNetwork fresh(seed);
    fresh.world.run_for(2min);
    fresh.restore(backup);
    EXPECT_EQ(date_in(fresh, "a"), first);
    EXPECT_EQ(fresh.list(kOurs).at(0).date, first);
    std::ranges::reverse(backup);
  }
}

TEST_F(Dates, ComeBackWithABackupAfterALostListingWasPublishedAgain) {
  const Backup backup = network.back_up();
  BackedUpNetwork fresh(2);
  fresh.world.run_for(2min);
  fresh.add(1, {.name = "a", .title = "again"});
  ASSERT_GT(date_in(fresh, "a"), first);
  fresh.restore(backup);
  EXPECT_EQ(date_in(fresh, "a"), first);
  EXPECT_EQ(fresh.texts(1), BackedUpNetwork::Texts{"a=again"});
}

// A guest can write its own catalogue, and the date is not signed.
TEST_F(Dates, AreNotSetBackThroughACatalogue) {
  const ImageId id = id_of(picture(1));
  const StoredListing stored = network.stored_at(network.holders_of(id).front(), id).listings.at(0);
  wire::Statement forged = portable(parse_statement(stored.statement).value(), stored.version);
  set_date(forged, Stamp{1});
  dht::Batch entry;
  add_to_catalogue(entry, stored.slot,
                   {id.key, stored.entry_name(id), dht::just_after(stored.version), forged.SerializeAsString()});
  ASSERT_TRUE(network.world.run(network.node(kOurs).dht().write(entry, {.deadline = network.soon()})).refusals.empty());
  ASSERT_EQ(network.list(kOurs).at(0).date, Stamp{1});
  network.restore(network.back_up());
  EXPECT_EQ(date(), first);
}

TEST_F(Dates, OfARemovedListingDoNotComeBackWithABackup) {
  const Backup backup = network.back_up();
  network.end(1, "a");
  expect_a_new_date("a");
  const Stamp second = date();
  EXPECT_EQ(network.restore(backup).taken, 0);
  EXPECT_EQ(date(), second);

  BackedUpNetwork fork(2);
  fork.world.run_for(2min);
  fork.restore(backup);
  fork.edit(1, {.name = "a", .title = "latest"});
  network.restore(fork.back_up());
  EXPECT_EQ(network.texts(1), BackedUpNetwork::Texts{"a=latest"});
  EXPECT_EQ(date(), second);
}

}  // namespace
}  // namespace mosaic::search
