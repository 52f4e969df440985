#include "search/query/kin.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "tests/search/records/record_network.h"
#include "vision/synthetic/generator.h"

namespace mosaic::search {
namespace {

constexpr size_t kDescriptors = 150;

// Its descriptors are as sparse and as long as SIFT's.
vision::Features stranger(uint32_t seed) {
  std::mt19937 random(seed);
  vision::Features image;
  while (image.descriptors.size() < kDescriptors) {
    std::array<double, std::tuple_size_v<vision::Descriptor>> raw{};
    std::ranges::generate(raw, [&] { return std::pow(std::exponential_distribution()(random), 1.5); });
    const double length = std::sqrt(std::inner_product(raw.begin(), raw.end(), raw.begin(), 0.0));
    std::ranges::transform(raw, image.descriptors.emplace_back().begin(),
                           [&](double one) { return static_cast<uint8_t>(std::min(one / length * 512, 255.0)); });
  }
  return image;
}

vision::Features edit_of(vision::Features original, uint32_t seed, size_t kept, double noise) {
  std::mt19937 random(~seed);
  std::ranges::shuffle(original.descriptors, random);
  vision::Features edit = stranger(seed);
  for (size_t i = 0; i < kept; ++i) {
    std::ranges::transform(original.descriptors[i], edit.descriptors[i].begin(), [&](double one) {
      return static_cast<uint8_t>(std::clamp(std::normal_distribution(one, noise)(random), 0.0, 255.0));
    });
  }
  return edit;
}

bool are_kin(const vision::Features& one, const vision::Features& other) {
  Kin kin;
  for (const vision::Features* image : {&one, &other}) {
    std::vector<vision::Code> codes;
    std::ranges::transform(image->descriptors, std::back_inserter(codes), vision::encode);
    kin.note(std::move(codes), {}, 1);
  }
  return kin.are_copies_of_each_other();
}

TEST(Kin, AreEditsOfOnePictureAndNoStrangersOfADenseCollection) {
  EXPECT_TRUE(are_kin(edit_of(stranger(1), 2, 105, 8), edit_of(stranger(1), 3, 105, 8)));
  const vision::synthetic::Generator generator;
  for (uint64_t image = 0; image < 200; ++image) {
    EXPECT_FALSE(are_kin(generator.image(image), generator.image(image + 1))) << image;
  }
}

// Of 40 heavy edits, those that find the original among lighter ones.
size_t count_found(uint32_t edits, size_t kept, double noise) {
  RecordNetwork network;
  const vision::Features original = stranger(1);
  EXPECT_TRUE(network.publish(0, original));
  for (uint32_t seed = 100; seed < 100 + edits; ++seed) {
    EXPECT_TRUE(network.publish(0, edit_of(original, seed, 120, 5)));
  }
  size_t found = 0;
  for (uint32_t seed = 2000; seed < 2040; ++seed) {
    found += std::ranges::count(network.search(edit_of(original, seed, kept, noise)), id_of(original));
  }
  return found;
}

TEST(Kin, LeadABlurredEditToTheirOriginal) { EXPECT_GE(count_found(200, 75, 15), 32); }

TEST(Kin, LeadASmallPartToTheirOriginal) { EXPECT_GE(count_found(500, 30, 12), 32); }

}  // namespace
}  // namespace mosaic::search
