#include "tests/simulator/history.h"

#include <gtest/gtest.h>

#include "tests/simulator/random_run.h"

namespace mosaic::simulator {
namespace {

using enum Write::Kind;

class Expectation : public ::testing::Test {
 protected:
  void add(Write::Kind kind, Span span, bool acknowledged, ListingId listing = {.name = "a"}) {
    history.end(history.begin({.kind = kind, .listing = std::move(listing), .span = span}), span.ended, acknowledged);
  }

  History history;
};

TEST_F(Expectation, AcknowledgedPublishBindsOnlyLaterReads) {
  add(publish, {3, 5}, true);
  EXPECT_EQ(history.of_image({1, 2}), Expected::absent);
  EXPECT_EQ(history.of_image({4, 6}), Expected::either);
  EXPECT_EQ(history.of_image({6, 7}), Expected::present);
}

TEST_F(Expectation, BusyWriteStaysPossibleUntilALaterOneIsAcknowledged) {
  add(publish, {1, 2}, false);
  add(remove_one, {5, 6}, true);
  EXPECT_EQ(history.of_image({3, 4}), Expected::either);
  EXPECT_EQ(history.of_image({7, 8}), Expected::absent);
}

TEST_F(Expectation, OverlappingWritesMayTakeEitherOrder) {
  add(publish, {1, 3}, true);
  add(remove_all, {2, 4}, true);
  EXPECT_EQ(history.of_image({5, 6}), Expected::either);
}

TEST_F(Expectation, RemovalSparesOtherPublishers) {
  add(publish, {1, 2}, true, {.publisher = 1, .name = "a"});
  add(publish, {3, 4}, true, {.publisher = 0, .name = "b"});
  add(remove_all, {5, 6}, true, {.publisher = 0});
  EXPECT_EQ(history.of_listing({.publisher = 0, .name = "b"}, {7, 8}), Expected::absent);
  EXPECT_EQ(history.of_image({7, 8}), Expected::present);
}

TEST(RandomRun, ReplaysExactly) {
  const RunTotals first = random_run(1, {}).totals;
  EXPECT_GT(first.writes_acknowledged, 0);
  EXPECT_TRUE(random_run(1, {}).totals == first);
}

}  // namespace
}  // namespace mosaic::simulator
