#include "tests/members/community.h"
#include "tests/open_bug.h"

namespace mosaic::members {
namespace {

class Registrars : public Community {
 protected:
  // Ten holders and a client. Returns the numbers of the client's registrars.
  std::vector<size_t> found_with_a_client() {
    found(10);
    Peer& client = add();
    client.credentials.is_client = true;
    start(client);
    settle();
    std::vector<size_t> registrars;
    for (size_t number = 0; number < 10; ++number) {
      const auto known = world.run(peers[0].duties->roll().ask({peers[number].node->dht().self()}));
      if (std::ranges::count(known, client.node->dht().self().id, &Sighting::peer) > 0) {
        registrars.push_back(number);
      } else {
        other = &peers[number];
      }
    }
    EXPECT_EQ(registrars.size(), Roll::kRegistrars);
    return registrars;
  }
  // So many that some land among any three neighbours.
  void add_holders() {
    for (int count = 0; count < 20; ++count) {
      Peer& newcomer = add();
      newcomer.contacts = {other->host.address()};
      start(newcomer);
    }
    settle();
  }

  Peer* other = nullptr;
};

TEST_F(Registrars, AJumpOfTheirDatesForgetsNoMember) {
  found_with_a_client();
  const Card card = peers.back().papers->lasting_card();
  cut_power(peers.back());
  for (Peer& peer : peers) {
    peer.host.clock().set_calendar_error(24h * 40);
  }
  world.run_for(16min);
  expel(peers[0], {});
  EXPECT_TRUE(peers[0].ledger().admits(card));
}

TEST_F(Registrars, OneWithAFastDateDoesNotMakeAHolderPassForAClient) {
  found(3);
  const Ticket ticket = ticket_from(peers[0], {});
  peers[1].host.clock().set_calendar_error(1h);
  Peer& member = add();
  member.credentials.admission = *world.run(redeem_for(member, ticket));
  member.credentials.is_client = true;
  start(member);
  settle();
  cut_power(peers[1]);
  peers[1].host.clock().set_calendar_error(0s);
  cut_power(member);
  member.credentials.is_client = false;
  start(member);
  world.run_for(30s);
  start(peers[1]);
  settle();
  const auto roll = world.run(peers[0].duties->roll().ask(peers[0].node->dht().directory().peers_near({}, 4)));
  EXPECT_EQ(std::ranges::count(roll, 1, &Sighting::holds), 4);
}

TEST_F(Registrars, TheNetworkIsNotClosedWhileAllOfAMembersAreSilent) {
  cut_off(found_with_a_client());
  world.run_for(2min);
  const auto closing = world.run(other->duties->draft({}));
  ASSERT_FALSE(closing);
  EXPECT_PRED_FORMAT2(IsSubstring, "known only to holders that do not answer", closing.failure().message);
  expel(*other, {.drops_unknown = true});
}

TEST_F(Registrars, HoldersThatCameAfterTheyFellSilentDoNotStandInForThem) {
  const std::vector<size_t> registrars = found_with_a_client();
  for (const size_t number : registrars) {
    cut_power(peers[number]);
  }
  world.run_for(2min);
  add_holders();
  for (Peer* asked : {other, &peers.back()}) {
    const auto closing = world.run(asked->duties->draft({}));
    ASSERT_FALSE(closing) << (asked == other ? "at an old holder" : "at a new one");
    EXPECT_PRED_FORMAT2(IsSubstring, "known only to holders that do not answer", closing.failure().message);
  }
}

TEST_F(Registrars, ARestartOfAllDoesNotHideThatTheyAreSilent) {
  for (const size_t number : found_with_a_client()) {
    cut_power(peers[number]);
  }
  const CardId card = peers.back().papers->lasting_card().id();
  cut_power(peers.back());
  world.run_for(3min);
  ASSERT_FALSE(world.run(other->duties->draft({})));
  for (Peer& peer : peers) {
    if (peer.node) {
      cut_power(peer);
      start(peer);
    }
  }
  world.run_for(2min);
  const bool is_closed = world.run(other->duties->draft({})) && submit(*other, draft(*other, {})).empty();
  expect_open_bug("new-holder-hides-silent-registrars", !is_closed || other->ledger().keeps(card));
}

TEST_F(Registrars, HoldersThatCameBeforeTheyFellSilentStandInForThem) {
  const std::vector<size_t> registrars = found_with_a_client();
  const CardId card = peers.back().papers->lasting_card().id();
  add_holders();
  cut_off(registrars);
  world.run_for(2min);
  expel(*other, {});
  EXPECT_TRUE(other->ledger().keeps(card));
}

TEST_F(Registrars, AMemberThatIsOffIsKeptThoughAllOfItsOwnHaveLeft) {
  const std::vector<size_t> registrars = found_with_a_client();
  const CardId card = peers.back().papers->lasting_card().id();
  cut_power(peers.back());
  for (const size_t number : registrars) {
    ASSERT_FALSE(world.run(peers[number].node->dht().leave(Time::max())));
    cut_power(peers[number]);
    settle();
  }
  expel(*other, {});
  EXPECT_TRUE(other->ledger().keeps(card));
}

}  // namespace
}  // namespace mosaic::members
