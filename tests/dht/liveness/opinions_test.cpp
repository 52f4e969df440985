// Whom an inquest asks and what it finds, with a row for each rule.
#include "dht/liveness/opinions.h"

#include <gtest/gtest.h>

#include "tests/dht/liveness/seven.h"

namespace mosaic::dht::testing {
namespace {

using enum Opinions::Finding;

constexpr Duration kPatience = 300ms;

struct Row {
  std::string_view rule;
  // For each referee: y if it reaches the suspect, n if it fails to, and - if it stays silent.
  std::string_view referees;
  // Of each one's answer, beyond its patience.
  Duration delay = 1ms;
  Duration path_of_last = 1ms;
  std::optional<Duration> echo = std::nullopt;
  double scale = 1;
  bool overlooks_one_queue = false;

  Opinions::Finding finding = nothing;
  std::optional<Duration> decided_at = std::nullopt;
};

const std::vector<Row> kRows = {
    {.rule = "nobody gets an echo", .referees = "nnnnn", .finding = late, .decided_at = 303ms},
    {.rule = "the judge does", .referees = "nnnnn", .echo = 250ms},
    {.rule = "all the referees do", .referees = "yyyyy", .finding = broken_path},
    {.rule = "one failure may be the referee's own", .referees = "nyyyy"},
    {.rule = "two show a lossy line", .referees = "yyynn", .finding = late},
    {.rule = "unless others are lost too", .referees = "ynn--"},
    {.rule = "half are enough in any case", .referees = "n-", .scale = 0, .finding = late, .decided_at = 303ms},
    {.rule = "most are silent", .referees = "nn---", .finding = all_are_late},
    {.rule = "slow referees allow more time", .referees = "nnnnn", .delay = 150ms, .echo = 850ms},
    {.rule = "but not for ever", .referees = "nnnnn", .delay = 150ms, .finding = late, .decided_at = 900ms},
    {.rule = "a silent one is waited for", .referees = "nnnn-", .finding = late, .decided_at = 800ms},
    {.rule = "which gives the suspect no more", .referees = "nnnn-", .echo = 600ms, .finding = late},
    {.rule = "a queue at another member may be an overload", .referees = "nnnnn", .path_of_last = 500ms},
    {.rule = "unless the suspect has none",
     .referees = "nnnnn",
     .path_of_last = 500ms,
     .overlooks_one_queue = true,
     .finding = late},
    {.rule = "though not among few", .referees = "nnnnn", .path_of_last = 500ms, .scale = 0, .finding = late},
};

TEST(Opinions, FollowEachRule) {
  for (const Row& row : kRows) {
    std::map<Incarnation, Duration> paths;
    for (size_t number = 1; number <= row.referees.size(); ++number) {
      paths[Incarnation{number}] = number == row.referees.size() ? row.path_of_last : 1ms;
    }
    Opinions opinions(kPatience, paths, row.scale);
    if (row.overlooks_one_queue) {
      opinions.overlook_one_queue();
    }
    for (const auto& [referee, path] : paths) {
      if (const char says = row.referees[static_cast<size_t>(referee) - 1]; says != '-') {
        opinions.hear_referee(referee, says == 'y', path, kPatience + row.delay);
      }
    }
    if (row.echo) {
      opinions.hear_suspect(*row.echo);
    }
    EXPECT_EQ(opinions.finding(), row.finding) << row.rule;
    EXPECT_EQ(opinions.decided_at(), row.decided_at.value_or(opinions.decided_at())) << row.rule;
  }
}

TEST(Referees, AreOnAThirdMachineOrElseOnTheOneWithMostVotes) {
  const auto of_a_about_d = [](std::string_view machines) {
    const Config config = range_of_seven(machines);
    return names_of(referees_for(config, config.members[0].peer, config.members[3].peer));
  };
  EXPECT_EQ(of_a_about_d("1234567"), "BCEFG");
  EXPECT_EQ(of_a_about_d("1112213"), "G");
  EXPECT_EQ(of_a_about_d("1112122"), "BCE");
  EXPECT_EQ(of_a_about_d("1112222"), "EFG");
  EXPECT_EQ(of_a_about_d("1111111"), "BCEFG");
}

}  // namespace
}  // namespace mosaic::dht::testing
