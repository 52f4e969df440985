#include <gtest/gtest-spi.h>

#include <numeric>

#include "search/forks/rejoin.h"
#include "tests/members/community.h"
#include "tests/open_bug.h"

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

// Too many for a peer to meet most of them, or its contact, by chance.
class FirstStewardsOfALargeNetwork : public FirstStewards {
 protected:
  static constexpr size_t kPeers = 240;

  // It is away while the stewards are named, and its invite names only `contact`.
  Peer& returns_with_a_contact(Address contact) {
    found_without_any(kPeers);
    Peer& late = peers.back();
    cut_power(late);
    EXPECT_EQ(name_at(peers[0], steward), "");
    late.contacts = {contact};
    start(late);
    return late;
  }
  void expect_all_to_obey() {
    give(peers[0], signed_by(blocking(peers[0].ledger(), {{.tail = 1}}), {steward}));
    world.run_for(10s);
    const uint64_t digest = peers[0].ledger().digest();
    EXPECT_EQ(std::ranges::count(peers, digest, [](const Peer& peer) { return peer.ledger().digest(); }), kPeers);
  }
};

TEST_F(FirstStewardsOfALargeNetwork, ReachPeersWhoseContactsHadNoneWhenTheyJoined) {
  for (size_t number = 0; number < kPeers; ++number) {
    add();
  }
  for (size_t number = 1; number < kPeers; ++number) {
    peers[number].contacts = {peers[(number - 1) / 40].host.address()};
    start(peers[number]);
  }
  world.run_for(5s);
  peers[0].credentials.first_order = first_order(root_key_of(kSecret), steward).bytes();
  start(peers[0], kPeers);
  EXPECT_EQ(followers_of(steward), kPeers);
  settle();
  expect_all_to_obey();
}

TEST_F(FirstStewardsOfALargeNetwork, ReachAPeerWhoseContactsAreGone) {
  const Address nobody = world.add_host().address();
  const Peer& late = returns_with_a_contact(nobody);
  world.run_for(1min);
  EXPECT_TRUE(late.ledger().has_stewards());
  expect_all_to_obey();
}

class PartedLineages : public Community {
 protected:
  static constexpr size_t kLive = 7;

  void SetUp() override { found(kLive + 1); }

