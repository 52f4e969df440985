// Words whose range a recovery has rebuilt, and of which its former holders may know another past.
#include <gtest/gtest.h>

#include <algorithm>

#include "dht/gossip/fact_store.h"
#include "dht/routing.pb.h"
#include "dht/routing_methods.h"
#include "index/postings/ending.h"
#include "tests/index/clusters.h"
#include "tests/index/index_network.h"

namespace mosaic::index {
namespace {

class RebuiltWords : public testing::TestWithParam<bool> {
 protected:
  explicit RebuiltWords(size_t peers = 8) : network(1, peers, {.frozen = true, .handover_postings_per_second = 100}) {}

  Plan some_split() { return Plan::split(kFirstWord, vision::Centres(random_codes(3, random)), Cause::length, 0); }

  void mend(bool is_mending) {
    for (const size_t peer : network.running()) {
      network.peer(peer).index.set_mending([is_mending](Word word) { return is_mending && word == kFirstWord; });
    }
  }

  size_t stranger_to_first_word(size_t from = 0) {
    while (std::ranges::count(network.running(), from) == 0 || network.peer(from).dht.is_current(kFirstWord)) {
      ++from;
    }
    return from;
  }

  // As overruled holders would have: they hand over some images that the others never saw, and tell of it.
  void retire_elsewhere(const Plan& plan) {
    IndexPeer& peer = network.peer(stranger_to_first_word());
    for (int count = 0; count < 10; ++count) {
      const dht::Key image{random()};
      std::vector<storage::PostingValue> values;
      Filing filing;
      for (const vision::Code& code : network.images[image] = random_codes(20, random)) {
        filing.move(values.size(), plan.successor_for(code, image));
        values.push_back({.code = code});
      }
      ASSERT_TRUE(network.world.run(peer.index.save(image, dht::Version{1}, values, filing, {.background = true})));
    }
    dht::wire::News news;
    news.set_link(dht::wire::News::VISIT);
    pack_fact(*news.mutable_facts(), dht::TopicId::vocabulary, plan.bytes());
    // Each hears it from two others.
    const std::vector<size_t> running = network.running();
    for (const size_t teller : std::span(running).first(3)) {
      for (const size_t hearer : running) {
        ASSERT_TRUE(network.world.run(network.peer(teller).rpc.ask<dht::wire::News>(network.peer(hearer).rpc.self(),
                                                                                    dht::kNewsMethod, news, 1s)));
      }
    }
    network.world.run_for(5s);
    ASSERT_TRUE(peer.index.vocabulary().knows(plan));
  }

  // They are never synced.
  void lose_all_vocabularies() {
    const std::vector<size_t> peers = network.running();
    for (const size_t peer : peers) {
      network.cut_power(peer);
      network.world.host(peer).runtime().disk.remove("vocabulary");
    }
    for (const size_t peer : peers) {
      network.start(peer);
    }
    network.settle();
  }

  uint64_t postings_stored() {
    uint64_t postings = 0;
    for (const size_t peer : network.running()) {
      postings += network.peer(peer).store.totals().postings;
    }
    return postings;
  }

  // The parameter says whether the first wins.
  std::pair<Plan, Plan> two_splits() {
    const Plan one = some_split();
    const Plan other = some_split();
    return (one.fingerprint() < other.fingerprint()) == GetParam() ? std::pair(one, other) : std::pair(other, one);
  }

