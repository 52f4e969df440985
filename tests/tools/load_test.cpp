#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <nlohmann/json.hpp>
#include <numeric>

#include "tools/load/corpus.h"
#include "tools/load/ledger.h"
#include "tools/load/search_answer.h"
#include "tools/load/summary.h"
#include "tools/load/targets.h"

namespace mosaic::tools::load {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

Report searches_taking(int from_ms, int to_ms) {
  Report report{.seconds = 1, .timeline = std::vector<Tally>(1)};
  for (int ms = from_ms; ms <= to_ms; ++ms) {
    ++report.timeline[0].counts["search.sent"];
    report.timeline[0].waits["search.complete"].add(ms * 1ms);
  }
  return report;
}

TEST(LoadReport, MergedPercentilesAreThoseOfAllRequests) {
  Report merged = Report::from_json(json::parse(searches_taking(1, 900).text()));
  merged.merge(searches_taking(901, 1000));
  const json search = summarize(merged)["search"];
  EXPECT_EQ(search["sent"], 1000);
  EXPECT_NEAR(search["p50_ms"], 500, 3);
  EXPECT_NEAR(search["p99_ms"], 990, 6);
}

TEST(LoadCorpus, TheGivenShareOfImagesCarriesOneOfTwoParts) {
  const Corpus plain({.preloaded = 400});
  const Corpus sharing({.preloaded = 400, .sharing = 0.25});
  std::map<vision::Descriptor, int> carriers;
  for (uint64_t number = 0; number < 400; ++number) {
    const vision::Features image = sharing.image(number);
    if (image.descriptors != plain.image(number).descriptors) {
      ++carriers[image.descriptors.front()];
    }
    EXPECT_EQ(std::inner_product(image.descriptors.begin(), image.descriptors.end(),
                                 sharing.with_one_descriptor_changed(number).descriptors.begin(), 0, std::plus(),
                                 std::not_equal_to()),
              1);
  }
  ASSERT_EQ(carriers.size(), 2);
  EXPECT_NEAR(carriers.begin()->second + carriers.rbegin()->second, 100, 25);
}

TEST(LoadReport, RefusalsCannotImproveTheCompletePercentile) {
  Report report = searches_taking(1, 100);
  report.timeline[0].counts["search.sent"] += 2;
  report.timeline[0].counts["search.busy"] += 2;
  const json search = summarize(report)["search"];
  EXPECT_NEAR(search["p99_ms"], 99, 1);
  EXPECT_TRUE(std::isinf(search["p99_complete_ms"].get<double>()));
}

TEST(LoadReport, CostsComeFromPeersMeasuredAtBothEnds) {
  const auto cpu = [](double seconds) { return PeerUsage{{"process_cpu_seconds_total", seconds}}; };
  Report report = searches_taking(1, 100);
  record_usage({{"a", cpu(5)}, {"b", cpu(1)}, {"died", cpu(1)}, {"restarted", cpu(9)}},
               {{"a", cpu(8)}, {"b", cpu(2)}, {"died", {}}, {"restarted", cpu(1)}, {"joined", cpu(1)}}, report);
  const json peers = summarize(report)["peers"];
  EXPECT_EQ(peers["unmeasured"], 3);
  EXPECT_EQ(peers["cost_per"]["search"]["cpu_ms"], 40);
  EXPECT_EQ(peers["busiest_over_mean"]["cpu"], 1.5);
}

TEST(Ledger, PromisesBindOnlySearchesThatOverlapNoWrite) {
  using State = Ledger::State;
  const app::SteadyClock::time_point start;
  Ledger::Image image;
  image.end_write(WriteOutcome::acknowledged, State::published, start + 2s);
  EXPECT_FALSE(image.stayed(State::published, start + 1s));
  EXPECT_TRUE(image.stayed(State::published, start + 3s));
  image.begin_write();
  EXPECT_FALSE(image.stayed(State::published, start + 3s));
  image.end_write(WriteOutcome::busy, State::removed, start + 4s);
  EXPECT_FALSE(image.stayed(State::published, start + 5s) || image.stayed(State::removed, start + 5s));
  EXPECT_TRUE(image.writable());
  image.end_write(WriteOutcome::unanswered, State::removed, start + 6s);
  EXPECT_FALSE(image.writable());
}

TEST(SearchAnswer, EveryRuleCanBeBroken) {
  const std::vector<vision::Descriptor> query(3);
  const json listings = json::parse(R"([{"name": "a"}])");
  const json own{
      {"id", search::ImageId::of(query).text()}, {"score", 1}, {"match", "identical"}, {"listings", listings}};
  const json other{{"id", std::string(32, 'a')}, {"score", 0.5}, {"match", "copy"}, {"listings", listings}};
  const json good{{"results", {own, other}},
                  {"partial", true},
                  {"coverage", 0.75},
                  {"unverified", 0},
                  {"words", {{"total", 9}, {"answered", 3}, {"pruned", 5}, {"failed", 1}}}};
  ASSERT_TRUE(std::holds_alternative<SearchAnswer>(read_search_answer(good.dump(), query, 2)));
  EXPECT_TRUE(std::holds_alternative<BrokenRule>(read_search_answer(good.dump(), query, 1)));
  EXPECT_TRUE(std::holds_alternative<BrokenRule>(read_search_answer("{", query, 2)));

  const std::vector<std::pair<std::string, json>> faults{
      {"/partial", false},           {"/coverage", 1},
      {"/words/total", 8},           {"/results/1/score", 1},
      {"/results/1/score", -0.1},    {"/results/0/id", std::string(32, 'b')},
      {"/results/1/id", own["id"]},  {"/results/1/id", "x"},
      {"/results/1/match", "maybe"}, {"/results/1/listings", json::array()}};
  for (const auto& [pointer, value] : faults) {
    json bad = good;
    bad[json::json_pointer(pointer)] = value;
    EXPECT_TRUE(std::holds_alternative<BrokenRule>(read_search_answer(bad.dump(), query, 2))) << pointer;
  }
}

}  // namespace
}  // namespace mosaic::tools::load
