// What the first holder A makes of its range, with a row for each rule.
#include "dht/liveness/verdict.h"

#include <gtest/gtest.h>

#include "tests/dht/liveness/seven.h"
#include "tests/open_bug.h"

namespace mosaic::dht::testing {
namespace {

// Each of `by` has counted this against each of `against`.
struct Strikes {
  std::string_view by;
  std::string_view against;
  uint32_t line = 0;
  uint32_t batches = 0;
  Duration stall{};
};

struct Row {
  std::string_view rule;
  std::string_view machines = "1234567";
  // They were counted one a second, up to now.
  std::vector<Strikes> strikes{};
  std::string_view congested{};
  std::string_view passed_probes{};
  // They last spoke ten seconds ago.
  std::string_view silent{};
  std::string_view without_vote{};
  // By an upload limit of 1,000.
  std::string_view held_back{};
  uint64_t own_upload_limit = 0;
  bool is_idle = false;
  Duration running_for = 1h;

  std::string_view slow{};
  Duration doubt{};
};

const std::vector<Row> kRows = {
    {.rule = "all are on time"},
    {.rule = "one lost heartbeat is nothing", .strikes = {{"ABC", "D", 1}}},
    {.rule = "all the others have two strikes", .strikes = {{"ABC", "D", 2}}, .slow = "D"},
    {.rule = "a holder may find itself slow", .strikes = {{"BCD", "A", 2}}, .slow = "A"},
    {.rule = "the kindest opinion counts", .strikes = {{"AB", "D", 3}}},
    {.rule = "its own strikes count against it", .strikes = {{"ABC", "D", 1}, {"D", "ABC", 2}}, .slow = "D"},
    {.rule = "a silent holder is no judge", .strikes = {{"AB", "D", 2}}, .silent = "C", .slow = "D"},
    {.rule = "one judge is too few", .strikes = {{"A", "D", 3}}, .silent = "BC"},
    {.rule = "general trouble raises the bar", .strikes = {{"ABC", "D", 3}, {"A", "BC", 1}, {"B", "C", 1}}},
    {.rule = "a holder can still clear that", .strikes = {{"ABC", "D", 5}, {"A", "BC", 1}, {"B", "C", 1}}, .slow = "D"},
    {.rule = "nobody is slow if all are late", .strikes = {{"ABCD", "ABCD", 6}}},
    {.rule = "congestion raises the bar too", .strikes = {{"ABC", "D", 4}}, .congested = "BC"},
    {.rule = "but silences nobody", .strikes = {{"ABC", "D", 5}}, .congested = "BC", .slow = "D"},
    {.rule = "it triples that for batches", .strikes = {{"A", "D", 0, 8}}, .congested = "BC"},
    {.rule = "two judges without it are enough", .strikes = {{"ABC", "D", 3}}, .congested = "CD", .slow = "D"},
    {.rule = "without writes nobody is slow", .strikes = {{"ABC", "D", 3}}, .is_idle = true},

    {.rule = "two late batches are nothing", .strikes = {{"A", "D", 0, 2}}},
    {.rule = "the first holder alone judges batches", .strikes = {{"A", "D", 0, 3}}, .slow = "D"},
    {.rule = "unless all its batches are late", .strikes = {{"A", "BCD", 0, 3}}},
    {.rule = "or its own line is in doubt", .strikes = {{"A", "D", 0, 3}, {"B", "A", 1}}},
    {.rule = "or its upload limit held them back", .strikes = {{"A", "D", 0, 3}}, .held_back = "A"},

    {.rule = "a judge with a like upload limit would do no better",
     .strikes = {{"ABC", "D", 3}},
     .held_back = "D",
     .own_upload_limit = 1999},
    {.rule = "one with twice the limit would",
     .strikes = {{"ABC", "D", 3}},
     .held_back = "D",
     .own_upload_limit = 2000,
     .slow = "D"},

    {.rule = "judges on one machine may have the bad line", .machines = "1112345", .strikes = {{"ABC", "D", 3}}},
    {.rule = "until a probe to a third machine passes",
     .machines = "1112345",
     .strikes = {{"ABC", "D", 3}},
     .passed_probes = "E",
     .slow = "D"},
    {.rule = "or if there is none", .machines = "1112122", .strikes = {{"ABC", "D", 3}}, .slow = "D"},
    {.rule = "but then they need most votes", .machines = "1112222", .strikes = {{"ABC", "D", 3}}},
    {.rule = "or a probe that crosses the same path",
     .machines = "1112222",
     .strikes = {{"ABC", "D", 3}},
     .passed_probes = "E",
     .slow = "D"},
    {.rule = "two behind one line cannot vouch for each other",
     .machines = "1122112",
     .strikes = {{"AB", "CD", 3}, {"CD", "AB", 3}},
     .slow = "CD"},
    {.rule = "and they agree", .machines = "2211112", .strikes = {{"AB", "CD", 3}, {"CD", "AB", 3}}, .slow = "AB"},

    {.rule = "two sound witnesses show up three bad lines",
     .strikes = {{"ABCD", "BCD", 5}, {"BCD", "AEF", 5}},
     .passed_probes = "EF",
     .slow = "BCD"},
    {.rule = "one does not", .strikes = {{"ABCD", "BCD", 5}, {"BCD", "AEF", 5}}, .passed_probes = "E"},
    {.rule = "nor do those on the judge's machine",
     .machines = "1234117",
     .strikes = {{"ABCD", "BCD", 5}, {"BCD", "AEF", 5}},
     .passed_probes = "EF"},
    {.rule = "nor those that the accused find on time", .strikes = {{"ABCD", "ABCD", 5}}, .passed_probes = "EF"},

    {.rule = "a stall that every pair has seen is excused",
     .strikes = {{"ABCD", "ABCD", 0, 0, 1s}, {"ABC", "D", 3}},
     .doubt = 4s},
    {.rule = "until one holder alone goes on being late",
     .strikes = {{"ABCD", "ABCD", 0, 0, 1s}, {"ABC", "D", 6}},
     .slow = "D",
     .doubt = 4s},
    {.rule = "doubt has a limit", .strikes = {{"ABCD", "ABCD", 0, 0, 7s}}, .doubt = 12s},
    {.rule = "one holder's stall raises none", .strikes = {{"ABC", "D", 0, 0, 1s}}},
    {.rule = "unless no write waits", .strikes = {{"ABC", "D", 0, 0, 1s}}, .is_idle = true, .doubt = 4s},
    {.rule = "congestion raises doubt", .congested = "A", .doubt = 800ms},
    {.rule = "so does a founding", .is_idle = true, .running_for = 30s, .doubt = 4s},
};

bool has(std::string_view names, char name) { return names.find(name) != std::string_view::npos; }

Incarnation run_of(char name) { return peer_named(name).incarnation; }

// Each holder's record, of which A has heard the others' every second.
std::vector<Neighbours> live_through(const Row& row) {
  constexpr uint32_t kSeconds = 10;
  std::vector<Neighbours> holders(kHolders, Neighbours(kNow - (kSeconds * 1s)));
  for (uint32_t ago = kSeconds + 1; ago-- > 0;) {
    const Time now = kNow - (ago * 1s);
    for (const char name : std::string_view("ABCD")) {
      Neighbours& holder = holders[place_of(name)];
      holder.tick(now, has(row.congested, name));
      for (const Strikes& strikes : row.strikes) {
        for (const char late : has(strikes.by, name) ? strikes.against : "") {
          if (late != name && ago < strikes.line) {
            holder.strike(run_of(late), &Neighbour::line, now);
          }
          if (late != name && ago < strikes.batches) {
            holder.strike(run_of(late), &Neighbour::batches, now);
          }
          if (late != name && strikes.stall > 0s) {
            holder.edit(run_of(late), now).stall = strikes.stall;
          }
        }
      }
      if (ago == kSeconds || !has(row.silent, name)) {
        holders.front().edit(run_of(name), now).heard = now;
        holders.front().hear(run_of(name), holder.own_strikes(now, has(row.held_back, name) ? 1000 : 0), now);
      }
    }
  }
  return holders;
}

RangeVerdict verdict_of(const Neighbours& own, const Row& row, Time now = kNow) {
  Config config = range_of_seven(row.machines);
  for (const char name : row.without_vote) {
    config.members[place_of(name)].votes = false;
  }
  const Evidence evidence{.neighbours = own,
                          .self = config.members.front().peer,
                          .now = now,
                          .own_strikes = own[run_of('A')].said,
                          .running_for = row.running_for,
                          .congestion = 100ms,
                          .upload_limit = row.own_upload_limit};
  return judge(config, std::vector(kVoters, Time()), evidence);
}

TEST(Verdict, FollowsEachRule) {
  for (const Row& row : kRows) {
    SCOPED_TRACE(row.rule);
    Neighbours own = live_through(row).front();
    for (const char name : row.passed_probes) {
      own.edit(run_of(name), kNow).probe_passed_at = kNow;
    }
    own.note_demand(row.is_idle ? kNow - kDemandLasts : kNow);
    const RangeVerdict verdict = verdict_of(own, row);
    std::string slow;
    for (const size_t place : verdict.slow_holders()) {
      slow += static_cast<char>('A' + place);
    }
    EXPECT_EQ(slow, row.slow);
    EXPECT_EQ(verdict.doubt / 1ms, row.doubt / 1ms);
  }
}

bool finds_slow(char name, const Row& row) {
  Neighbours own = live_through(row).front();
  own.note_demand(kNow);
  return verdict_of(own, row).members[place_of(name)].is_slow;
}

TEST(Verdict, AFirstHolderWithoutAVoteFindsASlowDisk) {
  Row row{.strikes = {{"A", "D", 0, 8}}};
  ASSERT_TRUE(finds_slow('D', row));
  row.without_vote = "A";
  expect_open_bug("first-holder-without-a-vote-is-no-judge", finds_slow('D', row));
}

TEST(Verdict, TimeThatTheJudgeSpentStalledIsNoSilence) {
  const Row row{.silent = "D"};
  Neighbours own = live_through(row).front();
  EXPECT_EQ(verdict_of(own, row).members[place_of('D')].unheard, 10s);
  EXPECT_EQ(verdict_of(own, row, kNow + 20s).members[place_of('D')].unheard, 0s);
  own.tick(kNow + 20s, false);
  EXPECT_EQ(verdict_of(own, row, kNow + 21s).members[place_of('D')].unheard, 1s);
}

TEST(Verdict, AWitnessIsReachedIfItAnswersATrialOrAnotherHolder) {
  Neighbours own = live_through({}).front();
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
