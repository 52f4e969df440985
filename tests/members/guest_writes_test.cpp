// What a guest who may publish can do to images, unmodified and modified.
#include <gtest/gtest-spi.h>

#include "dht/era.h"
#include "search/records/new_record.h"
#include "search/records/statement.h"
#include "tests/members/community.h"
#include "vision/synthetic/generator.h"

namespace mosaic::members {
namespace {

namespace layout = search::layout;

vision::Features with_geometry(vision::Features features) {
  features.width = features.height = 100;
  for (uint16_t x = 0; features.keypoints.size() < features.descriptors.size(); ++x) {
    features.keypoints.push_back({.x = x});
  }
  return features;
}

class GuestWrites : public Community {
 protected:
  void SetUp() override {
    found(6);
    guest = &join(ticket_from(peers[0], {.role = Role::publish}));
    settle();
  }

  static Time deadline_of(Peer& peer) { return peer.host.clock().now() + search::Publisher::kTimeLimit; }
  bool publishes(Peer& peer, const vision::Features& features) {
    return static_cast<bool>(world.run(peer.node->publisher().publish(features, {.name = "a"}, deadline_of(peer))));
  }
  bool has_saved(dht::Batch batch, dht::WriteOptions options = {}) {
    options.deadline = deadline_of(*guest);
    const dht::WriteResult result = world.run(guest->node->dht().write(std::move(batch), options));
    return result.status == dht::WriteResult::Status::saved && result.refusals.empty();
  }
  dht::Version new_version() { return *world.run(guest->node->dht().take_version(record.id.key, deadline_of(*guest))); }
  search::Stamp today() { return search::stamp_after({}, guest->host.clock()); }
  // Under a listing of a key of its own, which claims the stored geometry.
  bool has_listed(const search::NewRecord& altered) {
    const dht::Version version = new_version();
    dht::Batch batch;
    altered.add_to(batch, version);
    add_listing(batch, search::PublisherKey({7}), record, version,
                {.label = {.name = std::to_string(++names)}, .date = today()});
    return has_saved(std::move(batch));
  }
  // Over all holders.
  size_t sound_postings() {
    size_t count = 0;
    const std::vector<storage::PostingValue> values = postings_of(record.body);
    for (Peer& peer : peers) {
      for (uint16_t ordinal = 0; const storage::PostingValue& value : values) {
        const storage::PostingName name({record.id.key, ordinal++});
        const auto stored = peer.node ? peer.node->store().get(index::kFirstWord, name.view()) : std::nullopt;
        count += stored && stored->value == bytes_of(value) ? 1 : 0;
      }
    }
    return count;
  }

