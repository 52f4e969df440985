// What searches return, through whole peers.
#include <gtest/gtest.h>

#include <cmath>

#include "search/query/pruning.h"
#include "search/query/votes.h"
#include "tests/simulator/simulation.h"
#include "tests/vision/made_up_descriptors.h"

namespace mosaic::simulator {
namespace {

using search::ImageId;
using search::Match;
using search::SearchAnswer;
using search::SearchOptions;
using search::SearchResult;
using vision::Descriptors;
using Kind = search::Failure::Kind;

class Searching : public testing::Test {
 protected:
  explicit Searching(size_t peers = 4, uint64_t split_at = 3000)
      : simulation(1, {.peers = peers,
                       .store = {.min_free_bytes = 0, .log_file_bytes = 1 << 18},
                       .index = {.split_at = split_at}}) {
    simulation.require_settling();
    for (int i = 0; i < 40; ++i) {
      publish(fresh(100));
    }
  }
  void TearDown() override { EXPECT_FALSE(simulation.failed()); }

  search::Node& node(size_t number = 0) { return *simulation.cluster.peer(number).node; }
  Time soon(size_t via = 0) { return simulation.cluster.peer(via).host.runtime().clock.now() + 10s; }
  Descriptors fresh(size_t count) { return vision::made_up_descriptors(count, random); }
  Descriptors copy_of(const Descriptors& image, int noise = 5) { return vision::edited(image, noise, 30, random); }

  ImageId publish(vision::Features features, size_t via = 0) {
    return *simulation.world.run(node(via).publisher().publish(std::move(features), {.name = "a"}, soon(via)));
  }
  ImageId publish(Descriptors descriptors, size_t via = 0) {
    return publish(vision::Features{.descriptors = std::move(descriptors)}, via);
  }
  search::Outcome<SearchAnswer> ask(search::Query query, size_t via = 2) {
    return simulation.world.run(node(via).searcher().search(std::move(query)));
  }
  search::Outcome<SearchAnswer> ask(Descriptors descriptors, const SearchOptions& options = {}, size_t via = 2) {
    return ask({.image = vision::Features{.descriptors = std::move(descriptors)}, .options = options}, via);
  }
  std::vector<ImageId> ids_for(Descriptors descriptors, const SearchOptions& options = {}) {
    const search::Outcome<SearchAnswer> answer = ask(std::move(descriptors), options);
    EXPECT_FALSE(answer->partial());
    std::vector<ImageId> ids;
    for (const SearchResult& result : answer->results) {
      ids.push_back(result.record.id);
    }
    return ids;
  }

