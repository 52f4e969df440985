// Machines that are frozen with their clocks, and thaw together, give no answer from before.
#include <gtest/gtest.h>

#include "dht/context.h"
#include "dht/directory/directory.h"
#include "dht/routing_methods.h"
#include "index/postings/lookups.h"
#include "tests/simulator/freeze.h"

namespace mosaic::simulator {
namespace {

constexpr size_t kImages = 12;

struct Layout {
  size_t peers;
  size_t machines;
  size_t regions;
  // Zero for a whole region.
  size_t frozen_machines;
};

std::ostream& operator<<(std::ostream& out, const Layout& layout) {
  return out << layout.peers << "_peers_" << layout.frozen_machines << "_of_" << layout.machines << "_machines_"
             << layout.regions << "_regions";
}

class FrozenMachines : public ::testing::TestWithParam<Layout> {
 protected:
  FrozenMachines()
      : simulation(1, {.peers = GetParam().peers,
                       .machines = GetParam().machines,
                       .regions = GetParam().regions,
                       .index = {.split_at = 3 * kImages * kSmallPicture / 2}}) {
    simulation.require_settling();
    old_images = publish_new_images(simulation, kImages);
    simulation.run_for(15s);
  }

  // The first of them does not hold the first word.
  std::vector<Peer*> victims() {
    Cluster& cluster = simulation.cluster;
    const std::vector<Peer*> peers = cluster.running();
    Peer& first = **std::ranges::find_if(peers, [](Peer* peer) { return !peer->answers_for(index::kFirstWord); });
    std::vector<Peer*> chosen = {&first};
    for (size_t next = 1; next < GetParam().frozen_machines; ++next) {
      chosen.push_back(peers[(first.number + next) % peers.size()]);
    }
    if (GetParam().frozen_machines == 0) {
      std::ranges::copy(peers_in_region_of(cluster, first), std::back_inserter(chosen));
    }
    return chosen;
  }

  void search_after_a_freeze(bool heals) {
    Freeze freeze(simulation, victims());
    freeze.write_meanwhile(old_images, 15s);
    ASSERT_GT(freeze.writes_missed(), kImages / 4);
    freeze.thaw();
    if (heals) {
      simulation.world.fabric().heal();
    }
    simulation.run_for(3s);
  }

  // Frozen holders are dropped first, so that no posting waits in their sockets.
  void retire_the_first_word(Peer& peer) {
    simulation.run_for(10s);
    ASSERT_TRUE(peer.node->index().vocabulary().retirements().empty());
    for (size_t left = kImages; left > 0; --left) {
      (void)simulation.users.publish(peer, simulation.users.new_image());
    }
    ASSERT_TRUE(simulation.run_until([&] { return !peer.node->index().vocabulary().retirements().empty(); }, 1min));
  }

  // Across regions, its list is kept for some seconds longer.
  void split_the_first_word(Peer& peer) {
    retire_the_first_word(peer);
    simulation.run_for(GetParam().regions > 1 ? 5s : 0s);
  }

  void redirect_searches_from_before(const std::function<void(Peer&)>& end_the_first_word) {
    const std::vector<Peer*> chosen = victims();
    simulation.censor.forbid({.method = dht::kReadMethod, .from = chosen.front()->host.address()});
    for (const Image* image : old_images) {
      (void)simulation.users.look_up(*chosen.front(), *image);
      (void)simulation.users.search_for_copy(*chosen.front(), *image);
    }
    simulation.run_for(1ms);
    Freeze freeze(simulation, chosen);
    end_the_first_word(*freeze.others().front());
    thaw_in_ignorance(freeze);
    simulation.run_for(3s);
  }

  // They reach everybody, but learn of no later epoch.
  void thaw_in_ignorance(Freeze& freeze) {
    using namespace dht::method;
    simulation.censor.allow_all();
    for (const Peer* peer : freeze.frozen()) {
      for (const transport::Method method : {kLearn, kHeartbeat, kSurvey, kPropose, kConfirm, dht::kNewsMethod}) {
        simulation.censor.forbid({.method = method, .from = peer->host.address()});
        simulation.censor.forbid({.method = method, .to = peer->host.address()});
      }
    }
    simulation.world.fabric().heal();
    freeze.thaw();
  }

  void learn_of_the_split(Peer& peer) {
    std::optional<index::Lookups> lookups;
    dht::ReadSession session(
        peer.node->dht().reads(), peer.host.clock().now() + 1s,
        [&](uint64_t tag, std::optional<std::string_view> answer) { lookups->on_read(tag, answer); });
    lookups.emplace(peer.node->index(), session, [](uint32_t, const storage::Nearest*) {});
    lookups->add({.word = index::kFirstWord});
    ASSERT_TRUE(simulation.run_until([&] { return !peer.node->index().vocabulary().retirements().empty(); }, 1s));
  }

  void TearDown() override {
    simulation.censor.allow_all();
    simulation.world.fabric().heal();
    simulation.require_full_recovery();
    EXPECT_EQ(simulation.checker.violation(), std::nullopt);
  }

