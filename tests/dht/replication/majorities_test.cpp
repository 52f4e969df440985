// Where three machines have enough peers, none has the majority of a range's votes.
#include "dht/placement/config_draft.h"
#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {
namespace {

// A peer on the machine of each letter.
std::vector<Candidate> candidates_on(std::string_view letters) {
  std::vector<Candidate> candidates;
  for (const char letter : letters) {
    const auto number = static_cast<uint32_t>(candidates.size() + 1);
    candidates.push_back({{PeerId{number}, Incarnation{number}, {number, 1}, static_cast<uint32_t>(letter)}});
  }
  return candidates;
}

// The first four hold, and the first seven vote.
Config range_of(const std::vector<Candidate>& candidates) {
  Config config;
  for (size_t place = 0; place < kVoters; ++place) {
    Member& member = config.members.emplace_back(Member{candidates[place].peer});
    member.role = place < kHolders ? Role::serving : Role::witness;
    member.votes = true;
  }
  return config;
}

std::optional<Config> finished(ConfigDraft draft, const std::vector<Candidate>& candidates) {
  if (draft.lacks_members()) {
    draft.recruit(candidates);
  }
  return draft.finish();
}

bool outlasts_machine(char machine, const Config& config) {
  const auto votes_elsewhere = [&](const Member& member) {
    return member.votes && member.peer.machine != static_cast<uint32_t>(machine);
  };
  return std::cmp_greater_equal(std::ranges::count_if(config.members, votes_elsewhere), config.majority());
}

TEST(Majorities, AMoveGivesNoMachineAFourthVote) {
  const std::vector<Candidate> all = candidates_on("ABCBAACA");
  ASSERT_TRUE(outlasts_machine('A', range_of(all)));
  ConfigDraft draft(range_of(all), {3, 1});
  draft.hand_over({all[0].peer, all[1].peer, all[2].peer, all[7].peer});
  EXPECT_TRUE(outlasts_machine('A', finished(draft, all).value()));
}

TEST(Majorities, AFurtherHolderVotesBeforeAMachinesFourthPeer) {
  const std::vector<Candidate> all = candidates_on("ABCAAABC");
  Config hot = range_of(all);
  hot.extra_holders = 1;
  Member further{all.back().peer};
  further.role = Role::serving;
  further.votes = false;
  hot.members.insert(hot.members.begin() + kHolders, further);
  const Config next = finished(ConfigDraft(hot, {3, 1}), all).value_or(hot);
  EXPECT_TRUE(outlasts_machine('A', next));
}

}  // namespace
}  // namespace mosaic::dht::testing
