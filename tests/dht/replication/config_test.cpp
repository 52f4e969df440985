#include "dht/config.h"

#include <gtest/gtest.h>

#include "dht/placement/config_draft.h"
#include "tests/open_bug.h"

namespace mosaic::dht {
namespace {

PeerInfo peer(uint32_t number) { return {PeerId{number}, Incarnation{number}, {number, 1}, number, 0}; }

PeerInfo restarted(uint32_t number) {
  PeerInfo info = peer(number);
  info.incarnation = Incarnation{number + 100};
  return info;
}

PeerInfo wiped(uint32_t number) {
  PeerInfo info = restarted(number);
  info.id = PeerId{number + 100};
  return info;
}

Config founded(uint32_t size) {
  std::vector<Candidate> candidates;
  for (uint32_t number = 1; number <= size; ++number) {
    candidates.push_back({peer(number)});
  }
  return ConfigDraft::found({}, candidates, {});
}

using Absence = ConfigDraft::Absence;
using Peers = std::vector<PeerInfo>;
using Assents = std::vector<Assent>;
using Disks = std::vector<DiskRead>;

bool is_quorum(const Config& config, const Peers& voters) {
  Assents assents;
  std::ranges::transform(voters, std::back_inserter(assents), [](const PeerInfo& voter) { return Assent{voter}; });
  return config.is_settled_by(assents);
}

TEST(Quorum, NeedsAMajorityOfUnrestartedVoters) {
  EXPECT_TRUE(is_quorum(founded(7), {peer(1), peer(2), peer(6), peer(7)}));
  EXPECT_FALSE(is_quorum(founded(7), {peer(1), peer(2), peer(3), restarted(4), restarted(5)}));
  EXPECT_FALSE(is_quorum(founded(7), {peer(1), peer(1), peer(2), peer(3), peer(8)}));
}

TEST(Quorum, OrTwoMoreOfAnyKind) {
  EXPECT_TRUE(is_quorum(founded(7), {restarted(1), restarted(2), restarted(3), restarted(4), wiped(5), wiped(6)}));
  EXPECT_TRUE(is_quorum(founded(3), {restarted(1), restarted(2), wiped(3)}));
  EXPECT_FALSE(is_quorum(founded(5), {restarted(1), restarted(2), restarted(3), restarted(4)}));
}

TEST(Quorum, OfAnEvenNumberMayHaveOneRestartedVoterThatWasKnown) {
  EXPECT_TRUE(is_quorum(founded(4), {peer(1), peer(2), restarted(3)}));
  EXPECT_TRUE(is_quorum(founded(6), {peer(1), peer(2), peer(3), restarted(4)}));
  EXPECT_FALSE(is_quorum(founded(4), {peer(1), restarted(2), restarted(3)}));
  EXPECT_FALSE(is_quorum(founded(4), {peer(1), peer(2), wiped(3)}));
  EXPECT_FALSE(is_quorum(founded(5), {peer(1), peer(2), restarted(3)}));
  EXPECT_FALSE(founded(4).is_settled_by(Assents{{peer(1)}, {peer(2)}, {.voter = restarted(3), .was_known = false}}));
}

TEST(Quorum, OfOneMoreThanAMajorityMayHaveHeirsOfTheNamedRuns) {
  const auto heir = [](uint32_t number) { return Assent{.voter = restarted(number), .heir_of = Incarnation{number}}; };
  EXPECT_TRUE(founded(7).is_settled_by(Assents{{peer(1)}, heir(2), heir(3), heir(4), heir(5)}));
  EXPECT_TRUE(founded(5).is_settled_by(Assents{{peer(1)}, {peer(2)}, heir(3), heir(4)}));
  EXPECT_FALSE(founded(7).is_settled_by(Assents{{peer(1)}, {peer(2)}, {peer(3)}, heir(4)}));
  EXPECT_FALSE(founded(6).is_settled_by(Assents{{peer(1)}, {peer(2)}, heir(3), heir(4)}));
  EXPECT_FALSE(founded(7).is_settled_by(Assents{heir(1), heir(2), heir(3), heir(4), heir(5)}));
  const Assent of_another_run{.voter = restarted(4), .heir_of = Incarnation{77}};
  EXPECT_FALSE(founded(5).is_settled_by(Assents{{peer(1)}, {peer(2)}, heir(3), of_another_run}));
  const Assent unsaved{.voter = restarted(4), .is_saved = false, .heir_of = Incarnation{4}};
  EXPECT_FALSE(founded(5).is_settled_by(Assents{{peer(1)}, {peer(2)}, heir(3), unsaved}));
}

TEST(Quorum, HasUnsavedVotesOnlyIfAllVoteAndThreeSave) {
  const auto unsaved = [](const PeerInfo& voter) { return Assent{.voter = voter, .is_saved = false}; };
  Assents assents{{restarted(1)}, {restarted(2)}, {restarted(3)}, unsaved(restarted(4))};
  EXPECT_TRUE(founded(4).is_settled_by(assents));
  EXPECT_FALSE(founded(5).is_settled_by(assents));
  assents[0].was_known = false;
  EXPECT_FALSE(founded(4).is_settled_by(assents));
  EXPECT_FALSE(founded(4).is_settled_by(Assents{{peer(1)}, {peer(2)}, unsaved(peer(3)), unsaved(peer(4))}));
  EXPECT_FALSE(founded(5).is_settled_by(Assents{{peer(1)}, {peer(2)}, unsaved(peer(3))}));
}

TEST(Quorum, ACopyThatMayRunBesideItsVoterCountsOnlyAsAnOldDisk) {
  const auto copy_of = [](uint32_t number) {
    PeerInfo run = restarted(number);
    ++run.address.port;
    return run;
  };
  EXPECT_FALSE(is_quorum(founded(4), {peer(1), peer(2), copy_of(3)}));
  EXPECT_FALSE(is_quorum(founded(6), {peer(1), peer(2), peer(3), copy_of(4)}));
  EXPECT_FALSE(
      founded(4).is_settled_by(Assents{{copy_of(1)}, {copy_of(2)}, {peer(3)}, {.voter = peer(4), .is_saved = false}}));
  EXPECT_TRUE(
      founded(4).is_settled_by(Assents{{peer(1)}, {peer(2)}, {.voter = copy_of(3), .heir_of = Incarnation{3}}}));
  EXPECT_TRUE(is_quorum(founded(4), {copy_of(1), copy_of(2), copy_of(3), copy_of(4)}));
}

TEST(Quorum, CopiesAtTheirOriginalsAddressesDoNotGiveBothSidesOne) {
  const bool both_have_one = is_quorum(founded(4), {peer(1), peer(2), restarted(4)}) &&
                             is_quorum(founded(4), {peer(3), peer(4), restarted(2)});
  expect_open_bug("copied-folders-vote-on-both-sides", !both_have_one);
}

TEST(Quorum, StrangersAtOldAddressesCannotMakeOne) {
  EXPECT_FALSE(is_quorum(founded(7), {restarted(1), restarted(2), restarted(3), wiped(4), wiped(5), wiped(6)}));
  EXPECT_FALSE(is_quorum(founded(3), {restarted(1), wiped(2), wiped(3)}));
}

TEST(Quorum, OfThreeThatAreLeftAfterASilenceIsAllOfThem) {
  const auto without_fourth = [](Absence absence) {
    ConfigDraft draft(founded(4));
    draft.dismiss(3, absence);
    return from_wire(to_wire(*draft.finish()));
  };
  EXPECT_EQ(without_fourth(Absence::lasting).voter_count(), 4);
  EXPECT_TRUE(is_quorum(without_fourth(Absence::leaving), {peer(1), peer(2)}));
  const Config three = without_fourth(Absence::for_good);
  EXPECT_FALSE(is_quorum(three, {peer(1), peer(2)}));
  EXPECT_TRUE(is_quorum(three, {restarted(1), restarted(2), wiped(3)}));

  ConfigDraft next(three);
  next.readmit(0, restarted(1));
  EXPECT_TRUE(next.finish()->unanimous);
  next.recruit(std::vector<Candidate>{{peer(5)}});
  EXPECT_FALSE(next.finish()->unanimous);
}

TEST(History, KeepsEveryWritableSetUntilThreeServeAgain) {
  ConfigDraft replacing(founded(7));
  replacing.dismiss(0, Absence::brief);
  replacing.dismiss(1, Absence::brief);
  replacing.recruit(std::vector<Candidate>{{peer(5)}, {peer(6)}});
  const Config short_of_copies = *replacing.finish();
  EXPECT_TRUE(short_of_copies.lists(peer(1)));
  EXPECT_FALSE(short_of_copies.is_recovered_by(Disks{{peer(3)}, {peer(4)}, {peer(5)}, {peer(6)}}));
  EXPECT_FALSE(short_of_copies.is_recovered_by(Disks{{peer(1)}, {peer(2)}, {peer(3)}, {peer(4)}}));
  EXPECT_TRUE(short_of_copies.is_recovered_by(Disks{{peer(1)}, {peer(3)}, {peer(4)}, {peer(5)}}));
  EXPECT_TRUE(short_of_copies.is_recovered_by(Disks{{peer(1), true}, {peer(5), true}}));
  EXPECT_FALSE(short_of_copies.is_recovered_by(Disks{{peer(1), true}}));
  EXPECT_FALSE(short_of_copies.is_recovered_by(Disks{{restarted(1), true}, {peer(5), true}}));

  ConfigDraft promoting(short_of_copies);
  promoting.promote(*short_of_copies.seat_of(peer(5)));
  EXPECT_FALSE(promoting.finish()->lists(peer(1)));
  EXPECT_FALSE(promoting.finish()->lists(peer(6)));
}

TEST(ConfigDraft, NeverSeatsTwoPeersAtOneAddress) {
  for (const bool known_dead : {false, true}) {
    ConfigDraft draft(founded(4));
    if (known_dead) {
      draft.dismiss(0, Absence::brief);
    }
    draft.recruit(std::vector<Candidate>{{wiped(1)}, {peer(5)}});
    EXPECT_EQ(draft.finish()->voter_count(), 5);
  }
}

TEST(Config, SurvivesTheWire) { EXPECT_EQ(from_wire(to_wire(founded(7))), founded(7)); }

}  // namespace
}  // namespace mosaic::dht