  Simulation simulation;
  std::vector<Image*> old_images;
};

INSTANTIATE_TEST_SUITE_P(Layouts, FrozenMachines,
                         ::testing::Values(Layout{5, 5, 1, 1}, Layout{12, 3, 1, 1}, Layout{24, 6, 1, 1},
                                           Layout{24, 12, 1, 3}, Layout{24, 24, 3, 0}, Layout{24, 24, 3, 6}),
                         ::testing::PrintToStringParamName());

TEST_P(FrozenMachines, ThatHearOnlyEachOtherGiveNoOldAnswer) { search_after_a_freeze(/*heals=*/false); }

TEST_P(FrozenMachines, ThatHearEverybodyGiveNoOldAnswer) { search_after_a_freeze(/*heals=*/true); }

TEST_P(FrozenMachines, MissNoOldImageWhenASearchFromBeforeIsRedirectedToThem) {
  redirect_searches_from_before([this](Peer& peer) { split_the_first_word(peer); });
}

TEST_P(FrozenMachines, MissNoOldImageWhenThatWordHasOnlyJustRetired) {
  redirect_searches_from_before([this](Peer& peer) { retire_the_first_word(peer); });
}

TEST_P(FrozenMachines, MissNoOldImageWhenTheyLearnOfAHandoverDuringAnUpload) {
  const std::vector<Peer*> chosen = victims();
  search::Node& asker = *chosen.front()->node;
  auto proof = std::make_shared<dht::ReadProof>(asker.dht().reads());
  simulation.run_for(1ms);
  Freeze freeze(simulation, chosen);
  split_the_first_word(*freeze.others().front());
  thaw_in_ignorance(freeze);
  learn_of_the_split(*chosen.front());
  freeze.cut_off();
  const Picture& picture = old_images.front()->picture;
  const auto answer = simulation.world.run(asker.searcher().search(
      {.image = simulation.users.painter().with_one_descriptor_changed(picture), .proof = std::move(proof)}));
  EXPECT_TRUE(!answer || answer->partial() || !answer->results.empty());
}

TEST(AHandoverAcrossRegions, CostsNoSecondFarClockWhileItsNewsSpreads) {
  Simulation simulation(1, {.peers = 24, .machines = 24, .regions = 3, .index = {.split_at = 1'000'000}});
  Cluster& cluster = simulation.cluster;
  simulation.world.fabric().set_links([&cluster](Address from, Address to) {
    const auto region_of = [&](Address address) { return cluster.peer_at(address)->node->dht().self().region; };
    return simulated::Link{.delay = region_of(from) == region_of(to) ? 10ms : 75ms};
  });
  simulation.require_settling();
  const Picture picture = publish_new_images(simulation, kImages).front()->picture;
  const std::vector<Peer*> peers = cluster.running();
  const auto knows = [](Peer* peer) { return !peer->node->index().vocabulary().retirements().empty(); };
  const auto time_of_lookup = [&](Peer* asker) {
    const Time began = asker->host.clock().now();
    dht::ReadProof proof(asker->node->dht().reads());
    std::optional<index::Lookups> lookups;
    const auto on_read = [&](uint64_t tag, std::optional<std::string_view> answer) { lookups->on_read(tag, answer); };
    dht::ReadSession session(asker->node->dht().reads(), began + 2s, on_read, &proof);
    lookups.emplace(asker->node->index(), session,
                    [](uint32_t, const storage::Nearest* hits) { EXPECT_NE(hits, nullptr); });
    lookups->add({.word = index::kFirstWord});
    simulation.world.run(session.finish());
    EXPECT_EQ(simulation.world.run(proof.doubts(began + 2s)).size(), 0);
    return asker->host.clock().now() - began;
  };
  const auto time_of_search = [&](Peer* asker) {
    const Time began = asker->host.clock().now();
    const auto answer = simulation.world.run(
        asker->node->searcher().search({.image = simulation.users.painter().with_one_descriptor_changed(picture)}));
    EXPECT_TRUE(answer && !answer->partial() && !answer->results.empty());
    return asker->host.clock().now() - began;
  };
  simulation.run_for(30s);
  Peer* asker = *std::ranges::find_if(peers, [](Peer* peer) { return !peer->answers_for(index::kFirstWord); });
  for (int i = 0; i < 20; ++i) {
    time_of_lookup(asker);
  }
  // A search also waits for its result's record to be confirmed.
  EXPECT_LT(time_of_search(asker) / 1ms, 200);

  for (const transport::Method method : {dht::kNewsMethod, dht::kFetchMethod}) {
    simulation.censor.forbid({.method = method, .from = asker->host.address()});
    simulation.censor.forbid({.method = method, .to = asker->host.address()});
  }
  ASSERT_TRUE(std::ranges::none_of(peers, knows));
  Peer& holder = *cluster.holders_of(index::kFirstWord).front();
  ASSERT_TRUE(simulation.world.run(holder.node->index().propose(
      {index::Plan::stripe(index::kFirstWord, 2, index::Cause::length, 0)}, holder.host.clock().now() + 10s)));
  ASSERT_TRUE(simulation.world.run_until([&] { return std::ranges::any_of(peers, knows); }, 10s));
  simulation.run_for(1s);
  ASSERT_FALSE(knows(asker));
  EXPECT_LT(time_of_lookup(asker) / 1ms, 160);
  EXPECT_LT(time_of_search(asker) / 1ms, 220);

  simulation.run_for(5s);
  ASSERT_FALSE(knows(asker));
  EXPECT_GE(time_of_lookup(asker) / 1ms, 170);
  // Two holders have to second the redirect.
  EXPECT_TRUE(simulation.run_until([&] { return knows(asker); }, 350ms));
  EXPECT_LT(time_of_search(asker) / 1ms, 200);
}

TEST(AHandoverAcrossRegions, CostsAProofFromBeforeItsNewsASecondFarClock) {
  Simulation simulation(1, {.peers = 24, .machines = 24, .regions = 3, .index = {.split_at = 1'000'000}});
  Cluster& cluster = simulation.cluster;
  simulation.require_settling();
  simulation.world.fabric().set_links([&cluster](Address from, Address to) {
    const auto region_of = [&](Address address) { return cluster.peer_at(address)->node->dht().self().region; };
    return simulated::Link{.delay = region_of(from) == region_of(to) ? 10ms : 75ms};
  });
  simulation.run_for(30s);
  const index::Plan plan = index::Plan::stripe(index::kFirstWord, 2, index::Cause::length, 0);
  Peer& asker = *cluster.holders_of(plan.successor(0)).front();
  dht::Reads& reads = asker.node->dht().reads();
  const auto time_of_lookup = [&](index::Word word, dht::ReadProof& proof) {
    const Time began = asker.host.clock().now();
    std::optional<index::Lookups> lookups;
    const auto on_read = [&](uint64_t tag, std::optional<std::string_view> answer) { lookups->on_read(tag, answer); };
    dht::ReadSession session(reads, began + 2s, on_read, &proof);
    lookups.emplace(asker.node->index(), session,
                    [](uint32_t, const storage::Nearest* hits) { EXPECT_NE(hits, nullptr); });
    lookups->add({.word = word});
    simulation.world.run(session.finish());
    EXPECT_EQ(simulation.world.run(proof.doubts(began + 2s)).size(), 0);
    return asker.host.clock().now() - began;
  };
  for (int i = 0; i < 20; ++i) {
    dht::ReadProof proof(reads);
    time_of_lookup(index::kFirstWord, proof);
  }

  dht::ReadProof before(reads);
  Peer& holder = *cluster.holders_of(index::kFirstWord).front();
  ASSERT_TRUE(simulation.world.run(holder.node->index().propose({plan}, holder.host.clock().now() + 10s)));
  ASSERT_TRUE(simulation.run_until([&] { return !asker.node->index().vocabulary().retirements().empty(); }, 10s));
  dht::ReadProof after(reads);
  simulation.run_for(200ms);
  EXPECT_LT(time_of_lookup(plan.successor(0), after) / 1ms, 150);
  EXPECT_GE(time_of_lookup(plan.successor(0), before) / 1ms, 150);
}

// Returns whether any peer was misled.
bool freeze_after_a_rumour(uint64_t seed) {
  Simulation simulation(seed, {.peers = 21, .machines = 7});
  Cluster& cluster = simulation.cluster;
  simulation.require_settling();
  cluster.set_links({.delay = 10ms});
  const std::vector<Image*> images = publish_new_images(simulation, kImages);
  std::vector<Address> cut_off;
  std::vector<Address> others;
  for (const Peer* peer : cluster.running()) {
    (cluster.machine_of(peer->number) == 1 ? cut_off : others).push_back(peer->host.address());
  }
  simulation.world.fabric().partition(cut_off, others);
  simulation.run_for(90s);
  simulation.world.fabric().heal();

  const dht::Directory* misled = nullptr;
  const auto is_misled = [&](Address address) {
    misled = &cluster.peer_at(address)->node->dht().directory();
    return misled->peers().machine_count() < 3;
  };
  if (!simulation.world.run_until([&] { return std::ranges::any_of(others, is_misled); }, 30s)) {
    return false;
  }
  std::vector<Peer*> listed = cluster.running();
  std::erase_if(listed, [&](Peer* peer) { return misled->is_gone(peer->node->dht().self().id); });
  Freeze freeze(simulation, listed);
  freeze.write_meanwhile(images, 15s);
  freeze.thaw();
  simulation.run_for(3s);
  EXPECT_EQ(simulation.checker.violation(), std::nullopt) << "seed " << seed;
  return freeze.writes_missed() > 0;
}

TEST(FrozenAfterAPartition, MachinesThatHaveJustHeardThatTheOthersAreGoneGiveNoOldAnswer) {
  EXPECT_GT(std::ranges::count_if(std::array{1, 2, 3, 4, 5, 6}, freeze_after_a_rumour), 0);
}

}  // namespace
}  // namespace mosaic::simulator
