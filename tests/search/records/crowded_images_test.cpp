// No publisher can use up another's room, however many keys it has, and answers stay bounded.
#include "search/records/statement.h"
#include "tests/open_bug.h"
#include "tests/search/records/record_network.h"

namespace mosaic::search {
namespace {

constexpr size_t kOurs = RecordNetwork::kOurs;
constexpr size_t kKeys = 200;
constexpr size_t kNamesPerKey = 3;

class CrowdedImages : public testing::Test {
 protected:
  static PublisherKey key_of(size_t number) {
    return PublisherKey(PublisherSeed{9, static_cast<uint8_t>(number), static_cast<uint8_t>(number >> 8)});
  }

  // Together they take a dozen answers.
  void crowd(size_t keys = kKeys) {
    NewRecord record = NewRecord::of(image);
    dht::Dht& dht = network.node(0).dht();
    for (size_t number = 0; number < keys * kNamesPerKey; ++number) {
      const dht::Version version = *world.run(dht.take_version(id.key, network.in(10s, 0)));
      dht::Batch batch;
      record.add_to(batch, version);
      add_listing(batch, key_of(number % keys), record, version,
                  {.label = {.name = std::to_string(number), .title = advert, .url = url},
                   .thumbnail = number >= first_with_thumbnail ? std::to_string(number) : "",
                   .date = kDateToCome});
      ASSERT_TRUE(world.run(dht.write(batch, {.deadline = network.in(10s, 0)})).refusals.empty()) << number;
    }
  }

  Publisher& ours() { return network.node(kOurs).publisher(); }
  Time soon() { return network.in(10s, kOurs); }
  size_t ours_among(const Record& record) {
    return std::ranges::count(record.listings, ours().id(), &Listing::publisher);
  }

  SearchAnswer search(std::optional<PublisherId> excluded = std::nullopt) {
    return *world.run(network.node(kOurs).searcher().search({image, {.filter = {.excluded_publisher = excluded}}}));
  }

  std::string thumbnail(std::optional<std::string> name = std::nullopt) {
    const Outcome<std::string> found = world.run(network.node(kOurs).thumbnail(id, {}, std::move(name), soon()));
    return found ? *found : found.failure().message;
  }

