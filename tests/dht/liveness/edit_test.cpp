// What each edit makes of a range, with a row for each rule.
#include "dht/consensus/edit.h"

#include <gtest/gtest.h>

#include "tests/dht/liveness/seven.h"

namespace mosaic::dht::testing {
namespace {

struct Row {
  std::string_view rule;
  // Each is a sign and a member: - suspends it, + takes it back, and ! promotes it.
  std::string_view edits;
  std::string_view machines = "1234567";
  std::string_view stand_ins = "EFG";
  std::string_view order{};
  // In order: the serving holders, the filling ones and the suspended members. Empty if the last edit does not apply.
  std::string_view next{};
};

const std::vector<Row> kRows = {
    {.rule = "a late holder is suspended", .edits = "-A", .next = "BCD//A"},
    {.rule = "a witness is not", .edits = "-E"},
    {.rule = "the quickest witness stands in for a second", .edits = "-A-C", .stand_ins = "BAGE", .next = "BD/G/CA"},
    {.rule = "without one it stays", .edits = "-A-C", .stand_ins = "B"},
    {.rule = "a third is left to a plan", .edits = "-A-B-C"},
    {.rule = "a late stand-in is only replaced", .edits = "-A-B-E", .next = "CD/F/BA"},
    {.rule = "a stand-in keeps two machines", .edits = "-D", .machines = "1112113", .next = "ABC/G/D"},
    {.rule = "or the last holder elsewhere stays", .edits = "-D", .machines = "1112111"},
    {.rule = "a returner fills first", .edits = "-A+A", .next = "BCD/A/"},
    {.rule = "only a suspended member returns", .edits = "-A+E"},
    {.rule = "only a filler is promoted", .edits = "-A!A"},
    {.rule = "and no stand-in", .edits = "-A-B!E"},
    {.rule = "it comes last", .edits = "-A+A!A", .next = "BCDA//"},
    {.rule = "or where routes have it", .edits = "-A+A!A", .order = "ABCD", .next = "ABCD//"},
    {.rule = "the stand-in goes once three serve", .edits = "-A-B+A+B!B", .next = "CDB/A/"},
    {.rule = "but not as the last elsewhere", .edits = "-D-A+A!A", .machines = "1112113", .next = "BCA/G/D"},
};

std::optional<Config> after(const Row& row) {
  std::optional<Config> config = range_of_seven(row.machines);
  for (size_t at = 0; at < row.edits.size(); at += 2) {
    wire::Edit edit;
    edit.set_kind(static_cast<wire::Edit::Kind>(std::string_view(" -+!").find(row.edits[at])));
    edit.set_holder(static_cast<uint64_t>(peer_named(row.edits[at + 1]).incarnation));
    for (const char name : row.stand_ins) {
      edit.add_stand_ins(static_cast<uint64_t>(peer_named(name).incarnation));
    }
    for (const char name : edit.kind() == wire::Edit::PROMOTE ? row.order : "") {
      edit.add_order(static_cast<uint64_t>(peer_named(name).id));
    }
    config = edited(config.value(), edit);
  }
  return config;
}

std::string text_of(const Config& config) {
  std::string text = names_of(config.peers(Role::serving)) + "/" + names_of(config.peers(Role::filling)) + "/";
  for (const Member& member : config.members) {
    text.append(member.suspended ? 1 : 0, name_of(member.peer));
  }
  return text;
}

TEST(Edit, FollowsEachRule) {
  for (const Row& row : kRows) {
    const std::optional<Config> next = after(row);
    EXPECT_EQ(next ? text_of(*next) : "", row.next) << row.rule;
    EXPECT_TRUE(!next || next->voter_count() == kVoters) << row.rule;
  }
}

TEST(Edit, ListsAStandInsDiskUntilThreeServeAgain) {
  const auto is_listed_after = [](std::string_view edits) { return after({.edits = edits})->lists(peer_named('E')); };
  EXPECT_TRUE(is_listed_after("-A-B"));
  EXPECT_TRUE(is_listed_after("-A-B+A"));
  EXPECT_FALSE(is_listed_after("-A-B+A!A"));
}

}  // namespace
}  // namespace mosaic::dht::testing
