#include <deque>

#include "tests/transport/pair.h"
#include "transport/congestion_meter.h"
#include "transport/shared_clock.h"

namespace mosaic::transport {
namespace {

constexpr Method kHeartbeat{.id = 2, .priority = Priority::control};
constexpr Method kLookup{.id = 3, .priority = Priority::search};

// Peers that send heartbeats to their next three, and lookups to all.
class Congestion : public ::testing::Test {
 protected:
  void start(size_t count) {
    while (peers.size() < count) {
      simulated::Host& host = world.add_host();
      Rpc& peer = peers.emplace_back(host.runtime(), kSecret, host.address());
      for (const Method method : {kHeartbeat, kLookup}) {
        peer.serve(method, [](const Request& request) { request.reply(""); });
      }
    }
    run(10s);
  }

  // Returns the highest pressure at the first peer.
  double run(Duration length, const std::function<void(size_t peer)>& at_each_step = [](size_t) {}) {
    double highest = 0;
    for (const Time end = world.now() + length; world.now() < end; world.run_for(kStep), ++steps_) {
      for (size_t from = 0; from < peers.size(); ++from) {
        if (!world.host(from).clock().paused()) {
          at_each_step(from);
          send_from(from);
        }
      }
      highest = std::max(highest, peers.front().pressure().on_searches());
    }
    return highest;
  }

  // Deep, and too thin for the lookups.
  void overfill_line_of(size_t peer, simulated::Line::Way way) {
    simulated::Line& line = world.host(peer).line();
    const uint64_t before = line.bytes_carried(way);
    run(1s);
    const double rate = 0.7 * static_cast<double>(line.bytes_carried(way) - before);
    line.set_quality({.bytes_per_second_up = way == simulated::Line::Way::up ? rate : 0,
                      .bytes_per_second_down = way == simulated::Line::Way::down ? rate : 0,
                      .longest_queue = 4s});
  }

  simulated::World world{1};
  std::deque<Rpc> peers;

 private:
  static constexpr Duration kStep = 25ms;

  void send_from(size_t from) {
    const auto call = [&](size_t ahead, Method method) {
      calls_.push_back(peers[from].start(peers[(from + ahead) % peers.size()].self(), method, "",
                                         {.timeout = 8s, .resend = false}, [](const std::optional<Reply>&) {}));
    };
    call(1 + world.random().below(peers.size() - 1), kLookup);
    for (size_t ahead = 1; ahead <= 3 && steps_ % (1s / kStep) == 0; ++ahead) {
      call(ahead, kHeartbeat);
    }
  }

