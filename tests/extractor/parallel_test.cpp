#include "extractor/parallel.h"

#include <gtest/gtest.h>

#include <atomic>
#include <stdexcept>
#include <vector>

namespace mosaic::extractor {
namespace {

TEST(ShareOut, DoesEachShareOnceEvenWithinAShare) {
  for (size_t count = 0; count < 200; ++count) {
    std::vector<int> calls(3 * count);
    share_out(count, 4, [&](size_t outer) { share_out(3, 2, [&](size_t inner) { ++calls[(3 * outer) + inner]; }); });
    ASSERT_EQ(calls, std::vector(3 * count, 1));
  }
}

TEST(ShareOut, ThrowsOnlyOnceAllSharesHaveEnded) {
  std::atomic<int> ended = 0;
  const auto work = [&](size_t number) { ended += number == 0 ? throw std::length_error("first") : 1; };
  EXPECT_THROW(share_out(1000, 4, work), std::length_error);
  EXPECT_EQ(ended, 999);
}

}  // namespace
}  // namespace mosaic::extractor
