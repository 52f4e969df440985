#include <ranges>

#include "tests/members/community.h"
#include "tests/open_bug.h"

namespace mosaic::members {
namespace {

class Orders : public Community {
 protected:
  static constexpr search::ImageId kImage{.tail = 1};

  Order block_at(Peer& peer, std::vector<search::ImageId> images = {kImage}, bool lifts = false) {
    wire::Order order = blocking(peer.ledger(), std::move(images), lifts);
    order.set_reason(std::string(kMaxReasonBytes, 'r'));
    return signed_by(order, {steward});
  }
};

TEST_F(Orders, AnAcknowledgedOneIsOnThreeDisks) {
  world.fabric().set_all_links({.delay = 50ms});
  found(5);
  give(peers[1], block_at(peers[1]));
  std::ranges::for_each(peers, cut_power);
  EXPECT_GE(std::ranges::count_if(
                peers,
                [](Peer& peer) {
                  return Papers(peer.host.runtime(), peer.credentials).ledger().blocks().images.contains(kImage);
                }),
            3);
}

// With its old key no frame would open, so the network could not even turn the folder away.
TEST_F(Orders, AFolderOfAnotherNetworkTakesTheKeyOfItsInvite) {
  found(3);
  cut_power(peers[0]);
  Credentials other = peers[0].credentials;
  other.network_secret->front() ^= 1;
  EXPECT_EQ(Papers(peers[0].host.runtime(), other).fingerprint(), Papers(add().host.runtime(), other).fingerprint());
}

TEST_F(Orders, ARevokedRouteIsForgottenByAll) {
  found(5);
  const dht::RouteName name = dht::RouteName::parse("8000000000000000/1@4000000000").value();
  const auto has_it = [&](Peer& peer) {
    return peer.node->dht().directory().route(name.range.first)->epoch == name.epoch;
  };
  for (Peer& peer : peers) {
    peer.node->dht().directory().learn({name.range, name.epoch, {peers[0].node->dht().self()}});
  }
  world.run_for(5s);
  ASSERT_TRUE(std::ranges::all_of(peers, has_it));
  wire::Order order = peers[1].ledger().next_order();
  order.mutable_revocation()->add_routes(name.text());
  give(peers[1], signed_by(order, {steward}));
  world.run_for(10s);
  ASSERT_TRUE(std::ranges::all_of(peers, [](Peer& peer) { return peer.node->dht().directory().covers_ring(); }));
  EXPECT_TRUE(std::ranges::none_of(peers, has_it));
}

TEST(RouteName, IsReadOnlyAsItIsWritten) {
  for (const char* text : {"", "/@", "8000000000000000/1", "8000000000000001/1@5", "8000000000000000/99@5",
                           "8000000000000000/1@4294967296", "8000000000000000/1@5 "}) {
    EXPECT_EQ(dht::RouteName::parse(text), std::nullopt) << text;
  }
}

TEST_F(Orders, TwoHoldersThatHaveLongBeenCutOffAcknowledgeNoneButCanInvite) {
  found(7);
  cut_off({0, 1});
  world.run_for(2min);
  EXPECT_PRED_FORMAT2(IsSubstring, "fewer than three holders", submit(peers[0], block_at(peers[0])));
  ticket_from(peers[0], {});
}

TEST_F(Orders, AnExpulsionEndsAnInviteAtASponsorThatIsCutOffWithAnotherHolder) {
  found(7);
  const Ticket ticket = ticket_from(peers[0], {.role = Role::search, .uses = 5});
  Peer& expelled = join(ticket);
  settle();
  Peer& returner = add();
  cut_off({0, 1, 8});
  expel(peers[2], only(expelled));
  EXPECT_FALSE(world.run(redeem_for(returner, ticket)));
}

TEST_F(Orders, AnExpulsionAtOnceEndsAnInviteAtASponsorThatIsCutOffWithMostHolders) {
  found(7);
  const Ticket ticket = ticket_from(peers[0], {.role = Role::search, .uses = 5});
  Peer& expelled = join(ticket);
  settle();
  Peer& returner = add();
  cut_off({0, 1, 2, 3, 8});
  Expellees expellees = only(expelled);
  expellees.at_once = expellees.drops_unknown = true;
  expel(peers[4], expellees);
  expect_open_bug("expelled-returns-through-a-waking-sponsor", !world.run(redeem_for(returner, ticket)));
}

TEST_F(Orders, TheStewardsAreNotChangedWhileSilentHoldersCouldHaveAcknowledgedOne) {
  found(9);
  cut_off({6, 7, 8});
  give(peers[6], block_at(peers[6]));
  world.run_for(1min);
  const auto change = [this] {
    return submit(peers[0], signed_by(naming_stewards(peers[0].ledger(), key_number(2)), {steward, key_number(2)}));
  };
  EXPECT_PRED_FORMAT2(IsSubstring, "3 holders do not answer", change());
  cut_power(peers[6]);
  cut_power(peers[7]);
  world.fabric().heal();
  world.run_for(2min);
  EXPECT_EQ(change(), "");
  EXPECT_EQ(peers[0].ledger().blocks().images.size(), 1);
}

TEST_F(Orders, TheStewardsAreNotChangedThoughARestartOfAllHasHiddenThoseHolders) {
  found(12);
  cut_off({9, 10, 11});
  give(peers[9], block_at(peers[9]));
  std::ranges::for_each(peers | std::views::drop(9), cut_power);
  world.run_for(3min);
  const auto change = [this] {
    return submit(peers[0], signed_by(naming_stewards(peers[0].ledger(), key_number(2)), {steward, key_number(2)}));
  };
  ASSERT_PRED_FORMAT2(IsSubstring, "3 holders do not answer", change());
  std::ranges::for_each(peers | std::views::take(9), cut_power);
  std::ranges::for_each(peers | std::views::take(9), [this](Peer& peer) { start(peer); });
  world.run_for(2min);
  expect_open_bug("new-holder-hides-silent-registrars", !change().empty());
}

TEST_F(Orders, ABlockThatALaterLiftingUndoesIsRefused) {
  found(3);
  Peer& peer = peers[0];
  const Order first = block_at(peer);
  give(peer, first);
  const Order slow = block_at(peer);
  ticket_from(peer, {});
  give(peer, block_at(peer, {kImage}, /*lifts=*/true));
  EXPECT_PRED_FORMAT2(IsSubstring, "draft it again", submit(peer, slow));
  EXPECT_FALSE(peer.ledger().has(slow.id()));
  EXPECT_PRED_FORMAT2(IsSubstring, "draft it again", submit(peer, first));
}

TEST_F(Orders, LiftedBlocksGiveTheirRoomBack) {
  found(3);
  std::array<std::vector<search::ImageId>, 2> lots;
  for (uint64_t tail = 0; tail < 8000; ++tail) {
    lots.at(tail % 2).push_back({.tail = tail});
  }
  give(peers[0], block_at(peers[0], lots[0]));
  EXPECT_PRED_FORMAT2(IsSubstring, "no room", submit(peers[0], block_at(peers[0], lots[1])));
  give(peers[0], block_at(peers[0], lots[0], /*lifts=*/true));
  give(peers[0], block_at(peers[0], lots[1]));
}

}  // namespace
}  // namespace mosaic::members
