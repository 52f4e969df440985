// Plays the faults of the full-size trial in a simulated network of the same proportions: as many machines, with fewer
// peers on each, and the gossip's allowance cut to match. It prints how copies, routes and teams recover. Computing
// takes no time here.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "dht/gossip/gossip.h"
#include "dht/placement/shape.h"
#include "dht/routing_methods.h"
#include "tests/dht/replication/test_network.h"

namespace mosaic::dht {
namespace {

using testing::TestPeer;

// Writers and the watcher are on the machines before it, and starved ones follow it.
constexpr size_t kLostMachine = 7;
constexpr size_t kSites = 3;
constexpr int kReportEvery = 10;
constexpr int kCutAt = 20;
constexpr int kWritesASecond = 5;
constexpr int kPostingsOfAnImage = 300;
// Of an idle peer's.
constexpr double kAllowanceBesideSearches = 0.25;

struct Settings {
  size_t machines = 256;
  size_t peers_on_each = 4;
  size_t scaled_from = 60'160;
  size_t starved = 0;
  int cut_seconds = 0;
  int apart_ms = 0;
  int seconds = 240;
  uint64_t seed = 1;

  size_t peers() const { return machines * peers_on_each; }
};

class Scene {
 public:
  explicit Scene(const Settings& settings)
      : settings_(settings), network_(0, 1, settings.seed), queues_(settings.machines) {
    world_.fabric().set_links([this](Address from, Address to) {
      const size_t one = machine_at(from);
      const size_t other = machine_at(to);
      const Duration distance = 500us * (1 + (one % kSites == other % kSites ? 0 : settings_.apart_ms));
      return one == other ? simulated::Link{} : simulated::Link{.delay = distance + queues_[one] + queues_[other]};
    });
  }

  // As `mosaic cluster up` does: all machines begin at once, and each joins through its first peer.
  void found() {
    const Time began = world_.now();
    for (size_t number = 0; number < settings_.peers(); ++number) {
      simulated::Host& host = world_.add_host();
      Options options{.machine = std::to_string(number % settings_.machines),
                      .founding_peers = number == 0 ? settings_.peers() : 0};
      if (number > 0) {
        options.contacts = {peers_[number < settings_.machines ? 0 : number % settings_.machines].host.address()};
      }
      peers_.emplace_back(host, options, testing::MemoryStore::Contents(), nullptr).start();
      world_.run_for(Duration(5s) / settings_.peers());
    }
    while (!std::ranges::all_of(peers_, [](const TestPeer& peer) { return peer.dht().status().ready; })) {
      world_.run_for(1s);
    }
    fmt::print("all were ready after {} s\n", (world_.now() - began) / 1s);
  }

  void play() {
    for (const TestPeer& peer : peers_) {
      peer.dht().gossip().limit_allowances(kAllowanceBesideSearches * static_cast<double>(peers_.size()) /
                                           static_cast<double>(settings_.scaled_from));
    }
    world_.run_for(30s);
    TaskScope writes;
    for (int second = -2 * kReportEvery; second <= settings_.seconds; ++second) {
      if (second % kReportEvery == 0) {
        report(second);
        change_queues();
      }
      play_faults(second);
      for (int write = 0; write < kWritesASecond; ++write) {
        writes.spawn(publish());
        world_.run_for(Duration(1s) / kWritesASecond);
      }
    }
  }

 private:
  size_t machine_at(Address peer) const {
    return (peer.host - peers_.front().host.address().host) % settings_.machines;
  }

  void play_faults(int second) {
    std::array<std::vector<Address>, 2> sides;
    for (TestPeer& peer : peers_) {
      const size_t machine = machine_at(peer.host.address());
      sides.at(machine >= settings_.machines - (settings_.machines / 10) ? 1 : 0).push_back(peer.host.address());
      if (second == 0 && machine == kLostMachine) {
        peer.kill();
      }
    }
    if (second == kCutAt) {
      world_.fabric().partition(sides[0], sides[1]);
    }
    if (second == kCutAt + settings_.cut_seconds) {
      world_.fabric().heal();
    }
  }

  // A sixth of the starved machines have a long one at any time, for 20 s on average.
  void change_queues() {
    for (Duration& queue : std::span(queues_).subspan(kLostMachine + 1, settings_.starved)) {
      if (world_.random().below(2) == 0) {
        queue = world_.random().below(6) == 0 ? world_.random().between(500ms, 1500ms) : 20ms;
      }
    }
  }

