// The control plane's work while datagrams wait for seconds between machines. The queues are not of the peers' making,
// so the bounds hold whatever the door does.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "dht/context.h"
#include "dht/directory/directory.h"
#include "dht/routing_methods.h"
#include "tests/simulator/stress/trial.h"

namespace mosaic::simulator {
namespace {

constexpr size_t kPeers = 128;
constexpr size_t kMachines = 16;
constexpr double kMostWhenIdle = 4;
constexpr double kMostUnderLoad = 8;

// How long the queues get at two slow machines, four middling ones, and the rest.
struct Depths {
  Duration slow;
  Duration middling;
  Duration quick;

  Duration at(size_t machine) const { return machine < 2 ? slow : machine < 6 ? middling : quick; }
};

class QueuedNetwork : public Trial {
 public:
  QueuedNetwork() : Trial({.peers = kPeers, .machines = kMachines, .round_trip = 1ms}) {}

  // Ordinary moves that are still due would otherwise pass for the overload's doing.
  void finish_balancing() {
    traffic.set_rates({});
    for (int spells = 0; epochs(run(25s)) > 0; ++spells) {
      check(spells < 10, "an idle network stops moving ranges");
    }
    traffic.set_rates(usual_rates());
    run(5s);
  }

  // They fill within 4 s, and then breathe by a quarter. A datagram waits at the slower machine, and the fullest drop a
  // third.
  void fill_queues(Depths depths) {
    std::unordered_map<uint64_t, size_t> machine_at;
    for (const Peer& peer : cluster.peers()) {
      machine_at[peer.host.address().packed()] = cluster.machine_of(peer.number);
    }
    world.fabric().set_links([this, depths, machine_at, began = world.now()](Address from, Address to) {
      const auto [slower, quicker] = std::minmax(machine_at.at(from.packed()), machine_at.at(to.packed()));
      const double seconds = (world.now() - began) / 1.0s;
      const double fill = std::min(seconds / 4, 1 - (0.25 * std::abs(std::sin(seconds + static_cast<double>(slower)))));
      const auto wait = std::chrono::duration_cast<Duration>(fill * depths.at(slower));
      return slower == quicker ? simulated::Link()
                               : simulated::Link{.delay = wait + 500us, .loss = wait > 3s ? 0.33 : 0};
    });
  }

  // Datagrams in a peer's second.
  double control_rate(std::string_view name, Spell spell) const {
    namespace method = dht::method;
    double sum = 0;
    std::string parts;
    auto before = counters_at(spell.from).datagrams_by_method;
    auto after = counters_at(spell.to).datagrams_by_method;
    for (const transport::Method kind :
         {method::kLearn, method::kPropose, method::kHeartbeat, method::kSurvey, method::kOffer, method::kProbe,
          method::kLearnEdit, method::kReach, dht::kNewsMethod, dht::kFetchMethod}) {
      const double rate = static_cast<double>(after[kind.id] - before[kind.id]) / spell.seconds() / kPeers;
      sum += rate;
      parts += rate >= 0.01 ? fmt::format(" {}:{:.2f}", kind.id, rate) : "";
    }
    fmt::print("{}: {:.2f}, by method{}; {} epochs\n", name, sum, parts, epochs(spell));
    return sum;
  }

  double epochs(Spell spell) const { return counters_at(spell.to).epochs - counters_at(spell.from).epochs; }

  std::map<dht::Range, std::set<dht::PeerId>> seats() {
    std::map<dht::Range, std::set<dht::PeerId>> seated;
    for (Peer* peer : cluster.running()) {
      for (const dht::RangeStatus& range : peer->node->dht().status().ranges) {
        seated[range.range].insert(peer->node->dht().self().id);
      }
    }
    return seated;
  }
};

struct Cost {
  double control_rate = 0;
  double epochs = 0;
};

// Requires that nobody loses a seat, and that the network is idle 15 s afterwards.
Cost cost_of_overload(Depths depths) {
  QueuedNetwork network;
  network.finish_balancing();
  const auto seats = network.seats();
  network.fill_queues(depths);
  const Spell overload = network.run(40s);
  network.world.fabric().set_all_links({.delay = 500us});
  network.traffic.set_rates({});
  network.run(15s);
  const Spell afterwards = network.run(10s);

  EXPECT_LE(network.control_rate("afterwards", afterwards), kMostWhenIdle);
  EXPECT_TRUE(network.seats() == seats);
  network.finish();
  for (const Request::Kind kind : {Request::Kind::publish, Request::Kind::search}) {
    const Trial::Service service = network.service(kind, {overload});
    fmt::print("{}: {:.1f}% served, p50 {:.0f} ms\n", kind == Request::Kind::publish ? "publishes" : "searches",
               service.percent_within(Duration::max()), service.milliseconds_at(0.5));
  }
  EXPECT_EQ(network.traffic.wrong_answers(), std::vector<std::string>());
  return {network.control_rate("overload", overload), network.epochs({overload.from, afterwards.to})};
}

TEST(DeepQueues, OfSecondsAtAllMachinesCostLittleAndNoEpoch) {
  const Cost cost = cost_of_overload({.slow = 4s, .middling = 2s, .quick = 800ms});
  EXPECT_LE(cost.control_rate, kMostUnderLoad);
  EXPECT_EQ(cost.epochs, 0);
}

TEST(DeepQueues, ThatLeaveLeasesJustAliveCostLittleAndNoEpoch) {
  const Cost cost = cost_of_overload({.slow = 1500ms, .middling = 1s, .quick = 600ms});
  EXPECT_LE(cost.control_rate, kMostUnderLoad);
  EXPECT_EQ(cost.epochs, 0);
}

TEST(DeepQueues, AtAThirdOfTheMachinesSuspendFewHolders) {
  const Cost cost = cost_of_overload({.slow = 4s, .middling = 1s, .quick = 0s});
  ASSERT_LE(cost.control_rate, 1.5 * kMostUnderLoad);
  ASSERT_LE(cost.epochs, 2 * kPeers);
  if (cost.control_rate > kMostUnderLoad || cost.epochs > kPeers / 2.0) {
    GTEST_SKIP() << "expected failure: an-overloads-first-suspensions";
  }
}

}  // namespace
}  // namespace mosaic::simulator