  const vision::synthetic::Generator images{{.descriptors_per_image = 30}};
  const vision::Features image = with_geometry(images.image(1));
  const search::NewRecord record = search::NewRecord::of(image);
  const size_t all_postings = 4 * image.descriptors.size();
  Peer* guest = nullptr;
  int names = 0;
};

TEST_F(GuestWrites, AGuestPublishesCompletesEditsAndRemoves) {
  ASSERT_TRUE(publishes(*guest, {.descriptors = image.descriptors}));
  ASSERT_TRUE(publishes(*guest, image));
  EXPECT_EQ(sound_postings(), all_postings);
  search::Publisher& publisher = guest->node->publisher();
  EXPECT_TRUE(world.run(publisher.amend(record.id, {.name = "a", .title = "Oak"}, deadline_of(*guest))));
  EXPECT_TRUE(world.run(publisher.replace(images.image(2), {.name = "a"}, deadline_of(*guest))));
  world.run_for(1min);
  EXPECT_EQ(sound_postings(), 0);
  ASSERT_TRUE(publishes(*guest, image));
  EXPECT_EQ(sound_postings(), all_postings);
  EXPECT_TRUE(world.run(publisher.remove_named("a", deadline_of(*guest))));
}

TEST_F(GuestWrites, PostingsAreSavedThoughAHolderOfTheRecordHasJustDied) {
  ASSERT_TRUE(publishes(*guest, image));
  const std::string body = layout::part_name(layout::kBodyKind, record.id);
  const auto version_at = [&](Peer& peer) { return peer.node->store().version_of(record.id.key, body); };
  Peer& holder = *std::ranges::find_if(peers, [&](Peer& peer) { return version_at(peer).has_value(); });
  const dht::Version version = *version_at(holder);
  cut_power(holder);
  std::vector<Task<bool>> saves;
  while (saves.size() < 16) {
    saves.push_back(guest->node->index().save(record.id.key, version, {}, {}, {.deadline = deadline_of(*guest)}));
  }
  EXPECT_EQ(std::ranges::count(world.run(when_all(guest->host.clock(), std::move(saves))), false), 0);
}

TEST_F(GuestWrites, AHolderWithALowUploadLimitLeavesThePostingsToOthers) {
  const vision::Features large = vision::synthetic::Generator({.descriptors_per_image = 1000}).image(2);
  ASSERT_TRUE(publishes(*guest, large));
  const search::ImageId id = search::ImageId::of(large.descriptors);
  const auto version_at = [&](Peer& peer) {
    return peer.node->store().version_of(id.key, layout::part_name(layout::kBodyKind, id));
  };
  // The word's first holder passes on all postings, whoever sends them.
  Peer& capped = *std::ranges::find_if(
      peers, [&](Peer& peer) { return version_at(peer) && !peer.node->dht().leads(index::kFirstWord); });
  capped.node->rpc().limit_upload(30'000);
  for (int round = 0; round < 16; ++round) {
    const Time began = guest->host.clock().now();
    ASSERT_TRUE(
        world.run(guest->node->index().save(id.key, *version_at(capped), {}, {}, {.deadline = deadline_of(*guest)})));
    EXPECT_LT(guest->host.clock().now() - began, 500ms) << round;
  }
}

TEST_F(GuestWrites, PostingsAreSavedThoughAllHoldersHaveLowUploadLimits) {
  for (Peer& peer : peers) {
    peer.node->rpc().limit_upload(500'000);
  }
  ASSERT_TRUE(publishes(*guest, image));
  EXPECT_EQ(sound_postings(), all_postings);
}

TEST_F(GuestWrites, AGuestCannotAlterOrDeleteAnothersPostings) {
  ASSERT_TRUE(publishes(peers[0], image));
  uint16_t ordinal = 0;
  for (const dht::WriteOptions& way : {dht::WriteOptions(), {.through_hubs = true}, {.past_guards = true}}) {
    for (const auto& value : {std::optional(storage::PostingValue{.code = {99}}), {}}) {
      dht::Batch batch;
      storage::Posting{{record.id.key, ordinal++}, new_version(), value}.add_to(batch, index::kFirstWord);
      has_saved(std::move(batch), way);
    }
  }
  EXPECT_EQ(sound_postings(), all_postings);
}

TEST_F(GuestWrites, AGuestCannotHavePostingsSavedAboveTheirCleanUp) {
  ASSERT_TRUE(publishes(peers[0], image));
  EXPECT_FALSE(world.run(guest->node->index().save(record.id.key, dht::dawn_of(9), postings_of(record.body), {},
                                                   {.deadline = deadline_of(*guest)})));
}

TEST_F(GuestWrites, AGuestCannotAlterTheRecordThatAnothersPostingsFollowFrom) {
  ASSERT_TRUE(publishes(peers[0], image));
  std::array altered{record, record, record};
  altered[0].body.codes[0] = {99};
  std::ranges::reverse(altered[1].body.keypoints);
  ++altered[2].summary.width;
  for (const search::NewRecord& one : altered) {
    EXPECT_FALSE(has_listed(one));
  }
  const auto slot = layout::Slot::of(peers[0].node->publisher().id(), "a");
  for (const std::string& name :
       {layout::part_name(layout::kSummaryKind, record.id), layout::part_name(layout::kBodyKind, record.id),
        layout::slot_name(layout::kThumbnailKind, record.id, slot), layout::part_name(layout::kFenceKind, record.id)}) {
    dht::Batch deletion;
    deletion.add({record.id.key, name, new_version(), {}});
    EXPECT_FALSE(has_saved(std::move(deletion))) << name.front();
  }
  EXPECT_TRUE(has_listed(record));
}

// The next two are open bugs: journal/bugs/guest-deletes-postings.md
TEST_F(GuestWrites, AFirstPublishersFalseKeypointsDoNotBindTheNext) {
  vision::Features altered = image;
  std::ranges::reverse(altered.keypoints);
  const dht::Version version = new_version();
  const search::NewRecord first = search::NewRecord::of(altered);
  dht::Batch batch;
  first.add_to(batch, version);
  add_listing(batch, search::PublisherKey({7}), first, version, {.date = today()});
  ASSERT_TRUE(has_saved(std::move(batch)));
  ASSERT_TRUE(publishes(peers[0], image));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(sound_postings(), all_postings), "sound_postings");
}

TEST_F(GuestWrites, AGuestCannotTakeAListingOutOfAnothersCatalogue) {
  ASSERT_TRUE(publishes(peers[0], image));
  const auto slot = layout::Slot::of(peers[0].node->publisher().id(), "a");
  dht::Batch removal;
  removal.add({.key = layout::catalogue_key(record.id, slot),
               .name = layout::catalogue_name(layout::kCatalogueKind, record.id, slot),
               .version = new_version()});
  const bool is_removed = has_saved(std::move(removal));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_removed), "is_removed");
}

}  // namespace
}  // namespace mosaic::members
