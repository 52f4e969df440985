// How long a word that draws 3,400 lookups a second at each holder takes to freeze and to retire, among 512 peers on 64
// machines. Every four seconds another machine gets a queue for eight. Usage: hot_handover SEED QUEUE_MS.
#include <fmt/format.h>

#include "tests/index/clusters.h"
#include "tests/index/index_network.h"
using namespace mosaic;
using namespace mosaic::index;

Task<> search(IndexPeer* peer, std::vector<vision::Code> codes) { co_await peer->look_up(codes, 2s); }

int main(int, char** argv) {
  IndexNetwork network(std::stoi(argv[1]), 512, {}, 1, 8);
  Random& random = network.world.random();
  const auto centres = random_codes(64, random);
  const Plan top = Plan::split(kFirstWord, vision::Centres(centres), Cause::imported, 0);
  network.begin_proposal(0, {top});
  network.settle();
  const size_t kWords = 16;
  for (size_t word = 0; word < kWords; ++word) {
    network.publish(cluster(centres[word], 2800, random), 400);
    const dht::Key image = network.begin_publish(0, cluster(centres[word], 100, random));
    network.finish_publishes();
    network.remove(image);
  }
  network.world.run_for(60s);
  const Duration queue = std::stoi(argv[2]) * 1ms;
  const uint32_t first = network.world.host(0).address().host;
  network.world.fabric().set_links([&](Address from, Address to) {
    const uint64_t turn = network.world.now().time_since_epoch() / 4s;
    const auto lag = [&](Address at) { const uint64_t m = (at.host - first) / 8; return m == turn * 37 % 64 || m == (turn - 1) * 37 % 64 ? queue : 0us; };
    return simulated::Link{.delay = 1ms + ((from.host - first) / 8 == (to.host - first) / 8 ? 0us : lag(from) + lag(to))};
  });
  TaskScope searches;
  std::vector<double> frozen, retired, served;
  for (size_t word = 0; word < kWords; ++word) {
    network.world.run_for(4s + random.below(4000) * 1ms);
    const Time began = network.world.now();
    std::vector<uint64_t> before;
    for (size_t n = 0; n < 512; ++n) before.push_back(network.peer(n).store.totals().lookups);
    double froze = 0;
    for (int turn = 0; network.world.now() < began + 60s; ++turn) {
      searches.spawn(search(&network.peer(random.below(512)), cluster(centres[word], 12, random)));
      network.world.run_for(Duration(1s) * 12 / 13600);
      if (turn % 50 != 0) continue;
      bool is_retired = false;
      for (size_t n = 0; n < 512; ++n) {
        is_retired |= network.peer(n).index.vocabulary().retirement_of(top.successor(word)) != nullptr;
        if (froze == 0 && network.peer(n).store.version_of(top.successor(word), storage::kEndingName)) froze = (network.world.now() - began) / 1.0s;
      }
      if (is_retired) break;
    }
    uint64_t most = 0;
    for (size_t n = 0; n < 512; ++n) most = std::max(most, network.peer(n).store.totals().lookups - before[n]);
    frozen.push_back(froze), retired.push_back((network.world.now() - began) / 1.0s), served.push_back(most / 1000.0);
  }
  for (auto* all : {&frozen, &retired, &served}) std::ranges::sort(*all);
  fmt::print("frozen  {:.1f}\nretired {:.1f}\nthousands at the busiest {:.0f}\n", fmt::join(frozen, " "), fmt::join(retired, " "), fmt::join(served, " "));
  std::fflush(stdout);
  std::_Exit(0);
}
