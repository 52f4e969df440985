// Measures the tail of 128 reads in the simulator, at network sizes that one machine cannot run.
//
//   read_tail PEERS SEARCHES
#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <vector>

#include "tests/dht/routing/routing_network.h"

namespace mosaic::dht {
namespace {

using testing::RoutingNetwork;

constexpr size_t kReads = 128;

struct Scenario {
  const char* name;
  uint32_t regions = 1;
  double loss = 0;
  // One peer in a hundred, and at least one.
  bool some_slow = false;
  bool some_dead = false;
  bool labelled = true;
};

Task<> search(RoutingNetwork* network, size_t asker, std::vector<Duration>* waits) {
  simulated::World& world = network->world();
  const Time start = world.now();
  ReadSession session((*network)[asker].reads, network->after(asker, 2s),
                      [](uint64_t /*tag*/, std::optional<std::string_view> /*answer*/) {});
  for (size_t read = 0; read < kReads; ++read) {
    session.add(testing::kEcho, Key{world.random()()}, std::string(72, 'q'), read);
  }
  co_await session.finish();
  waits->push_back(world.now() - start);
}

void measure(const Scenario& scenario, size_t peers, size_t searches) {
  RoutingNetwork network(1);
  simulated::World& world = network.world();
  check(network.grow(peers, scenario.labelled ? scenario.regions : 1) && network.deal(std::bit_width(peers)),
        "the network forms");
  const size_t victims = std::max<size_t>(1, peers / 100);
  const auto is_victim = [&](size_t index) { return index % (peers / victims) == 0; };
  const uint32_t first_host = network.address(0).host;
  check(network.address(peers - 1).host == first_host + peers - 1, "hosts are numbered in a row");
  world.fabric().set_links([&](Address from, Address to) {
    const bool far = (from.host - first_host) % scenario.regions != (to.host - first_host) % scenario.regions;
    const bool slow = scenario.some_slow && is_victim(from.host - first_host);
    return simulated::Link{
        .delay = (far ? 75ms : 250us) + (slow ? 200ms : 0ms), .jitter = 500us, .loss = scenario.loss};
  });
  for (size_t index = 0; index < peers; ++index) {
    if (scenario.some_dead && is_victim(index)) {
      network.crash(index);
    }
  }

  std::vector<Duration> waits;
  TaskScope running;
  for (size_t started = 0; started < searches;) {
    if (const size_t asker = world.random().below(peers); !is_victim(asker)) {
      running.spawn(search(&network, asker, &waits));
      ++started;
      world.run_for(2ms);
    }
  }
  world.run_for(3s);

  ReadCounters total;
  for (size_t index = 0; index < peers; ++index) {
    if (!is_victim(index)) {
      total.messages += network[index].reads.counters().messages;
      total.failed_reads += network[index].reads.counters().failed_reads;
    }
  }
  std::ranges::sort(waits);
  const auto wait_ms = [&](size_t thousandths) {
    return std::chrono::duration<double, std::milli>(waits[waits.size() * thousandths / 1000]).count();
  };
  fmt::print("{:<22} p50 {:6.1f}  p99 {:6.1f}  p99.9 {:6.1f} ms  {:6.2f} messages a search  {} reads failed\n",
             scenario.name, wait_ms(500), wait_ms(990), wait_ms(999),
             static_cast<double>(total.messages) / static_cast<double>(searches), total.failed_reads);
}

}  // namespace
}  // namespace mosaic::dht

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): a benchmark may end on an exception.
  using mosaic::dht::Scenario;
  const size_t peers = argc == 3 ? std::strtoul(argv[1], nullptr, 10) : 0;
  const size_t searches = argc == 3 ? std::strtoul(argv[2], nullptr, 10) : 0;
  if (peers < 8 || searches == 0) {
    fmt::print(stderr, "usage: read_tail PEERS SEARCHES, with 8 peers or more\n");
    return 2;
  }
  for (const Scenario& scenario : {Scenario{.name = "calm"},
                                   {.name = "1% loss", .loss = 0.01},
                                   {.name = "1% slowed by 200 ms", .some_slow = true},
                                   {.name = "1% dead", .some_dead = true},
                                   {.name = "3 regions", .regions = 3},
                                   {.name = "3 regions, 1% dead", .regions = 3, .some_dead = true},
                                   {.name = "3 regions, no labels", .regions = 3, .labelled = false},
                                   {.name = "5 regions", .regions = 5},
                                   {.name = "5 regions, 0.1% loss", .regions = 5, .loss = 0.001}}) {
    mosaic::dht::measure(scenario, peers, searches);
  }
}
