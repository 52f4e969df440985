#include <gtest/gtest.h>

#include <ranges>

#include "tests/simulator/stress/trial.h"

namespace mosaic::simulator {
namespace {

// The writes that it keeps trying to pass on to the others use up its retry account.
TEST(TeamWithoutItsVoters, IsReadAtItsLastHolderWhilePublishesGoOn) {
  Trial trial({.peers = 128, .machines = 64, .round_trip = 1ms, .has_hubs = true});
  trial.traffic.set_rates({.searches = 20, .publishes = 12});
  const dht::RangeStatus range = trial.cluster.peer(0).node->dht().status().ranges.front();
  std::vector<Address> cut_off = {range.witnesses.front().address};
  std::ranges::transform(range.serving | std::views::drop(1), std::back_inserter(cut_off), &dht::PeerInfo::address);
  ASSERT_EQ(cut_off.size(), 4);
  const Time from = trial.world.now();
  for (const Address address : cut_off) {
    trial.world.fabric().isolate(address);
  }
  trial.run(12s);
  trial.finish();

  size_t asked = 0;
  size_t complete = 0;
  for (const Request& request : trial.traffic.requests()) {
    const bool is_cut_off = std::ranges::count(cut_off, trial.cluster.peer(request.peer).host.address()) > 0;
    if (request.kind == Request::Kind::search && request.began >= from && !is_cut_off) {
      ++asked;
      complete += request.took ? 1 : 0;
    }
  }
  EXPECT_GT(asked, 200);
  EXPECT_GE(complete, asked * 95 / 100);
  EXPECT_EQ(trial.traffic.wrong_answers(), std::vector<std::string>());
}

}  // namespace
}  // namespace mosaic::simulator
