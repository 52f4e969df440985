// Measures the whole DHT in the simulator, at sizes that processes cannot reach: a founding, the loss of two machines,
// a tenth more peers joining at once, and a partition that heals. Computing takes no time here, so read the traffic.
//
//   network_scale PEERS   sixty to a machine
//   network_scale deal PEERS   only works out the founding configurations
//   network_scale crowded PEERS   a founding and a bulk publish on machines of limited speed, which stall for seconds
//   network_scale regions PEERS   publishes after three regions have moved 150 ms apart
//   network_scale churn PEERS   upkeep at rest, and while 3% of the peers are replaced each hour
#include <fmt/core.h>

#include <ctime>

#include "dht/config.h"
#include "dht/gossip/gossip.h"
#include "dht/placement/deal.h"
#include "dht/placement/shape.h"
#include "tests/dht/replication/crowded_machines.h"
#include "tests/dht/replication/test_network.h"

namespace mosaic::dht {
namespace {

using testing::TestPeer;
using Seconds = std::chrono::duration<double>;

constexpr size_t kPeersOnAMachine = 60;
constexpr int kPostingsOfAnImage = 300;
constexpr Duration kPublishTimeLimit = 10s;

class Swarm {
 public:
  explicit Swarm(size_t founders) : founders_(founders) {}

  // All knock at the first peer, at even steps over `time`.
  void start(size_t count, Duration time) {
    for (size_t i = 0; i < count; ++i) {
      Options options{.machine = std::to_string(peers_.size() / kPeersOnAMachine),
                      .founding_peers = peers_.empty() ? founders_ : 0};
      if (!peers_.empty()) {
        options.contacts = {peers_.front().host.address()};
      }
      TestPeer& peer = peers_.emplace_back(world_.add_host(), options, testing::MemoryStore::Contents(), nullptr);
      if (machines_) {
        machines_->place(peer.host.address(), (peers_.size() - 1) / kPeersOnAMachine);
      }
      peer.start();
      world_.run_for(time / count);
    }
  }

  // Call it before any peer starts.
  testing::CrowdedMachines& crowd() { return machines_.emplace(world_); }

  void spread_over_regions(Duration round_trip) {
    std::map<Address, size_t> regions;
    for (size_t i = 0; i < peers_.size(); ++i) {
      regions[peers_[i].host.address()] = i / kPeersOnAMachine % 3;
    }
    world_.fabric().set_links([=](Address from, Address to) {
      return regions.at(from) == regions.at(to) ? simulated::Link{} : simulated::Link{.delay = round_trip / 2};
    });
  }

  // Each machine has a generator that keeps this many publishes in flight, and pauses after a `busy`.
  void publish_for(Duration time, size_t in_flight_on_each_machine) {
    TaskScope lanes;
    Publishes publishes;
    const Time until = world_.now() + time;
    for (size_t lane = 0; lane < in_flight_on_each_machine * peers_.size() / kPeersOnAMachine; ++lane) {
      lanes.spawn(keep_publishing(lane / in_flight_on_each_machine, until, &publishes));
    }
    world_.run_for(time);
    const double rate = static_cast<double>(publishes.waits.size()) / Seconds(time).count();
    check(world_.run_until([&] { return lanes.size() == 0; }), "publishes end by their deadlines");
    std::ranges::sort(publishes.waits);
    const auto quantile = [&](size_t percent) {
      return publishes.waits.empty() ? 0 : Seconds(publishes.waits[publishes.waits.size() * percent / 100]).count();
    };
    fmt::print("{:.0f} publishes a second, p50 {:.2f} s, p99 {:.2f} s; {} acknowledged, {} refused, {} timed out\n",
               rate, quantile(50), quantile(99), publishes.waits.size(), publishes.refused, publishes.timed_out);
  }

  void lose_machine(size_t machine) {
    for (size_t i = 0; i < kPeersOnAMachine; ++i) {
      peers_.at((machine * kPeersOnAMachine) + i).kill();
    }
  }

  // Kills a peer and starts a new one at even steps.
  void churn(size_t count, Duration time) {
    const Gossip& gossip = peers_.at(kPeersOnAMachine - 1).dht().gossip();
    const uint64_t before = gossip.facts_received();
    for (size_t i = 0; i < count; ++i) {
      peers_.at(kPeersOnAMachine + (i * (founders_ - kPeersOnAMachine) / count)).kill();
      start(1, time / count);
    }
    fmt::print("a peer heard {} facts for each that was replaced\n",
               (gossip.facts_received() - before) / std::max<size_t>(count, 1));
  }

  void cut_off_third_for(Duration time) {
    std::array<std::vector<Address>, 2> sides;
    for (size_t i = 0; i < peers_.size(); ++i) {
      sides.at(i / kPeersOnAMachine % 3 == 0 ? 0 : 1).push_back(peers_[i].host.address());
    }
    world_.fabric().partition(sides[0], sides[1]);
    world_.run_for(time);
    world_.fabric().heal();
  }

