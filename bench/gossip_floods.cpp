// Measures what gossip costs a peer when much changes at once, in the simulator, with the real transport and tables.
// Computing takes no simulated time, so the CPU figures are the simulator's own, divided by the number of peers.
// The last two columns count the datagrams that one peer sends or receives.
//
//   gossip_floods PEERS ON_A_MACHINE DEPTH WORDS
//
// All start within 30 s at one contact. Then come 2^DEPTH routes at once, WORDS retirements at once, two floods of
// changed routes, and a partition. Full size is 60000 60 17 30000, but each peer then takes 10 MiB.
#include <fmt/core.h>

#include <algorithm>
#include <ctime>
#include <deque>
#include <string>
#include <vector>

#include "dht/directory/route_table.h"
#include "runtime/bytes.h"
#include "runtime/hash.h"
#include "tests/dht/routing/routing_network.h"

namespace mosaic::dht {
namespace {

using testing::RoutingNetwork;
using testing::RoutingPeer;

double seconds(Duration length) { return std::chrono::duration<double>(length).count(); }

// Stands in for the vocabulary with a bit for each fact. Their places are evenly spaced.
class Words : public Topic {
 public:
  Words(Gossip& gossip, uint32_t count) : gossip_(gossip), known_(count), step_(UINT64_MAX / count) {
    gossip.add_topic(TopicId::vocabulary, *this);
  }

  static std::string fact_of(uint32_t number) { return std::string(bytes_of(number)).append(kFactBytes - 4, 'x'); }
  bool is_whole() const { return count_ == known_.size(); }

  void merge(std::string_view fact) override {
    if (const auto number = ByteReader(fact).read<uint32_t>(); !known_.at(number)) {
      known_[number] = true;
      ++count_;
      gossip_.added(TopicId::vocabulary, Key{number * step_}, fact);
    }
  }

  void scan(Range places, const Visitor& visit) const override {
    const uint64_t end = std::min(known_.size(), (static_cast<uint64_t>(places.last()) / step_) + 1);
    for (uint64_t number = static_cast<uint64_t>(places.first) / step_; number < end; ++number) {
      if (known_[number] && places.contains(Key{number * step_})) {
        visit(fact_of(number));
      }
    }
  }

 private:
  static constexpr size_t kFactBytes = 540;

  Gossip& gossip_;
  std::vector<bool> known_;
  uint64_t step_;
  size_t count_ = 0;
};

class Bench {
 public:
  Bench(size_t peers, size_t mates, uint8_t depth)
      : peers_(peers), mates_(mates), depth_(depth), received_(peers), handled_(peers) {
    world().fabric().set_filter([this](Address from, Address to, std::string_view datagram) {
      received_.at(index_of(to)) += datagram.size();
      ++handled_.at(index_of(from));
      ++handled_.at(index_of(to));
      crossed_ += index_of(from) / mates_ != index_of(to) / mates_ ? datagram.size() : 0;
      return true;
    });
  }

  // All machines start their peers at the same pace.
  void start(uint32_t words) {
    for (size_t index = 0; index < peers_; ++index) {
      network_.add({.machine = static_cast<uint32_t>(index / mates_)});
      network_.crash(index);
    }
    for (size_t rank = 0; rank < mates_; ++rank) {
      for (size_t index = rank; index < peers_; index += mates_) {
        network_.start(index);
        words_.emplace_back(network_[index].gossip, words);
        world().run_for(Duration(30s) / peers_);
      }
    }
    await([this](RoutingPeer& peer) { return peer.directory.peer_count() == peers_; });
    report("start, to a whole directory");
  }

  void deal() {
    for (uint64_t index = 0; index < range_count(); ++index) {
      assign(index, 1, index * peers_ / range_count() / 4 * 4);
    }
    await([](RoutingPeer& peer) { return peer.directory.covers_ring(); });
    report("all routes at once");
  }

  void import(uint32_t words) {
    for (uint32_t number = 0; number < words; ++number) {
      words_.at(world().random().below(peers_)).merge(Words::fact_of(number));
    }
    await([this](RoutingPeer& /*peer*/) { return std::ranges::all_of(words_, &Words::is_whole); });
    report("all words at once");
  }

  void idle(Duration length) {
    world().run_for(length);
    report("idle");
  }

  void flood(int per_second, Duration length) {
    change_routes(per_second, length);
    report(fmt::format("{} routes a second", per_second));
    catch_up();
  }

  // Each side changes routes meanwhile.
  void partition(int per_second) {
    std::array<std::vector<Address>, 2> sides;
    for (size_t index = 0; index < peers_; ++index) {
      sides.at(index / mates_ % 3 == 0 ? 0 : 1).push_back(network_.address(index));
    }
    world().fabric().partition(sides[0], sides[1]);
    change_routes(per_second, 20s);
    world().fabric().heal();
    report(fmt::format("a third cut off, {} a second", per_second));
    world().run_for(10s);
    report("  the first of the heal");
    catch_up();
  }

 private:
  simulated::World& world() { return network_.world(); }
  size_t index_of(Address address) { return address.host - network_.address(0).host; }
  uint64_t range_count() const { return uint64_t{1} << depth_; }
  Key key_of(uint64_t index) const { return Key{index << (64 - depth_)}; }

