// Whole peers in the simulator, of which some are slow, and which ones changes. What does that cost the others'
// searches?
//
//   slow_holders starved late stopped thin lossy --peers 480 --machines 480
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <deque>
#include <ranges>

#include "tests/simulator/slowness.h"
#include "tests/simulator/stress/hosts.h"
#include "tests/simulator/stress/trial.h"

namespace mosaic::simulator {
namespace {

struct Options {
  TrialOptions trial{.peers = 480, .machines = 24, .share = 0.25, .round_trip = 2ms};
  std::vector<std::string> ailments;
  int seconds = 60;
  // How long each victim stays one, or 0 for good.
  int turn_seconds = 60;
  double load = 1;
};

const std::map<std::string, Slowness>& slownesses() {
  static const std::map<std::string, Slowness> all = {{"calm", {}},
                                                      {"starved", {}},
                                                      {"late", {.whole_machines = true, .line = {.delay = 15ms}}},
                                                      {"stopped", {.stopped = 90ms, .period = 100ms}},
                                                      {"thin", {.line = {.bytes_per_second_up = 128e3}}},
                                                      {"lossy", {.whole_machines = true, .line = {.loss = 0.1}}}};
  return all;
}

class Bench {
 public:
  explicit Bench(const Options& options) : options_(options), trial_(options.trial) {
    peers_on_.resize(trial_.options().machines);
    for (Peer& peer : trial_.cluster.peers()) {
      machine_at_[peer.host.address().packed()] = trial_.cluster.machine_of(peer.number);
      peers_on_[trial_.cluster.machine_of(peer.number)].push_back(&peer);
    }
    while (thefts_.size() < peers_on_.size()) {
      thefts_.emplace_back(random_());
    }
    trial_.world.fabric().set_links([this](Address from, Address to) {
      const size_t sender = machine_at_.at(from.packed());
      const size_t receiver = machine_at_.at(to.packed());
      const Time now = trial_.world.now();
      const Duration round_trip = options_.trial.round_trip;
      return sender == receiver
                 ? simulated::Link()
                 : simulated::Link{.delay = (round_trip * 3 / 8) +
                                            std::max(thefts_[sender].wait_at(now), thefts_[receiver].wait_at(now)),
                                   .jitter = round_trip / 4};
    });
    trial_.traffic.set_rates(trial_.usual_rates() * options.load);
    trial_.world.run_for(kTimeBetween);
  }

  // All its victims fall ill at once, so the first seconds are counted apart.
  void measure(const std::string& ailment) {
    const double victims = ailment == "calm" ? 0 : options_.trial.share * static_cast<double>(peers_on_.size());
    while (static_cast<double>(victims_.size()) < victims) {
      strike(ailment);
    }
    Tally onset;
    Tally tally;
    double replacements = 0;
    for (int second = -kSecondsOfOnset; second < options_.seconds; ++second) {
      run_a_second(second < 0 ? onset : tally);
      for (replacements += options_.turn_seconds > 0 ? victims / options_.turn_seconds : 0; replacements >= 1;
           --replacements) {
        strike(ailment);
        cure_first();
      }
    }
    while (!victims_.empty()) {
      cure_first();
    }
    trial_.world.run_for(kTimeBetween);
    check(trial_.traffic.wrong_answers().empty(), "no answer is wrong");
    print("  onset", onset);
    print(ailment, tally);
  }

 private:
  static constexpr Duration kTimeBetween = 10s;
  static constexpr int kSecondsOfOnset = 10;

  struct Victim {
    size_t machine;
    std::unique_ptr<SlowSpell> spell;
  };
  struct Counts {
    double messages = 0;
    double hedges = 0;
    double served = 0;
    double datagrams = 0;
    double bytes = 0;
    double peer_seconds = 0;

    void add(const Counts& after, const Counts& before) {
      for (const auto count :
           {&Counts::messages, &Counts::hedges, &Counts::served, &Counts::datagrams, &Counts::bytes}) {
        this->*count += after.*count - before.*count;
      }
      ++peer_seconds;
    }
  };
  struct Tally {
    Counts quick;
    Counts slow;
    std::map<size_t, double> served_by_peer;
    // Of the peers that were not slow then.
    std::vector<const Request*> searches;
  };

  static Counts counts_of(Peer& peer) {
    const dht::ReadCounters& reads = peer.node->dht().reads().counters();
    return {.messages = static_cast<double>(reads.messages),
            .hedges = static_cast<double>(reads.hedge_messages),
            .served = static_cast<double>(reads.reads_served),
            .datagrams = static_cast<double>(peer.host.datagrams_sent()),
            .bytes = static_cast<double>(peer.host.line().bytes_carried(simulated::Line::Way::up))};
  }

  bool is_victim(size_t machine) const { return std::ranges::count(victims_, machine, &Victim::machine) > 0; }

