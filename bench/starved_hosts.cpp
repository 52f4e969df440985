// Whole peers in the simulator at their share of the full load, on machines whose hosts steal as much time as those of
// the full-size trial did: 13% at the median, over a third at one in ten, and which ones drifts within minutes.
//
//   starved_hosts --peers 512 --machines 64 --seconds 120
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <random>
#include <ranges>

#include "dht/directory/directory.h"
#include "dht/juries/hearings.h"
#include "tests/simulator/stress/hosts.h"

namespace mosaic::simulator {
namespace {

constexpr double kSpreadOfTheft = 0.75;
constexpr double kMostTheft = 0.65;
constexpr double kStarvedFrom = 1.0 / 3;
constexpr Duration kThievesStay = 180s;
constexpr int kSecondsOfOnset = 20;
constexpr double kFlood = 3;
constexpr int kSecondsToCalm = 5;

struct Options {
  TrialOptions trial{.peers = 512, .machines = 64, .round_trip = 2ms};
  int seconds = 120;
  double load = 1;
  double median_theft = 0.13;
  int flood_seconds = 0;
  size_t cut_off = 0;
};

// Sums over all peers.
using Counts = std::map<std::string, double>;

class Bench {
 public:
  explicit Bench(const Options& options)
      : options_(options), trial_(options.trial), hosts_(trial_, options.trial.seed), random_(options.trial.seed) {
    std::generate_n(std::back_inserter(bad_luck_), trial_.options().machines, [this] { return draw(); });
    trial_.traffic.set_rates(trial_.usual_rates() * options.load);
  }

  void measure() {
    run(kSecondsOfOnset);
    if (options_.flood_seconds > 0) {
      trial_.traffic.set_rates(trial_.usual_rates() * options_.load * kFlood);
      run(options_.flood_seconds);
      trial_.traffic.set_rates(trial_.usual_rates() * options_.load);
      run(kSecondsToCalm);
    }
    requests_.clear();
    hosts_.cut_off(options_.cut_off);
    const Counts before = counts();
    const double queued_seconds = run(options_.seconds);
    Counts grown = counts();
    trial_.finish();
    check(trial_.traffic.wrong_answers().empty(), "no answer is wrong");
    for (const auto& [name, count] : before) {
      grown[name] -= count;
    }
    for (size_t second = 0; second < seconds_.size() && options_.trial.prints_timeline; ++second) {
      const Trial::Service served = trial_.service(Request::Kind::publish, {seconds_[second].first});
      const Trial::Service found = trial_.service(Request::Kind::search, {seconds_[second].first});
      fmt::print("{:>3} s: {:>2} of {} searches, {:>2} of {} publishes, p50 {:4.0f} ms{}\n", second, found.times.size(),
                 found.asked, served.times.size(), served.asked, served.milliseconds_at(0.5), seconds_[second].second);
    }
    print("searches", Request::Kind::search, true);
    print("  without starved machines", Request::Kind::search, false);
    print("publishes", Request::Kind::publish, true);
    print("  without starved machines", Request::Kind::publish, false);
    fmt::print("some machine queued for over 0.5 s in {:.0f}% of the seconds\nin a peer's second:",
               100 * queued_seconds / options_.seconds);
    const double counted_peers = static_cast<double>(options_.trial.peers * (bad_luck_.size() - options_.cut_off)) /
                                 static_cast<double>(bad_luck_.size());
    for (const auto& [name, count] : grown) {
      if (const double rate = count / counted_peers / options_.seconds; rate >= 0.1 || !name.starts_with("method")) {
        fmt::print(" {} {:.3g};", name, rate);
      }
    }
    fmt::print("\n");
  }

 private:
  struct Asked {
    const Request* request;
    bool is_at_starved_machine;
  };

  double draw() { return std::normal_distribution()(random_); }

  // Returns in how many of the seconds a machine had a deep queue.
  double run(int seconds) {
    const double kept = std::exp(-1.0s / kThievesStay);
    double queued_seconds = 0;
    for (int second = 0; second < seconds; ++second) {
      bool has_deep_queue = false;
      for (size_t machine = 0; double& luck : bad_luck_) {
        luck = (kept * luck) + (std::sqrt(1 - (kept * kept)) * draw());
        hosts_.set_stolen(machine, std::min(options_.median_theft * std::exp(kSpreadOfTheft * luck), kMostTheft));
        has_deep_queue |= hosts_.queue(machine++) > 500ms;
      }
      queued_seconds += has_deep_queue ? 1 : 0;
      const std::string queues = options_.trial.prints_timeline ? describe_queues() : "";
      const size_t first = trial_.traffic.requests().size();
      const Time began = trial_.world.now();
      trial_.world.run_for(1s);
      seconds_.emplace_back(Spell{began, began + 1s}, queues);
      for (const Request& request : trial_.traffic.requests() | std::views::drop(first)) {
        requests_.emplace_back(&request, hosts_.stolen(trial_.cluster.machine_of(request.peer)) > kStarvedFrom);
      }
    }
    return queued_seconds;
  }