  // It is cut off, with any peers that were added after it, and recovers alone.
  Peer& part() {
    std::vector<size_t> numbers(peers.size() - kLive);
    std::iota(numbers.begin(), numbers.end(), kLive);
    cut_off(numbers);
    world.run_for(30s);
    EXPECT_FALSE(world.run(peers[kLive].node->dht().force_recovery()).failure);
    return peers[kLive];
  }
  // It then closes its side together with two newcomers.
  Peer& part_and_close() {
    const std::array newcomers{&add(), &add()};
    Peer& lone = part();
    for (Peer* newcomer : newcomers) {
      newcomer->contacts = {lone.host.address()};
      start(*newcomer);
    }
    world.run_for(1min);
    expel(lone, {.drops_unknown = true});
    return lone;
  }
  void block(Peer& at, uint8_t image) { give(at, signed_by(blocking(at.ledger(), {{.tail = image}}), {steward})); }
  // As `mosaic peer --rejoin` does. False if the folder is accepted as it is.
  bool rejoin(Peer& peer, const Peer& contact) {
    Runtime& runtime = peer.host.runtime();
    cut_power(peer);
    peer.contacts = {contact.host.address()};
    start(peer);
    if (!world.run(
            search::begin_rejoining_if_refused(&runtime, &peer.node->rpc(), &peer.node->dht(), peer.contacts,
                                               [&] { return peer.duties->sources().is_parted_from_a_contact(); }))) {
      return false;
    }
    cut_power(peer);
    std::optional<storage::DiskStore> store(std::in_place, runtime, storage::StoreOptions());
    EXPECT_TRUE(world.run(search::finish_rejoining(&runtime, &*store, *search::lineage_being_left(runtime.disk))));
    peer.host.power_cut([&store] { store.reset(); });
    start(peer);
    return true;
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

class GuestOfALoneSponsor : public PartedLineages {
 protected:
  // The guest is off while its sponsor parts, and each side blocks an image.
  void SetUp() override {
    PartedLineages::SetUp();
    Peer& guest = join(ticket_from(peers[0], {.role = Role::publish}));
    world.run_for(10s);
    cut_power(guest);
    guest.contacts = {peers[kLive].host.address(), peers[0].host.address()};
    block(peers[0], 1);
    Peer& lone = part();
    block(lone, 2);
  }
  uint64_t orders_of_the_guest() const { return peers.back().ledger().digest(); }
};

TEST_F(GuestOfALoneSponsor, KeepsTheOrdersOfItsNetworkIfBothAnswer) {
  world.fabric().heal();
  start(peers.back());
  world.run_for(30s);
  EXPECT_EQ(orders_of_the_guest(), peers[0].ledger().digest());
}

TEST_F(GuestOfALoneSponsor, KeepsThemIfItsNetworkAnswersLater) {
  start(peers.back());
  world.run_for(20s);
  EXPECT_FALSE(peers.back().member->is_informed());
  world.fabric().heal();
  world.run_for(1min);
  EXPECT_TRUE(peers.back().member->is_informed());
  EXPECT_EQ(orders_of_the_guest(), peers[0].ledger().digest());
  EXPECT_TRUE(asks(peers.back(), peers[0]));
}

TEST_F(GuestOfALoneSponsor, KeepsThemThroughARestart) {
  start(peers.back());
  world.run_for(20s);
  cut_power(peers.back());
  cut_power(peers[kLive]);
  world.fabric().heal();
  start(peers.back());
  world.run_for(30s);
  EXPECT_EQ(orders_of_the_guest(), peers[0].ledger().digest());
}

TEST_F(GuestOfALoneSponsor, IsOnlyTurnedAwayByThatSidesExpulsion) {
  Peer& guest = peers.back();
  const MemberId member = guest.credentials.admission->card.member();
  expel(peers[kLive], {.members = {member}, .at_once = true, .drops_unknown = true});
  start(guest);
  world.run_for(20s);
  EXPECT_EQ(guest.fate.value().kind, Fate::Kind::not_admitted);
  cut_power(guest);
  start(guest);
  world.run_for(1s);
  world.fabric().heal();
  world.run_for(30s);
  EXPECT_FALSE(guest.fate);
  EXPECT_TRUE(asks(guest, peers[0]));
}

TEST_F(GuestOfALoneSponsor, TakesItsOrdersByRejoining) {
  Peer& guest = peers.back();
  ASSERT_TRUE(rejoin(guest, peers[kLive]));
  world.run_for(30s);
  EXPECT_TRUE(asks(guest, peers[kLive]));
  cut_power(guest);
  start(guest);
  EXPECT_TRUE(guest.ledger().blocks().images.contains({.tail = 2}));
}

class RejoiningAsAGuest : public PartedLineages {
 protected:
  // Whether the network then has an image that only the folder's side had, unless the folder is left as it was.
  bool hands_in_as(Role role) {
    const Ticket ticket = ticket_from(peers[0], {.role = role});
    const std::array newcomers{&add(), &add()};
    Peer& lone = part();
    for (Peer* newcomer : newcomers) {
      newcomer->contacts = {lone.host.address()};
      start(*newcomer);
    }
    world.run_for(2min);
    const vision::Features image{.descriptors = std::vector<vision::Descriptor>(1)};
    const auto id = world.run(lone.node->publisher().publish(image, {}, lone.host.clock().now() + 10s));
    EXPECT_TRUE(id);
    for (Peer* peer : {newcomers[0], newcomers[1], &lone}) {
      cut_power(*peer);
    }
    world.fabric().heal();
    lone.credentials.admission = *world.run(redeem_for(lone, ticket));
    lone.credentials.network_secret.reset();
    lone.credentials.is_client = true;
    if (!rejoin(lone, peers[0])) {
      return true;
    }
    world.run_for(5min);
    const auto record =
        world.run(peers[0].node->records().read(search::RecordQuery::of(*id), peers[0].host.clock().now() + 10s));
    return record.value().live();
  }
};

TEST_F(RejoiningAsAGuest, WhoMayPublishHandsInItsRecords) { EXPECT_TRUE(hands_in_as(Role::publish)); }

TEST_F(RejoiningAsAGuest, WhoMayOnlySearchDoesSoTooOrIsRefused) {
  expect_open_bug("guests-hand-in-is-not-announced", hands_in_as(Role::search));
}

TEST_F(PartedLineages, APeerThatRejoinsBringsItsBlocksButNotItsClosing) {
  Peer& lone = part_and_close();
  block(lone, 1);
  world.fabric().heal();
  ASSERT_TRUE(rejoin(lone, peers[0]));
  expect_the_live_side_open();
  EXPECT_TRUE(asks(lone, peers[0]));
  EXPECT_EQ(lone.papers->digest(), peers[0].papers->digest());
  EXPECT_EQ(peers[0].ledger().blocks().images.size(), 1);
}

// It knows nothing of the guests that the other side has admitted since.
TEST_F(PartedLineages, APeerThatRejoinsBringsNoClosingThoughItKeepsEveryHolder) {
  const Order closing = draft(peers[0], {});
  Peer& lone = part();
  lone.papers->add(closing);
  world.run_for(10s);
  ASSERT_TRUE(lone.ledger().is_closed());
  world.fabric().heal();
  ASSERT_TRUE(rejoin(lone, peers[0]));
  expect_the_live_side_open();
}

TEST_F(PartedLineages, APeerThatRejoinsBringsNoExpulsionOfAHolder) {
  expel(peers[0], {});
  Peer& lone = part();
  const MemberId stranger = Card{.key = key_number(9).id()}.member();
  for (const MemberId& member : {peers[1].papers->card().member(), stranger}) {
    expel(lone, {.members = {member}, .at_once = true, .drops_unknown = true});
  }
  world.fabric().heal();
  ASSERT_TRUE(rejoin(lone, peers[0]));
  world.run_for(2min);
  EXPECT_FALSE(peers[1].fate);
  EXPECT_NE(peers[0].ledger().expulsion_of(stranger, {}), nullptr);
}

TEST_F(PartedLineages, OneWhomALoneSponsorInvitedRejoinsByTheStandingInvite) {
  Peer& helper = add();
  Peer& lone = part();
  helper.contacts = {lone.host.address()};
  helper.credentials.admission = *world.run(
      redeem(&helper.host.runtime(), ticket_from(lone, {}), helper.credentials.seed, {{lone.host.address()}}));
  start(helper);
  world.run_for(1min);
  cut_power(lone);
  world.fabric().heal();
  ASSERT_TRUE(rejoin(helper, peers[0]));
  world.run_for(10s);
  ASSERT_EQ(helper.fate.value().kind, Fate::Kind::new_role);
  cut_power(helper);
  start(helper);
  world.run_for(1min);
  EXPECT_FALSE(helper.fate);
  EXPECT_TRUE(asks(helper, peers[0]));
}

TEST_F(PartedLineages, AHolderThatHadNoNeedToRejoinStaysThoughItsContactPartsLater) {
  ASSERT_FALSE(rejoin(peers[3], peers[kLive]));
  Peer& lone = part_and_close();
  world.fabric().heal();
  world.run_for(10s);
  EXPECT_FALSE(world.run(peers[3].member->exchange().agrees_with(lone.host.address())));
  block(peers[0], 1);
  expect_the_live_side_open();
  EXPECT_EQ(peers[3].ledger().blocks().images.size(), 1);
}

TEST_F(PartedLineages, ANewcomerThatOneSideTurnedAwayBringsNothingToTheOther) {
  Peer& lone = part_and_close();
  block(lone, 1);
  world.fabric().heal();
  Peer& newcomer = add();
  newcomer.contacts = {lone.host.address()};
  start(newcomer);
  world.run_for(20s);
  ASSERT_TRUE(newcomer.fate);
  cut_power(newcomer);
  newcomer.contacts.clear();
  start(newcomer);
  expect_the_live_side_open();
  EXPECT_FALSE(newcomer.fate);
  EXPECT_TRUE(asks(newcomer, peers[0]));
  EXPECT_TRUE(peers[0].ledger().blocks().images.empty());
}

// Open: journal/bugs/orders-cross-through-an-old-peer.md.
TEST_F(PartedLineages, OrdersDoNotCrossThroughAPeerThatNamesNoLineage) {
  cut_power(peers[3]);
  peers[3].host.runtime().disk.remove(Papers::kFileName);
  peers[3].is_stubborn = true;
  start(peers[3]);
  Peer& lone = part();
  block(lone, 1);
  world.fabric().heal();
  ASSERT_TRUE(world.run(peers[3].member->exchange().agrees_with(lone.host.address())));
  world.run(peers[0].member->exchange().agrees_with(peers[3].host.address()));
  const bool has_crossed = !peers[0].ledger().blocks().images.empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_crossed), "has_crossed");
}

