#include "dht/context.h"
#include "dht/juries/summons.h"
#include "dht/routing_methods.h"
#include "runtime/bytes.h"
#include "tests/simulator/lies/one_liar.h"

namespace mosaic::simulator {
namespace {

constexpr Duration kNearTheEnd = Duration::max() - 1min;

class FalseTime : public OneLiar {
 protected:
  size_t count_ahead() {
    return std::ranges::count_if(honest(), [](Peer* peer) {
      const Duration time = peer->node->rpc().shared_clock().now();
      return time < 0s || time > 24h;
    });
  }
};

INSTANTIATE_TEST_SUITE_P(Peers, FalseTime, kSizes);

TEST_P(FalseTime, AgesNoCopy) {
  constexpr int64_t kSecondsInAYear = 24h * 365 / 1s;
  dht::wire::Heartbeat heartbeat;
  heartbeat.set_network_clock(kSecondsInAYear);
  for (int repeats = 0; repeats < 3; ++repeats) {
    tell_all(dht::method::kHeartbeat, heartbeat.SerializeAsString());
    serve_for(5s);
  }
  size_t ahead = 0;
  for (const Peer* peer : honest()) {
    const auto reply = simulation.world.run(liar.node->rpc().ask<dht::wire::HeartbeatReply>(
        {peer->host.address()}, dht::method::kHeartbeat, dht::wire::Heartbeat(), 5s));
    ahead += reply.value().network_clock() >= kSecondsInAYear ? 1 : 0;
  }
  EXPECT_EQ(ahead, 0);
}

TEST_P(FalseTime, InFramesDoesNotUseUpTheSharedOne) {
  tamper([](transport::Frame& frame, std::string& /*rest*/) { frame.sent_at = kNearTheEnd; });
  serve_for(10s);
  ASSERT_EQ(count_ahead(), 0);
  expect_no_lasting_harm();
}

TEST_P(FalseTime, IsToldToNoJuror) {
  tell_all(dht::kTellMethod, dht::Summons{kNearTheEnd}.bytes());
  const double complete = serve_for(10s);
  ASSERT_EQ(count_ahead(), 0);
  EXPECT_EQ(complete, 1);
}

}  // namespace
}  // namespace mosaic::simulator
