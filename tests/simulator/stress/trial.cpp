#include "tests/simulator/stress/trial.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace mosaic::simulator {
namespace {

constexpr size_t kUsualMachines = 12;
constexpr size_t kWordsForEachPeer = 5;
constexpr size_t kFewestWords = 256;
// Small networks get more than their share, or a spell would have too few requests for a p99.
constexpr Traffic::Rates kRatesForEachPeer = {.searches = 5.0 / 60, .publishes = 2.0 / 60};
constexpr Traffic::Rates kLeastRates = {.searches = 20, .publishes = 4};
// Until most pairs of peers have met, their handshakes would inflate the calm.
constexpr Duration kLeastWarmUp = 10s;
constexpr Duration kMostWarmUp = 40s;
constexpr Duration kWarmUpForEachPeer = 400ms;
constexpr Duration kCalmTime = 20s;

size_t machines_of(const TrialOptions& options) {
  return std::min(options.peers, options.machines > 0 ? options.machines : kUsualMachines);
}

}  // namespace

double Trial::Service::percent_within(Duration limit) const {
  return 100 * static_cast<double>(std::ranges::upper_bound(times, limit) - times.begin()) / static_cast<double>(asked);
}

double Trial::Service::percent_of_admitted() const {
  return 100 * static_cast<double>(times.size()) / static_cast<double>(asked - refused);
}

double Trial::Service::milliseconds_at(double quantile) const {
  const auto rank = static_cast<size_t>(quantile * static_cast<double>(times.size()));
  return times.empty() ? INFINITY : std::chrono::duration<double, std::milli>(times.at(rank)).count();
}

Trial::Trial(const TrialOptions& options)
    : world(options.seed),
      cluster(world, {.peers = options.peers,
                      .machines = machines_of(options),
                      .regions = options.regions,
                      .hubs_from_peers = options.has_hubs ? 0 : dht::Options().hubs_from_peers,
                      .store = {.min_free_bytes = 0},
                      .index = {.frozen = true}}),
      traffic(world, cluster),
      options_(options) {
  options_.machines = machines_of(options);
  world.set_verbose(options.verbose);
  std::unordered_map<uint64_t, size_t> machine_at;
  for (const Peer& peer : cluster.peers()) {
    machine_at[peer.host.address().packed()] = cluster.machine_of(peer.number);
  }
  const simulated::Link far{.delay = options.round_trip * 3 / 8, .jitter = options.round_trip / 4};
  world.fabric().set_links([machine_at, far](Address from, Address to) {
    return machine_at.at(from.packed()) == machine_at.at(to.packed()) ? simulated::Link() : far;
  });
  for (int seconds = 0; cluster.why_unsettled(); ++seconds) {
    check(seconds < 300, "the network is founded");
    world.run_for(1s);
  }
  traffic.seed(std::max(kFewestWords, kWordsForEachPeer * options.peers));
  for (simulated::Machine* machine : machines()) {
    machine->processor.set_rate(kProcessorRate);
  }
  traffic.set_rates(usual_rates());
  world.run_for(std::clamp<Duration>(kWarmUpForEachPeer * options.peers, kLeastWarmUp, kMostWarmUp));
}

Trial::~Trial() {
  // Requests refer to the traffic, so they must end first.
  world.set_verbose(false);
  for (Peer& peer : cluster.peers()) {
    cluster.crash(peer);
  }
}

Traffic::Rates Trial::usual_rates() const {
  const Traffic::Rates share = kRatesForEachPeer * static_cast<double>(options_.peers);
  return {.searches = std::max(share.searches, kLeastRates.searches),
          .publishes = std::max(share.publishes, kLeastRates.publishes)};
}

std::vector<simulated::Machine*> Trial::machines() {
  std::vector<simulated::Machine*> all;
  all.reserve(options_.machines);
  for (size_t machine = 0; machine < options_.machines; ++machine) {
    all.push_back(&cluster.peer(machine).host.machine());
  }
  return all;
}

std::vector<Peer*> Trial::pick_peers(size_t count) {
  std::vector<Peer*> peers;
  while (peers.size() < count) {
    if (const size_t number = world.random().below(options_.peers); picked_.insert(number).second) {
      peers.push_back(&cluster.peer(number));
    }
  }
  return peers;
}

