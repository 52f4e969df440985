#include "search/prospects.h"

#include <gtest/gtest.h>

#include "tests/vision/made_up_descriptors.h"

namespace mosaic::search {
namespace {

class ProspectsTest : public testing::Test {
 protected:
  // Each of these is a kindred of all the others.
  vision::Descriptors group_around(const vision::Descriptor& one, size_t size) {
    return vision::edited(vision::Descriptors(size, one), 15, 0, random);
  }

  std::mt19937 random{1};
  vision::Descriptors descriptors = vision::made_up_descriptors(12, random);
};

// The anchors of every stored image were chosen by it.
TEST_F(ProspectsTest, TheOrderIsThatOfEarlierReleases) {
  for (size_t i = 0; i < 4; ++i) {
    std::fill_n(descriptors[i].begin(), 8, 0);
  }
  std::vector<int> order;
  for (const Prospect& one :
       prospects_of(vision::codes_of(vision::joined(descriptors, group_around(descriptors[5], 8))))) {
    order.push_back(one.position);
  }
  EXPECT_EQ(order, (std::vector{4, 16, 9, 19, 6, 10, 7, 18, 13, 11, 17, 0, 8, 12, 3, 1, 2, 15, 14, 5}));
}

TEST_F(ProspectsTest, EvenTheBestOfALargeGroupLosesSomeChance) {
  const auto best_of = [](std::span<const vision::Code> codes) { return prospects_of(codes).front(); };
  const std::vector<vision::Code> group = vision::codes_of(group_around(descriptors[0], 10));
  const Prospect best = best_of(group);
  EXPECT_LT(best.chance, 0.7F * best_of(std::span(group).subspan(best.position, 1)).chance);
}

}  // namespace
}  // namespace mosaic::search