  Simulation simulation;
  std::mt19937 random{1};
  Descriptors original = fresh(100);
};

TEST_F(Searching, AStalledSpareCoreHoldsNoRequestPastItsDeadline) {
  const Descriptors image = fresh(100);
  const ImageId id = publish(image);
  simulated::Host& host = simulation.cluster.peer(2).host;
  host.spare_cores().set_habits({.share_taken = 0.4, .least_wait = 60s, .most_wait = 60s});
  size_t incomplete = 0;
  for (int attempt = 0; attempt < 20; ++attempt) {
    const Time began = host.clock().now();
    const search::Outcome<SearchAnswer> answer = ask(copy_of(image), {.time_limit = 1s});
    const bool complete = answer && !answer->partial();
    incomplete += complete ? 0 : 1;
    EXPECT_TRUE(!complete || (!answer->results.empty() && answer->results.front().record.id == id));
    simulation.world.run(node(2).publisher().publish({.descriptors = fresh(20)}, {}, host.clock().now() + 1s));
    EXPECT_LT(host.clock().now() - began, 2100ms);
  }
  EXPECT_GT(incomplete, 0);
}

class FullDoor : public Searching {
 protected:
  // With four, the asker would hold everything itself.
  FullDoor() : Searching(12) {}
};

TEST_F(FullDoor, CountsAgainstTheTimeLimit) {
  // Just after a refusal the door lets nobody wait.
  constexpr Duration kTimeToForgetARefusal = 10s;
  std::vector<dht::Ticket> running;
  while (dht::Ticket ticket = simulation.world.run(node(2).dht().admission().admit_search())) {
    running.push_back(std::move(ticket));
  }
  simulation.world.run_for(kTimeToForgetARefusal);
  Clock& clock = simulation.cluster.peer(2).host.clock();
  Time began = clock.now();
  EXPECT_EQ(ask(original, {.time_limit = 30ms}).failure().kind, Kind::busy);
  EXPECT_GT(clock.now() - began, 20ms);
  EXPECT_LT(clock.now() - began, 35ms);

  // The door opens late, and then no other peer answers.
  simulation.world.run_for(kTimeToForgetARefusal);
  for (Peer& other : simulation.cluster.peers()) {
    if (other.number != 2) {
      other.host.clock().pause();
    }
  }
  TaskScope opening;
  opening.spawn([](Clock* own, std::vector<dht::Ticket> /*held*/) -> Task<> { co_await Sleep(*own, 150ms); }(
                                                                      &clock, std::move(running)));
  began = clock.now();
  const uint64_t admitted = node(2).dht().admission().counters().searches_admitted;
  simulation.cluster.peer(2).host.spare_cores().set_habits({.least_wait = 60s, .most_wait = 60s});
  ask(original, {.time_limit = 300ms});
  EXPECT_EQ(node(2).dht().admission().counters().searches_admitted, admitted + 1);
  EXPECT_LE(clock.now() - began, 300ms);
}

TEST_F(Searching, FindsTheImageThenItsNearTwinSupersetAndSubset) {
  Descriptors twin = original;
  twin[0] = fresh(1)[0];
  const std::vector<ImageId> expected = {publish(original), publish(twin),
                                         publish(vision::joined(original, fresh(100))),
                                         publish(Descriptors(original.begin(), original.begin() + 20))};
  EXPECT_EQ(ids_for(original), expected);
  EXPECT_EQ(ids_for(original, {.k = 2}), std::vector(expected.begin(), expected.begin() + 2));
  EXPECT_EQ(ids_for(original, {.min_score = 1}), std::vector{expected[0]});

  const SearchAnswer by_id = *ask({.image = expected[1]});
  EXPECT_EQ(by_id.results.at(0).record.id, expected[1]);
  EXPECT_EQ(by_id.results.at(0).match, Match::identical);
  EXPECT_EQ(by_id.results.at(1).record.id, expected[0]);
  EXPECT_EQ(ask({.image = ImageId::of(fresh(1))}).failure().kind, Kind::not_found);
}

TEST_F(Searching, AccountsForEveryWord) {
  const Descriptors query = fresh(300);
  const SearchAnswer pruned = *ask(query, {.max_words = 50});
  EXPECT_EQ(pruned.words.answered, 50);
  EXPECT_EQ(pruned.words.pruned, 250);
  EXPECT_EQ(pruned.coverage(), 1);
  EXPECT_EQ(ask(query, {.exhaustive = true})->words.answered, 300);
}

TEST_F(Searching, AQueryThatMatchesNothingReadsNoCandidates) {
  publish(original);
  EXPECT_TRUE(ids_for(fresh(300)).empty());
  EXPECT_EQ(node(2).searcher().candidates_read(), 0);
  EXPECT_EQ(ids_for(copy_of(original)).size(), 1);
  EXPECT_EQ(node(2).searcher().candidates_read(), 1);
}

struct Crowd {
  std::string name;
  std::function<int(int copy)> noise;
  unsigned lost_percent = 0;
};

class ManyCopies : public Searching, public testing::WithParamInterface<Crowd> {};

TEST_P(ManyCopies, FillTheResultsAfterTheOriginal) {
  for (int i = 0; i < 200; ++i) {
    publish(vision::joined(vision::edited(original, GetParam().noise(i), GetParam().lost_percent, random), fresh(1)));
  }
  EXPECT_EQ(ids_for(copy_of(original), {.k = 100}).size(), 100);
  const ImageId id = publish(original);
  for (const size_t k : {1, 10, 100}) {
    const SearchAnswer answer = *ask(original, {.k = k});
    ASSERT_EQ(answer.results.size(), k);
    EXPECT_EQ(answer.results[0].record.id, id);
    EXPECT_EQ(std::ranges::count(answer.results, Match::copy, &SearchResult::match), k - 1);
    EXPECT_FALSE(answer.partial());
  }
}

INSTANTIATE_TEST_SUITE_P(Of, ManyCopies,
                         testing::Values(Crowd{"TheSameCodes", [](int) { return 0; }, 0},
                                         Crowd{"EqualQuality", [](int) { return 6; }, 40},
                                         Crowd{"FallingQuality", [](int copy) { return 1 + (copy / 25); }, 0}),
                         [](const auto& test) { return test.param.name; });

struct Sharers {
  std::string name;
  int count = 0;
  size_t own_descriptors = 0;
  bool with_keypoints = false;
};

class ALogoInManyImages : public Searching, public testing::WithParamInterface<Sharers> {
 protected:
  vision::Features with_more(vision::Features picture, size_t count) {
    for (const vision::Descriptor& descriptor : fresh(count)) {
      picture.descriptors.push_back(descriptor);
      if (GetParam().with_keypoints) {
        picture.keypoints.push_back({static_cast<uint16_t>(random()), static_cast<uint16_t>(random()), 170, 0});
      }
    }
    return picture;
  }
};

TEST_P(ALogoInManyImages, IsFoundByACopyWithOneDescriptorChanged) {
  const vision::Features logo = with_more({}, 24);
  for (int i = 0; i < GetParam().count; ++i) {
    publish(with_more(logo, GetParam().own_descriptors));
  }
  const ImageId id = publish(logo);
  for (size_t changed = 0; changed < logo.descriptors.size(); ++changed) {
    vision::Features copy = logo;
    copy.descriptors[changed][changed % 2 == 0 ? 0 : 77] ^= changed % 4 < 2 ? 0x40 : 1;
    const SearchAnswer answer = *ask({.image = copy});
    EXPECT_FALSE(answer.partial());
    EXPECT_EQ(answer.results.at(0).record.id, id) << changed;
  }
}

INSTANTIATE_TEST_SUITE_P(Of, ALogoInManyImages,
                         testing::Values(Sharers{"Eighty", 80, 30}, Sharers{"EightyPictures", 80, 30, true},
                                         Sharers{"MoreThanALookupScans", 1000, 4},
                                         Sharers{"SeveralPagesInTheSamePlaces", 400, 1}),
                         [](const auto& test) { return test.param.name; });

// Each has one more descriptor, which sorts last. So only their records tell them from the logo.
class ImagesThatTie : public Searching {
 protected:
  void publish_ties(int count) {
    for (int i = 0; i < count; ++i) {
      Descriptors own = fresh(1);
      own[0][0] = own[0][1] = 255;
      publish(vision::joined(logo, own));
    }
  }
  SearchAnswer ask_for_copy_of(Descriptors image) {
    image[3][77] ^= 1;
    return *ask(image);
  }

