// What publishers see when nothing fails.
#include <set>

#include "dht/flow/admission.h"
#include "search/records/guard.h"
#include "search/records/statement.h"
#include "tests/search/records/record_network.h"

namespace mosaic::search {
namespace {

using Extra = RecordQuery::Extra;
constexpr size_t kOurs = RecordNetwork::kOurs;
constexpr size_t kTheirs = RecordNetwork::kTheirs;

class Listings : public testing::Test {
 protected:
  RecordNetwork network;
  const vision::Features image = made_up_image(1);
  const ImageId id = id_of(image);
};

TEST(ImageIds, AreTheHashOfTheSortedDescriptors) {
  std::vector<vision::Descriptor> descriptors(2);
  descriptors[0].fill(200);
  descriptors[1].fill(1);
  // hashlib.blake2b(bytes([1] * 128 + [200] * 128), digest_size=16)
  EXPECT_EQ(ImageId::of(descriptors).text(), "918ed6c4d06e1a225833f22597a77f85");
  EXPECT_EQ(ImageId::parse("918ed6c4d06e1a225833f22597a77f85"), ImageId::of(descriptors));
  EXPECT_FALSE(ImageId::parse("abc"));
  EXPECT_FALSE(ImageId::parse(std::string(32, 'g')));
}

TEST_F(Listings, OneImageInAnyOrderUnderTwoNamesAndPublishersIsOneRecord) {
  vision::Features reversed = image;
  std::ranges::reverse(reversed.descriptors);
  EXPECT_EQ(*network.publish(kOurs, image, {.name = "a"}), id);
  EXPECT_EQ(*network.publish(0, reversed, {.name = "b"}), id);
  EXPECT_EQ(*network.publish(kTheirs, reversed, {.name = "a"}), id);
  EXPECT_EQ(network.read(id).listings.size(), 3);
  EXPECT_EQ(network.postings_stored(), 4 * image.descriptors.size());
}

TEST_F(Listings, PublishingAgainReplacesTheLabel) {
  ASSERT_TRUE(network.publish(kOurs, image, {.name = "a", .title = "old"}));
  const Label label{"a", "Nøkken «1904»", "https://example.org/", "CC0"};
  ASSERT_TRUE(network.publish(kOurs, image, {label.name, label.title, label.url, label.rights}));
  ASSERT_EQ(network.read(id).listings.size(), 1);
  EXPECT_EQ(network.read(id).listings[0].label, label);
  EXPECT_EQ(network.list(kOurs).at(0).label, label);
}

TEST_F(Listings, APublisherRemovesOnlyItsOwn) {
  for (const char* name : {"a", "b", "c"}) {
    ASSERT_TRUE(network.publish(kOurs, image, {.name = name}));
  }
  ASSERT_TRUE(network.publish(kTheirs, image, {.name = "a"}));
  const auto counts = [](const Outcome<Removal>& removal) {
    return std::vector{removal->removed, removal->other_listings};
  };
  EXPECT_EQ(counts(network.remove(kOurs, id, "a")), (std::vector<size_t>{1, 3}));
  EXPECT_EQ(counts(network.remove(kOurs, id)), (std::vector<size_t>{2, 1}));
  EXPECT_EQ(counts(network.remove(kOurs, id)), (std::vector<size_t>{0, 1}));
  EXPECT_TRUE(network.list(kOurs).empty());

  network.world.run_for(RecordNetwork::kTidyTime);
  EXPECT_EQ(network.read(id).listings.at(0).publisher, network.node(kTheirs).publisher().id());
  EXPECT_EQ(network.list(kTheirs).size(), 1);
  EXPECT_EQ(network.fewest_copies(id), 4);
}

TEST_F(Listings, RemovingAnIdThatSharesOnlyItsKeyChangesNothing) {
  ASSERT_TRUE(network.publish(kOurs, image));
  EXPECT_EQ(network.remove(kOurs, {id.key, id.tail + 1})->removed, 0);
  network.world.run_for(RecordNetwork::kTidyTime);
  EXPECT_FALSE(network.read({id.key, id.tail + 1}).live());
  EXPECT_EQ(network.fewest_copies(id), 4);
}

TEST_F(Listings, BareDescriptorsDoNotEraseKeypoints) {
  ASSERT_TRUE(network.publish(kOurs, with_keypoints(image)));
  const Record before = network.read(id, Extra::body);
  ASSERT_TRUE(network.publish(kTheirs, image));

  const Record after = network.read(id, Extra::body);
  EXPECT_EQ(after.listings.size(), 2);
  EXPECT_EQ(after.width, 640);
  ASSERT_EQ(after.body.keypoints.size(), image.descriptors.size());
  EXPECT_EQ(after.body.keypoints, before.body.keypoints);
  EXPECT_EQ(network.read(id, Extra::thumbnail).thumbnail, "thumbnail");
  const size_t holder = network.holders_of({.key = index::kFirstWord}).front();
  EXPECT_EQ(network.node(holder).store().find_posting(index::kFirstWord, {id.key, 3})->value->keypoint,
            after.body.keypoints[3]);
}

TEST_F(Listings, KeypointsThatComeLaterAreKept) {
  ASSERT_TRUE(network.publish(kTheirs, image));
  ASSERT_TRUE(network.publish(kOurs, with_keypoints(image)));
  EXPECT_TRUE(network.read(id).has_keypoints);
}

TEST_F(Listings, TheLargestImageFitsWithTheMostListings) {
  vision::Features largest = with_keypoints(made_up_image(2, vision::kMaxDescriptors));
  largest.thumbnail.resize(vision::kMaxThumbnailBytes);
  ListingEdit label{.title = std::string(kMaxTitleBytes, 't'), .url = std::string(kMaxUrlBytes, 'u')};
  size_t accepted = 0;
  for (;; ++accepted) {
    label.name = std::to_string(accepted);
    if (const Outcome<ImageId> result = network.publish(kOurs, largest, label); !result) {
      EXPECT_EQ(result.failure().kind, Failure::Kind::too_large);
      break;
    }
    ASSERT_LE(accepted, kMaxListingBytesPerPublisher / (kMaxTitleBytes + kMaxUrlBytes));
  }
  const Record record = network.read(id_of(largest), Extra::body);
  EXPECT_EQ(record.listings.size(), accepted);
  EXPECT_EQ(record.body.codes.size(), vision::kMaxDescriptors);
  label.name = "0";
  EXPECT_TRUE(network.publish(kOurs, largest, label)) << "a listing that exists may be published again";
}

TEST_F(Listings, InputPastALimitChangesNothing) {
  EXPECT_EQ(network.publish(kOurs, {}).failure().kind, Failure::Kind::no_features);
  EXPECT_EQ(network.publish(kOurs, made_up_image(1, vision::kMaxDescriptors + 1)).failure().kind,
            Failure::Kind::too_large);
  EXPECT_EQ(network.publish(kOurs, image, {.title = std::string(kMaxTitleBytes + 1, 't')}).failure().kind,
            Failure::Kind::too_large);
  EXPECT_EQ(network.images_stored(), 0);
}

TEST_F(Listings, PublishesPastTheBoundAreBusyAndTheRestSucceed) {
  std::vector<Task<Outcome<ImageId>>> publishes;
  for (uint32_t number = 0; number < dht::Admission::kMaxWrites + 5; ++number) {
    publishes.push_back(network.node(kOurs).publisher().publish(made_up_image(number), {}, network.in(10s, kOurs)));
  }
  const auto results = network.world.run(when_all(network.world.host(kOurs).clock(), std::move(publishes)));
  EXPECT_EQ(std::ranges::count_if(results, [](const auto& result) { return !result; }), 5);
  EXPECT_EQ(results.back().failure().kind, Failure::Kind::busy);
  EXPECT_TRUE(network.publish(kOurs, image));
}

TEST_F(Listings, AStatementMovedToAnotherPublisherOrVersionIsRefused) {
  ASSERT_TRUE(network.publish(kOurs, image));
  Node& theirs = network.node(kTheirs);
  const dht::Version version = *network.world.run(theirs.dht().take_version(id.key, network.in(5s, kTheirs)));
  const auto objection_to = [&](const PublisherSeed& signer, dht::Version signed_version) {
    dht::Batch genuine;
    add_tombstone(genuine, PublisherKey(signer), id, signed_version, std::nullopt);
    const auto ours = layout::Slot::of(network.node(kOurs).publisher().id(), "");
    dht::Batch moved;
    moved.add({id.key, layout::tombstone_name(id, ours.publisher), version, (*genuine.begin()).value});
    const dht::WriteResult result = network.world.run(theirs.dht().write(moved, {.deadline = network.in(5s, kTheirs)}));
    return Objection::parse(result.refusals.at(0).reason).kind;
  };
  EXPECT_EQ(objection_to(RecordNetwork::kTheirKey, version), Objection::Kind::bad_signature);
  EXPECT_EQ(objection_to(RecordNetwork::kOurKey, dht::Version{1}), Objection::Kind::bad_signature);
  EXPECT_TRUE(network.read(id).live());
}

TEST_F(Listings, TheCatalogueComesWholeInPagesOfAnySizeAfterThePublishersDiskIsLost) {
  std::multiset<ImageId> published;
  for (uint32_t number = 0; number < 90; ++number) {
    const std::string name = number % 3 == 0 ? "" : (number % 3 == 1 ? "same" : std::to_string(number));
    published.insert(*network.publish(kOurs, made_up_image(number), {.name = name}));
  }
  ASSERT_TRUE(network.publish(kTheirs, made_up_image(1000), {.name = "same"}));
  network.crash(kOurs);
  network.world.host(kOurs).disk().wipe();
  network.start(kOurs);

  for (const size_t page_size : {1, 7, 1000}) {
    std::multiset<ImageId> listed;
    for (const CatalogueItem& item : network.list(kOurs, page_size)) {
      listed.insert(item.id);
    }
    EXPECT_EQ(listed, published) << page_size;
  }
}

TEST_F(Listings, ARescanReplacesEarlierImagesOfItsNameOnly) {
  const ImageId old_scan = *network.publish(kOurs, made_up_image(2), {.name = "a"});
  const ImageId also_listed = *network.publish(kOurs, made_up_image(3), {.name = "a"});
  ASSERT_TRUE(network.publish(kOurs, made_up_image(3), {.name = "b"}));

  EXPECT_EQ(network.replace(kOurs, image, {.name = "a"})->replaced, 2);
  EXPECT_FALSE(network.read(old_scan).live());
  EXPECT_EQ(network.read(also_listed).listings.at(0).label.name, "b");
  EXPECT_TRUE(network.read(id).live());
  EXPECT_EQ(network.list(kOurs).size(), 2);
}

}  // namespace
}  // namespace mosaic::search
