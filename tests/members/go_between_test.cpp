#include "tests/members/community.h"

namespace mosaic::members {
namespace {

class GoBetweens : public Community {
 protected:
  GoBetweens() {
    found(5);
    ticket = ticket_from(peers[4], {.role = Role::publish, .uses = 1});
    ways = {{peers[4].host.address(), peers[1].host.address(), peers[2].host.address()},
            peers[4].node->dht().self().id};
  }

  search::Outcome<Admission> redeem_for(Peer& joiner) {
    return world.run(redeem(&joiner.host.runtime(), ticket, joiner.credentials.seed, ways));
  }

  Ticket ticket;
  WaysToSponsor ways;
};

TEST_F(GoBetweens, ReachASponsorThatTheJoinerCannotAndCostOneUse) {
  Peer& joiner = add();
  Peer& latecomer = add();
  world.fabric().partition({joiner.host.address(), latecomer.host.address()}, {ways.contacts[0], ways.contacts[1]});
  const search::Outcome<Admission> admission = redeem_for(joiner);
  ASSERT_TRUE(admission);
  EXPECT_EQ(
      Papers(joiner.host.runtime(), {.seed = joiner.credentials.seed, .admission = *admission}).ledger().mandate(),
      peers[4].ledger().mandate());
  EXPECT_PRED_FORMAT2(IsSubstring, "used up", redeem_for(latecomer).failure().message);
}

TEST_F(GoBetweens, FindASponsorWhoseAddressAnotherPeerHasNow) {
  cut_power(peers[3]);
  cut_power(peers[4]);
  peers[4].host.move_to(world.new_address());
  peers[3].host.move_to(ways.contacts.front());
  start(peers[3]);
  start(peers[4]);
  EXPECT_TRUE(redeem_for(add()));
}

TEST_F(GoBetweens, AllAtOnceCostOneUse) {
  Peer& joiner = add();
  joiner.host.line().set_quality({.delay = 800ms});
  EXPECT_TRUE(redeem_for(joiner));
  EXPECT_TRUE(redeem_for(joiner));
  EXPECT_PRED_FORMAT2(IsSubstring, "used up", redeem_for(add()).failure().message);
}

TEST_F(GoBetweens, PassOnThatAnInviteIsUnknown) {
  ticket.invite = InviteId::of("another");
  EXPECT_PRED_FORMAT2(IsSubstring, "is unknown", redeem_for(add()).failure().message);
}

TEST_F(GoBetweens, TellASponsorThatIsOffFromUdpThatIsBlocked) {
  cut_power(peers[4]);
  EXPECT_TRUE(redeem_for(add()).failure().message.ends_with("while the invite is first used"));
  Peer& blocked = add();
  world.fabric().isolate(blocked.host.address());
  EXPECT_PRED_FORMAT2(IsSubstring, "UDP may be blocked", redeem_for(blocked).failure().message);
}

}  // namespace
}  // namespace mosaic::members