  const Descriptors logo = fresh(24);
};

TEST_F(ImagesThatTie, HideNoOriginalFromACompleteAnswer) {
  publish_ties(1000);
  const ImageId id = publish(logo);
  const SearchAnswer answer = ask_for_copy_of(logo);
  EXPECT_FALSE(answer.partial());
  EXPECT_EQ(answer.results.at(0).record.id, id);

  publish_ties(500);
  EXPECT_TRUE(ask_for_copy_of(logo).partial());
}

TEST_F(Searching, NearTwinsDoNotHideTheOriginal) {
  for (int trial = 0; trial < 4; ++trial) {
    const Descriptors image = fresh(300);
    const ImageId id = publish(image);
    const auto with_one_changed = [&](size_t place) {
      Descriptors copy = image;
      copy[place] = fresh(1)[0];
      return copy;
    };
    for (size_t place = 0; place < 70; ++place) {
      publish(with_one_changed(place));
    }
    for (size_t place = 70; place < 80; ++place) {
      EXPECT_EQ(ids_for(with_one_changed(place), {.k = 1}), std::vector{id}) << place;
    }
  }
}

class APictureOfAnySize : public Searching, public testing::WithParamInterface<size_t> {};

TEST_P(APictureOfAnySize, ComesFirstForACopyWithOneDescriptorChanged) {
  vision::Features picture{.descriptors = fresh(GetParam()), .width = 400, .height = 400};
  while (picture.keypoints.size() < GetParam()) {
    picture.keypoints.push_back({static_cast<uint16_t>(random()), static_cast<uint16_t>(random()), 170, 0});
  }
  const ImageId id = publish(picture);
  publish(Descriptors(picture.descriptors.begin() + 1, picture.descriptors.end()));
  for (int retouched = 0; retouched < 6; ++retouched) {
    vision::Features rival = picture;
    rival.descriptors.back() = vision::edited({picture.descriptors.back()}, 3, 0, random)[0];
    publish(rival);
  }
  picture.descriptors[0] = fresh(1)[0];
  const SearchAnswer answer = *ask({.image = picture});
  EXPECT_FALSE(answer.partial());
  ASSERT_FALSE(answer.results.empty());
  EXPECT_EQ(answer.results[0].record.id, id);
  EXPECT_LT(answer.results[0].score, 1);
  EXPECT_EQ(answer.results[0].match, GetParam() > 5 ? Match::copy : Match::similar);
  EXPECT_TRUE(answer.results[0].placement);
}

INSTANTIATE_TEST_SUITE_P(InDescriptors, APictureOfAnySize, testing::Values(2, 5, 6, 12, 31, 300));

TEST_F(Searching, AFewCopiesHideNoPartWhicheverLookupsItHas) {
  for (int i = 0; i < 8; ++i) {
    publish(vision::joined(original, fresh(1)));
  }
  for (auto first = original.begin(); first != original.end(); first += 5) {
    publish(vision::edited({first, first + 5}, 2, 0, random));
  }
  EXPECT_EQ(ids_for(original, {.k = 50, .exhaustive = true}).size(), 8 + (original.size() / 5));
}

TEST_F(Searching, MoreExcludedCopiesThanALookupReturnsMakeTheAnswerPartial) {
  const ImageId theirs = publish(vision::edited(original, 8, 0, random), 1);
  const auto ask_among = [&](int more) {
    for (int i = 0; i < more; ++i) {
      publish(vision::edited(original, 1, 0, random), 0);
    }
    return *ask(original, {.time_limit = 30s, .filter = {.excluded_publisher = node(0).publisher().id()}});
  };
  for (const int more : {200, 100}) {
    const SearchAnswer answer = ask_among(more);
    EXPECT_FALSE(answer.partial());
    EXPECT_EQ(answer.results.at(0).record.id, theirs);
  }
  EXPECT_TRUE(ask_among(1300).partial());
}

TEST_F(Searching, ALogoInManyExcludedImagesHidesNoPartFromACompleteAnswer) {
  const Descriptors logo = fresh(12);
  const ImageId theirs = publish(vision::edited(logo, 3, 0, random), 1);
  const auto ask_among = [&](int more) {
    for (int i = 0; i < more; ++i) {
      publish(vision::joined(logo, fresh(2)), 0);
    }
    return *ask(vision::joined(logo, original),
                {.time_limit = 30s, .filter = {.excluded_publisher = node(0).publisher().id()}});
  };
  const SearchAnswer answer = ask_among(1200);
  EXPECT_FALSE(answer.partial());
  ASSERT_FALSE(answer.results.empty());
  EXPECT_EQ(answer.results[0].record.id, theirs);
  EXPECT_TRUE(ask_among(400).partial());
}

TEST_F(Searching, ImagesThatProveOnlySimilarTakeNoPlaceFromACopy) {
  const Descriptors image = fresh(270);
  const Descriptors letters = fresh(15);
  const Descriptors caption = vision::joined(letters, vision::edited(letters, 12, 0, random));
  for (int i = 0; i < 6; ++i) {
    publish(vision::joined(image, fresh(1)));
    publish(vision::joined(caption, fresh(270)));
  }
  publish(vision::edited({image.begin(), image.begin() + 60}, 3, 0, random));
  const SearchAnswer answer = *ask(vision::joined(image, caption), {.exhaustive = true});
  EXPECT_FALSE(answer.partial());
  EXPECT_EQ(std::ranges::count(answer.results, Match::copy, &SearchResult::match), 7);
}

class FaintCopies : public Searching, public testing::WithParamInterface<size_t> {};

TEST_P(FaintCopies, DoNotHideEachOther) {
  const auto faint_copy = [&] { return vision::edited(original, 15, 0, random); };
  for (size_t i = 0; i < GetParam(); ++i) {
    publish(faint_copy());
  }
  const size_t wanted = std::min<size_t>(GetParam(), 100);
  EXPECT_EQ(ids_for(original, {.k = 100, .min_score = 0.5}).size(), wanted);
  publish(original);
  EXPECT_EQ(ids_for(original, {.k = 101, .min_score = 0.5}).size(), wanted + 1);
  const ImageId theirs = publish(faint_copy(), 1);
  EXPECT_EQ(ids_for(original, {.time_limit = 30s, .filter = {.excluded_publisher = node(0).publisher().id()}}),
            std::vector{theirs});
}

INSTANTIATE_TEST_SUITE_P(Of, FaintCopies, testing::Values(8, 30, 600));

TEST_F(Searching, AnExcludedPublishersCopiesDoNotHideAnothers) {
  for (int i = 0; i < 30; ++i) {
    publish(copy_of(original, 1), 0);
  }
  publish(original, 0);
  const Descriptors theirs = copy_of(original, 8);
  publish(theirs, 0);
  publish(theirs, 1);

  const SearchAnswer answer = *ask(original, {.filter = {.excluded_publisher = node(0).publisher().id()}});
  ASSERT_EQ(answer.results.size(), 1);
  EXPECT_EQ(answer.results[0].record.id, ImageId::of(theirs));
  ASSERT_EQ(answer.results[0].record.listings.size(), 1);
  EXPECT_EQ(answer.results[0].record.listings[0].publisher, node(1).publisher().id());
}

TEST_F(Searching, LeftoverPostingsHideNoLiveCopyAndAreErased) {
  const ImageId live = publish(copy_of(original, 8));
  std::vector<ImageId> removed;
  for (int i = 0; i < 10; ++i) {
    removed.push_back(publish(fresh(1)));
    ASSERT_TRUE(simulation.world.run(node().publisher().remove(removed.back(), std::nullopt, soon())));
  }
  simulation.require_settling();
  // Postings that the clean-up did not know of, as if a repair had brought them back.
  std::vector<storage::PostingValue> values;
  for (const vision::Code& code : vision::codes_of(vision::joined(fresh(1), original))) {
    values.push_back({.code = code});
  }
  for (const ImageId id : removed) {
    ASSERT_TRUE(simulation.world.run(
        node().index().save(id.key, dht::Version{1}, values, {}, {.deadline = soon(), .background = true})));
  }
  simulation.require_settling();
  const auto postings = [&] { return node().store().totals().postings; };
  const uint64_t before = postings();

  const SearchAnswer answer = *ask(original);
  EXPECT_FALSE(answer.partial());
  ASSERT_EQ(answer.results.size(), 1);
  EXPECT_EQ(answer.results[0].record.id, live);
  simulation.run_for(5s);
  // Leftovers fill every descriptor's hits, and all of those go.
  ASSERT_GE(answer.words.answered, 60);
  EXPECT_LE(postings(), before - (uint64_t{search::kFirstHits} * answer.words.answered));
}

TEST_F(Searching, ARegionPicksOneOfTwoPicturesSideBySide) {
  vision::Features both{.width = 800, .height = 400};
  std::vector<ImageId> ids;
  for (int half = 0; half < 2; ++half) {
    vision::Features picture{.descriptors = fresh(100), .width = 400, .height = 400};
    for (const vision::Descriptor& descriptor : picture.descriptors) {
      const auto x = static_cast<uint16_t>(random());
      const auto y = static_cast<uint16_t>(random());
      picture.keypoints.push_back({.x = x, .y = y, .log_size = 160});
      both.descriptors.push_back(descriptor);
      both.keypoints.push_back({static_cast<uint16_t>((half * 32768) + (x / 2)), static_cast<uint16_t>(y / 2), 144, 0});
    }
    ids.push_back(publish(picture));
  }
  EXPECT_EQ(ask({.image = both})->results.size(), 2);

  const search::Region right{.x = 0.5, .y = 0, .width = 0.5, .height = 1};
  const SearchAnswer answer = *ask({.image = both, .options = {.region = right}});
  ASSERT_EQ(answer.results.size(), 1);
  EXPECT_EQ(answer.results[0].record.id, ids[1]);
  EXPECT_EQ(answer.results[0].match, Match::copy);
  EXPECT_NEAR(answer.results[0].placement.value_or(search::Placement{}).in_query.x, 0.5, 0.05);
  EXPECT_EQ(ask(original, {.region = right}).failure().kind, Kind::bad_request);
}

TEST_F(Searching, PicturesThatShareACaptionDoNotCrowdOutTheOriginal) {
  const auto add = [&](vision::Features picture, size_t count, uint32_t top, uint32_t height) {
    for (const vision::Descriptor& descriptor : fresh(count)) {
      picture.descriptors.push_back(descriptor);
      picture.keypoints.push_back(
          {static_cast<uint16_t>(random()), static_cast<uint16_t>(top + (random() % height)), 160, 0});
    }
    return picture;
  };
  const vision::Features caption = add({.width = 400, .height = 400}, 160, 62000, 3000);
  for (int i = 0; i < 14; ++i) {
    publish(add(caption, 60, 0, 60000));
  }
  const vision::Features query = add(caption, 20, 0, 60000);
  const ImageId id = publish(vision::Features{.descriptors = {query.descriptors.begin() + 160, query.descriptors.end()},
                                              .keypoints = {query.keypoints.begin() + 160, query.keypoints.end()},
                                              .width = 400,
                                              .height = 400});
  // Too blurred to be obvious from any one lookup.
  vision::Features blurred = query;
  const Descriptors painting =
      vision::edited({query.descriptors.begin() + 160, query.descriptors.end()}, 24, 0, random);
  std::ranges::copy(painting, blurred.descriptors.begin() + 160);

  const SearchAnswer answer = *ask({.image = blurred, .options = {.k = 1}});
  EXPECT_EQ(answer.results.at(0).record.id, id);
}

TEST_F(Searching, AnImageThatIsOnlyPartOfThePictureObeysTheLeastScore) {
  publish(original);
  const auto results_from = [&](double min_score) {
    const vision::Features part{.descriptors = original, .area = {.width = 0.5, .height = 0.5}};
    return ask({.image = part, .options = {.min_score = min_score}}, 0)->results.size();
  };
  EXPECT_EQ(results_from(0.9), 1);
  EXPECT_EQ(results_from(1), 0);
}

TEST_F(Searching, RefusesOptionsOutOfRange) {
  for (const SearchOptions& options :
       std::vector<SearchOptions>{{.k = 0},
                                  {.k = search::kMaxResults + 1},
                                  {.time_limit = 0ms},
                                  {.max_words = 0},
                                  {.min_score = std::nan("")},
                                  {.region = search::Region{.x = 0.5, .width = 1, .height = 1}}}) {
    EXPECT_EQ(ask(original, options).failure().kind, Kind::bad_request);
  }
}

class SearchingFromAfar : public Searching {
 protected:
  static constexpr Duration kRoundTrip = 20ms;

