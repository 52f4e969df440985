#include <deque>

#include "tests/transport/pair.h"
#include "transport/congestion_meter.h"
#include "transport/shared_clock.h"

namespace mosaic::transport {
namespace {

constexpr Method kHeartbeat{.id = 2, .priority = Priority::control};
constexpr Method kLookup{.id = 3, .priority = Priority::search};

Machines known_from(const std::map<Address, uint32_t>& machines) {
  return [machines](Address peer) { return machines.contains(peer) ? std::optional(machines.at(peer)) : std::nullopt; };
}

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
  std::map<Address, uint32_t> machines;
  for (uint32_t peer = 1; peer < peers.size(); ++peer) {
    machines[peers[peer].self().address] = peer <= kOnLargeMachine ? 0 : peer;
  }
  for (Rpc& peer : peers) {
    peer.set_machines(known_from(machines));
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

TEST_F(Congestion, TheLateRepliesOfSlowPeersAreNoQueueHere) {
  start(60);
  // A fifth of them, each later than the one before.
  for (size_t slow = 1; slow <= 12; ++slow) {
    world.host(slow).line().set_quality({.delay = 100ms + (slow * 25ms)});
  }
  std::vector<Rpc::Call> volleys;
  for (int search = 0; search < 3; ++search) {
    for (const Rpc& asked : peers) {
      volleys.push_back(peers.front().start(asked.self(), kLookup, "", {.timeout = 2s, .resend = false},
                                            [](const std::optional<Reply>&) {}));
    }
    for (int step = 0; step < 40; ++step, world.run_for(25ms)) {
      ASSERT_EQ(peers.front().congestion(), 0ms);
      ASSERT_EQ(peers.front().pressure().on_searches(), 0);
    }
  }
}

TEST_F(Congestion, OnlyASurgeOfRequestsShowsItsFirstQueue) {
  start(12);
  std::vector<Rpc::Call> flood;
  const auto ask_the_first = [&](size_t peer) {
    flood.push_back(peers[peer].start(peers.front().self(), kLookup, "", {}, [](const std::optional<Reply>&) {}));
  };
  run(200ms, ask_the_first);
  EXPECT_EQ(peers.front().queue_of_a_surge(), 0ms);
  run(5s);
  world.host(0).line().set_quality({.delay = 30ms});
  run(500ms);
  EXPECT_EQ(peers.front().queue_of_a_surge(), 0ms);
  run(100ms, ask_the_first);
  EXPECT_GT(peers.front().queue_of_a_surge(), 20ms);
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
  const auto report_after_calling = [](const std::map<Address, uint32_t>& machines) {
    simulated::World world(1);
    CongestionMeter meter(world.clock(), {});
    meter.set_machines(known_from(machines));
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

class Losses : public ::testing::Test {
 protected:
  // For a second, each of ten senders gets 100 datagrams through.
  LossMeter::Shares after(const std::function<int64_t(uint32_t sender, int datagram)>& missing_before) {
    LossMeter::Shares shares;
    for (int datagram = 0; datagram < 100; ++datagram, world.run_for(10ms)) {
      for (uint32_t sender = 0; sender < 10; ++sender) {
        meter.add({.host = sender}, missing_before(sender, datagram));
      }
      shares = datagram % 5 == 0 ? meter.read() : shares;
    }
    return shares;
  }

  simulated::World world{1};
  LossMeter meter{world.clock()};
};

TEST_F(Losses, InRunsAreToldFromSingleOnes) {
  const LossMeter::Shares single = after([](uint32_t, int datagram) { return datagram % 4 == 0 ? 1 : 0; });
  EXPECT_NEAR(single.lost, 0.2, 0.07);
  EXPECT_EQ(single.lost_in_runs, 0);
  const LossMeter::Shares runs =
      after([](uint32_t sender, int datagram) { return (datagram + sender) % 16 == 0 ? 4 : 0; });
  EXPECT_NEAR(runs.lost_in_runs, 0.2, 0.07);
}

TEST_F(Losses, OfOneSenderDoNotCount) {
  EXPECT_EQ(after([](uint32_t sender, int) { return sender == 3 ? 5 : 0; }).lost, 0);
}

TEST_F(Losses, LeaveOutWhatWasOnlyOvertaken) {
  constexpr std::array kOvertaking = {3, -1, -1, -1, 0};
  EXPECT_EQ(after([&](uint32_t, int datagram) { return kOvertaking.at(datagram % kOvertaking.size()); }).lost, 0);
}

TEST_F(Losses, LeaveOutWhatAPartitionTook) {
  after([](uint32_t, int) { return 0; });
  world.run_for(2s);
  EXPECT_EQ(after([](uint32_t, int datagram) { return datagram == 0 ? 100 : 0; }).lost, 0);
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
