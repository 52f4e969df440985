#include <gtest/gtest.h>

#include "tests/simulator/stress/trial.h"

namespace mosaic::simulator {
namespace {

constexpr size_t kPeers = 120;
constexpr size_t kWave = kPeers / 20;
constexpr Duration kWaveGap = 4s;
constexpr Duration kDownFor = 1s;

// Returns for each peer when its own requests do not count: from those that its stop may end, until it is ready.
std::vector<Spell> restart_in_waves(Trial& trial) {
  std::vector<Peer*> order = trial.cluster.running();
  std::ranges::shuffle(order, trial.world.random());
  std::vector<Spell> away(kPeers, {Time::max(), Time::max()});
  const auto run_until = [&](Time end) {
    while (trial.world.now() < end) {
      trial.world.run_for(100ms);
      for (Peer* peer : trial.cluster.running()) {
        if (Spell& own = away[peer->number]; own.contains(trial.world.now()) && peer->node->dht().status().ready) {
          own.to = trial.world.now();
        }
      }
    }
  };
  for (auto first = order.begin(); first != order.end(); first += kWave) {
    const std::vector<Peer*> wave(first, first + kWave);
    const Time began = trial.world.now();
    trial.cluster.terminate(wave);
    run_until(trial.world.now() + kDownFor);
    for (Peer* peer : wave) {
      away[peer->number].from = began - search::Publisher::kTimeLimit;
      trial.cluster.start(*peer);
    }
    run_until(began + kWaveGap);
  }
  run_until(trial.world.now() + kWaveGap);
  return away;
}

TEST(Waves, ATwentiethRestartsEveryFourSeconds) {
  Trial trial({.peers = kPeers, .machines = kPeers});
  const Time first_wave = trial.world.now();
  const std::vector<Spell> away = restart_in_waves(trial);
  trial.finish();
  for (const Request::Kind kind : {Request::Kind::search, Request::Kind::publish}) {
    Trial::Service service;
    for (const Request& request : trial.traffic.requests()) {
      if (request.kind == kind && request.began >= first_wave && !away[request.peer].contains(request.began)) {
        ++service.asked;
        if (request.took) {
          service.times.push_back(*request.took);
        }
      }
    }
    std::ranges::sort(service.times);
    EXPECT_GT(service.asked, 250);
    EXPECT_GE(service.percent_within(Duration::max()), 99.9);
  }
  EXPECT_EQ(trial.traffic.wrong_answers(), std::vector<std::string>());
}

}  // namespace
}  // namespace mosaic::simulator