  SearchingFromAfar() : Searching(16) {}

  void expect_two_rounds(const search::Query& query, size_t results) {
    simulation.require_settling();
    simulation.world.fabric().set_links([](Address, Address) { return simulated::Link{.delay = kRoundTrip / 2}; });
    simulation.run_for(20s);
    for (size_t via = 0; via < 8; ++via) {
      const Clock& clock = simulation.cluster.peer(via).host.clock();
      const Time began = clock.now();
      const SearchAnswer answer = *ask(query, via);
      EXPECT_FALSE(answer.partial());
      EXPECT_EQ(answer.results.size(), results);
      // Each round has a round trip to the holders, and one to their voters.
      EXPECT_LT(clock.now() - began, kRoundTrip * 9 / 2) << via;
    }
  }

  // Each of its descriptors is faintly in eight images, which are copies of nothing.
  Descriptors common_texture() {
    Descriptors texture = fresh(80);
    for (size_t i = 0; i < 8 * texture.size(); ++i) {
      publish(vision::joined(vision::edited({texture[i % texture.size()]}, 12, 0, random), fresh(1)));
    }
    return texture;
  }
};

TEST_F(SearchingFromAfar, ProbesTravelWithTheCandidates) {
  const Descriptors texture = common_texture();
  // Too small to be obvious, and so to be read early.
  publish(Descriptors{original[0], original[1]});
  expect_two_rounds(
      {.image = vision::Features{.descriptors = vision::joined(original, texture)}, .options = {.max_words = 180}}, 1);
  EXPECT_GE(node(2).searcher().candidates_read(), 3);
}

TEST_F(SearchingFromAfar, SoDoTheLookupsBehindAFewCopies) {
  for (int i = 0; i < 4; ++i) {
    publish(vision::edited(original, 3, 0, random));
  }
  expect_two_rounds({.image = vision::Features{.descriptors = original}}, 4);
}

TEST_F(SearchingFromAfar, AllViewsOfACollageShareThoseRounds) {
  vision::Features collage{.descriptors = original};
  for (int i = 0; i < 16; ++i) {
    vision::Features panel{.descriptors = fresh(60), .width = 400, .height = 400};
    while (panel.keypoints.size() < panel.descriptors.size()) {
      panel.keypoints.push_back({static_cast<uint16_t>(random()), static_cast<uint16_t>(random()), 160, 0});
    }
    publish(panel);
    panel.descriptors = vision::edited(panel.descriptors, 3, 0, random);
    collage.views.push_back({vision::View::Kind::part, std::move(panel)});
  }
  expect_two_rounds({.image = collage, .options = {.k = 20}}, 16);
}

TEST_F(SearchingFromAfar, FaintCopiesOfAPartAreFoundBesideATexture) {
  const Descriptors texture = common_texture();
  for (int i = 0; i < 100; ++i) {
    publish(vision::edited(original, 15, 0, random));
  }
  EXPECT_EQ(ids_for(vision::joined(original, texture), {.min_score = 0.5}).size(), 10);
}

TEST_F(Searching, AHolderSendsAProbedBodyOnlyIfItHasAQuarterOfTheSample) {
  search::RecordQuery query = search::RecordQuery::of(publish(original), search::RecordQuery::Extra::body);
  const auto codes_sent = [&](ptrdiff_t own) {
    const Descriptors sample =
        vision::joined(vision::edited({original.begin(), original.begin() + own}, 5, 0, random), fresh(12 - own));
    query.sample = {vision::codes_of(sample), std::vector<uint16_t>(sample.size(), 400)};
    return simulation.world.run(node().records().read(query, soon())).value_or(search::Record()).body.codes.size();
  };
  EXPECT_EQ(codes_sent(2), 0);
  EXPECT_EQ(codes_sent(3), original.size());
}

// Its words never split, so one list holds every posting of the common descriptor.
class ASwampedCell : public Searching {
 protected:
  ASwampedCell() : Searching(4, 1'000'000) {}

