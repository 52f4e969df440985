// Measures the whole DHT in the simulator, at sizes that processes cannot reach: a founding, the loss of two machines,
// a tenth more peers joining at once, and a partition that heals. Computing takes no time here, so read the traffic.
//
//   network_scale PEERS   sixty to a machine
//   network_scale deal PEERS   only works out the founding configurations
#include <fmt/core.h>

#include <ctime>

#include "dht/epochs/config.h"
#include "dht/placement/founding.h"
#include "tests/dht/replication/test_network.h"

namespace mosaic::dht {
namespace {

using testing::TestPeer;
using Seconds = std::chrono::duration<double>;

constexpr size_t kPeersOnAMachine = 60;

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
      peers_.emplace_back(world_.add_host(), options, testing::MemoryStore::Contents(), nullptr).start();
      world_.run_for(time / count);
    }
  }

  void lose_machine(size_t machine) {
    for (size_t i = 0; i < kPeersOnAMachine; ++i) {
      peers_.at((machine * kPeersOnAMachine) + i).kill();
    }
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
    constexpr int kKeys = 300;
    TaskScope writes;
    Duration slowest{};
    for (const Time until = world_.now() + time; world_.now() < until; world_.run_for(100ms)) {
      Batch batch;
      for (int i = 0; i < kKeys; ++i) {
        batch.add({Key{world_.random()()}, "v", Version{1}, "posting"});
      }
      writes.spawn(write(&peers_.at(world_.random().below(kPeersOnAMachine)), std::move(batch), &slowest));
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

  static Task<> write(TestPeer* through, Batch batch, Duration* slowest) {
    const Clock& clock = through->host.clock();
    const Time began = clock.now();
    const WriteResult result = co_await through->dht().write(std::move(batch), {.deadline = began + 1min});
    check(result.status == WriteResult::Status::saved, "a write is saved within a minute");
    *slowest = std::max(*slowest, clock.now() - began);
  }

  size_t founders_;
  simulated::World world_{1};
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

void measure_dealing(size_t peers) {
  simulated::SeededRandom random(1);
  std::vector<PeerInfo> roster;
  roster.reserve(peers);
  for (uint32_t i = 0; i < peers; ++i) {
    roster.push_back({PeerId{random()}, Incarnation{random()}, {i, 1}, static_cast<uint32_t>(i / kPeersOnAMachine), 0});
  }
  const std::clock_t began = std::clock();
  const size_t ranges = deal_ranges(std::move(roster)).size();
  fmt::print("{} ranges in {:.2f} s of CPU\n", ranges, static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC);
}

}  // namespace
}  // namespace mosaic::dht

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): a benchmark may end on an exception.
  const size_t peers = argc > 1 ? std::strtoul(argv[argc - 1], nullptr, 10) : 0;
  if (peers >= 480 && argc == 2) {
    mosaic::dht::measure(peers);
  } else if (peers >= 480 && argc == 3 && std::string_view(argv[1]) == "deal") {
    mosaic::dht::measure_dealing(peers);
  } else {
    fmt::print(stderr, "usage: network_scale [deal] PEERS, which are 480 or more\n");
    return 2;
  }
}