  // Ten a second, each to as many keys as a publish has postings.
  void write_for(Duration time) {
    TaskScope writes;
    Duration slowest{};
    for (const Time until = world_.now() + time; world_.now() < until; world_.run_for(100ms)) {
      writes.spawn(write(&peers_.at(world_.random().below(kPeersOnAMachine)), entries(kPostingsOfAnImage), &slowest));
    }
    check(world_.run_until([&] { return writes.size() == 0; }), "writes end by their deadlines");
    fmt::print("the slowest write took {:.2f} s\n", Seconds(slowest).count());
  }

  void run_for(Duration time) { world_.run_for(time); }

  // Runs until every live peer is ready and no range is under repair, for two minutes at most.
  void settle() {
    const auto is_settled = [](const TestPeer& peer) {
      const Status status = peer.running ? peer.dht().status() : Status{.ready = true};
      return status.ready && status.repairs_in_progress == 0;
    };
    for (const Time until = world_.now() + 2min; world_.now() < until && !std::ranges::all_of(peers_, is_settled);) {
      world_.run_for(1s);
    }
  }

  // What has happened since the last report.
  void report(std::string_view what) {
    Totals now{world_.now(), world_.fabric().datagrams_sent(), world_.fabric().bytes_sent()};
    size_t live = 0;
    size_t spares = 0;
    size_t scattered = 0;
    for (const TestPeer& peer : peers_) {
      const Status status = peer.running ? peer.dht().status() : Status();
      std::set<PeerId> holders;
      for (const RangeStatus& range : status.ranges) {
        if (range.role == "serving") {
          std::ranges::transform(range.serving, std::inserter(holders, holders.end()), &PeerInfo::id);
        }
      }
      live += peer.running ? 1 : 0;
      spares += peer.running && holders.empty() ? 1 : 0;
      scattered += holders.size() > kHolders ? 1 : 0;
      now.epochs += static_cast<int64_t>(status.epochs_decided);
    }
    const double seconds = Seconds(now.time - last_.time).count();
    const double peer_seconds = seconds * static_cast<double>(live);
    fmt::print(
        "{:<28}{:>5.0f} s, a peer's second {:>5.1f} datagrams {:>6.0f} bytes, {:>6} epochs, {} spares, {} scattered\n",
        what, seconds, static_cast<double>(now.datagrams - last_.datagrams) / peer_seconds,
        static_cast<double>(now.bytes - last_.bytes) / peer_seconds, now.epochs - last_.epochs, spares, scattered);
    std::ignore = std::fflush(stdout);
    last_ = now;
  }

 private:
  struct Totals {
    Time time;
    uint64_t datagrams = 0;
    uint64_t bytes = 0;
    int64_t epochs = 0;
  };

  struct Publishes {
    std::vector<Duration> waits;
    size_t refused = 0;
    size_t timed_out = 0;
  };

  // Keys differ only in their first `key_bits`.
  Batch entries(int count, int key_bits = 64) {
    Batch batch;
    while (count-- > 0) {
      batch.add({Key{world_.random()() << (64 - key_bits)}, "v", Version{1}, "posting"});
    }
    return batch;
  }

  // The steps of a publish: the door, a version, the catalogue, the record and the postings.
  Task<bool> publish(TestPeer* through, Publishes* publishes) {
    Dht& dht = through->dht();
    const Time began = through->host.clock().now();
    const Time deadline = began + kPublishTimeLimit;
    const Ticket ticket = co_await dht.admission().admit_write(deadline);
    if (!ticket) {
      ++publishes->refused;
      co_return false;
    }
    bool saved = (co_await dht.take_version(Key{world_.random()()}, deadline)).has_value();
    for (const int count : std::array{1, 1, kPostingsOfAnImage}) {
      if (saved) {
        // One key for each range, or the stores would grow and slow the simulation down.
        const WriteResult result = co_await dht.write(entries(count, natural_depth(founders_)), {.deadline = deadline});
        saved = result.status == WriteResult::Status::saved;
      }
    }
    if (saved) {
      publishes->waits.push_back(through->host.clock().now() - began);
    } else {
      ++publishes->timed_out;
    }
    co_return saved;
  }

  Task<> keep_publishing(size_t machine, Time until, Publishes* publishes) {
    constexpr Duration kFirstPause = 50ms;
    Duration pause = kFirstPause;
    while (world_.now() < until) {
      TestPeer& through = peers_.at((machine * kPeersOnAMachine) + world_.random().below(kPeersOnAMachine));
      if (co_await publish(&through, publishes)) {
        pause = kFirstPause;
      } else {
        co_await Sleep(through.host.clock(), world_.random().jitter(pause));
        pause = std::min<Duration>(2 * pause, 2s);
      }
    }
  }