  void strike(const std::string& ailment) {
    size_t machine = random_.below(peers_on_.size());
    while (is_victim(machine)) {
      machine = random_.below(peers_on_.size());
    }
    if (ailment == "starved") {
      thefts_[machine].set(0.5, 10ms);
    }
    victims_.push_back(
        {machine, std::make_unique<SlowSpell>(trial_.world, peers_on_[machine], slownesses().at(ailment))});
  }

  void cure_first() {
    thefts_[victims_.front().machine].set(Theft::kUsualShare, Theft::kUsualStall);
    victims_.pop_front();
  }

  void run_a_second(Tally& tally) {
    std::vector<Counts> before;
    std::ranges::transform(trial_.cluster.peers(), std::back_inserter(before), counts_of);
    const std::deque<Request>& requests = trial_.traffic.requests();
    const size_t first = requests.size();
    trial_.world.run_for(1s);
    for (Peer& peer : trial_.cluster.peers()) {
      const Counts after = counts_of(peer);
      (is_victim(trial_.cluster.machine_of(peer.number)) ? tally.slow : tally.quick).add(after, before[peer.number]);
      tally.served_by_peer[peer.number] += after.served - before[peer.number].served;
    }
    for (const Request& request : requests | std::views::drop(first)) {
      if (request.kind == Request::Kind::search && !is_victim(trial_.cluster.machine_of(request.peer))) {
        tally.searches.push_back(&request);
      }
    }
  }

  void print(const std::string& ailment, const Tally& tally) const {
    Trial::Service service{.asked = tally.searches.size()};
    for (const Request* search : tally.searches) {
      service.times.push_back(search->took.value_or(1h));
    }
    std::ranges::sort(service.times);
    const auto& [quick, slow, served_by_peer, searches] = tally;
    const double peer_seconds = quick.peer_seconds + slow.peer_seconds;
    fmt::print(
        "{:<8} p50 {:5.1f}  p90 {:5.1f}  p99 {:5.1f} ms  {:6.2f}% complete  {:5.1f} messages a search  hedges {:4.1f}% "
        "({:4.1f}% with the slow askers')  a slow peer reads {:3.0f}% of a quick one, the busiest {:.1f} times the "
        "mean  "
        "{:.1f} datagrams and {:.1f} kB in a peer's second\n",
        ailment, service.milliseconds_at(0.5), service.milliseconds_at(0.9), service.milliseconds_at(0.99),
        service.percent_within(1min), quick.messages / static_cast<double>(service.asked),
        100 * quick.hedges / quick.messages, 100 * (quick.hedges + slow.hedges) / (quick.messages + slow.messages),
        100 * slow.served / std::max(slow.peer_seconds, 1.0) / (quick.served / quick.peer_seconds),
        std::ranges::max(served_by_peer | std::views::values) * static_cast<double>(served_by_peer.size()) /
            (quick.served + slow.served),
        (quick.datagrams + slow.datagrams) / peer_seconds, (quick.bytes + slow.bytes) / peer_seconds / 1e3);
    std::ignore = std::fflush(stdout);
  }

  const Options options_;
  Trial trial_;
  // Its own, so that every version meets the same victims.
  simulated::SeededRandom random_{options_.trial.seed};
  std::unordered_map<uint64_t, size_t> machine_at_;
  std::vector<std::vector<Peer*>> peers_on_;
  std::deque<Theft> thefts_;
  // The oldest first.
  std::deque<Victim> victims_;
};

int run(int argc, char** argv) {
  Options options;
  CLI::App app("Times the searches of a simulated network in which some machines are slow.");
  app.option_defaults()->always_capture_default();
  app.add_option("ailments", options.ailments, "One after another")->required()->check(CLI::IsMember(slownesses()));
  app.add_option("--peers", options.trial.peers)->check(CLI::Range(4, 100'000));
  app.add_option("--machines", options.trial.machines, "As many as peers, for volunteers");
  app.add_option("--regions", options.trial.regions, "Labels")->check(CLI::PositiveNumber);
  app.add_option("--share", options.trial.share, "Of the machines that are slow")->check(CLI::Range(0.0, 0.5));
  app.add_option("--seconds", options.seconds, "Of each ailment")->check(CLI::PositiveNumber);
  app.add_option("--turn-seconds", options.turn_seconds, "For which a machine stays slow; 0 is for good");
  app.add_option("--load", options.load, "Times the usual")->check(CLI::PositiveNumber);
  app.add_option("--seed", options.trial.seed);
  CLI11_PARSE(app, argc, argv);
  Bench bench(options);
  for (const std::string& ailment : options.ailments) {
    bench.measure(ailment);
  }
  return 0;
}

}  // namespace
}  // namespace mosaic::simulator

int main(int argc, char** argv) { return mosaic::simulator::run(argc, argv); }  // NOLINT(bugprone-exception-escape)