  // With how many of the machine's peers writes still wait for, and how many the quickest machine knows to be out.
  std::string describe_queues() {
    std::set<dht::PeerId> awaited;
    for (Peer& peer : trial_.cluster.peers()) {
      for (const dht::RangeStatus& range : peer.node->dht().status().ranges) {
        if (range.role == "serving" && hosts_.queue(trial_.cluster.machine_of(peer.number)) == 0s) {
          std::ranges::transform(range.serving, std::inserter(awaited, awaited.end()), &dht::PeerInfo::id);
          std::ranges::transform(range.filling, std::inserter(awaited, awaited.end()), &dht::PeerInfo::id);
        }
      }
    }
    const dht::Directory& known =
        trial_.cluster.peer(std::ranges::min_element(bad_luck_) - bad_luck_.begin()).node->dht().directory();
    std::string text;
    for (size_t machine = 0; machine < bad_luck_.size(); ++machine) {
      size_t holding = 0;
      size_t out = 0;
      Duration grade{};
      for (size_t number = machine; number < options_.trial.peers; number += bad_luck_.size()) {
        const dht::PeerId id = trial_.cluster.peer(number).node->dht().directory().self().id;
        holding += awaited.count(id);
        out += known.is_out(id) ? 1 : 0;
        grade = known.grades().lag_of(id);
      }
      if (hosts_.queue(machine) > 100ms) {
        text += fmt::format(" | {} ({:.0f}%): queue {}, grade {}, {} in, {} out", machine, 100 * hosts_.stolen(machine),
                            hosts_.queue(machine) / 1ms, grade / 1ms, holding, out);
      }
    }
    return text;
  }

  Counts counts() {
    Counts sums;
    const auto add = [&sums](const std::string& name, uint64_t count) { sums[name] += static_cast<double>(count); };
    for (Peer& peer : trial_.cluster.peers()) {
      if (trial_.cluster.machine_of(peer.number) < options_.cut_off) {
        continue;
      }
      dht::Reads& reads = peer.node->dht().reads();
      add("datagrams", peer.host.datagrams_sent());
      add("epochs", peer.node->dht().status().epochs_decided);
      add("proofs", reads.counters().proofs);
      add("failed proofs", reads.counters().failed_proofs);
      add("failed reads", reads.counters().failed_reads);
      add("late hearings", reads.hearings().late());
      add("read messages", reads.counters().messages);
      add("hedges", reads.counters().hedge_messages);
      for (const auto& [method, datagrams] : peer.node->rpc().counters().datagrams_by_method) {
        add(fmt::format("method {}", method), datagrams);
      }
    }
    return sums;
  }

  void print(std::string_view name, Request::Kind kind, bool with_starved) const {
    Trial::Service service;
    for (const auto& [request, is_at_starved_machine] : requests_) {
      if (request->kind == kind && trial_.cluster.machine_of(request->peer) >= options_.cut_off &&
          (with_starved || !is_at_starved_machine)) {
        ++service.asked;
        service.refused += request->was_refused ? 1 : 0;
        if (request->took) {
          service.times.push_back(*request->took);
        }
      }
    }
    std::ranges::sort(service.times);
    fmt::print("{:<27} {:6.2f}% served, {:6.2f}% of the admitted; of those p50 {:5.0f}  p90 {:5.0f}  p99 {:5.0f} ms\n",
               name, service.percent_within(1min), service.percent_of_admitted(), service.milliseconds_at(0.5),
               service.milliseconds_at(0.9), service.milliseconds_at(0.99));
  }

  const Options options_;
  Trial trial_;
  Hosts hosts_;
  // Its own, so that every version meets the same thieves.
  simulated::SeededRandom random_;
  // By machine, in standard deviations.
  std::vector<double> bad_luck_;
  std::vector<Asked> requests_;
  std::vector<std::pair<Spell, std::string>> seconds_;
};

int run(int argc, char** argv) {
  Options options;
  CLI::App app("Runs the full load's share in a simulated network whose machines are starved by their hosts.");
  app.option_defaults()->always_capture_default();
  app.add_option("--peers", options.trial.peers)->check(CLI::Range(4, 100'000));
  app.add_option("--machines", options.trial.machines)->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.seconds, "That are counted, after 20 that are not")->check(CLI::PositiveNumber);
  app.add_option("--load", options.load, "Times the usual")->check(CLI::PositiveNumber);
  app.add_option("--flood-seconds", options.flood_seconds, "Of three times that, which end 5 s before the count");
  app.add_option("--median-theft", options.median_theft)->check(CLI::Range(0.01, kMostTheft));
  app.add_option("--cut-off", options.cut_off, "Machines that are cut off during the count, and not counted");
  app.add_option("--seed", options.trial.seed);
  app.add_flag("--timeline", options.trial.prints_timeline, "Prints the deep queues of each second");
  app.add_flag("--verbose", options.trial.verbose, "Prints the peers' logs");
  CLI11_PARSE(app, argc, argv);
  Bench(options).measure();
  return 0;
}

}  // namespace
}  // namespace mosaic::simulator

int main(int argc, char** argv) { return mosaic::simulator::run(argc, argv); }  // NOLINT(bugprone-exception-escape)