  void assign(uint64_t index, Epoch epoch, size_t first) {
    Route route{{key_of(index), depth_}, epoch, {}};
    for (size_t holder = 0; holder < 4; ++holder) {
      route.holders.push_back(network_.info((first + holder) % peers_));
    }
    network_[first].directory.learn(route);
    epochs_.resize(range_count());
    epochs_[index] = epoch;
  }

  void change_routes(int per_second, Duration length) {
    for (const Time end = world().now() + length; world().now() < end; world().run_for(Duration(1s) / per_second)) {
      const uint64_t index = world().random().below(range_count());
      assign(index, epochs_[index] + 1, world().random().below(peers_));
    }
  }

  size_t stale_routes(RoutingPeer& peer) const {
    size_t fresh = 0;
    peer.directory.routes().rows().ascend({}, [&](const RouteRow& row) {
      fresh += row.epoch == epochs_[static_cast<uint64_t>(row.first) >> (64 - depth_)] ? 1 : 0;
      return true;
    });
    return epochs_.size() - fresh;
  }

  void catch_up() {
    await([this](RoutingPeer& peer) { return peer.directory.peer_count() == peers_ && stale_routes(peer) == 0; });
    report("  until all have caught up");
  }

  // For ten minutes at most.
  template <typename Test>
  void await(Test test) {
    const Time end = world().now() + 10min;
    for (size_t passed = 0; passed < peers_ && world().now() < end;) {
      const std::clock_t before = std::clock();
      const bool passes = test(network_[passed]);
      cpu_before_ += std::clock() - before;
      passed += passes ? 1 : 0;
      if (!passes) {
        world().run_for(500ms);
      }
    }
  }

  void report(std::string_view what) {
    const double cpu = static_cast<double>(std::clock() - cpu_before_) / CLOCKS_PER_SEC;
    const double length = seconds(world().now() - since_);
    const double each = 1 / (length * static_cast<double>(peers_));
    size_t stale = 0;
    size_t sampled = 0;
    for (size_t index = 0; index < peers_; index += 1 + (peers_ / 50), ++sampled) {
      stale += stale_routes(network_[index]);
    }
    std::array<double, 2> most_handled{};
    for (size_t index = 0; index < peers_; ++index) {
      double& most = most_handled.at(index % mates_ == 0 ? 0 : 1);
      most = std::max(most, static_cast<double>(std::exchange(handled_[index], 0)) / length);
    }
    const simulated::Fabric& fabric = world().fabric();
    fmt::print("{:<32}{:>7.1f}{:>11.1f}{:>9.1f}{:>9.1f}{:>10.2f}{:>8.2f}{:>8}{:>17.0f}{:>15.0f}\n", what, length,
               static_cast<double>(fabric.datagrams_sent() - datagrams_before_) * each,
               static_cast<double>(fabric.bytes_sent() - bytes_before_) * each / 1000,
               static_cast<double>(std::ranges::max(received_)) / length / 1000,
               static_cast<double>(crossed_) * each / 1000, cpu * each * 1000, stale / std::max<size_t>(sampled, 1),
               most_handled[0], most_handled[1]);
    std::ignore = std::fflush(stdout);
    since_ = world().now();
    datagrams_before_ = fabric.datagrams_sent();
    bytes_before_ = fabric.bytes_sent();
    std::ranges::fill(received_, 0);
    crossed_ = 0;
    cpu_before_ = std::clock();
  }

  size_t peers_;
  size_t mates_;
  uint8_t depth_;
  std::vector<uint64_t> received_;
  // Datagrams, sent or received.
  std::vector<uint64_t> handled_;
  uint64_t crossed_ = 0;
  RoutingNetwork network_{1};
  std::deque<Words> words_;
  std::vector<Epoch> epochs_;
  Time since_ = world().now();
  uint64_t datagrams_before_ = 0;
  uint64_t bytes_before_ = 0;
  std::clock_t cpu_before_ = std::clock();
};

void measure(size_t peers, size_t mates, uint8_t depth, uint32_t words) {
  fmt::print("{:<32}{:>7}{:>11}{:>9}{:>9}{:>10}{:>8}{:>8}{:>17}{:>15}\n", "for a peer's second", "seconds", "datagrams",
             "KB", "most in", "crossing", "CPU ms", "stale", "busiest gateway", "busiest other");
  Bench bench(peers, mates, depth);
  bench.start(words);
  bench.deal();
  bench.import(words);
  bench.idle(30s);
  bench.idle(150s);
  for (const int per_second : {16, 200, 2000}) {
    bench.flood(per_second, per_second < 1000 ? 60s : 30s);
  }
  bench.idle(60s);
  bench.partition(1000);
}

}  // namespace
}  // namespace mosaic::dht

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): a benchmark may end on an exception.
  const auto number = [&](int index) { return argc == 5 ? std::strtoul(argv[index], nullptr, 10) : 0; };
  if (number(1) < 4 || number(2) == 0 || number(3) == 0 || number(3) > 20 || number(4) == 0) {
    fmt::print(stderr, "usage: gossip_floods PEERS ON_A_MACHINE DEPTH WORDS\n");
    return 2;
  }
  mosaic::dht::measure(number(1), number(2), number(3), number(4));
}