  IndexNetwork network;
  Random& random = network.world.random();
};

TEST_F(RebuiltWords, OneThatIsMendingTakesNoPlan) {
  network.publish(random_codes(200, random));
  mend(true);
  network.begin_proposal(0, {some_split()});
  network.world.run_for(20s);
  EXPECT_FALSE(stored_ending(network.peer(network.first_holder(kFirstWord).value()).store, kFirstWord));

  mend(false);
  network.world.run_for(20s);
  EXPECT_EQ(network.peer(0).index.status().splits, 1);
}

TEST_F(RebuiltWords, OneThatIsMendingDoesNotRetire) {
  network.publish(random_codes(2000, random), 200);
  network.begin_proposal(0, {some_split()});
  network.world.run_for(1s);
  mend(true);
  network.world.run_for(1min);
  const Index& first_holder = network.peer(network.first_holder(kFirstWord).value()).index;
  ASSERT_EQ(first_holder.status().postings_handed_over, 2000);
  EXPECT_EQ(first_holder.status().splits, 0);

  mend(false);
  network.settle();
  EXPECT_EQ(first_holder.status().splits, 1);
  network.expect_stored_exactly();
}

TEST_F(RebuiltWords, OneThatRetiredElsewhereHandsOverWhatItHasTaken) {
  network.publish(random_codes(2500, random), 250);
  retire_elsewhere(some_split());
  network.world.run_for(1min);
  network.expect_found(0, 5);
  EXPECT_EQ(postings_stored(), 4 * (2500 + 200));
}

TEST_P(RebuiltWords, BothPlansOfOneThatRetiredTwiceLeadToTheirPostings) {
  const auto [ours, theirs] = two_splits();
  const size_t away = stranger_to_first_word(stranger_to_first_word() + 1);
  network.cut_power(away);
  network.publish(random_codes(200, random), 20);
  network.begin_proposal(network.any_peer(), {ours});
  network.settle();
  retire_elsewhere(theirs);
  network.settle();
  network.publish(random_codes(100, random), 20);

  for (const size_t peer : network.running()) {
    EXPECT_EQ(*network.peer(peer).index.vocabulary().retirement_of(kFirstWord), GetParam() ? ours : theirs);
    network.expect_found(peer);
  }
  network.start(away);
  ASSERT_EQ(network.peer(away).index.status().splits, 0);
  network.expect_found(away);

  network.world.run_for(1min);
  while (!network.images.empty()) {
    network.remove(network.images.begin()->first);
  }
  network.world.run_for(2min);
  EXPECT_EQ(postings_stored(), 0);
}

TEST_P(RebuiltWords, AnAuditCountsTheCopiesUnderEitherPlan) {
  const auto [ours, theirs] = two_splits();
  network.publish(random_codes(200, random), 20);
  network.begin_proposal(0, {ours});
  network.settle();
  retire_elsewhere(theirs);
  network.settle();
  IndexPeer& peer = network.peer(0);
  for (const auto& [image, codes] : network.images) {
    const auto audit = network.world.run(peer.index.audit(image, codes, {}, peer.runtime.clock.now() + 10s));
    EXPECT_EQ(audit.value().min_copies, 4);
  }
}

class RecoveredWords : public RebuiltWords {
 protected:
  RecoveredWords() : RebuiltWords(24) {}
};

TEST_F(RecoveredWords, AHandoverGoesOnIfTheWordRetiresElsewhereByTheSamePlan) {
  // Only a real recovery starts an era.
  const size_t survivor = stranger_to_first_word();
  for (const size_t peer : network.running()) {
    if (network.peer(peer).dht.is_current(kFirstWord)) {
      network.cut_power(peer);
    }
  }
  network.world.run_for(15s);
  ASSERT_EQ(network.world.run(network.peer(survivor).dht.force_recovery()).failure, std::nullopt);
  network.world.run_for(1min);
  network.publish(random_codes(4000, random), 250);
  const Plan plan = some_split();
  network.begin_proposal(survivor, {plan});
  network.world.run_for(1s);
  retire_elsewhere(plan);
  network.world.run_for(2min);
  network.settle();
  network.expect_found(survivor, 5);
  network.expect_stored_exactly();
}

TEST_P(RebuiltWords, AHandoverGoesOnIfTheWordRetiresElsewhereByAnotherPlan) {
  const auto [ours, theirs] = two_splits();
  network.publish(random_codes(4000, random), 250);
  network.begin_proposal(0, {ours});
  network.world.run_for(1s);
  retire_elsewhere(theirs);
  ASSERT_EQ(network.peer(0).index.status().splits, 1);
  network.world.run_for(1min);
  EXPECT_EQ(network.peer(0).index.status().splits, 2);
  network.expect_found(0, 5);
}

TEST_F(RebuiltWords, ARetirementThatItsHoldersLackedOutlastsAPowerCutEverywhere) {
  retire_elsewhere(some_split());
  network.world.run_for(1min);
  lose_all_vocabularies();
  network.expect_found(0);
}

TEST_P(RebuiltWords, RivalsOutlastAPowerCutEverywhere) {
  const auto [ours, theirs] = two_splits();
  network.publish(random_codes(200, random), 20);
  network.begin_proposal(0, {ours});
  network.settle();
  retire_elsewhere(theirs);
  network.world.run_for(1min);
  lose_all_vocabularies();
  network.expect_found(0);
}

INSTANTIATE_TEST_SUITE_P(EitherWins, RebuiltWords, testing::Bool());

}  // namespace
}  // namespace mosaic::index
