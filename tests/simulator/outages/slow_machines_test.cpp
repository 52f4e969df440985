// What the others do about a few machines whose lines have queues. The queues are not of the peers' making, and lose
// nothing.
#include <gtest/gtest.h>

#include "dht/directory/directory.h"
#include "tests/simulator/stress/trial.h"

namespace mosaic::simulator {
namespace {

using Kind = Request::Kind;

class SlowMachines : public testing::Test, protected Trial {
 protected:
  explicit SlowMachines(size_t machines = 16)
      : Trial({.peers = 128, .machines = machines, .round_trip = 1ms, .has_hubs = true}) {
    world.fabric().set_links([this](Address from, Address to) {
      const size_t near = machine_at_.at(from.packed());
      const size_t far = machine_at_.at(to.packed());
      return near == far ? simulated::Link() : simulated::Link{.delay = 500us + std::max(wait_at(near), wait_at(far))};
    });
    for (const Peer& peer : cluster.peers()) {
      machine_at_[peer.host.address().packed()] = cluster.machine_of(peer.number);
    }
  }

  void TearDown() override {
    finish();
    EXPECT_EQ(traffic.wrong_answers(), std::vector<std::string>());
  }

  // Gives them short queues, and the others time to hear of those. Returns their peers.
  std::vector<Peer*> begin_to_lag(size_t machines) {
    std::vector<Peer*> peers = pick_machines(machines);
    for (const Peer* peer : peers) {
      queues_[cluster.machine_of(peer->number)] = {world.now(), 30ms};
    }
    run(5s);
    return peers;
  }

  // Each way. They grow by a second in a second, and shrink at once.
  void set_queues(Duration depth) {
    for (auto& [machine, queue] : queues_) {
      queue = {world.now() - wait_at(machine), depth};
    }
  }

  // Those that a healthy holder knows to be suspended.
  std::set<dht::PeerId> suspended() {
    std::set<dht::PeerId> ids;
    for (Peer* peer : cluster.running()) {
      for (const dht::RangeStatus& range : peer->node->dht().status().ranges) {
        if (is_healthy(peer->number) && range.role == "serving") {
          std::ranges::transform(range.suspended, std::inserter(ids, ids.end()), &dht::PeerInfo::id);
        }
      }
    }
    return ids;
  }

  // The seats that these have, as the healthy holders know them.
  size_t count_seats(const std::vector<Peer*>& holders) {
    std::set<std::pair<dht::Range, dht::PeerId>> seats;
    for (Peer* peer : cluster.running()) {
      for (const dht::RangeStatus& range : peer->node->dht().status().ranges) {
        for (Peer* holder : holders) {
          const dht::PeerId id = holder->node->dht().self().id;
          if (is_healthy(peer->number) && range.role == "serving" && dht::includes(range.serving, id)) {
            seats.emplace(range.range, id);
          }
        }
      }
    }
    return seats.size();
  }

  uint64_t sum(uint64_t dht::HubCounters::* counter) {
    uint64_t total = 0;
    for (Peer* peer : cluster.running()) {
      total += is_healthy(peer->number) ? peer->node->dht().hub_counters().*counter : 0;
    }
    return total;
  }

 private:
  struct Queue {
    Time began;
    Duration depth;
  };

  Duration wait_at(size_t machine) {
    const auto queue = queues_.find(machine);
    return queue == queues_.end() ? 0s : std::min(queue->second.depth, world.now() - queue->second.began);
  }

