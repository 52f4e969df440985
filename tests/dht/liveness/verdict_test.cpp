// What the first holder A makes of its range, with a row for each rule.
#include "dht/liveness/verdict.h"

#include <gtest/gtest.h>

#include "tests/dht/liveness/seven.h"

namespace mosaic::dht::testing {
namespace {

struct Row {
  std::string_view rule;
  // An inquest has found them late so long ago.
  std::string_view found_late{};
  Duration found_ago{};
  // Their replies have lately taken that long.
  std::string_view stalled{};
  Duration stall = 1s;
  bool is_congested = false;
  // They last spoke ten seconds ago.
  std::string_view silent{};
  bool has_vote = true;
  bool is_idle = false;
  Duration running_for = 1h;

  std::string_view slow{};
  Duration doubt{};
};

const std::vector<Row> kRows = {
    {.rule = "all are on time"},
    {.rule = "a holder that was found late is slow", .found_late = "D", .slow = "D"},
    {.rule = "though the judge has no vote", .found_late = "D", .has_vote = false, .slow = "D"},
    {.rule = "for a few seconds", .found_late = "D", .found_ago = 5s},
    {.rule = "a witness holds up nothing", .found_late = "E"},
    {.rule = "without writes nobody is slow", .found_late = "D", .is_idle = true},

    {.rule = "a stall of all the others raises doubt", .stalled = "BCD", .doubt = 4s},
    {.rule = "doubt has a limit", .stalled = "BCD", .stall = 7s, .doubt = 12s},
    {.rule = "one holder's stall raises none", .stalled = "D"},
    {.rule = "unless no write waits", .stalled = "D", .is_idle = true, .doubt = 4s},
    {.rule = "congestion raises doubt", .is_congested = true, .doubt = 800ms},
    {.rule = "so does a founding", .is_idle = true, .running_for = 30s, .doubt = 4s},
};

Incarnation run_of(char name) { return peer_named(name).incarnation; }

Neighbours live_through(const Row& row) {
  Neighbours own(kNow - 10s);
  for (Time now = kNow - 10s; now <= kNow; now += 1s) {
    own.tick(now, row.is_congested);
  }
  for (const char name : std::string_view("BCD")) {
    own.edit(run_of(name), kNow).heard = row.silent.find(name) != std::string_view::npos ? kNow - 10s : kNow;
  }
  for (const char name : row.found_late) {
    own.edit(run_of(name), kNow).found_late_at = kNow - row.found_ago;
  }
  for (const char name : row.stalled) {
    own.edit(run_of(name), kNow).stall = row.stall;
  }
  own.note_demand(row.is_idle ? kNow - kDemandLasts : kNow);
  return own;
}

RangeVerdict verdict_of(const Neighbours& own, const Row& row, Time now = kNow) {
  Config config = range_of_seven();
  config.members.front().votes = row.has_vote;
  const Evidence evidence{.neighbours = own,
                          .self = config.members.front().peer,
                          .now = now,
                          .running_for = row.running_for,
                          .congestion = 100ms};
  return judge(config, std::vector(kVoters, Time()), evidence);
}

TEST(Verdict, FollowsEachRule) {
  for (const Row& row : kRows) {
    SCOPED_TRACE(row.rule);
    const RangeVerdict verdict = verdict_of(live_through(row), row);
    std::string slow;
    for (const size_t place : verdict.slow_holders()) {
      slow += static_cast<char>('A' + place);
    }
    EXPECT_EQ(slow, row.slow);
    EXPECT_EQ(verdict.doubt / 1ms, row.doubt / 1ms);
  }
}

TEST(Verdict, TimeThatTheJudgeSpentStalledIsNoSilence) {
  const Row row{.silent = "D"};
  Neighbours own = live_through(row);
  EXPECT_EQ(verdict_of(own, row).members[place_of('D')].unheard, 10s);
  EXPECT_EQ(verdict_of(own, row, kNow + 20s).members[place_of('D')].unheard, 0s);
  own.tick(kNow + 20s, false);
  EXPECT_EQ(verdict_of(own, row, kNow + 21s).members[place_of('D')].unheard, 1s);
}

TEST(Verdict, AWitnessIsReachedIfItAnswersATrialOrAnotherHolder) {
  Neighbours own = live_through({});
  for (const char name : std::string_view("EFG")) {
    own.edit(run_of(name), kNow).unanswered_since = kNow - 9s;
  }
  own.edit(run_of('E'), kNow).trial_answered_at = kNow - 1s;
  own.edit(run_of('F'), kNow).reached_by_others_at = kNow - 2s;
  const RangeVerdict verdict = verdict_of(own, {});
  EXPECT_EQ(verdict.members[place_of('E')].unreached, 1s);
  EXPECT_EQ(verdict.members[place_of('F')].unreached, 2s);
  EXPECT_EQ(verdict.members[place_of('G')].unreached, 9s);
}

}  // namespace
}  // namespace mosaic::dht::testing
