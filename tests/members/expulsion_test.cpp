#include "dht/config.h"
#include "tests/members/community.h"
#include "tests/open_bug.h"

namespace mosaic::members {
namespace {

class Expulsions : public Community {
 protected:
  void expect_shut_out(Peer& expelled) {
    for (Peer& other : peers) {
      if (other.node && !other.is_stubborn) {
        // A missing reply would not show that a write had no effect.
        std::string datagram;
        expelled.member->seal({expelled.member->incarnation(), other.member->incarnation(), 1}, "text", {}, datagram);
        EXPECT_FALSE(other.member->open(datagram));
        EXPECT_FALSE(asks(expelled, other));
        EXPECT_FALSE(asks(other, expelled));
        EXPECT_TRUE(asks(other, peers[1]));
      }
    }
  }

  void write_entries() {
    for (int count = 0; count < 500; ++count) {
      entries.add({dht::Key{world.random()()}, "z", dht::Version{2}, "kept"});
    }
    ASSERT_EQ(world.run(peers[0].node->dht().write(entries, {})).status, dht::WriteResult::Status::saved);
  }
  // Among the peers that share the first one's key.
  size_t fewest_copies() {
    size_t fewest = SIZE_MAX;
    for (const dht::Entry& entry : entries) {
      const auto has_it = [&](Peer& peer) { return is_in(peer) && peer.node->store().get(entry.key, entry.name); };
      fewest = std::min<size_t>(fewest, std::ranges::count_if(peers, has_it));
    }
    return fewest;
  }
  bool is_in(const Peer& peer) {
    return peer.node && !peers[0].papers->bans().shuts_out({peer.papers->card().standing()}, peers[0].ledger());
  }

  // Each at another of the first.
  void expel_the_last_side_by_side(size_t count) {
    std::vector<Order> orders;
    while (orders.size() < count) {
      orders.push_back(draft(peers[orders.size()], only(peers[peers.size() - count + orders.size()])));
    }
    for (size_t number = 0; number < count; ++number) {
      giving.spawn([](Peer* at, Order order) -> Task<> {
        const auto failure = co_await at->duties->submit(std::move(order), at->host.clock().now() + 1min);
        EXPECT_FALSE(failure);
      }(&peers[number], orders[number]));
    }
  }