  void swamp_with(size_t postings) {
    for (size_t i = 0; i < postings / kRepeats; ++i) {
      publish(vision::joined(Descriptors(kRepeats, common), fresh(1)));
    }
    simulation.require_settling();
  }

  static constexpr size_t kRepeats = 1000;
  vision::Descriptor common = fresh(1)[0];
};

TEST_F(ASwampedCell, MakesAnAnswerPartialOnceALookupCannotReadItAll) {
  // One step down in one dimension keeps the common code's signature.
  Descriptors beside;
  for (size_t dimension = 0; dimension < 16; ++dimension) {
    vision::Descriptor& near = beside.emplace_back(common);
    while (vision::encode(near) == vision::encode(common)) {
      near[dimension] += common[dimension] > 10 ? -1 : 1;
    }
  }
  const Descriptors query = vision::joined(original, beside);
  const Descriptors twin = vision::joined(Descriptors(kRepeats, common), fresh(1));
  const SearchOptions options{.time_limit = 30s, .exhaustive = true};
  swamp_with(storage::kMostExaminedPostings / 2);
  EXPECT_FALSE(ask(query, options)->partial());
  EXPECT_FALSE(ask(twin, options)->partial());
  swamp_with(storage::kMostExaminedPostings * 3 / 4);
  EXPECT_GT(ask(query, options)->unverified, 0);
  EXPECT_GT(ask(twin, options)->unverified, 0);

  // While the word is being striped, an answer is gathered from several lists.
  const index::Word word = node().index().vocabulary().quantize(vision::encode(common)).word;
  ASSERT_TRUE(
      simulation.world.run(node().index().propose({index::Plan::stripe(word, 2, index::Cause::length, 0)}, soon())));
  EXPECT_GT(ask(query, options)->unverified, 0);
}

class SearchingAStripedFirstWord : public Searching {
 protected:
  SearchingAStripedFirstWord() : Searching(4, 6000) {}
};

TEST_F(SearchingAStripedFirstWord, KeepsItsBreadthBeforeAndAfterTheStripesSplit) {
  ASSERT_TRUE(simulation.world.run(
      node().index().propose({index::Plan::stripe(index::kFirstWord, 2, index::Cause::length, 0)}, soon())));
  for (const bool have_split : {false, true}) {
    std::vector<Descriptors> images(have_split ? 60 : 10);
    for (Descriptors& image : images) {
      publish(image = fresh(300));
    }
    simulation.require_settling();
    ASSERT_EQ(node().index().status().stripes, 1);
    ASSERT_EQ(node().index().status().splits > 0, have_split);
    for (const Descriptors& image : images) {
      const SearchAnswer answer = *ask(vision::edited(image, 2, 85, random));
      EXPECT_GE(answer.words.answered, 60);
      EXPECT_EQ(answer.results.at(0).record.id, ImageId::of(image));
    }
  }
}

class SearchingWithHoldersDown : public Searching {
 protected:
  explicit SearchingWithHoldersDown(uint64_t split_at = 3000) : Searching(16, split_at) {}