  std::unordered_map<uint64_t, size_t> machine_at_;
  std::map<size_t, Queue> queues_;
};

TEST_F(SlowMachines, ThatNoPublishGetsThroughAreSuspendedThoughTheyAreTwo) {
  const std::vector<Peer*> swamped = begin_to_lag(2);
  set_queues(4s);
  run(15s);
  EXPECT_EQ(count_seats(swamped), 0);
  const Spell afterwards = run(10s);
  finish();
  EXPECT_GE(service(Kind::publish, {afterwards}).percent_within(Duration::max()), 90);
}

TEST_F(SlowMachines, WhoseQueuesAreKnownAreWaitedForAndRefuseTheirOwnSearches) {
  begin_to_lag(2);
  set_queues(800ms);
  run(6s);
  const auto second_tries = [this] {
    return sum(&dht::HubCounters::shares_repeated) + sum(&dht::HubCounters::shares_unsaved);
  };
  const uint64_t before = second_tries();
  const Spell known = run(15s);
  EXPECT_EQ(suspended(), std::set<dht::PeerId>());
  finish();
  // Of about 250 shares.
  EXPECT_LE(second_tries(), before + 15);
  EXPECT_GE(service(Kind::publish, {known}).percent_within(Duration::max()), 90);

  size_t asked = 0;
  size_t refused = 0;
  for (const Request& request : traffic.requests()) {
    if (request.kind == Kind::search && !is_healthy(request.peer) && known.contains(request.began)) {
      ++asked;
      refused += request.was_refused ? 1 : 0;
    }
  }
  EXPECT_GT(refused, asked * 2 / 3);
}

TEST_F(SlowMachines, ThatLagALittleExcuseNoStalledPeer) {
  const std::vector<Peer*> lagging = begin_to_lag(5);
  const std::vector<Peer*> others = pick_peers(2);
  const auto expect_suspension_within = [this](Peer* peer, Duration limit) {
    ASSERT_GT(count_seats({peer}), 0);
    run(limit);
    EXPECT_EQ(count_seats({peer}), 0);
  };
  others[0]->host.clock().pause();
  expect_suspension_within(others[0], 4s);
  // These two go on renewing their leases.
  others[1]->host.disk().set_latency(1min, 1min);
  expect_suspension_within(others[1], 5s);
  lagging[0]->host.disk().set_latency(1min, 1min);
  expect_suspension_within(lagging[0], 10s);
  EXPECT_EQ(suspended().size(), 3);
}

TEST_F(SlowMachines, AskForShortLeasesAsTheirQueuesGrow) {
  const std::vector<Peer*> lagging = begin_to_lag(2);
  set_queues(400ms);
  run(5s);
  ASSERT_GT(count_seats(lagging), 0);
  for (Peer* peer : lagging) {
    for (const dht::RangeStatus& range : peer->node->dht().status().ranges) {
      EXPECT_LT(range.lease_end, peer->node->rpc().shared_clock().now() + 1500ms);
    }
  }
}

class SlowAmongManyMachines : public SlowMachines {
 protected:
  SlowAmongManyMachines() : SlowMachines(64) {}
};

TEST_F(SlowAmongManyMachines, AreSuspendedBeforeTheirQueuesAreDeep) {
  const std::vector<Peer*> lagging = begin_to_lag(4);
  EXPECT_EQ(suspended(), std::set<dht::PeerId>());
  set_queues(200ms);
  run(5s);
  EXPECT_EQ(count_seats(lagging), 0);
  EXPECT_EQ(suspended().size(), lagging.size());
}

TEST_F(SlowAmongManyMachines, AreBorneIfAQuarterOfAllAreKnownToHaveQueues) {
  begin_to_lag(16);
  set_queues(110ms);
  run(8s);
  set_queues(200ms);
  run(8s);
  EXPECT_EQ(suspended(), std::set<dht::PeerId>());
}

TEST_F(SlowAmongManyMachines, ReturnOnlyOnceTheyHaveStoppedLagging) {
  const std::vector<Peer*> lagging = begin_to_lag(2);
  const size_t seats = count_seats(lagging);
  set_queues(400ms);
  run(8s);
  set_queues(30ms);
  run(40s);
  EXPECT_EQ(count_seats(lagging), 0);
  set_queues(0ms);
  // A peer that nobody reads has few samples, so its grade takes up to a minute to fade.
  run(90s);
  EXPECT_EQ(suspended(), std::set<dht::PeerId>());
  EXPECT_GE(count_seats(lagging), seats * 3 / 4);
}

}  // namespace
}  // namespace mosaic::simulator
