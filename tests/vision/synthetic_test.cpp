#include <gtest/gtest.h>

#include <algorithm>
#include <ranges>

#include "runtime/bytes.h"
#include "runtime/hash.h"
#include "vision/code.h"
#include "vision/synthetic/generator.h"

namespace mosaic::vision::synthetic {
namespace {

uint64_t digest(const Features& features) { return hash64(bytes_of_all<Descriptor>(features.descriptors)); }

// How many of the query's descriptors have one of the image's within `limit`.
size_t count_near(const Features& query, const Features& image, uint32_t limit) {
  std::vector<Code> codes(image.descriptors.size());
  std::ranges::transform(image.descriptors, codes.begin(), encode);
  return std::ranges::count_if(query.descriptors, [&](const Descriptor& descriptor) {
    const Code code = encode(descriptor);
    return std::ranges::any_of(codes, [&](const Code& other) { return distance(code, other) < limit; });
  });
}

// Benchmarks of different versions are comparable only while this holds.
TEST(Synthetic, ImagesAreTheSameEverywhere) {
  const Generator generator;
  EXPECT_EQ(digest(generator.image(7)), 990723060876878589U);
  EXPECT_EQ(digest(generator.edited_copy(7, Edit::hard, 3, 5000)), 14104372912432650631U);
  EXPECT_NE(digest(generator.image(8)), digest(generator.image(7)));
  EXPECT_NE(digest(Generator({.seed = 2}).image(7)), digest(generator.image(7)));
}

TEST(Synthetic, ChangesExactlyOneDescriptor) {
  const Generator generator;
  for (uint64_t number = 0; number < 50; ++number) {
    const Features image = generator.image(number);
    const Features changed = generator.with_one_descriptor_changed(number);
    ASSERT_EQ(changed.descriptors.size(), 300U);
    size_t differences = 0;
    for (size_t i = 0; i < 300; ++i) {
      differences += image.descriptors[i] != changed.descriptors[i] ? 1 : 0;
    }
    EXPECT_EQ(differences, 1U);
  }
}

TEST(Synthetic, HardEditsKeepLessThanEasyOnesAndMoreThanChance) {
  constexpr uint32_t kTrueMatch = 180;
  const Generator generator;
  size_t easy = 0;
  size_t hard = 0;
  size_t chance = 0;
  for (uint64_t number = 0; number < 40; ++number) {
    const Features image = generator.image(number);
    easy += count_near(generator.edited_copy(number, Edit::easy, 0, number), image, kTrueMatch);
    hard += count_near(generator.edited_copy(number, Edit::hard, 0, number), image, kTrueMatch);
    chance += count_near(generator.unrelated(number, number), image, kTrueMatch);
  }
  EXPECT_GT(easy, 2 * hard);
  EXPECT_GT(hard, 5 * chance + 200);
}

TEST(Synthetic, HotClustersMoveWithTheHotSet) {
  constexpr uint32_t kSameCluster = 500;
  const Generator generator;
  const Features query = generator.unrelated(0, 0);
  const size_t same_set = count_near(query, generator.unrelated(1, 10'000), kSameCluster);
  const size_t other_set = count_near(query, generator.unrelated(1, kImagesPerHotSet), kSameCluster);
  EXPECT_GT(same_set, other_set + 50);
}

}  // namespace
}  // namespace mosaic::vision::synthetic
