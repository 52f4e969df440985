#include <algorithm>
#include <set>

#include "tests/storage/store_rig.h"

namespace mosaic::storage::testing {
namespace {

constexpr dht::Key kWord{42};
constexpr uint16_t kLimit = 300;

// A crowd among strangers, in segments and in a tail.
class ARoll : public ::testing::Test {
 protected:
  ARoll() {
    for (int round = 0; round < 10; ++round) {
      rig.settle();
      std::ranges::copy(rig.save_images(kWord, 300, 10), std::back_inserter(stored));
      code = stored.front().value->code;
      dht::Batch batch;
      for (int i = 0; i < 500; ++i) {
        vision::Code near = code;
        for (size_t changes = rig.draw(64); changes > 0; --changes) {
          near[rig.draw(near.size())] ^= 0x11;
        }
        const dht::Key image{hash64(bytes_of(stored.size()))};
        stored.push_back({{image, 100}, dht::Version{1}, PostingValue{near, {.log_size = 7}}});
        stored.back().add_to(batch, kWord);
      }
      rig.save(batch);
    }
  }

  Roll call(RollCall call) { return rig.store->look_up({.word = kWord, .code = code, .roll = std::move(call)}).roll; }

  std::set<dht::Key> near_images() const {
    std::set<dht::Key> images;
    for (const Posting& posting : stored) {
      if (posting.value && vision::distance(code, posting.value->code) < kLimit) {
        images.insert(posting.id.image);
      }
    }
    return images;
  }

  static std::set<dht::Key> images_in(const Roll& roll) {
    std::set<dht::Key> images;
    std::ranges::transform(roll.members, std::inserter(images, images.end()), &Member::image);
    return images;
  }

  StoreRig rig{1, {.min_free_bytes = 0, .log_file_bytes = uint64_t{256} * 1024}};
  std::vector<Posting> stored;
  vision::Code code{};
};

TEST_F(ARoll, HasEveryNearImageAndNoOther) {
  const Roll roll = call({.limit = kLimit, .most = kLongestRoll});
  EXPECT_FALSE(roll.is_full);
  EXPECT_GT(roll.members.size(), 5000);
  EXPECT_EQ(images_in(roll), near_images());
}

TEST_F(ARoll, SaysIfItIsFull) {
  const Roll roll = call({.limit = kLimit, .most = 4000});
  EXPECT_TRUE(roll.is_full);
  EXPECT_LE(roll.members.size(), 4000);
}

TEST_F(ARoll, ReachesTheFewThatAreLeftBehindTheDeleted) {
  dht::Batch batch;
  for (size_t i = 0; i < stored.size(); ++i) {
    if (stored[i].id.ordinal == 100 && i % 500 != 0) {
      stored[i] = {stored[i].id, dht::Version{2}, std::nullopt};
      stored[i].add_to(batch, kWord);
    }
  }
  rig.save(batch);
  const Roll roll = call({.limit = kLimit, .most = 1000});
  EXPECT_FALSE(roll.is_full);
  EXPECT_EQ(images_in(roll), near_images());
}

TEST_F(ARoll, OfSomeImagesHasOnlyThoseWithTheirScales) {
  const Posting& wanted = stored.back();
  RollCall some{.limit = kLimit, .most = kLongestRoll, .among = {initials_of(wanted.id.image)}};
  Member member{wanted.id.image, static_cast<uint16_t>(vision::distance(code, wanted.value->code)), 80};
  EXPECT_EQ(call(some).members, std::vector{member});
  some.by_keypoints = true;
  member.scale = 7;
  EXPECT_EQ(call(some).members, std::vector{member});
}

}  // namespace
}  // namespace mosaic::storage::testing