  RecordNetwork network;
  simulated::World& world = network.world;
  const vision::Features image = with_keypoints(made_up_image(1));
  const ImageId id = id_of(image);
  const std::string advert = std::string(kMaxTitleBytes, 'a');
  std::string url;
  size_t first_with_thumbnail = SIZE_MAX;
};

TEST_F(CrowdedImages, AnArrivalIsJudgedWithoutTheOtherListingsThatARemovalOfAllHasEnded) {
  for (int name = 0; name < 30; ++name) {
    ASSERT_TRUE(network.publish(kOurs, image, {.name = std::to_string(name)}));
  }
  ASSERT_TRUE(network.publish(RecordNetwork::kTheirs, image, {.name = "theirs"}));
  ASSERT_TRUE(network.remove(kOurs, id));
  ASSERT_TRUE(network.publish(kOurs, image, {.name = "later"}));
  const size_t holder = network.holders_of(id).front();
  const StoredRecord whole = network.stored_at(holder, id);
  ASSERT_EQ(whole.listings.size(), 32);
  const layout::Slot ended = std::ranges::find(whole.listings, false, &StoredListing::live)->slot;
  const StoredRecord part = StoredRecord::read_beside(network.node(holder).store(), id, ended);
  EXPECT_EQ(part.listings.size(), 3);
  EXPECT_EQ(std::ranges::count(part.listings, true, &StoredListing::live), 2);
  EXPECT_EQ(std::ranges::count(part.listings, ended, &StoredListing::slot), 1);
}

TEST_F(CrowdedImages, APublisherThatHasFilledItsRoomTakesOneLineOfAnAnswer) {
  size_t names = 0;
  for (const std::string& title : {advert, std::string()}) {
    while (network.publish(RecordNetwork::kTheirs, image, {.name = std::to_string(names), .title = title})) {
      ASSERT_LT(++names, 200);
    }
  }
  EXPECT_EQ(network.read(id).listings.size(), names);
  EXPECT_FALSE(network.read(id).has_more_listings);

  ASSERT_TRUE(network.publish(kOurs, image, {.name = "mine"}));
  const Record record = network.read(id);
  EXPECT_EQ(record.listings.size(), 2);
  EXPECT_EQ(ours_among(record), 1);
  EXPECT_TRUE(record.has_more_listings);
}

TEST_F(CrowdedImages, NoCrowdPushesAnEarlierPublisherOutOfAnswers) {
  ASSERT_TRUE(network.publish(kOurs, image, {.name = "mine"}));
  ASSERT_NO_FATAL_FAILURE(crowd());
  const Record record = network.read(id, RecordQuery::Extra::thumbnail);
  EXPECT_EQ(ours_among(record), 1);
  EXPECT_EQ(record.thumbnail, image.thumbnail);
  EXPECT_TRUE(record.has_more_listings);
  EXPECT_LE((record.listings.size() - 1) * advert.size(), kMaxListingBytesPerAnswer);
  EXPECT_EQ(network.search(image), std::vector{id});
  EXPECT_LT(StoredRecord::read_for(network.node(network.holders_of(id)[0]).store(), id, {}).listings.size(), kKeys / 2);
}

TEST_F(CrowdedImages, NorDoesThatLoseItsPlaceByAnEdit) {
  ASSERT_TRUE(network.publish(kOurs, image, {.name = "mine"}));
  ASSERT_NO_FATAL_FAILURE(crowd());
  ASSERT_TRUE(world.run(ours().amend(id, {.name = "mine", .title = advert}, soon())));
  EXPECT_EQ(ours_among(network.read(id)), 1);
}

TEST_F(CrowdedImages, NorByARename) {
  ASSERT_TRUE(network.publish(kOurs, image, {.name = "0"}));
  ASSERT_NO_FATAL_FAILURE(crowd());
  for (int name = 1; name < 6; ++name) {
    ASSERT_TRUE(network.publish(kOurs, image, {.name = std::to_string(name)}));
    EXPECT_EQ(ours_among(network.read(id)), 1) << name;
    ASSERT_TRUE(network.remove(kOurs, id, std::to_string(name - 1)));
    EXPECT_EQ(ours_among(network.read(id)), 1) << name;
  }
}

TEST_F(CrowdedImages, ALonePublisherPaysNothingForItsPlace) {
  for (const std::string name : {"a", "a", "b"}) {
    ASSERT_TRUE(network.publish(kOurs, image, {.name = name}));
  }
  EXPECT_FALSE(network.node(network.holders_of(id)[0])
                   .store()
                   .version_of(id.key, layout::seniority_name(id, layout::tag_of(bytes_of(ours().id())))));
}

TEST_F(CrowdedImages, ALaterOnePublishesEditsReplacesAndRemoves) {
  ASSERT_NO_FATAL_FAILURE(crowd());
  for (const std::string name : {"a", "b", "c"}) {
    ASSERT_TRUE(network.publish(kOurs, image, {.name = name}));
    ASSERT_TRUE(world.run(ours().amend(id, {.name = name, .title = "edited"}, soon())));
  }
  EXPECT_EQ(*world.run(network.node(kOurs).thumbnail(id, std::nullopt, "b", soon())), image.thumbnail);
  EXPECT_EQ(network.replace(kOurs, made_up_image(2), {.name = "a"})->label.title, "edited");
  const Outcome<Removal> removal = network.remove(kOurs, id);
  EXPECT_EQ(removal->removed, 2);
  EXPECT_EQ(removal->other_listings, kKeys * kNamesPerKey);
  EXPECT_FALSE(removal->has_uncounted_listings);
  EXPECT_EQ(network.list(kOurs).size(), 1);

  world.run_for(2 * RecordNetwork::kTidyTime);
  const StoredRecord stored = network.stored_at(network.holders_of(id)[1], id);
  EXPECT_EQ(std::ranges::count_if(stored.listings, &StoredListing::has_text), kKeys * kNamesPerKey);
  EXPECT_EQ(network.search(image), std::vector{id});
}

TEST_F(CrowdedImages, ASearchShowsEveryPublisherOnce) {
  ASSERT_NO_FATAL_FAILURE(crowd());
  ASSERT_TRUE(network.publish(kOurs, image, {.name = "mine"}));
  const SearchAnswer answer = search();
  EXPECT_FALSE(answer.partial());
  EXPECT_EQ(ours_among(answer.results.at(0).record), 1);
  EXPECT_EQ(answer.results.at(0).record.listings.size(), kKeys + 1);
  EXPECT_EQ(search(ours().id()).results.at(0).record.listings.size(), kKeys);
}

TEST_F(CrowdedImages, ABlockedCrowdHidesNoLaterPublisher) {
  ASSERT_NO_FATAL_FAILURE(crowd());
  Blocks blocks;
  for (const SearchAnswer all = search(); const Listing& listing : all.results.at(0).record.listings) {
    blocks.publishers[listing.publisher] = "adverts";
  }
  Node& node = network.node(kOurs);
  Searcher searcher(world.host(kOurs).runtime(), node.dht().admission(), node.dht().directory(), node.dht().reads(),
                    node.index(), node.records(), &blocks);
  EXPECT_TRUE(world.run(searcher.search({image, {}}))->results.empty());
  ASSERT_TRUE(network.publish(kOurs, image, {.name = "mine"}));
  const Record shown = world.run(searcher.search({image, {}}))->results.at(0).record;
  EXPECT_EQ(shown.listings.size(), 1);
  EXPECT_EQ(ours_among(shown), 1);
}

TEST_F(CrowdedImages, AnswersSayIfThereAreTooManyToShowOrToCount) {
  url = advert;
  ASSERT_NO_FATAL_FAILURE(crowd(2 * kKeys));
  const SearchAnswer answer = search();
  EXPECT_TRUE(answer.partial());
  EXPECT_LT(answer.results.at(0).record.listings.size(), 2 * kKeys);
  EXPECT_TRUE(network.remove(kOurs, id)->has_uncounted_listings);
}

TEST_F(CrowdedImages, LeaveAnswersComplete) {
  url = advert;
  ASSERT_NO_FATAL_FAILURE(crowd(2 * kKeys));
  expect_open_bug("crowds-keep-searches-partial", !search().partial());
}

TEST_F(CrowdedImages, PagesHaveEveryLiveListingOnce) {
  ASSERT_NO_FATAL_FAILURE(crowd());
  std::multiset<std::string> names;
  RecordQuery query = RecordQuery::of(id);
  query.after = "";
  do {
    const Record page = *world.run(network.node(kOurs).records().read(query, soon()));
    for (const Listing& listing : page.listings) {
      names.insert(listing.label.name);
    }
    query.after = page.next;
  } while (!query.after->empty());
  EXPECT_EQ(names.size(), kKeys * kNamesPerKey);
  EXPECT_EQ(std::ranges::adjacent_find(names), names.end());
}

TEST_F(CrowdedImages, APageThatBeginsAmongRemovedListingsShowsNone) {
  ASSERT_TRUE(network.publish(kOurs, image, {.name = "a"}));
  ASSERT_TRUE(network.remove(kOurs, id));
  RecordQuery query = RecordQuery::of(id);
  query.after = bytes_of(layout::Slot{.publisher = layout::tag_of(bytes_of(ours().id()))});
  EXPECT_FALSE(world.run(network.node(kOurs).records().read(query, soon()))->live());
}

TEST_F(CrowdedImages, EveryThumbnailIsFoundByItsNameAndTheOldestByDefault) {
  first_with_thumbnail = kKeys + 150;
  ASSERT_NO_FATAL_FAILURE(crowd());
  EXPECT_EQ(thumbnail(), std::to_string(first_with_thumbnail));
  for (size_t number = first_with_thumbnail; number < kKeys * kNamesPerKey; number += 50) {
    EXPECT_EQ(thumbnail(std::to_string(number)), std::to_string(number));
  }
}

TEST_F(CrowdedImages, TheDefaultThumbnailIsTheOldestThatIsNotBlocked) {
  constexpr size_t kFewKeys = 12;
  first_with_thumbnail = 0;
  ASSERT_NO_FATAL_FAILURE(crowd(kFewKeys));
  network.blocks.publishers[key_of(kFewKeys).id()] = "it lists nothing";
  for (size_t key = 0; key < kFewKeys; ++key) {
    EXPECT_EQ(thumbnail(), std::to_string(key));
    network.blocks.publishers[key_of(key).id()] = "adverts";
  }
}

TEST_F(CrowdedImages, HideNoListingFromAFilter) {
  ASSERT_NO_FATAL_FAILURE(crowd(100));
  for (const char* name : {"one", "two", "three"}) {
    ASSERT_TRUE(network.publish(kOurs, image, {.name = name}));
  }
  const auto ask = [&](const ListingFilter& filter) {
    return *world.run(network.node(kOurs).searcher().search({image, {.filter = filter}}));
  };
  const auto expect_listings = [&](const ListingFilter& filter, size_t count) {
    const SearchAnswer answer = ask(filter);
    EXPECT_FALSE(answer.partial());
    EXPECT_EQ(answer.results.empty() ? 0 : answer.results[0].record.listings.size(), count);
    EXPECT_TRUE(answer.results.empty() || !answer.results[0].record.has_more_listings);
  };
  expect_listings({.publishers = {ours().id()}}, 3);
  expect_listings({.publishers = {PublisherId{1}}}, 0);
  expect_listings({.words = "two"}, 1);
  expect_listings({.words = "four"}, 0);

  ASSERT_NO_FATAL_FAILURE(crowd());
  expect_listings({.publishers = {ours().id()}, .words = "two"}, 1);
  EXPECT_TRUE(ask({.words = "four"}).partial());
}

}  // namespace
}  // namespace mosaic::search
