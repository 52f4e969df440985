#include "dht/consensus/lineage.h"
#include "tests/members/community.h"

namespace mosaic::members {
namespace {

class FirstStewards : public Community {
 protected:
  void found_without_any(size_t count) {
    for (size_t number = 0; number < count; ++number) {
      Peer& peer = add();
      peer.credentials.is_founder = number == 0;
      start(peer, number == 0 ? count : 0);
    }
    settle();
  }
  std::string name_at(Peer& peer, const SigningKey& key) {
    return submit(peer, signed_by(naming_stewards(peer.ledger(), key), {key}));
  }
  size_t followers_of(const SigningKey& key) {
    world.run_for(30s);
    return std::ranges::count_if(
        peers, [&](const Peer& peer) { return peer.papers && peer.ledger().stewards().keys() == bytes_of(key.id()); });
  }
};

TEST_F(FirstStewards, ANewcomerConvincesOnlyItselfAndTheFounderAllOthers) {
  found_without_any(7);
  const SigningKey usurper = key_number(2);
  EXPECT_PRED_FORMAT2(IsSubstring, "Only the founder's peer", name_at(peers[6], usurper));
  Peer& newcomer = add();
  newcomer.credentials.first_steward = usurper.id();
  start(newcomer);
  settle();
  EXPECT_PRED_FORMAT2(IsSubstring, "fewer than three holders", name_at(newcomer, usurper));
  EXPECT_EQ(followers_of(usurper), 1);
  EXPECT_EQ(name_at(peers[0], steward), "");
  EXPECT_EQ(followers_of(steward), 7);
}

TEST_F(FirstStewards, WithoutThePeersOfTheInviteMostOperatorsDecide) {
  found_without_any(8);
  for (Peer& peer : peers | std::views::take(6)) {
    cut_power(peer);
  }
  for (Peer& peer : peers | std::views::drop(3) | std::views::take(3)) {
    peer.credentials.first_steward = steward.id();
    start(peer);
  }
  world.run_for(1min);
  EXPECT_EQ(name_at(peers[3], steward), "");
  EXPECT_EQ(followers_of(steward), 5);
}

class PartedLineages : public Community {
 protected:
  static constexpr size_t kLive = 7;

  // It is cut off, recovers alone, and closes its side together with two newcomers.
  Peer& part_and_close() {
    found(kLive + 1);
    const std::array newcomers{&add(), &add()};
    cut_off({kLive, kLive + 1, kLive + 2});
    world.run_for(30s);
    Peer& lone = peers[kLive];
    EXPECT_FALSE(world.run(lone.node->dht().force_recovery()).failure);
    for (Peer* newcomer : newcomers) {
      newcomer->contacts = {lone.host.address()};
      start(*newcomer);
    }
    world.run_for(1min);
    expel(lone, {.drops_unknown = true});
    return lone;
  }
  void expect_the_live_side_open() {
    world.run_for(2min);
    for (const Peer& peer : peers | std::views::take(kLive)) {
      EXPECT_FALSE(peer.ledger().is_closed());
      EXPECT_FALSE(peer.fate);
    }
  }
};

TEST_F(PartedLineages, OrdersDoNotCross) {
  Peer& lone = part_and_close();
  world.fabric().heal();
  peers[0].member->exchange().compare_with(lone.host.address());
  expect_the_live_side_open();
}

TEST_F(PartedLineages, APeerThatRejoinsBringsItsBlocksButNotItsClosing) {
  Peer& lone = part_and_close();
  give(lone, signed_by(blocking(lone.ledger(), {{.tail = 1}}), {steward}));
  cut_power(lone);
  world.fabric().heal();
  lone.credentials.is_rejoining = true;
  start(lone);
  expect_the_live_side_open();
  EXPECT_TRUE(lone.node->dht().lineage().is_refused_by_a_contact());
  EXPECT_EQ(lone.papers->digest(), peers[0].papers->digest());
  EXPECT_EQ(peers[0].ledger().blocks().images.size(), 1);
}

}  // namespace
}  // namespace mosaic::members