  // Returns a peer that still runs.
  size_t crash_holders_of(dht::Key key) {
    simulation.require_settling();
    for (Peer* holder : simulation.cluster.holders_of(key)) {
      simulation.cluster.crash(*holder);
    }
    return simulation.any_running_peer().number;
  }
};

TEST_F(SearchingWithHoldersDown, AnUnreadableRecordIsUnverifiedAndNotReturned) {
  // The lookups must still find a holder.
  while (std::ranges::is_permutation(simulation.cluster.holders_of(ImageId::of(original).key),
                                     simulation.cluster.holders_of(index::kFirstWord))) {
    original = fresh(original.size());
  }
  const size_t via = crash_holders_of(publish(original).key);
  for (const Descriptors& query : {original, copy_of(original)}) {
    const SearchAnswer answer = *ask(query, {}, via);
    EXPECT_TRUE(answer.results.empty());
    EXPECT_GE(answer.unverified, 1);
    EXPECT_TRUE(answer.partial());
  }
}

TEST_F(SearchingWithHoldersDown, FailedLookupsLowerCoverageAndAllOfThemMeanBusy) {
  simulation.require_settling();
  const auto place_of = [&](const vision::Descriptor& one) {
    return node().index().vocabulary().quantize(vision::encode(one));
  };
  const Descriptors lost = {original[0]};
  const size_t via = crash_holders_of(place_of(original[0]).word);

  const SearchAnswer answer = *ask(original, {.exhaustive = true}, via);
  EXPECT_GT(answer.words.failed, 0);
  EXPECT_EQ(answer.words.answered + answer.words.failed, original.size());
  EXPECT_TRUE(answer.partial());
  EXPECT_EQ(ask(lost, {}, via).failure().kind, Kind::busy);
}

class SearchingManyWords : public SearchingWithHoldersDown {
 protected:
  SearchingManyWords() : SearchingWithHoldersDown(20) {
    simulation.require_settling();
    EXPECT_TRUE(budget().datagrams);
  }