  int64_t steps_ = 0;
  std::vector<Rpc::Call> calls_;
};

TEST_F(Congestion, DistanceIsNoQueue) {
  world.fabric().set_links([](Address from, Address to) {
    return simulated::Link{.delay = from.packed() % 3 == to.packed() % 3 ? 1ms : 150ms, .jitter = 10ms};
  });
  start(20);
  EXPECT_EQ(run(30s), 0);
  EXPECT_FALSE(peers.front().is_congested());
}

TEST_F(Congestion, APathThatHasBecomeLongerIsExcusedInTheEnd) {
  start(6);
  world.fabric().set_all_links({.delay = 150ms});
  run(35s);
  EXPECT_EQ(run(5s), 0);
  EXPECT_FALSE(peers.front().is_congested());
}

TEST_F(Congestion, AFullLineShutsOnlyItsOwnDoor) {
  start(12);
  overfill_line_of(1, simulated::Line::Way::down);
  overfill_line_of(2, simulated::Line::Way::up);
  EXPECT_EQ(run(5s), 0);
  EXPECT_GT(peers[1].pressure().on_searches(), 3);
  EXPECT_GT(peers[2].pressure().on_searches(), 3);
}

TEST_F(Congestion, AQueueOnTheWayInShowsBeforeAnyRoundTripThroughItHasEnded) {
  start(12);
  world.host(0).line().set_quality({.bytes_per_second_down = 4000, .longest_queue = 4s});
  EXPECT_GT(run(800ms), 3);
}

TEST_F(Congestion, OneSlowPeerDoesNotMoveItAndTwoOfThreeDo) {
  start(4);
  const auto queue_at = [this](size_t count) {
    return [this, count](size_t peer) { peers[peer].note_wait(peer >= 1 && peer <= count ? 900ms : 0ms); };
  };
  EXPECT_EQ(run(5s, queue_at(1)), 0);
  EXPECT_GT(run(2s, queue_at(2)), 3);
  run(7s);
  EXPECT_EQ(run(1s), 0);
}

TEST_F(Congestion, OneLargeMachineDoesNotMoveItAndAllMachinesDo) {
  constexpr uint32_t kOnLargeMachine = 8;
  start(kOnLargeMachine + 3);
  Machines machines;
  for (uint32_t peer = 1; peer < peers.size(); ++peer) {
    machines[peers[peer].self().address] = peer <= kOnLargeMachine ? 0 : peer;
  }
  for (Rpc& peer : peers) {
    peer.set_machines(machines);
  }
  EXPECT_EQ(run(3s, [this](size_t peer) { peers[peer].note_wait(peer >= 1 && peer <= kOnLargeMachine ? 900ms : 0ms); }),
            0);
  EXPECT_FALSE(peers.front().is_congested());
  EXPECT_GT(run(3s, [this](size_t peer) { peers[peer].note_wait(peer >= 1 ? 900ms : 0ms); }), 3);
}

TEST_F(Congestion, LateSearchesShedOnlyWhileSeveralPeersQueue) {
  start(20);
  const auto search_late = [this](size_t peer) { peers[peer].note_search(1400ms); };
  EXPECT_EQ(run(5s, search_late), 0);
  overfill_line_of(1, simulated::Line::Way::down);
  EXPECT_EQ(run(4s, search_late), 0);
  overfill_line_of(2, simulated::Line::Way::down);
  EXPECT_GT(run(4s, search_late), 2);
}

TEST_F(Congestion, APauseOfAnyLengthLeavesTheDoorOpen) {
  start(6);
  for (const Duration pause : {Duration(300ms), Duration(30s)}) {
    world.host(0).clock().pause();
    run(pause);
    world.host(0).clock().resume();
    run(200ms);
    EXPECT_EQ(run(10s), 0) << pause;
    EXPECT_FALSE(peers.front().is_congested());
  }
}

// The replies in a thawed peer's socket have waited for the whole freeze by the calendar, but not by its clock.
TEST_F(Congestion, RepliesThatSeemOlderThanTheirCallsLeaveTheDoorOpen) {
  start(4);
  for (size_t caller = 1; caller < peers.size(); ++caller) {
    peers.front().note_call_from(peers[caller].self().address, -30s);
  }
  EXPECT_EQ(run(60s), 0);
  EXPECT_FALSE(peers.front().is_congested());
}

// A witness hears from the holders, but may itself have called only the peers of the slow machine.
TEST(CongestionMeter, ReportsNoQueueOfOneMachineAsItsOwn) {
  const auto report_after_calling = [](const Machines& machines) {
    simulated::World world(1);
    CongestionMeter meter(world.clock());
    meter.set_machines(machines);
    for (int step = 0; step < 100; ++step, world.run_for(50ms)) {
      for (const auto& [peer, machine] : machines) {
        meter.add_round_trip(peer, step < 50 ? 20ms : 1500ms, true);
      }
      meter.add_own_wait(0us);
    }
    return meter.report().queue;
  };
  EXPECT_EQ(report_after_calling({{{.host = 1, .port = 1}, 7}, {{.host = 2, .port = 1}, 7}}), 0ms);
  EXPECT_GT(report_after_calling({{{.host = 1, .port = 1}, 7}, {{.host = 2, .port = 1}, 8}}), 500ms);
}

TEST(CongestionMeter, TakesTheLateRepliesOfSlowPeersForNoQueueOfItsOwn) {
  for (const Duration length : {300ms, 800ms}) {
    simulated::World world(1);
    CongestionMeter meter(world.add_host().clock());
    meter.add_round_trip({.host = 1}, 1ms, true);
    for (uint32_t step = 0; step * 20ms < length; ++step) {
      meter.add_age({.host = 2 + step}, 400ms);
      meter.add_own_wait(0us);
      world.run_for(20ms);
    }
    EXPECT_EQ(meter.pressure().on_searches() > 0, length > 500ms);
  }
}

TEST(SharedClock, ALeapMakesNoDatagramLookOld) {
  simulated::World world(1);
  SharedClock one(world.clock());
  SharedClock other(world.clock());
  for (int second = 0; second < 20; ++second, world.run_for(1s)) {
    one.hear(second == 10 ? one.now() + 1h : other.now());
    const Duration sent = other.now();
    world.run_for(5ms);
    one.hear(sent);
    EXPECT_LE(one.age_of(sent), 10ms);
    EXPECT_TRUE(second < 18 || one.age_of(sent) >= 5ms);
    other.hear(one.now());
  }
}

}  // namespace
}  // namespace mosaic::transport