  static Task<> write(TestPeer* through, Batch batch, Duration* slowest) {
    const Clock& clock = through->host.clock();
    const Time began = clock.now();
    const WriteResult result = co_await through->dht().write(std::move(batch), {.deadline = began + 1min});
    check(result.status == WriteResult::Status::saved, "a write is saved within a minute");
    *slowest = std::max(*slowest, clock.now() - began);
  }

  size_t founders_;
  simulated::World world_{1};
  std::optional<testing::CrowdedMachines> machines_;
  std::deque<TestPeer> peers_;
  Totals last_{world_.now()};
};

void measure(size_t peers) {
  Swarm swarm(peers);
  swarm.start(peers, 20s);
  swarm.report("starting");
  swarm.settle();
  swarm.report("until all are ready");
  swarm.run_for(20s);
  swarm.report("idle");
  swarm.write_for(5s);
  swarm.report("writing");
  swarm.lose_machine(1);
  swarm.lose_machine(2);
  swarm.write_for(8s);
  swarm.settle();
  swarm.report("two machines lost, to repair");
  swarm.run_for(30s);
  swarm.report("afterwards");
  swarm.start(peers / 10, 1s);
  swarm.settle();
  swarm.report("a tenth joins, until ready");
  swarm.run_for(90s);
  swarm.report("afterwards");
  swarm.cut_off_third_for(20s);
  swarm.report("a third cut off");
  swarm.settle();
  swarm.report("healed, to repair");
  for (int spell = 0; spell < 3; ++spell) {
    swarm.run_for(40s);
    swarm.report("afterwards");
  }
}

void measure_crowded(size_t peers) {
  constexpr testing::CrowdedMachines::Strain kStrain{.longest_stall = 5s, .longest_opening = 3s};
  Swarm swarm(peers);
  testing::CrowdedMachines& machines = swarm.crowd();
  swarm.start(peers, 10s);
  swarm.report("starting");
  machines.set_strain(kStrain);
  for (int spell = 0; spell < 3; ++spell) {
    swarm.run_for(30s);
    swarm.report("founding under strain");
  }
  machines.set_strain({});
  swarm.settle();
  swarm.report("until all are ready");
  swarm.run_for(40s);
  swarm.report("idle");
  for (const size_t in_flight : {32, 128}) {
    swarm.publish_for(20s, in_flight);
    swarm.report(fmt::format("{} in flight a machine", in_flight));
  }
  machines.set_strain(kStrain);
  swarm.publish_for(30s, 32);
  swarm.report("32 in flight under strain");
  machines.set_strain({});
  swarm.publish_for(20s, 32);
  swarm.report("32 in flight afterwards");
}

void measure_regions(size_t peers) {
  Swarm swarm(peers);
  swarm.start(peers, 10s);
  swarm.settle();
  swarm.run_for(20s);
  swarm.publish_for(20s, 2);
  swarm.report("in one place");
  swarm.spread_over_regions(150ms);
  for (int spell = 0; spell < 4; ++spell) {
    swarm.publish_for(40s, 4);
    swarm.report("three regions");
  }
}

void measure_churn(size_t peers) {
  Swarm swarm(peers);
  swarm.start(peers, 10s);
  swarm.settle();
  swarm.run_for(1min);
  swarm.report("founding");
  swarm.run_for(1min);
  swarm.report("idle");
  swarm.churn(peers / 200, 10min);
  swarm.report("3% churn an hour");
}

void measure_dealing(size_t peers) {
  simulated::SeededRandom random(1);
  std::vector<PeerInfo> roster;
  roster.reserve(peers);
  for (uint32_t i = 0; i < peers; ++i) {
    roster.push_back({PeerId{random()}, Incarnation{random()}, {i, 1}, static_cast<uint32_t>(i / kPeersOnAMachine), 0});
  }
  const std::clock_t began = std::clock();
  const Deal deal(std::move(roster));
  size_t ranges = 0;
  for (size_t team = 0; team < deal.team_count(); ++team) {
    ranges += deal.ranges_of(team).size();
  }
  fmt::print("{} ranges in {:.2f} s of CPU\n", ranges, static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC);
}

}  // namespace
}  // namespace mosaic::dht

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): a benchmark may end on an exception.
  using namespace mosaic::dht;     // NOLINT(google-build-using-namespace)
  const std::map<std::string_view, void (*)(size_t)> modes = {{"", measure},
                                                              {"deal", measure_dealing},
                                                              {"crowded", measure_crowded},
                                                              {"regions", measure_regions},
                                                              {"churn", measure_churn}};
  const size_t peers = argc > 1 ? std::strtoul(argv[argc - 1], nullptr, 10) : 0;
  const auto mode = modes.find(argc == 3 ? argv[1] : "");
  if (peers < 480 || argc > 3 || mode == modes.end()) {
    fmt::print(stderr, "usage: network_scale [deal|crowded|regions|churn] PEERS, which are 480 or more\n");
    return 2;
  }
  mode->second(peers);
}
