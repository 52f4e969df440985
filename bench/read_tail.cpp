// Measures the tail of 128 reads in the simulator, at network sizes that one machine cannot run.
//
//   read_tail PEERS SEARCHES [PART_OF_A_SCENARIO'S_NAME]
#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdlib>
#include <random>
#include <string_view>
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
  // Above 0, peers share machines that stall this often, and a search reads two records after its lookups.
  double stalls_a_second = 0;
  // A stall lasts 2 ms or more, and the chance of a longer one falls with this power of its length.
  double stall_power = 0;
};

// Virtual machines that are short of their host's time. Half of the stalls hold up the machine's network, which its
// peers cannot see, and the others hold up its peers. Each packet takes the sender's network a moment, in turn.
class StallingMachines {
 public:
  static constexpr size_t kMachines = 100;

  StallingMachines(RoutingNetwork& network, const Scenario& scenario) : network_(network), scenario_(scenario) {
    for (size_t machine = 0; machine < kMachines; ++machine) {
      stalling_.spawn(stall(machine));
    }
  }

  Duration delay(size_t from, size_t to) {
    const Time now = network_.world().now();
    Time& sent = sent_until_[from % kMachines];
    sent = std::max({sent, now, stalled_until_[from % kMachines]}) + 50us;
    return std::max(sent, stalled_until_[to % kMachines]) - now +
           milliseconds(std::exponential_distribution(1 / 0.5)(network_.world().random()));
  }

 private:
  static Duration milliseconds(double count) { return Duration(std::lround(1000 * count)); }

  Task<> stall(size_t machine) {
    simulated::World& world = network_.world();
    for (bool of_network = true;; of_network = !of_network) {
      co_await Sleep(world.clock(),
                     milliseconds(1000 * std::exponential_distribution(scenario_.stalls_a_second)(random_)));
      const double chance = std::uniform_real_distribution(1e-5, 1.0)(random_);
      const Duration length = milliseconds(2 * std::pow(chance, -1 / scenario_.stall_power));
      if (of_network) {
        stalled_until_[machine] = world.now() + length;
      }
      for (size_t peer = machine; !of_network && peer < network_.size(); peer += kMachines) {
        world.host(peer).clock().pause();
      }
      co_await Sleep(world.clock(), length);
      for (size_t peer = machine; !of_network && peer < network_.size(); peer += kMachines) {
        world.host(peer).clock().resume();
      }
    }
  }

  RoutingNetwork& network_;
  const Scenario scenario_;
  // Its own, so that every version meets the same stalls.
  simulated::SeededRandom random_{1};
  std::vector<Time> stalled_until_{kMachines};
  std::vector<Time> sent_until_{kMachines};
  TaskScope stalling_;
};

Task<> search(RoutingNetwork* network, size_t asker, size_t records, std::vector<Duration>* waits) {
  simulated::World& world = network->world();
  const Time start = world.now();
  ReadSession session((*network)[asker].reads, network->after(asker, 2s),
                      [](uint64_t /*tag*/, std::optional<std::string_view> /*answer*/) {});
  for (const size_t reads : {kReads, records}) {
    for (size_t read = 0; read < reads; ++read) {
      session.add(testing::kEcho, Key{world.random()()}, std::string(72, 'q'), read);
    }
    co_await session.finish();
  }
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
  std::optional<StallingMachines> machines;
  if (scenario.stalls_a_second > 0) {
    machines.emplace(network, scenario);
  }
  world.fabric().set_links([&](Address from, Address to) {
    if (machines) {
      return simulated::Link{.delay = 250us + machines->delay(from.host - first_host, to.host - first_host)};
    }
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
  simulated::SeededRandom askers(2);
  for (size_t started = 0; started < searches;) {
    if (const size_t asker = askers.below(peers); !is_victim(asker)) {
      running.spawn(search(&network, asker, machines ? 2 : 0, &waits));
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
  const size_t peers = argc >= 3 ? std::strtoul(argv[1], nullptr, 10) : 0;
  const size_t searches = argc >= 3 ? std::strtoul(argv[2], nullptr, 10) : 0;
  if (peers < 8 || searches == 0) {
    fmt::print(stderr, "usage: read_tail PEERS SEARCHES [SCENARIO], with 8 peers or more\n");
    return 2;
  }
  for (const Scenario& scenario :
       {Scenario{.name = "calm"},
        {.name = "1% loss", .loss = 0.01},
        {.name = "1% slowed by 200 ms", .some_slow = true},
        {.name = "1% dead", .some_dead = true},
        {.name = "3 regions", .regions = 3},
        {.name = "3 regions, 1% dead", .regions = 3, .some_dead = true},
        {.name = "3 regions, 1% slowed", .regions = 3, .some_slow = true},
        {.name = "2 regions, 1% slowed", .regions = 2, .some_slow = true},
        {.name = "3 regions, no labels", .regions = 3, .labelled = false},
        {.name = "5 regions", .regions = 5},
        {.name = "5 regions, 0.1% loss", .regions = 5, .loss = 0.001},
        {.name = "mild stalls", .stalls_a_second = 10, .stall_power = 2.5},
        {.name = "heavy stalls", .stalls_a_second = 20, .stall_power = 1.8},
        {.name = "mild stalls, 1% dead", .some_dead = true, .stalls_a_second = 10, .stall_power = 2.5}}) {
    if (argc == 3 || std::string_view(scenario.name).find(argv[3]) != std::string_view::npos) {
      mosaic::dht::measure(scenario, peers, searches);
    }
  }
}
