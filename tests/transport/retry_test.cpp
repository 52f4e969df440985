#include <deque>

#include "tests/transport/pair.h"
#include "transport/channel.h"

namespace mosaic::transport {
namespace {

class Retries : public Pair {
 protected:
  // Ten calls a second to the server, and as many to a dead peer if there is one. Returns how many were answered.
  size_t call_steadily(size_t count, const std::string& body, std::optional<Contact> dead = {}) {
    size_t answered = 0;
    std::vector<Rpc::Call> calls;
    for (size_t i = 0; i < count; ++i, world.run_for(100ms)) {
      calls.push_back(client.start(server->self(), kEcho, body, {.timeout = 10s},
                                   [&](const std::optional<Reply>& reply) { answered += reply ? 1 : 0; }));
      if (dead) {
        calls.push_back(client.start(*dead, kEcho, body, {.timeout = 10s}, [](const std::optional<Reply>&) {}));
      }
    }
    world.run_for(11s);
    return answered;
  }

  const Contact nobody{.address = world.add_host().address()};
};

TEST_F(Retries, ADeadPeerCostsLittleMoreThanALiveOne) {
  EXPECT_EQ(call_steadily(2000, "x", nobody), 2000);
  EXPECT_LT(client.counters().datagrams_resent, 2000 / 5);
}

TEST_F(Retries, ADeadPeerLeavesEnoughForLossesElsewhere) {
  world.fabric().set_all_links({.loss = 0.05});
  EXPECT_EQ(call_steadily(2000, "x", nobody), 2000);
}

TEST_F(Retries, APeerThatLosesHalfEachWayStillGetsItsCallsThrough) {
  world.fabric().set_all_links({.loss = 0.5});
  EXPECT_GT(call_steadily(1000, "x"), 950);
  EXPECT_GT(call_steadily(200, noise(5000)), 160);
}

TEST_F(Retries, APathThatDropsFullDatagramsIsNotFlooded) {
  world.fabric().set_filter([](Address, Address, std::string_view datagram) { return datagram.size() < 1000; });
  constexpr size_t kFragments = 5;
  EXPECT_EQ(call_steadily(200, noise(((kFragments - 1) * kFragmentBytes) + 10)), 0);
  EXPECT_LT(world.fabric().datagrams_sent(), 3 * 200 * kFragments);
}

TEST_F(Retries, RepliesThatFastClocksHeldForLongAreNoSignOfAQueue) {
  constexpr Method kHeld{.id = 2, .priority = Priority::control};
  constexpr Method kPrompt{.id = 3, .priority = Priority::control};
  std::deque<Rpc> neighbours;
  std::vector<Request> held;
  for (int count = 0; count < 3; ++count) {
    simulated::Host& host = world.add_host();
    host.clock().set_drift(0.02);
    Rpc& neighbour = neighbours.emplace_back(host.runtime(), kSecret, host.address());
    neighbour.serve(kHeld, [&](Request request) { held.push_back(std::move(request)); });
    neighbour.serve(kPrompt, [](const Request& request) { request.reply(""); });
  }
  std::vector<Rpc::Call> calls;
  const auto ask_all = [&](Method method) {
    for (Rpc& neighbour : neighbours) {
      calls.push_back(client.start(neighbour.self(), method, "", {.timeout = 8s, .resend = false},
                                   [](const std::optional<Reply>&) {}));
    }
  };
  ask_all(kHeld);
  world.run_for(5s);
  ASSERT_EQ(held.size(), neighbours.size());
  std::ranges::for_each(held, [](const Request& request) { request.reply(""); });
  for (int second = 0; second < 5; ++second) {
    world.run_for(1s);
    ask_all(kPrompt);
    EXPECT_FALSE(client.is_congested());
  }
}

// Three neighbours that keep each write for as long as a round trip of their own takes, as first holders do.
class LongerPath : public Pair {
 protected:
  static constexpr Method kHeld{.id = 2, .priority = Priority::write};
  static constexpr Method kHeartbeat{.id = 3, .priority = Priority::control};

  LongerPath() {
    for (int count = 0; count < 3; ++count) {
      simulated::Host& host = world.add_host();
      Rpc& neighbour = neighbours.emplace_back(host.runtime(), kSecret, host.address());
      neighbour.serve(kHeartbeat, [](const Request& request) { request.reply(""); });
      neighbour.serve(kHeld, [this](Request request) {
        replies.emplace_back(world.clock()).set(world.now() + hold, [reply = std::move(request.reply)] { reply(""); });
      });
    }
  }

  // Each gets five writes and a heartbeat a second. Returns the highest pressure.
  double work_for(Duration length) {
    double highest = 0;
    for (int step = 0; step < length / 200ms; ++step, world.run_for(200ms)) {
      for (Rpc& neighbour : neighbours) {
        calls.push_back(
            client.start(neighbour.self(), kHeld, write, {.timeout = 5s}, [](const std::optional<Reply>&) {}));
        if (step % 5 == 0) {
          calls.push_back(
              client.start(neighbour.self(), kHeartbeat, "", {.resend = false}, [](const std::optional<Reply>&) {}));
        }
      }
      highest = std::max(highest, client.pressure().on_publishes());
    }
    return highest;
  }

  const std::string write = noise(500);
  Duration hold{};
  std::deque<Rpc> neighbours;
  std::deque<Timer> replies;
  std::vector<Rpc::Call> calls;
};

TEST_F(LongerPath, ResendsOfWhatWasOnlyLateAreNoSignOfAQueue) {
  // After the first the reply overtakes the resend's receipt, and after the second it follows it.
  for (const Duration held : {220ms, 500ms}) {
    world.fabric().set_all_links({});
    hold = 0ms;
    work_for(5s);
    world.fabric().set_all_links({.delay = 110ms});
    hold = held;
    const uint64_t resent = client.counters().datagrams_resent;
    EXPECT_EQ(work_for(60s), 0) << held;
    EXPECT_GT(client.counters().datagrams_resent - resent, 2 * RetryAccount::kMostSaved) << held;
    EXPECT_FALSE(client.is_congested()) << held;
  }
}

TEST(Tables, HoldEveryPeerOfTheLargestNetwork) {
  constexpr uint32_t kPeers = 64'000;
  simulated::World world(1);
  Sessions sessions(world.clock());
  Routes routes;
  for (uint32_t peer = 1; peer <= kPeers; ++peer) {
    sessions.next_to(Incarnation{world.random()()});
    routes.add_round_trip({.host = peer}, 1ms);
  }
  EXPECT_EQ(sessions.size(), kPeers);
  for (uint32_t peer = 1; peer <= kPeers; ++peer) {
    ASSERT_EQ(routes.round_trip({.host = peer}), 1ms);
  }
}

}  // namespace
}  // namespace mosaic::transport