  const index::Vocabulary& vocabulary() { return node(2).index().vocabulary(); }
  search::LookupBudget budget() { return search::budget_for(body, {}, vocabulary().rough_word_count()); }
  std::vector<search::PlacedDescriptor> chosen() {
    return search::descriptors_of(search::plan_lookups(body.codes, budget(), vocabulary()));
  }

  Descriptors query = fresh(300);
  search::Body body{.codes = vision::codes_of(query)};
};

TEST_F(SearchingManyWords, OneCopyHidesNoOther) {
  const ImageId plain = publish(copy_of(query));
  simulation.require_settling();
  // It has only descriptors that are far down the search's list.
  const std::vector<search::PlacedDescriptor> asked = chosen();
  ASSERT_GT(asked.size(), 140);
  Descriptors late;
  for (const search::PlacedDescriptor& one : std::span(asked).subspan(100)) {
    late.push_back(query[one.position]);
  }
  const ImageId faint = publish(late);
  simulation.require_settling();

  const std::vector<ImageId> found = ids_for(query);
  EXPECT_EQ(std::set(found.begin(), found.end()), (std::set{plain, faint}));
}

TEST_F(SearchingManyWords, AsksTheSameWhateverItFinds) {
  const auto expect_results = [&](const std::vector<ImageId>& ids) {
    simulation.require_settling();
    for (const size_t k : {1, 10}) {
      const SearchAnswer answer = *ask(query, {.k = k});
      ASSERT_EQ(answer.results.size(), ids.size());
      EXPECT_TRUE(std::ranges::equal(answer.results, ids, {}, [](const auto& result) { return result.record.id; }));
      EXPECT_EQ(answer.words.answered, chosen().size());
      EXPECT_FALSE(answer.partial());
    }
  };
  const ImageId copy = publish(copy_of(query));
  expect_results({copy});
  ASSERT_TRUE(simulation.world.run(node().publisher().remove(copy, std::nullopt, soon())));
  expect_results({});
  expect_results({publish(query)});
}

TEST_F(SearchingManyWords, CountsAsFailedAndNotAsPrunedWhenTimeRunsOut) {
  const uint32_t pruned = ask(query)->words.pruned;
  size_t cut_short = 0;
  for (Duration limit = 100us; limit < 200ms; limit += limit < 5ms ? 10us : limit / 4) {
    if (const search::Outcome<SearchAnswer> answer = ask(query, {.time_limit = limit})) {
      EXPECT_EQ(answer->words.pruned, pruned);
      cut_short += answer->words.failed > 0 ? 1 : 0;
    }
  }
  EXPECT_GT(cut_short, 0);
}

TEST_F(SearchingManyWords, PrunesTheSameWithHoldersDown) {
  const uint32_t pruned = ask(query)->words.pruned;
  const index::Word word = chosen()[0].words[0];
  const SearchAnswer answer = *ask(query, {}, crash_holders_of(word));
  EXPECT_GT(answer.words.failed, 0);
  EXPECT_EQ(answer.words.pruned, pruned);
}

}  // namespace
}  // namespace mosaic::simulator
