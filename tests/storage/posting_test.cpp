#include <set>

#include "tests/storage/store_rig.h"

namespace mosaic::storage::testing {
namespace {

constexpr dht::Key kWord{42};

Posting posting_with(uint16_t ordinal, uint8_t every_byte) {
  PostingValue value{.keypoint = {1, 2, 3, 4}};
  value.code.fill(every_byte);
  return {{dht::Key{7}, ordinal}, dht::Version{2}, value};
}

TEST(PackedPostings, TravelShorterIfTheyCanAndAreStoredAsTheyWere) {
  StoreRig rig;
  dht::Batch batch = batch_of(kWord, "other", 1, "short");
  std::vector<Posting> postings;
  for (uint16_t byte = 0; byte <= UINT8_MAX; ++byte) {
    postings.emplace_back(posting_with(byte, byte)).add_to(batch, kWord);
  }
  postings.emplace_back(Posting{{dht::Key{8}, 0}, dht::Version{2}, std::nullopt}).add_to(batch, kWord);
  ASSERT_TRUE(rig.store->apply(batch));

  std::set<size_t> sizes;
  auto entry = batch.begin();
  for (const Posting& posting : postings) {
    sizes.insert((*++entry).value.size());
    ASSERT_EQ(Posting::parse(*entry), posting);
    ASSERT_EQ(rig.store->find_posting(kWord, posting.id), posting);
  }
  EXPECT_LT(*sizes.upper_bound(0), 40);
  EXPECT_EQ(*sizes.rbegin(), sizeof(PostingValue));
  EXPECT_EQ(rig.store->get(kWord, "other").value().value, "short");
}

TEST(PackedPostings, AMalformedOneIsLeftOutAndCostsNoOther) {
  dht::Batch one;
  posting_with(1, 0x11).add_to(one, kWord);
  const dht::Entry sound = *one.begin();
  for (const std::string& value : {std::string(sound.value.substr(0, sound.value.size() - 1)),
                                   std::string(sound.value) + 'x', std::string(30, '\0')}) {
    StoreRig rig;
    dht::Batch batch = batch_of(kWord, sound.name, 2, value);
    EXPECT_FALSE(Posting::parse(*batch.begin()));
    posting_with(2, 0x22).add_to(batch, kWord);
    ASSERT_TRUE(rig.store->apply(batch));
    EXPECT_EQ(rig.store->list_length(kWord), 1);
    EXPECT_EQ(rig.store->find_posting(kWord, {dht::Key{7}, 2}), posting_with(2, 0x22));
  }
}

}  // namespace
}  // namespace mosaic::storage::testing