  dht::Batch entries;
  TaskScope giving;
};

TEST_F(Expulsions, AStubbornHolderIsOutWithinFiveSecondsAndAfterARestartOfAll) {
  found(8, 1);
  const Time began = world.now();
  expel(peers[0], only(peers[7]));
  EXPECT_LT(world.now() - began, 5s);
  expect_shut_out(peers[7]);

  std::ranges::for_each(peers, cut_power);
  peers[7].host.runtime().disk.remove(Papers::kFileName);
  std::ranges::for_each(peers, [this](Peer& peer) { start(peer); });
  EXPECT_FALSE(asks(peers[7], peers[3]));
  settle();
  expect_shut_out(peers[7]);

  Peer& under_new_key = add();
  start(under_new_key);
  world.run_for(5s);
  EXPECT_EQ(under_new_key.fate.value().kind, Fate::Kind::not_admitted);
  EXPECT_FALSE(asks(under_new_key, peers[0]));
}

TEST_F(Expulsions, FarApartPeersLoseNoDatagramToTheChangeOfKey) {
  world.fabric().set_all_links({.delay = 50ms});
  found(40);
  join(ticket_from(peers[0], {.role = Role::search}));
  settle();
  const auto rejected = [](Peer& peer) { return peer.node->rpc().counters().datagrams_rejected; };
  std::vector<uint64_t> before;
  std::ranges::transform(peers, std::back_inserter(before), rejected);
  expel(peers[0], {});
  for (const Peer& peer : peers) {
    EXPECT_EQ(peer.papers->digest(), peers[0].papers->digest());
  }
  world.run_for(5s);
  EXPECT_TRUE(std::ranges::equal(peers, before, {}, rejected));
}

TEST_F(Expulsions, AStubbornInviteThatHoldsWholeRangesTakesNoDataAlong) {
  found(4);
  const Ticket ticket = ticket_from(peers[0], {.uses = 8});
  for (int count = 0; count < 8; ++count) {
    join(ticket, /*is_stubborn=*/true);
  }
  write_entries();
  world.run_for(3min);
  expel(peers[0], {.invites = {ticket.invite}});
  EXPECT_FALSE(peers[0].papers->bans().spared.empty());
  for (const Time deadline = world.now() + 10min; !peers[0].papers->bans().spared.empty(); world.run_for(1s)) {
    ASSERT_GE(fewest_copies(), dht::kMinCopies);
    ASSERT_LT(world.now(), deadline);
  }
  settle();
  EXPECT_EQ(fewest_copies(), dht::kHolders);
  std::ranges::for_each(peers | std::views::drop(4), [this](Peer& peer) { expect_shut_out(peer); });
}

TEST_F(Expulsions, ExpulsionsInQuickSuccessionLeaveEnoughCopies) {
  found(7, 4);
  write_entries();
  for (Peer& peer : peers | std::views::drop(3)) {
    expel(peers[0], only(peer));
    ASSERT_GE(fewest_copies(), dht::kMinCopies);
  }
  ASSERT_TRUE(is_in(peers[6]));
  expel(peers[0], {.peers = only(peers[6]).peers, .at_once = true});
  expect_shut_out(peers[6]);
}

TEST_F(Expulsions, TwoSidesOfAPartitionEndWithAKeyThatNeitherSideHad) {
  found(12, 2);
  const std::array orders{draft(peers[0], {.peers = only(peers[10]).peers, .at_once = true, .drops_unknown = true}),
                          draft(peers[1], {.peers = only(peers[11]).peers, .at_once = true, .drops_unknown = true})};
  std::array<std::vector<Address>, 2> sides{{{peers[11].host.address()}, {peers[10].host.address()}}};
  for (size_t number = 0; number < 10; ++number) {
    sides.at(number % 2).push_back(peers[number].host.address());
  }
  world.fabric().partition(sides[0], sides[1]);
  give(peers[0], orders[0]);
  give(peers[1], orders[1]);
  const std::set leaked{peers[10].papers->key()->secret(), peers[11].papers->key()->secret()};
  ASSERT_EQ(leaked, (std::set{peers[0].papers->key()->secret(), peers[1].papers->key()->secret()}));
  world.fabric().heal();
  world.run_for(8s);
  EXPECT_FALSE(leaked.contains(peers[0].papers->key()->secret()));
  expect_shut_out(peers[10]);
  expect_shut_out(peers[11]);
}

TEST_F(Expulsions, TwoAtOnceLeaveThreeHolders) {
  world.fabric().set_all_links({.delay = 50ms});
  found(4);
  expel_the_last_side_by_side(2);
  world.run_for(1min);
  EXPECT_EQ(std::ranges::count_if(peers, [](const Peer& peer) { return !peer.fate; }), 3);
}

TEST_F(Expulsions, FiveStubbornHoldersAtOnceGoOneAfterAnother) {
  world.fabric().set_all_links({.delay = 50ms});
  found(10, 5);
  write_entries();
  expel_the_last_side_by_side(5);
  const Time deadline = world.now() + 10min;
  while (std::ranges::any_of(peers | std::views::drop(5), [this](const Peer& peer) { return is_in(peer); })) {
    world.run_for(200ms);
    ASSERT_GE(fewest_copies(), dht::kMinCopies);
    ASSERT_LT(world.now(), deadline);
  }
}

TEST_F(Expulsions, ACutWhoseKeyComesLateIsCountedAllTheSame) {
  found(4, 2);
  const std::array orders{draft(peers[0], only(peers[2])), draft(peers[0], only(peers[3]))};
  std::set<Dismissed> both;
  for (Peer& peer : peers | std::views::drop(2)) {
    both.insert({peer.papers->card().standing(), peer.node->dht().self().id});
  }
  // By itself, a warden would choose the other.
  const Bans late{{orders[0].id(), orders[1].id()}, {*both.begin()}, {*both.rbegin()}};
  CutClaim none;
  ASSERT_EQ(world.run(claim_cut(&peers[1].node->dht(), &none, {both.rbegin()->peer}, Time::max())), Claiming::won);
  std::ranges::for_each(orders, std::bind_front(&Papers::add, &*peers[0].papers));
  give(peers[0], orders[0]);
  EXPECT_EQ(peers[0].papers->bans().joined_with(late, peers[0].ledger()).spared.size(), 1);
}

TEST_F(Expulsions, AClaimWhoseOrderWasLostHoldsUpNoCutForLong) {
  found(5, 1);
  CutClaim none;
  ASSERT_EQ(world.run(claim_cut(&peers[1].node->dht(), &none, only(peers[3]).peers, Time::max())), Claiming::won);
  expel(peers[0], only(peers[4]));
  expect_shut_out(peers[4]);
}

TEST_F(Expulsions, OfTwoKeysThatEachLetSomeoneInNeitherIsKept) {
  found(6);
  const std::array orders{draft(peers[0], only(peers[4])), draft(peers[0], only(peers[5]))};
  for (size_t side = 0; side < orders.size(); ++side) {
    std::ranges::for_each(orders, std::bind_front(&Papers::add, &*peers[side].papers));
    peers[side].papers->make_key({.expulsions = {orders.at(side).id()}});
  }
  Papers& papers = *peers[0].papers;
  const std::set leaked{papers.key()->secret(), peers[1].papers->key()->secret()};
  papers.consider(*peers[1].papers->key(), 0s);
  EXPECT_FALSE(leaked.contains(papers.key()->secret()));
  EXPECT_TRUE(papers.bans().is_complete(papers.ledger()));
}

TEST_F(Expulsions, AnotherHolderCarriesOutAnOrderWhoseTakerDied) {
  found(7, 1);
  peers[0].papers->add(draft(peers[0], {.peers = only(peers[6]).peers, .at_once = true}));
  world.run_for(100ms);
  cut_power(peers[0]);
  world.run_for(30s);
  expect_shut_out(peers[6]);
}

TEST_F(Expulsions, APeerThatWasOffIsKeptAndCatchesUpOverALossyLine) {
  found(7, 1);
  cut_power(peers[5]);
  settle();
  expel(peers[0], only(peers[6]));
  std::vector<search::ImageId> images;
  for (uint64_t tail = 0; tail < 20'000; ++tail) {
    images.push_back({.tail = tail});
  }
  give(peers[0], signed_by(blocking(peers[0].ledger(), images), {steward}));
  for (const search::ImageId image : images | std::views::take(70)) {
    give(peers[0], signed_by(blocking(peers[0].ledger(), {image}, /*lifts=*/true), {steward}));
  }
  world.fabric().set_all_links({.loss = 0.05});
  start(peers[5]);
  world.run_for(10s);
  EXPECT_EQ(peers[5].papers->digest(), peers[0].papers->digest());
  EXPECT_EQ(peers[5].ledger().blocks().images.size(), images.size() - 70);
  EXPECT_FALSE(peers[5].fate);
}

TEST_F(Expulsions, NobodyTakesAKeyFromTheExpelled) {
  found(6, 1);
  expel(peers[0], only(peers[5]));
  const std::string secret = peers[0].papers->key()->secret();
  do {
    peers[5].papers->make_key(peers[0].papers->bans());
  } while (peers[5].papers->key()->fingerprint() < peers[0].papers->key()->fingerprint());
  peers[0].member->exchange().compare_with(peers[5].host.address());
  world.run_for(10s);
  EXPECT_EQ(peers[0].papers->key()->secret(), secret);
}

TEST_F(Expulsions, TheMembersOfAnExpelledSponsorStay) {
  found(5);
  Peer& guest = join(ticket_from(peers[0], {.role = Role::search}));
  settle();
  expel(peers[1], only(peers[0]));
  EXPECT_EQ(peers[0].fate.value().kind, Fate::Kind::expelled);
  EXPECT_TRUE(asks(guest, peers[1]));
}

TEST_F(Expulsions, HoldersThatAnOrderInForceDoesNotKeepHandOverFirst) {
  found(4);
  const Order closing = draft(peers[0], {});
  for (int count = 0; count < 8; ++count) {
    start(add());
  }
  write_entries();
  world.run_for(3min);
  EXPECT_PRED_FORMAT2(IsSubstring, "draft it again", submit(peers[0], closing));
  ASSERT_FALSE(peers[0].ledger().is_closed());
  peers[0].papers->add(closing);
  give(peers[0], closing);
  for (int seconds = 0; seconds < 120; ++seconds) {
    ASSERT_GE(fewest_copies(), dht::kMinCopies);
    world.run_for(1s);
  }
  for (Peer& peer : peers | std::views::drop(4)) {
    EXPECT_EQ(peer.fate.value().kind, Fate::Kind::not_admitted);
    EXPECT_FALSE(is_in(peer));
  }
}

TEST_F(Expulsions, ACutOffPeerNeitherDraftsNorTakesAClosing) {
  found(10);
  const std::array orders{draft(peers[0], {}), draft(peers[0], {.at_once = true})};
  cut_off({0});
  for (const Order& order : orders) {
    const auto again = world.run(peers[0].duties->draft({.at_once = order.text().expulsion().at_once()}));
    ASSERT_FALSE(again);
    EXPECT_EQ(again.failure().kind, search::Failure::Kind::busy);
    EXPECT_PRED_FORMAT2(IsSubstring, "--now --drop-unknown", submit(peers[0], order));
    world.run_for(1min);
  }
  EXPECT_FALSE(peers[0].ledger().is_closed());

  EXPECT_PRED_FORMAT2(IsSubstring, "in force at this peer",
                      submit(peers[0], draft(peers[0], {.at_once = true, .drops_unknown = true})));
  EXPECT_FALSE(peers[0].papers->bans().expulsions.empty());
}

TEST_F(Expulsions, TwoPeersThatMissedTheNewHoldersDoNotClose) {
  found(4);
  const Order closing = draft(peers[0], {.at_once = true});
  Peer& newcomer = add();
  cut_off({0, 3});
  start(newcomer);
  world.run_for(10s);
  EXPECT_PRED_FORMAT2(IsSubstring, "some ranges do not answer", submit(peers[0], closing));
}

TEST_F(Expulsions, APeerThatIsCutOffWithTheOrderMakesNoKey) {
  found(10);
  const Order order = draft(peers[0], only(peers[9]));
  cut_off({0});
  peers[0].papers->add(order);
  world.run_for(1min);
  EXPECT_TRUE(peers[0].papers->bans().expulsions.empty());
  world.fabric().heal();
  world.run_for(1min);
  EXPECT_FALSE(is_in(peers[9]));
}

TEST_F(Expulsions, AHolderIsSparedWhileItHandsInRecords) {
  found(7, 1);
  dht::Directory& directory = peers[6].node->dht().directory();
  directory.declare_owing_records(true);
  world.run_for(1s);
  expel(peers[0], only(peers[6]));
  EXPECT_TRUE(is_in(peers[6]));
  directory.declare_owing_records(false);
  world.run_for(10s);
  EXPECT_FALSE(is_in(peers[6]));
}

TEST_F(Expulsions, AHolderIsSparedThoughNobodyHasHeardOfItsHandIn) {
  found(7, 1);
  const Order order = draft(peers[0], only(peers[6]));
  cut_off({6});
  peers[6].node->dht().directory().declare_owing_records(true);
  give(peers[0], order);
  world.run_for(10s);
  expect_open_bug("expulsion-ends-a-hand-in", is_in(peers[6]));
}

TEST_F(Expulsions, AllEndWithOneKeyAfterAClosingIsRevoked) {
  found(5);
  const Order change = signed_by(naming_stewards(peers[0].ledger(), key_number(2)), {steward, key_number(2)});
  cut_off({0});
  expel(peers[1], {});
  EXPECT_PRED_FORMAT2(IsSubstring, "might revoke", submit(peers[0], change));
  peers[0].papers->add(change);
  world.fabric().heal();
  world.run_for(1min);
  for (const Peer& peer : peers) {
    EXPECT_FALSE(peer.ledger().is_closed());
    EXPECT_EQ(peer.papers->digest(), peers[0].papers->digest());
  }
}

}  // namespace
}  // namespace mosaic::members
