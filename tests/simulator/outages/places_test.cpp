// Failures that take whole places at once.
#include <ranges>

#include "dht/consensus/lineage.h"
#include "dht/juries/jury.h"
#include "tests/simulator/outages/three_regions.h"

namespace mosaic::simulator {
namespace {

constexpr Request::Kind kSearch = Request::Kind::search;
constexpr Request::Kind kPublish = Request::Kind::publish;

void cut_off(ThreeRegions& network, const std::function<bool(size_t machine)>& is_struck) {
  std::array<std::vector<Address>, 2> sides;
  for (const Peer& peer : network.cluster.peers()) {
    if (is_struck(network.cluster.machine_of(peer.number))) {
      network.struck.insert(peer.number);
    }
    sides.at(network.struck.count(peer.number)).push_back(peer.host.address());
  }
  network.world.fabric().partition(sides[0], sides[1]);
}

// Over all peers and ranges: how often a reader would choose among just the four holders that serve.
double share_of_right_routes(Cluster& cluster) {
  std::map<dht::Key, std::set<dht::PeerId>> serving;
  for (Peer* peer : cluster.running()) {
    for (const dht::RangeStatus& range : peer->node->dht().status().ranges) {
      if (range.answers_reads) {
        serving[range.range.first].insert(peer->node->dht().self().id);
      }
    }
  }
  double right = 0;
  for (Peer* peer : cluster.running()) {
    const dht::Directory& directory = peer->node->dht().directory();
    for (const auto& [key, holders] : serving) {
      const auto is_of_use = [&](dht::PeerId id) { return holders.contains(id) && !directory.is_out(id); };
      right += std::ranges::count_if(directory.routes().holders(*directory.routes().find(key)), is_of_use) == 4 ? 1 : 0;
    }
  }
  return right / static_cast<double>(serving.size() * cluster.running().size());
}

class ATenth : public ::testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(OfMachines, ATenth, ::testing::Values(30, 120));

TEST_P(ATenth, IsCutOffAndReturnsWithoutNewsOfRoutes) {
  const size_t machines = GetParam();
  ThreeRegions network(120, machines, 1);
  const auto& routes = network.cluster.peer(1).node->dht().directory().routes().rows();
  const uint64_t changes_before = routes.changes();
  const Time cut_at = network.world.now();
  cut_off(network, [&](size_t machine) { return machine % 3 == 0 && machine > 0 && machine <= machines * 3 / 10; });
  network.world.run_for(25s);
  network.world.fabric().heal();
  network.world.run_for(15s);
  const Time normal_from = network.world.now();
  // Over a third of the 256 ranges have had a suspension. Each route that is replaced makes two changes.
  EXPECT_LE(routes.changes() - changes_before, 2 * 4);
  EXPECT_GE(share_of_right_routes(network.cluster), 0.97);
  network.world.run_for(10s);
  const Time end = network.world.now();
  network.finish();

  EXPECT_GE(network.service(kSearch, cut_at, end).share_served(), 0.999);
  EXPECT_GE(network.service(kPublish, cut_at, end).share_served(), 0.999);
  EXPECT_LE(network.service(kSearch, normal_from, end).percentile(90) / 1ms,
            network.service(kSearch, cut_at - 10s, cut_at - 2s).percentile(90) / 1ms * 5 / 4);
}

TEST(FourVotersOfARange, AreCutOffAndItsOtherHoldersKeepSearchesComplete) {
  ThreeRegions network(150, 150, 1);
  std::multimap<std::string, size_t, std::greater<>> witnesses_first;
  for (Peer* peer : network.cluster.running()) {
    for (const dht::RangeStatus& range : peer->node->dht().status().ranges) {
      if (range.range.contains(dht::key_of_jury(100))) {
        witnesses_first.emplace(range.role, network.cluster.machine_of(peer->number));
      }
    }
  }
  ASSERT_EQ(witnesses_first.size(), dht::kVoters);
  const auto four = witnesses_first | std::views::values | std::views::take(4);
  const Time cut_at = network.world.now();
  cut_off(network, [&](size_t machine) { return std::ranges::count(four, machine) > 0; });
  network.world.run_for(25s);
  const Time healed_at = network.world.now();
  network.world.fabric().heal();
  network.finish();
  EXPECT_GE(network.service(kSearch, cut_at, healed_at).share_served(), 0.98);
}

class ARegion : public ::testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(LearnedOrLabelled, ARegion, ::testing::Bool());

TEST_P(ARegion, IsLostForGoodAndSearchesStayCompleteThroughTheRepairs) {
  ThreeRegions network(150, 30, 1, GetParam());
  cut_off(network, [](size_t machine) { return machine % 3 == 0; });
  const Time from = network.world.now() + 10s;
  network.world.run_for(100s);
  const Time end = network.world.now();
  network.finish();
  EXPECT_GE(network.service(kSearch, from, end).share_served(), 0.999);
  EXPECT_GE(network.service(kPublish, from, end).share_served(), 0.999);
}

TEST(VotersOfKeyZero, RestartTogetherAndTheirMarkCostsNoRequest) {
  ThreeRegions network(150, 30, 1);
  const auto marks_at = [](Peer* peer) { return peer->node->dht().lineage().length(); };
  std::multimap<std::string, Peer*, std::greater<>> witnesses_first;
  for (Peer* peer : network.cluster.running()) {
    for (const dht::RangeStatus& range : peer->node->dht().status().ranges) {
      if (range.range.contains(dht::Lineage::kAnchor)) {
        witnesses_first.emplace(range.role, peer);
      }
    }
  }
  const Time from = network.world.now();
  for (Peer* peer : witnesses_first | std::views::values | std::views::take(4)) {
    network.struck.insert(peer->number);
    network.cluster.crash(*peer);
    network.cluster.start(*peer);
  }
  const auto await_mark = [&](auto quantifier) {
    const Time began = network.world.now();
    while (!quantifier(network.cluster.running(), marks_at) && network.world.now() < began + 20s) {
      network.world.run_for(10ms);
    }
    return (network.world.now() - began) / 1ms;
  };
  ASSERT_LT(await_mark(std::ranges::any_of), 20'000);
  const Time marked_at = network.world.now();
  const int64_t spread_ms = await_mark(std::ranges::all_of);
  network.world.run_for(3s);
  const Time end = network.world.now();
  network.finish();
  RecordProperty("spread_ms", std::to_string(spread_ms));
  RecordProperty("slowest_ms", std::to_string(network.service(kSearch, marked_at, end).times.back() / 1ms));
  RecordProperty("slowest_before_ms",
                 std::to_string(network.service(kSearch, from - 10s, from - 2s).times.back() / 1ms));
  EXPECT_LT(spread_ms, 5000);
  EXPECT_GE(network.service(kSearch, marked_at, end).share_served(), 0.97);
  EXPECT_EQ(network.service(kPublish, from, end).share_served(), 1);
  // Whether it shows depends on the draw, which any change to the peers alters.
  if (network.service(kSearch, marked_at, end).share_served() < 1 && !HasFailure()) {
    GTEST_SKIP() << "expected failure: searches-fail-just-after-a-mark";
  }
}

TEST(LostQuorums, MakeSearchesPartialWithoutAWait) {
  ThreeRegions network(150, 150, 1);
  for (Peer& peer : network.cluster.peers()) {
    if (network.world.random().below(3) == 0) {
      network.cluster.crash(peer);
    }
  }
  network.world.run_for(20s);
  const vision::synthetic::Generator generator;
  std::vector<Duration> waits;
  for (Peer* peer : network.cluster.running()) {
    if (peer->number % 3 == peer->number / 3 % 3) {
      const Time began = network.world.now();
      const auto answer = network.world.run(peer->node->searcher().search({.image = generator.image(peer->number)}));
      if (answer && answer->partial()) {
        waits.push_back(network.world.now() - began);
      }
    }
  }
  network.finish();
  ASSERT_GT(waits.size(), 25);
  std::ranges::sort(waits);
  RecordProperty("median_ms", std::to_string(waits[waits.size() / 2] / 1ms));
  RecordProperty("p90_ms", std::to_string(waits[waits.size() * 9 / 10] / 1ms));
  // The lookups and then the records may each have to ask in both other regions.
  EXPECT_LT(waits[waits.size() * 9 / 10] / 1ms, 700);
}

}  // namespace
}  // namespace mosaic::simulator
