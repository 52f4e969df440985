#include "tests/simulator/stress/rows.h"

#include <gtest/gtest.h>

#include <limits>

namespace mosaic::simulator {
namespace {

void expect_passes(std::string_view row, const TrialOptions& options) {
  const Report report = run_row(row, options);
  EXPECT_TRUE(report.passed()) << report.text();
}

// How far a figure may miss its limit.
struct Excuse {
  double least = 0;
  double most = std::numeric_limits<double>::infinity();
};

// For an open bug, which has that file in journal/bugs. Only those figures may miss their limits.
void expect_open_bug(std::string_view bug, const std::map<std::string, Excuse>& figures, std::string_view row,
                     const TrialOptions& options) {
  const Report report = run_row(row, options);
  for (const auto& [figure, value] : report.missed()) {
    ASSERT_TRUE(figures.contains(figure)) << report.text();
    ASSERT_GE(value, figures.at(figure).least) << report.text();
    ASSERT_LE(value, figures.at(figure).most) << report.text();
  }
  if (!report.passed()) {
    GTEST_SKIP() << "expected failure: " << bug << "\n" << report.text();
  }
}

TEST(SixPeers, OneLosesHalfItsDatagrams) { expect_passes("loss_50", {.peers = 6}); }
TEST(SixPeers, OneLosesLargeDatagrams) { expect_passes("mtu_600", {.peers = 6}); }
TEST(SixPeers, OneHasTheLeastMtuOfTheInternet) { expect_passes("mtu_1280", {.peers = 6}); }
TEST(SixPeers, OneHasAThinUplink) { expect_passes("thin_uplink", {.peers = 6}); }
TEST(SixPeers, OneHasASlowDisk) { expect_passes("slow_disk", {.peers = 6}); }
TEST(SixPeers, OneIsStoppedNineTenthsOfTheTime) { expect_passes("stutter_90", {.peers = 6}); }
TEST(SixPeers, LossComesAndGoes) { expect_passes("recurring_loss_50", {.peers = 6, .length = 200s}); }
TEST(SixPeers, TenTimesCapacity) { expect_passes("overload_10", {.peers = 6, .length = 8s}); }
// The overload lasts for 20 s of the fault.
TEST(SixPeers, OneGetsASlowDiskDuringAnOverload) {
  expect_open_bug("slow-peer-in-an-overload", {{"seconds until the slow peer is suspended", {.most = 30}}},
                  "overloaded_slow_disk", {.peers = 6});
}

TEST(SevenPeers, FourGoToSleep) { expect_passes("sleepers", {}); }

TEST(TwelvePeers, OneHasThreeQuartersOfTheLineItNeeds) { expect_passes("capped", {.peers = 12}); }
TEST(TwelvePeers, OneHasAThinUplink) { expect_passes("thin_uplink", {.peers = 12}); }
TEST(TwelvePeers, OneLosesAFifthOfItsDatagrams) { expect_passes("loss_20", {.peers = 12}); }
TEST(TwelvePeers, OneIsStoppedThreeQuartersOfTheTime) { expect_passes("stutter_75", {.peers = 12}); }
TEST(TwelvePeers, ThreeTimesCapacity) { expect_passes("overload_3", {.peers = 12, .length = 8s}); }
TEST(TwelvePeers, TenTimesWhatTheLinesCarry) { expect_passes("line_overload_10", {.peers = 12}); }
TEST(TwelvePeers, ThreeTimesWhatLinesWithShortBuffersCarry) { expect_passes("short_buffers_3", {.peers = 12}); }
TEST(TwelvePeers, ATenthIsCutOff) { expect_passes("partition_tenth", {.peers = 12}); }
TEST(TwelvePeers, HalfAreCutOff) {
  expect_open_bug("a-late-failure-after-an-even-partition", {{"seconds until service is back", {.most = 8}}},
                  "partition_half", {.peers = 12});
}

TEST(Teams, OneMachineHasThreeQuartersOfTheLineItNeeds) { expect_passes("collapse", {.peers = 120}); }
TEST(Teams, ATwentiethLoseHalfTheirDatagrams) {
  expect_open_bug("a-range-pauses-among-lossy-peers",
                  {{"% of searches complete", {.least = 99}}, {"search p99 over calm", {.most = 12}}}, "loss_50",
                  {.peers = 120, .share = 0.05});
}
TEST(Teams, ATwentiethStutter) {
  expect_open_bug("stuttering-peers-lengthen-the-tail", {{"search p99 over calm", {.most = 2}}}, "stutter_90",
                  {.peers = 120, .share = 0.05});
}
TEST(Teams, TwoOfFortyMachinesAreLost) { expect_passes("two_machines_lost", {.peers = 120, .machines = 40}); }
TEST(Teams, TwoMachinesAreLostAndAThirdIsCapped) { expect_passes("lost_and_capped", {.peers = 120, .machines = 40}); }
TEST(Teams, TenTimesWhatTheLinesCarry) {
  expect_open_bug("a-floods-first-seconds", {{"goodput, % of peak", {.least = 60}}}, "line_overload_10",
                  {.peers = 120});
}
TEST(Teams, ATenthIsCutOffAndAudits) { expect_passes("audited_partition", {.peers = 120, .round_trip = 150ms}); }
// In these two, the bytes are those of journal/bugs/uneven-data-after-losing-a-tenth.md.
TEST(Teams, ATenthThatIsLostIsReplacedWithinAMinute) {
  expect_open_bug(
      "a-capped-holder-beside-two-dead-ones",
      {{"from the start: publish p99, s", {.most = 6}}, {"busiest peer over the mean, bytes", {.most = 2.25}}},
      "lost_and_capped", {.peers = 120, .machines = 20});
}
// In a mass outage a silent peer is replaced only after up to 75 s.
TEST(Teams, ATenthIsLostAndOneMachineIsCapped) {
  expect_open_bug(
      "a-capped-holder-beside-two-dead-ones",
      {{"from the start: publish p99, s", {.most = 6}}, {"busiest peer over the mean, bytes", {.most = 2.25}}},
      "lost_and_capped", {.peers = 120, .machines = 20, .length = 90s});
}

TEST(StarvedMachines, TenTimesWhatTheyBear) {
  expect_open_bug("a-floods-first-seconds",
                  {{"goodput, % of peak", {.least = 65}}, {"seconds until service is back", {.most = 6}}}, "starved_10",
                  {.peers = 192});
}

// If late hubs are gone round, the goodput falls to a fiftieth.
TEST(Hubs, TenTimesThePublishesThatTheyCarry) {
  expect_open_bug("a-floods-first-seconds",
                  {{"goodput, % of peak", {.least = 40}},
                   {"seconds in which a holder was suspended", {}},
                   {"seconds until service is back", {.most = 15}}},
                  "publish_flood", {.peers = 360});
}

}  // namespace
}  // namespace mosaic::simulator