  // The keys are few, so that the stores do not grow.
  Task<> publish() {
    const TestPeer& through = peers_.at(world_.random().below(kLostMachine));
    Batch batch;
    for (int posting = 0; posting < kPostingsOfAnImage; ++posting) {
      batch.add({Key{world_.random()() << 50}, "v", Version{++versions_}, "posting"});
    }
    co_await through.dht().write(std::move(batch),
                                 {.deadline = through.host.clock().now() + 10s, .through_hubs = true});
  }

  void report(int second) {
    std::map<Range, RangeStatus> newest;
    std::set<PeerId> alive;
    size_t scattered = 0;
    uint64_t news = 0;
    for (const TestPeer* peer : network_.live()) {
      alive.insert(peer->dht().self().id);
      std::set<PeerId> mates;
      for (const RangeStatus& range : peer->dht().status().ranges) {
        if (RangeStatus& known = newest[range.range]; range.epoch > known.epoch) {
          known = range;
        }
        if (range.role == "serving") {
          std::ranges::transform(range.serving, std::inserter(mates, mates.end()), &PeerInfo::id);
        }
      }
      scattered += mates.size() > kHolders ? 1 : 0;
      auto by_method = peer->running->rpc.counters().datagrams_by_method;
      news += by_method[kNewsMethod.id];
    }
    const Directory& watcher = peers_.at((settings_.peers() - settings_.machines) + 1).dht().directory();
    const auto is_alive = [&](const PeerInfo& peer) { return alive.contains(peer.id); };
    size_t lacking = 0;
    size_t seem_short = 0;
    size_t misleading = 0;
    for (const auto& [range, status] : newest) {
      const size_t copies =
          std::ranges::count_if(status.serving, is_alive) + std::ranges::count_if(status.suspended, is_alive);
      lacking += copies < kHolders ? 1 : 0;
      const std::span<const PeerId> named = watcher.routes().holders(*watcher.routes().find(range.first));
      seem_short +=
          std::cmp_less(std::ranges::count_if(named, [&](PeerId id) { return !watcher.is_gone(id); }), kHolders) ? 1
                                                                                                                 : 0;
      misleading += std::ranges::any_of(named,
                                        [&](PeerId id) {
                                          return alive.contains(id) && !includes(status.serving, id) &&
                                                 !includes(status.suspended, id);
                                        })
                        ? 1
                        : 0;
    }
    fmt::print(
        "{:>4} s: {:>3} ranges lack a copy, {:>3} peers are in no team; one peer lists {:>3} as gone, {:>3} ranges as "
        "short, and {:>3} with a wrong holder; {:.1f} datagrams of news\n",
        second, lacking, scattered, watcher.peers().rows().size() - watcher.peer_count(), seem_short, misleading,
        (static_cast<double>(news) - static_cast<double>(news_)) / kReportEvery / static_cast<double>(alive.size()));
    news_ = news;
    std::ignore = std::fflush(stdout);
  }

  Settings settings_;
  testing::TestNetwork network_;
  simulated::World& world_ = network_.world;
  std::deque<TestPeer>& peers_ = network_.peers;
  std::vector<Duration> queues_;
  uint64_t versions_ = 0;
  uint64_t news_ = 0;
};

int run(int argc, char** argv) {
  Settings settings;
  CLI::App app("Founds a simulated network, and loses one of its machines under load.");
  app.option_defaults()->always_capture_default();
  app.add_option("--machines", settings.machines)->check(CLI::Range(12, 1000));
  app.add_option("--peers-on-each", settings.peers_on_each)->check(CLI::Range(4, 1000));
  app.add_option("--scaled-from", settings.scaled_from, "The peers whose news it imitates")->check(CLI::PositiveNumber);
  app.add_option("--starved", settings.starved, "Machines whose queues come and go");
  app.add_option("--cut-seconds", settings.cut_seconds, "For which a tenth is cut off, 20 s after the loss");
  app.add_option("--apart-ms", settings.apart_ms, "The round trip between three sites");
  app.add_option("--seconds", settings.seconds, "After the loss. With 0 it only founds");
  app.add_option("--seed", settings.seed);
  CLI11_PARSE(app, argc, argv);
  settings.starved = std::min(settings.starved, settings.machines - kLostMachine - 1);
  Scene scene(settings);
  scene.found();
  if (settings.seconds > 0) {
    scene.play();
  }
  return 0;
}

}  // namespace
}  // namespace mosaic::dht

int main(int argc, char** argv) { return mosaic::dht::run(argc, argv); }  // NOLINT(bugprone-exception-escape)
