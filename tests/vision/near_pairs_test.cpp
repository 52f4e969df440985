#include "vision/near_pairs.h"

#include <gtest/gtest.h>

#include <set>
#include <tuple>

#include "tests/vision/made_up_descriptors.h"

namespace mosaic::vision {
namespace {

TEST(NearPairs, OfOneSetComeOnceEach) {
  constexpr uint16_t kLimit = 700;
  std::mt19937 random(1);
  for (const size_t count : {1, 2, 31, 32, 33, 70}) {
    const std::vector<Code> codes =
        codes_of(edited(Descriptors(count, made_up_descriptors(1, random)[0]), 15, 30, random));
    std::multiset<std::tuple<size_t, size_t, uint32_t>> expected;
    for (size_t later = 0; later < count; ++later) {
      for (size_t earlier = 0; earlier < later; ++earlier) {
        if (const uint32_t apart = distance(codes[later], codes[earlier]); apart < kLimit) {
          expected.emplace(later, earlier, apart);
        }
      }
    }
    decltype(expected) visited;
    for_each_near_pair<Pairs::later_with_earlier>(
        codes, codes, kLimit,
        [&](size_t later, size_t earlier, uint16_t apart) { visited.emplace(later, earlier, apart); });
    EXPECT_EQ(visited, expected);
    EXPECT_GE(visited.size(), count / 31 * 100);
  }
}

}  // namespace
}  // namespace mosaic::vision
