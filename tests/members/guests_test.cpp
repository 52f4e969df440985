#include "dht/context.h"
#include "dht/gossip/fact_store.h"
#include "dht/routing.pb.h"
#include "search/forks/notices.h"
#include "search/records/statement.h"
#include "tests/members/community.h"
#include "tests/open_bug.h"

namespace mosaic::members {
namespace {

namespace method = dht::method;

using Tickets = Community;

TEST_F(Tickets, TenJoinersRaceForThreeUsesThroughPowerCutsOfTheSponsor) {
  found(4);
  const Ticket ticket = ticket_from(peers[0], {.uses = 3});
  std::vector<search::Outcome<Admission>> outcomes;
  const auto note = [](auto redeeming, auto* all) -> Task<> { all->push_back(co_await redeeming); };
  TaskScope joining;
  for (int count = 0; count < 10; ++count) {
    joining.spawn(note(redeem_for(add(), ticket), &outcomes));
    world.run_for(count * count * 500us);
    cut_power(peers[0]);
    start(peers[0]);
  }
  ASSERT_TRUE(world.run_until([&] { return outcomes.size() == 10; }));
  EXPECT_EQ(std::erase_if(outcomes, [](const auto& outcome) { return static_cast<bool>(outcome); }), 3);
  for (const auto& outcome : outcomes) {
    EXPECT_EQ(outcome.failure().message, "this invite is used up; ask for a new one");
  }
}

TEST_F(Tickets, AdmitNobodyWhileTheSponsorCannotSaveTheUse) {
  found(4);
  const Ticket ticket = ticket_from(peers[0], {.uses = 1});
  Peer& joiner = add();
  peers[0].host.disk().set_failing(true);
  EXPECT_FALSE(world.run(redeem_for(joiner, ticket)));
  peers[0].host.disk().set_failing(false);
  world.run_for(1min);
  EXPECT_TRUE(world.run(redeem_for(joiner, ticket)));
}

TEST_F(Tickets, StayUsedUpAtASponsorOnAnOldDisk) {
  found(4);
  const Ticket ticket = ticket_from(peers[0], {.uses = 1});
  const auto old_disk = peers[0].host.disk().snapshot();
  ASSERT_TRUE(world.run(redeem_for(add(), ticket)));
  ASSERT_FALSE(world.run(redeem_for(add(), ticket)));
  cut_power(peers[0]);
  peers[0].host.disk().restore(old_disk);
  start(peers[0]);
  world.run_for(1min);
  const auto outcome = world.run(redeem_for(add(), ticket));
  ASSERT_FALSE(outcome);
  EXPECT_PRED_FORMAT2(IsSubstring, "used up", outcome.failure().message);
}

TEST_F(Tickets, StayUsedUpAtASponsorOnAnOldDiskThatIsCutOff) {
  found(4);
  const Ticket ticket = ticket_from(peers[0], {.uses = 1});
  const auto old_disk = peers[0].host.disk().snapshot();
  ASSERT_TRUE(world.run(redeem_for(add(), ticket)));
  cut_power(peers[0]);
  peers[0].host.disk().restore(old_disk);
  start(peers[0]);
  world.run_for(1min);
  std::ranges::for_each(peers.begin() + 1, peers.begin() + 4, cut_power);
  world.run_for(1min);
  expect_open_bug("expelled-returns-through-a-waking-sponsor", !world.run(redeem_for(add(), ticket)));
  EXPECT_FALSE(world.run(redeem_for(add(), ticket)));
}

TEST_F(Tickets, ANetworkThatSavesNothingStillAdmitsByOneInvite) {
  found(3);
  const Ticket ticket = ticket_from(peers[0], {.uses = 2});
  cut_power(peers[2]);
  world.run_for(1min);
  EXPECT_TRUE(world.run(redeem_for(add(), ticket)));
  EXPECT_TRUE(world.run(redeem_for(add(), ticket)));
}

TEST_F(Tickets, EachRefusalSaysWhy) {
  found(4);
  const auto refusal = [this](Peer& joiner, const Ticket& ticket) {
    const auto outcome = world.run(redeem_for(joiner, ticket));
    return outcome ? "" : outcome.failure().message.substr(0, outcome.failure().message.find(';'));
  };
  Ticket ticket = ticket_from(peers[0], {.role = Role::search, .uses = 5});
  Peer& guest = join(ticket);
  settle();
  expel(peers[1], only(guest));
  EXPECT_EQ(refusal(add(), ticket), "this invite was ended by an expulsion");

  ticket = ticket_from(peers[0], {.uses = 5});
  Peer& early = add();
  EXPECT_EQ(refusal(early, ticket), "");
  world.run_for(11min);
  EXPECT_EQ(refusal(add(), ticket), "this invite has expired");
  EXPECT_EQ(refusal(early, ticket), "");
  ticket.secret = {};
  EXPECT_EQ(refusal(early, ticket), "this invite is unknown to the peer that it names");
}

TEST_F(Tickets, ASponsorThatMissedAnExpulsionDoesNotAdmitByThatInviteAgain) {
  found(6);
  const Ticket used = ticket_from(peers[0], {.role = Role::search, .uses = 5});
  const Ticket unused = ticket_from(peers[0], {});
  Peer& expelled = join(used);
  settle();
  Peer& returner = add();
  Peer& newcomer = add();
  cut_off({0, 7, 8});
  expel(peers[1], only(expelled));
  EXPECT_FALSE(world.run(redeem_for(returner, used)));
  EXPECT_TRUE(world.run(redeem_for(newcomer, unused)));
  world.fabric().heal();
  const auto outcome = world.run(redeem_for(returner, used));
  ASSERT_FALSE(outcome);
  EXPECT_PRED_FORMAT2(IsSubstring, "ended by an expulsion", outcome.failure().message);
}

class Guests : public Community {
 protected:
  Peer& guest_who_may(Role role) {
    Peer& guest = join(ticket_from(peers[0], {.role = role}), /*is_stubborn=*/true);
    settle();
    return guest;
  }
  bool writes(Peer& peer, std::string_view name, bool past_guards = false) {
    dht::Batch batch;
    batch.add({dht::Key{1}, name, dht::Version{2}, "value"});
    const dht::WriteOptions options{.deadline = peer.host.clock().now() + 20s, .past_guards = past_guards};
    return world.run(peer.node->dht().write(batch, options)).status == dht::WriteResult::Status::saved;
  }
};

TEST_F(Guests, HoldersRefuseWhatARoleDoesNotAllow) {
  found(4);
  Peer& searcher = guest_who_may(Role::search);
  Peer& publisher = guest_who_may(Role::publish);
  EXPECT_FALSE(writes(searcher, "z"));
  EXPECT_TRUE(writes(publisher, "z"));
  EXPECT_FALSE(writes(publisher, "z", /*past_guards=*/true));
  const index::Plan plan =
      index::Plan::split(index::kFirstWord, vision::Centres({vision::Code{1}, {99}}), index::Cause::imported, 0);
  const auto imports = [&](Peer& peer) {
    return world.run(peer.node->index().propose({plan}, peer.host.clock().now() + 20s));
  };
  for (Peer* guest : {&searcher, &publisher}) {
    EXPECT_TRUE(asks(*guest, peers[0]));
    for (const transport::Method forbidden : {method::kMuster, method::kSurvey, method::kLearn, Roll::kSightings}) {
      EXPECT_TRUE(asks(peers[1], peers[0], forbidden));
      EXPECT_FALSE(asks(*guest, peers[0], forbidden));
    }
    EXPECT_FALSE(imports(*guest));
  }
  EXPECT_TRUE(imports(peers[1]));
  EXPECT_TRUE(asks(publisher, peers[0], search::HandInNotices::kNotice));
  EXPECT_FALSE(asks(searcher, peers[0], search::HandInNotices::kNotice));
}

TEST_F(Guests, CannotBringOldDates) {
  found(4);
  Peer& guest = guest_who_may(Role::publish);
  const auto soon = [](Peer& peer) { return peer.host.clock().now() + 10s; };
  const auto record = search::NewRecord::of({.descriptors = {{1, 2, 3}}});
  const search::Stamp long_ago{1000};
  search::CopiedItem item;
  record.add_to(item.entries, dht::Version{2});
  search::add_listing(item.entries, key_number(2), record, dht::Version{2}, {.stamp = long_ago});
  const auto date_after_restore_at = [&](Peer& peer) {
    EXPECT_TRUE(world.run(peer.node->restorer().absorb(item, soon(peer))));
    return world.run(peer.node->get(record.id, {}, soon(peer)))->listings.at(0).date;
  };
  // Of an epoch that has passed, and alone.
  dht::Batch listing;
  search::add_listing(listing, key_number(2), record, dht::Version{2}, {.stamp = long_ago, .leaves_thumbnail = true});
  EXPECT_FALSE(world.run(guest.node->dht().write(listing, {.deadline = soon(guest)})).refusals.empty());
  const search::Stamp before = search::stamp_after({}, guest.host.clock());
  EXPECT_GE(date_after_restore_at(guest), before);
  EXPECT_EQ(date_after_restore_at(peers[0]), long_ago);
  EXPECT_EQ(date_after_restore_at(guest), long_ago);
}

TEST_F(Guests, TheirNewsIsNotBelieved) {
  found(4);
  const dht::PeerRow invented{.info = {.id = dht::PeerId{5}, .incarnation = dht::Incarnation{4}}, .stamp = 1};
  dht::wire::News news;
  dht::pack_fact(*news.mutable_facts(), dht::TopicId::peers, invented.fact());
  ASSERT_TRUE(asks(guest_who_may(Role::publish), peers[0], dht::kNewsMethod, news.SerializeAsString()));
  EXPECT_FALSE(peers[0].node->dht().directory().peer(invented.info.id));
  ASSERT_TRUE(asks(peers[1], peers[0], dht::kNewsMethod, news.SerializeAsString()));
  EXPECT_TRUE(peers[0].node->dht().directory().peer(invented.info.id));
}

TEST_F(Guests, TheirKeyServesNoOtherRun) {
  found(4);
  Member& guest = *guest_who_may(Role::publish).member;
  Member& other = *guest_who_may(Role::publish).member;
  Member& holder = *peers[0].member;
  const auto sealed = [](Member& by, const Member& as, const Member& to) {
    std::string datagram;
    by.seal({as.incarnation(), to.incarnation(), 1}, "text", {}, datagram);
    return datagram;
  };
  EXPECT_TRUE(holder.open(sealed(guest, guest, holder)));
  EXPECT_TRUE(other.open(sealed(holder, holder, other)));
  EXPECT_FALSE(guest.open(sealed(holder, holder, other)));
  EXPECT_FALSE(guest.open(sealed(holder, holder, *peers[1].member)));
  EXPECT_FALSE(holder.open(sealed(guest, other, holder)));
  EXPECT_FALSE(holder.open(sealed(guest, *peers[1].member, holder)));
  expect_open_bug("holder-can-pose-as-another", !holder.open(sealed(*peers[2].member, *peers[1].member, holder)));
}

TEST_F(Guests, AStubbornOneIsShutOutAndTheOthersStay) {
  found(4);
  Peer& expelled = guest_who_may(Role::publish);
  Peer& other = guest_who_may(Role::publish);
  expel(peers[0], only(expelled));
  EXPECT_FALSE(asks(expelled, peers[1]));
  EXPECT_TRUE(asks(other, peers[1]));
}

TEST_F(Guests, OneThatOutlivesARestartOfAllLearnsTheNewRuns) {
  found(8);
  Peer& guest = join(ticket_from(peers[0], {.role = Role::search}));
  settle();
  for (Peer& peer : peers | std::views::take(8)) {
    cut_power(peer);
    start(peer);
  }
  world.run_for(1min);
  for (Peer& peer : peers | std::views::take(8)) {
    EXPECT_EQ(guest.node->dht().directory().peer(peer.node->dht().self().id), peer.node->dht().self());
  }
}

}  // namespace
}  // namespace mosaic::members