class PartedStewards : public PartedLineages {
 protected:
  Peer& part_with_another_steward() {
    Peer& lone = part();
    world.run_for(1s);
    wire::Order change = naming_stewards(lone.ledger(), key_number(2));
    change.mutable_stewards()->set_drops_unknown(true);
    give(lone, signed_by(change, {steward, key_number(2)}));
    block(peers[0], 1);
    world.fabric().heal();
    return lone;
  }
};

TEST_F(PartedStewards, APeerThatRejoinsRevokesNoOrder) {
  Peer& lone = part_with_another_steward();
  ASSERT_TRUE(rejoin(lone, peers[0]));
  world.run_for(1min);
  EXPECT_EQ(peers[0].ledger().blocks().images.size(), 1);
  EXPECT_EQ(lone.papers->digest(), peers[0].papers->digest());
}

TEST_F(PartedStewards, APeerRejoinsAClosedNetworkByANewInvite) {
  Peer& lone = part_with_another_steward();
  expel(peers[0], {});
  cut_power(lone);
  const auto admission = world.run(redeem_for(lone, ticket_from(peers[0], {})));
  ASSERT_TRUE(admission);
  lone.credentials.admission = *admission;
  lone.credentials.network_secret.reset();
  ASSERT_TRUE(rejoin(lone, peers[0]));
  world.run_for(1min);
  EXPECT_FALSE(lone.fate);
  EXPECT_TRUE(asks(lone, peers[0]));
  EXPECT_EQ(lone.ledger().blocks().images.size(), 1);
}

}  // namespace
}  // namespace mosaic::members
