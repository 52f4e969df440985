// How the splits of one change of hot clusters reach askers that search once in 12 s, on machines of 235 peers.
// The words' rates and the splits' widths are those that hot_plans.cpp found. Link it with tests/index/index_network.cpp.
#include <fmt/format.h>

#include <random>

#include "tests/index/clusters.h"
#include "tests/index/index_network.h"
using namespace mosaic;
using namespace mosaic::index;

Task<> search(IndexPeer* peer, std::vector<vision::Code> codes) { co_await peer->look_up(codes, 2s); }

int main(int, char** argv) {
  const std::vector<int> rates = {3410, 3397, 3225, 2966, 2544, 2492, 2491, 2474, 2467, 2173, 2127, 1972, 1560, 1549, 1403, 1388, 1369, 1258, 1184, 996, 941, 938, 896, 854, 813, 651, 618, 579, 538, 535, 529, 529, 498, 491, 488, 483, 475, 414, 403, 398, 381, 379, 348, 346, 332, 301, 290, 282, 273, 255, 253, 243, 233, 224};
  const size_t peers = 944;
  IndexNetwork network(std::stoi(argv[1]), peers, {.frozen = true}, 1, 118);
  Random& random = network.world.random();
  const auto centres = random_codes(64, random);
  const Plan top = Plan::split(kFirstWord, vision::Centres(centres), Cause::imported, 0);
  std::vector<Plan> seed = {top};
  for (size_t word = rates.size(); word < 64; ++word) seed.push_back(Plan::split(top.successor(word), vision::Centres(cluster(centres[word], 64, random)), Cause::imported, 0));
  network.begin_proposal(0, seed);
  network.settle();
  // A full-size vocabulary does not double by these splits, and so is not being filled.
  for (size_t word = 0; word < 128; ++word) network.begin_proposal(0, {Plan::stripe(Word{random()}, 2, Cause::imported, 0)});
  network.settle();
  network.world.run_for(190s);
  TaskScope searches;
  std::map<int, uint64_t> before;
  double stale_hottest = 0, stale = 0, extra = 0, calm = 0, peak = 0;
  for (int second = -12; second < 60; ++second) {
    double asked = 0, of_hottest = 0;
    for (size_t word = 0; word < rates.size(); ++word)
      // About when the planner decides.
      if (second == std::min(3000 / rates[word], 10)) network.begin_proposal(network.first_holder(top.successor(word)).value(), {Plan::split(top.successor(word), vision::Centres(cluster(centres[word], std::clamp(rates[word] / 50, 8, 64), random)), Cause::traffic, 0)});
    for (int turn = 0; turn < 78; ++turn) {
      IndexPeer& peer = network.peer(random.below(peers));
      std::vector<vision::Code> codes;
      for (size_t word = 0; word < rates.size() && second >= 0; ++word) {
        const int count = std::poisson_distribution(rates[word] * 4 / 5000.0)(random);
        std::ranges::copy(cluster(centres[word], count, random), std::back_inserter(codes));
        if (peer.index.vocabulary().retirement_of(top.successor(word)) == nullptr) asked += count, of_hottest += word < 3 ? count / 3.0 : 0;
      }
      while (codes.size() < 128) codes.push_back(code_near(centres[rates.size() + random.below(64 - rates.size())], random));
      searches.spawn(search(&peer, codes));
      network.world.run_for(Duration(1s) / 78);
    }
    std::map<int, uint64_t> sent;
    size_t known = 0;
    for (size_t number = 0; number < peers; ++number) {
      for (auto [method, count] : network.peer(number).rpc.counters().datagrams_by_method) sent[method] += count, sent[0] += count;
      for (size_t word = 0; word < rates.size(); ++word) known += network.peer(number).index.vocabulary().retirement_of(top.successor(word)) != nullptr;
    }
    const auto rate = [&](int method) { return double(sent[method] - before[method]) / peers; };
    if (second >= -6 && second < 0) calm += rate(0) / 6;
    if (second >= 0) stale_hottest += of_hottest * 16, stale += asked / 78, extra += rate(0) - calm, peak = std::max(peak, rate(0));
    if (second > -3 && (second < 16 || second % 4 == 0)) fmt::print("{:>3} s: known {:.0f}%, hottest word {:.0f}, stale lookups of a search {:.1f}; datagrams {:.1f}: read {:.1f} news {:.1f} second {:.1f} hear {:.1f}\n", second, 100.0 * known / peers / rates.size(), of_hottest * 16, asked / 78, rate(0), rate(24), rate(25), rate(27), rate(21));
    before = sent;
  }
  fmt::print("hottest holder's lookups {:.0f}; further datagrams of a peer {:.0f}; peak {:.0f} over {:.0f}\n", stale_hottest, extra, peak, calm);
  std::fflush(stdout);
  std::_Exit(0);
}
