// How fast a holder 150 ms from its sources gets one long list, and what reads pay meanwhile.
#include <fmt/core.h>

#include "tests/dht/replication/test_network.h"

namespace mosaic::dht::testing {
namespace {

constexpr Key kList{0x1234'5678'9abc'def0};
constexpr size_t kValueBytes = 2000;
constexpr Duration kOneWay = 75ms;
constexpr transport::Method kEcho{79, transport::Priority::search};

class DistantFill : public ::testing::Test {
 protected:
  struct Result {
    double megabytes_per_second = 0;
    double megabytes = 0;
    // Of calls in the class of searches from the filler to a source, over the bare round trip.
    double p99_over_calm = 0;
  };

  DistantFill() {
    network.world.fabric().set_all_links({.delay = kOneWay, .jitter = 1ms});
    for (TestPeer& peer : network.peers) {
      peer.kill();
      peer.options.balance = false;
      peer.start();
    }
    network.settle();
    filler.kill();
    network.world.run_for(10s);
    network.peers[0].running->rpc.serve(kEcho, [](const transport::Request& request) { request.reply({}); });
  }

  // The filler has all but every `missed`th entry.
  void store(size_t megabytes, size_t missed = 1) {
    for (size_t entry = 0; entry < megabytes * 1'000'000 / kValueBytes; ++entry) {
      for (TestPeer& peer : network.peers) {
        if (&peer != &filler || entry % missed != 0) {
          peer.disk.entries[{kList, std::to_string(entry)}] = {Version{2}, std::string(kValueBytes, '.')};
        }
      }
    }
  }

  Task<> keep_calling(std::vector<Duration>* waits) {
    for (Clock& clock = filler.host.clock();; co_await Sleep(clock, 10ms)) {
      calls_.push_back(filler.running->rpc.start(
          network.peers[0].dht().self().contact(), kEcho, {}, {},
          [&clock, waits, began = clock.now()](const auto& /*reply*/) { waits->push_back(clock.now() - began); }));
    }
  }

  // From its first byte until it has every entry. It must not serve before that.
  Result fill(const std::function<void()>& at_the_start = [] {}) {
    filler.start();
    const size_t had = filler.disk.entries.size();
    EXPECT_TRUE(network.world.run_until([&] { return filler.disk.entries.size() > had; }, 30s));
    const Time began = network.world.now();
    std::vector<Duration> waits;
    TaskScope calling;
    calling.spawn(keep_calling(&waits));
    at_the_start();
    const auto& all = network.peers[0].disk.entries;
    const auto has_ended = [&] { return filler.disk.entries.size() == all.size() || filler.dht().is_current(kList); };
    EXPECT_TRUE(network.world.run_until(has_ended, 60s));
    EXPECT_TRUE(filler.disk.entries == all);
    calls_.clear();
    std::ranges::sort(waits);
    const double megabytes = static_cast<double>(filler.dht().status().repair_bytes_received) / 1e6;
    const Result result{megabytes / std::chrono::duration<double>(network.world.now() - began).count(), megabytes,
                        static_cast<double>(waits.at(waits.size() * 99 / 100) / (2.0 * kOneWay))};
    RecordProperty("figures", fmt::format("{:.1f} MB/s, p99 {:.2f} times calm", result.megabytes_per_second,
                                          result.p99_over_calm));
    return result;
  }

  void expect_rate(double megabytes_per_second) {
    const Result result = fill();
    EXPECT_GE(result.megabytes_per_second, megabytes_per_second);
    EXPECT_LE(result.p99_over_calm, 1.5);
  }

  TestNetwork network{4};
  TestPeer& filler = network.peers.back();

 private:
  std::vector<transport::Rpc::Call> calls_;
};

TEST_F(DistantFill, IsNotSlowedByTheDistance) {
  store(80);
  expect_rate(20);
}

TEST_F(DistantFill, IsNotSlowedForLongByOnePauseOfABusyMachine) {
  store(120);
  network.world.fabric().set_all_links({.delay = kOneWay, .jitter = 5ms});
  const Result result = fill([this] {
    network.world.run_for(500ms);
    filler.host.clock().pause();
    network.world.run_for(100ms);
    filler.host.clock().resume();
  });
  EXPECT_GE(result.megabytes_per_second, 20);
}

TEST_F(DistantFill, UsesMostOfTheFillersLine) {
  store(80);
  filler.host.line().set_quality({.bytes_per_second_down = 5e6});
  expect_rate(0.8 * 5);
}

TEST_F(DistantFill, UsesMostOfALineWithAShortQueue) {
  store(80);
  filler.host.line().set_quality({.bytes_per_second_down = 5e6, .longest_queue = 25ms});
  const Result result = fill();
  EXPECT_GE(result.megabytes_per_second, 0.8 * 5);
}

TEST_F(DistantFill, UsesMostOfEverySourcesLine) {
  store(40);
  for (TestPeer* source : network.live()) {
    source->host.line().set_quality({.bytes_per_second_up = 1.25e6});
  }
  expect_rate(0.8 * 3 * 1.25);
}

TEST_F(DistantFill, UsesMostOfEverySourcesUploadLimit) {
  store(60);
  for (TestPeer* source : network.live()) {
    source->running->rpc.limit_upload(2'000'000);
  }
  expect_rate(0.8 * 3 * 2);
}

TEST_F(DistantFill, DoesNotTakeLossForAQueue) {
  store(80);
  filler.host.line().set_quality({.loss = 0.005});
  EXPECT_GE(fill().megabytes_per_second, 10);
}

TEST_F(DistantFill, GoesOnWithoutASourceThatItCannotReach) {
  store(80);
  const Result result =
      fill([this] { network.world.fabric().partition({filler.host.address()}, {network.peers[1].host.address()}); });
  EXPECT_GE(result.megabytes_per_second, 8);
  EXPECT_LE(result.megabytes, 80 * 1.05);
}

TEST_F(DistantFill, FindsScatteredGapsInAnOldCopyAsFast) {
  store(80, 20);
  const Result result = fill();
  EXPECT_LE(result.megabytes, 4 * 1.05);
  EXPECT_GE(20 * result.megabytes_per_second, 15);
}

}  // namespace
}  // namespace mosaic::dht::testing