std::vector<Peer*> Trial::pick_machines(size_t count) {
  std::set<size_t> chosen;
  while (chosen.size() < std::min(count, options_.machines)) {
    if (const size_t machine = world.random().below(options_.machines); !picked_.contains(machine)) {
      chosen.insert(machine);
    }
  }
  std::vector<Peer*> peers;
  for (Peer& peer : cluster.peers()) {
    if (chosen.contains(cluster.machine_of(peer.number))) {
      picked_.insert(peer.number);
      peers.push_back(&peer);
    }
  }
  return peers;
}

void Trial::count() {
  Counters sums;
  for (Peer* peer : cluster.running()) {
    if (is_healthy(peer->number)) {
      const dht::Status status = peer->node->dht().status();
      sums.datagrams_sent += static_cast<double>(peer->host.datagrams_sent());
      sums.repair_bytes += static_cast<double>(status.repair_bytes_received);
      sums.recent_write_bytes += static_cast<double>(status.recent_write_bytes);
      sums.epochs += static_cast<double>(status.epochs_decided);
      for (const dht::RangeStatus& range : status.ranges) {
        sums.suspended_holders += static_cast<double>(range.suspended.size());
      }
      sums.pressure_on_searches += peer->node->rpc().pressure().on_searches();
      sums.pressure_on_publishes += peer->node->rpc().pressure().on_publishes();
      sums.congestion_ms += peer->node->rpc().congestion() / 1.0ms;
      for (const auto& [method, datagrams] : peer->node->rpc().counters().datagrams_by_method) {
        sums.datagrams_by_method[method] += datagrams;
      }
      sums.records_to_tidy += static_cast<double>(peer->node->records_to_tidy());
    }
  }
  for (const simulated::Machine* machine : machines()) {
    sums.processor_work += static_cast<double>(machine->processor.units_served());
  }
  counters_[world.now()] = sums;
}

Spell Trial::run(Duration length) {
  const Spell spell{.from = world.now(), .to = world.now() + length};
  for (count(); world.now() < spell.to; count()) {
    world.run_for(1s);
  }
  return spell;
}

Spell Trial::run_calm() {
  const Spell calm = run(kCalmTime);
  run(1s);
  return calm;
}

void Trial::finish() {
  traffic.set_rates({});
  const auto is_idle = [](const Peer& peer) { return peer.requests.size() == 0 || peer.host.clock().paused(); };
  for (int seconds = 0; !std::ranges::all_of(cluster.peers(), is_idle); ++seconds) {
    check(seconds < 60, "every request is answered");
    world.run_for(1s);
  }
}

Trial::Service Trial::service(Request::Kind kind, const Spells& spells) const {
  Service service;
  for (const Request& request : traffic.requests()) {
    const auto contains_it = [&](const Spell& spell) { return spell.contains(request.began); };
    if (request.kind == kind && is_healthy(request.peer) && std::ranges::any_of(spells, contains_it)) {
      ++service.asked;
      service.refused += request.was_refused ? 1 : 0;
      if (request.took) {
        service.times.push_back(*request.took);
      }
    }
  }
  std::ranges::sort(service.times);
  return service;
}

std::string Trial::timeline() const {
  const auto healthy = static_cast<double>(options_.peers - picked_.size());
  std::string text;
  for (auto before = counters_.begin(), after = std::next(before); after != counters_.end(); before = after++) {
    text += fmt::format("{:>4} s:", (before->first - counters_.begin()->first) / 1s);
    const Counters& sums = after->second;
    for (const auto& [name, kind, pressure] :
         {std::tuple("searches", Request::Kind::search, sums.pressure_on_searches),
          std::tuple("publishes", Request::Kind::publish, sums.pressure_on_publishes)}) {
      const Service served = service(kind, {{before->first, after->first}});
      text +=
          fmt::format(" {} {}/{}/{}, p99 {:.0f} ms, pressure {:.1f};", name, served.times.size(),
                      served.asked - served.refused, served.asked, served.milliseconds_at(0.99), pressure / healthy);
    }
    text += fmt::format(" congestion {:.1f} ms; epochs {}; datagrams by method", sums.congestion_ms / healthy,
                        sums.epochs - before->second.epochs);
    for (auto earlier = before->second.datagrams_by_method; const auto& [method, count] : sums.datagrams_by_method) {
      text += count > earlier[method] ? fmt::format(" {}:{}", method, count - earlier[method]) : "";
    }
    text += '\n';
  }
  return text;
}

double Trial::per_second(double Counters::* counter, const Spells& spells) const {
  double growth = 0;
  double seconds = 0;
  for (const Spell& spell : spells) {
    growth += counters_at(spell.to).*counter - counters_at(spell.from).*counter;
    seconds += spell.seconds();
  }
  return growth / seconds;
}

}  // namespace mosaic::simulator
