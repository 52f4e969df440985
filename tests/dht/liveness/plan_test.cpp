// When a member plans an epoch and what it plans, with a row for each rule.
#include "dht/placement/plan.h"

#include <gtest/gtest.h>

#include "dht/common_wire.h"
#include "tests/dht/liveness/seven.h"

namespace mosaic::dht::testing {
namespace {

struct Row {
  std::string_view rule;
  char self = 'A';
  // They have been so for `out_for`.
  std::string_view suspended{};
  uint32_t suspensions = 1;
  Duration out_for = 1min;
  // For how long the suspended ones have passed their trials.
  std::optional<Duration> on_time = std::nullopt;
  std::string_view slow{};
  std::string_view silent{};
  Duration silent_for{};
  // They still hear the silent ones.
  std::string_view heard_by{};
  std::string_view restarted{};
  Duration doubt{};
  bool has_mass_outage = false;
  bool all_are_late = false;
  std::string_view candidates = "HIJ";
  std::string_view were_slow{};
  // These are in a second region of three.
  std::string_view elsewhere{};
  std::string_view part_time{};

  bool is_due = true;
  // The serving holders, the filling ones, the suspended members and all the voters. Empty if no plan is made.
  std::string_view next{};
};

const std::vector<Row> kRows = {
    {.rule = "nothing is done for a sound range", .is_due = false},
    {.rule = "a slow holder is suspended", .slow = "D", .next = "ABC//D/ABCDEFG"},
    {.rule = "by whoever has found it so", .self = 'B', .slow = "A", .next = "BCD//A/ABCDEFG"},
    {.rule = "a second suspension keeps three copies",
     .suspended = "D",
     .slow = "C",
     .candidates = "E",
     .next = "AB/E/CD/ABCDEFG"},
    {.rule = "or is not made", .suspended = "D", .slow = "C", .candidates = ""},
    {.rule = "the last holder in another region stays", .slow = "D", .candidates = "", .elsewhere = "DEF"},
    {.rule = "a third holder comes from there, even if it was slow",
     .suspended = "D",
     .silent = "CD",
     .silent_for = 3s,
     .candidates = "EF",
     .were_slow = "F",
     .elsewhere = "CDF",
     .next = "AB/F/CD/ABCDEFG"},

    {.rule = "silence for less than a lease is nothing", .silent = "D", .silent_for = 2900ms, .is_due = false},
    {.rule = "a silent holder is suspended", .silent = "D", .silent_for = 3s, .next = "ABC//D/ABCDEFG"},
    {.rule = "the holders take turns at that",
     .self = 'B',
     .silent = "D",
     .silent_for = 3s,
     .is_due = false,
     .next = "ABC//D/ABCDEFG"},
    {.rule = "only if a majority misses it", .silent = "D", .silent_for = 3s, .heard_by = "BCE"},
    {.rule = "and the doubt is over", .silent = "D", .silent_for = 6s, .doubt = 4s, .is_due = false},
    {.rule = "it keeps its place for 15 s", .suspended = "D", .silent = "D", .silent_for = 14s, .is_due = false},
    {.rule = "and is replaced within 25", .suspended = "D", .silent = "D", .silent_for = 25s, .next = "ABC/H//ABCEFGH"},
    {.rule = "so is a witness", .silent = "G", .silent_for = 25s, .next = "ABCD///ABCDEFH"},
    {.rule = "by the first holder alone", .self = 'B', .silent = "G", .silent_for = 25s, .is_due = false},
    {.rule = "two silent voters lose their votes after 5 s",
     .suspended = "D",
     .silent = "DG",
     .silent_for = 6s,
     .next = "ABC//D/ABCEFHI"},
    {.rule = "as long as five remain", .silent = "EFG", .silent_for = 6s, .candidates = "", .next = "ABCD///ABCDE"},
    {.rule = "a mass outage moves votes as usual",
     .suspended = "D",
     .silent = "D",
     .silent_for = 25s,
     .has_mass_outage = true,
     .next = "ABC//D/ABCEFGH"},
    {.rule = "also those of two",
     .suspended = "D",
     .silent = "DG",
     .silent_for = 6s,
     .has_mass_outage = true,
     .next = "ABC//D/ABCEFHI"},
    {.rule = "but puts off the copying",
     .suspended = "D",
     .silent = "D",
     .silent_for = 44s,
     .has_mass_outage = true,
     .next = "ABC//D/ABCEFGH"},
    {.rule = "as an overload does",
     .suspended = "D",
     .silent = "D",
     .silent_for = 44s,
     .all_are_late = true,
     .next = "ABC//D/ABCEFGH"},
    {.rule = "for up to 75 s",
     .suspended = "D",
     .silent = "D",
     .silent_for = 75s,
     .has_mass_outage = true,
     .next = "ABC/H//ABCEFGH"},
    {.rule = "a part-time witness makes way for one that stays up", .part_time = "G", .next = "ABCD///ABCDEFH"},
    {.rule = "the small side of a partition does not try", .silent = "CDEF", .silent_for = 10s, .is_due = false},

    {.rule = "a holder returns after 3 s on time", .suspended = "D", .on_time = 3s, .next = "ABC/D//ABCDEFG"},
    {.rule = "and not before 2", .suspended = "D", .on_time = 1900ms, .is_due = false},
    {.rule = "or 8 after a relapse", .suspended = "D", .suspensions = 2, .on_time = 7s, .is_due = false},
    {.rule = "or 32 after another", .suspended = "D", .suspensions = 3, .on_time = 31s, .is_due = false},
    {.rule = "a restart needs no trial", .suspended = "D", .restarted = "D", .is_due = false, .next = "ABC/D//ABCDEFG"},
    {.rule = "a restarted holder fills again", .restarted = "B", .is_due = false, .next = "ACD/B//ABCDEFG"},
    {.rule = "one that is not wanted back stays as a witness", .suspended = "G", .next = "ABCD///ABCDEFG"},
    {.rule = "one that never keeps up is replaced",
     .suspended = "D",
     .out_for = 125s,
     .on_time = 0s,
     .candidates = "E",
     .next = "ABC/E/D/ABCDEFG"},
};

bool has(std::string_view names, const Member& member) {
  return names.find(name_of(member.peer)) != std::string_view::npos;
}

Config config_of(const Row& row) {
  Config config = range_of_seven();
  for (const char name : row.suspended) {
    config.members[place_of(name)] = {.peer = peer_named(name), .suspended = true, .suspensions = row.suspensions};
  }
  for (const char name : row.elsewhere) {
    config.members[place_of(name)].peer.region = 1;
  }
  for (const char name : row.part_time) {
    config.members[place_of(name)].peer.is_part_time = true;
  }
  config.record_holders();
  return config;
}

RangeVerdict verdict_of(const Config& config, const Row& row) {
  RangeVerdict verdict{.doubt = row.doubt, .all_are_late = row.all_are_late, .holders_unheard = 0s};
  for (const Member& member : config.members) {
    const Duration silence = has(row.silent, member) ? row.silent_for : 0s;
    verdict.members.push_back({.is_slow = has(row.slow, member),
                               .unheard = silence,
                               .unanswered = silence,
                               .unreached = silence,
                               .on_time = row.on_time});
  }
  return verdict;
}

Survey survey_of(const Config& config, const Row& row) {
  Survey survey;
  for (const Member& member : config.members) {
    wire::SurveyReply reply;
    PeerInfo run = member.peer;
    run.incarnation = has(row.restarted, member) ? Incarnation{100 + static_cast<uint64_t>(run.id)} : run.incarnation;
    *reply.mutable_peer() = to_wire(run);
    for (const char name : row.silent_for >= kLease && !has(row.heard_by, member) ? row.silent : "") {
      reply.add_unheard(static_cast<uint64_t>(peer_named(name).incarnation));
    }
    survey.replies.push_back(has(row.silent, member) ? std::nullopt : std::optional(reply));
  }
  return survey;
}

std::string text_of(const Config& config) {
  const auto names = [&](auto is_named) {
    std::string found;
    for (const Member& member : config.members) {
      found.append(std::invoke(is_named, member) ? 1 : 0, name_of(member.peer));
    }
    std::ranges::sort(found);
    return found;
  };
  return names([](const Member& member) { return member.role == Role::serving; }) + "/" +
         names([](const Member& member) { return member.role == Role::filling; }) + "/" + names(&Member::suspended) +
         "/" + names(&Member::votes);
}

std::string plan_for(const Situation& situation, const Row& row) {
  const Survey survey = survey_of(situation.config(), row);
  if (!survey.is_quorum(situation.config())) {
    return "";
  }
  Plan plan(situation, survey, {});
  std::vector<Candidate> candidates;
  for (const char name : plan.need() != Plan::Need::nothing ? row.candidates : "") {
    Candidate& candidate = candidates.emplace_back(peer_named(name));
    candidate.slow = has(row.were_slow, {candidate.peer});
    candidate.peer.region = has(row.elsewhere, {candidate.peer}) ? 1 : 0;
  }
  const std::optional<Config> next = plan.finish(situation, candidates, false);
  return next && !plan.is_premature() ? text_of(*next) : "";
}

TEST(Plan, FollowsEachRule) {
  for (const Row& row : kRows) {
    SCOPED_TRACE(row.rule);
    const Replica replica(config_of(row), peer_named(row.self).incarnation, kNow - row.out_for, std::nullopt);
    const Situation situation{.replica = replica,
                              .verdict = verdict_of(replica.config(), row),
                              .now = kNow,
                              .network = {100, row.elsewhere.empty() ? 1 : kRegionsToSpareOne},
                              .has_mass_outage = row.has_mass_outage};
    EXPECT_EQ(situation.due({}) <= kNow, row.is_due);
    EXPECT_EQ(plan_for(situation, row), row.next);
  }
}

// The run of A that the history lists once the last two holders have been readmitted.
Incarnation listed_after_restart(uint64_t copy_left_by) {
  const Row row{.self = 'E', .suspended = "CD", .silent = "CD", .restarted = "AB"};
  const Replica replica(config_of(row), peer_named(row.self).incarnation, kNow, std::nullopt);
  const Situation situation{replica, verdict_of(replica.config(), row), kNow, {}};
  Survey survey = survey_of(replica.config(), row);
  survey.replies.front()->set_copy_left_by(copy_left_by);
  return Plan(situation, survey, {}).finish(situation, {}, false)->history.front().front().incarnation;
}

TEST(Plan, ListsANewRunOnlyIfTheListedOneLeftItTheCopy) {
  EXPECT_EQ(listed_after_restart(1), Incarnation{101});
  EXPECT_EQ(listed_after_restart(77), Incarnation::unknown);
  EXPECT_EQ(listed_after_restart(0), Incarnation::unknown);
}

}  // namespace
}  // namespace mosaic::dht::testing
