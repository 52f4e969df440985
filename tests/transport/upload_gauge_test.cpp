#include "transport/upload_gauge.h"

#include <deque>

#include "runtime/simulated/stutter.h"
#include "tests/transport/pair.h"

namespace mosaic::transport {
namespace {

using Way = simulated::Line::Way;

constexpr Method kHeartbeat{.id = 2, .priority = Priority::control};
constexpr Method kStore{.id = 3, .priority = Priority::write};
constexpr Method kPage{.id = 4, .priority = Priority::background};
constexpr size_t kPageBytes = 200'000;
constexpr Duration kStep = 10ms;
constexpr double kMegabit = 125'000;

// The first peer gauges its line. The others are 20 to 140 ms away, there and back.
class Gauge : public ::testing::Test {
 protected:
  Gauge() {
    for (int number = 0; number < 8; ++number) {
      simulated::Host& host = world.add_host();
      host.line().set_quality({.delay = 10ms * number});
      Rpc& peer = peers.emplace_back(host.runtime(), kSecret, host.address());
      peer.serve(kHeartbeat, [](const Request& request) { request.reply(""); });
      peer.serve(kStore, [](const Request& request) { request.reply(""); });
      peer.serve(kPage, [](const Request& request) { request.reply(std::string(kPageBytes, 'p')); });
    }
    home().gauge_upload([this] { was_limited |= home().upload_limit() != 0; });
    work.spawn(beat());
    world.run_for(5s);
  }

  Rpc& home() { return peers.front(); }
  simulated::Line& line() { return world.host(0).line(); }
  void thin_line(double rate, Duration buffer = 1s) {
    line().set_quality({.bytes_per_second_up = rate, .longest_queue = buffer});
  }
  uint64_t questions() {
    auto by_method = home().counters().datagrams_by_method;
    return by_method[kTimeArrival.id];
  }

  Task<> beat() {
    for (size_t turn = 0;; ++turn) {
      co_await home().call(peers[1 + (turn % 7)].self(), kHeartbeat, "", {});
      co_await Sleep(world.host(0).clock(), 300ms);
    }
  }

  Task<> keep_calling(size_t from, size_t to, Method method, size_t bytes, Duration pause = {}) {
    for (;; co_await Sleep(world.host(from).clock(), pause)) {
      const auto reply = co_await peers[from].call(peers[to].self(), method, std::string(bytes, 'x'), {.timeout = 10s});
      delivered += reply ? bytes + reply->body.size() : 0;
    }
  }

  void upload_to_all(size_t bytes = 30'000, Duration pause = {}) {
    for (size_t to = 1; to < peers.size(); ++to) {
      bulk.spawn(keep_calling(0, to, kStore, bytes, pause));
    }
  }

  struct Spell {
    double delivered_a_second = 0;
    // Of the time, with a queue of over 150 ms on the way out.
    double share_stalled = 0;
  };
  Spell watch(Duration length, const std::function<void()>& at_each_step = [] {}) {
    delivered = 0;
    Duration stalled{};
    for (Duration gone{}; gone < length; gone += kStep) {
      at_each_step();
      world.run_for(kStep);
      stalled += line().carry(Way::up, 0, {}, world.random()).value_or(1s) > 150ms ? kStep : 0ms;
    }
    return {static_cast<double>(delivered) / std::chrono::duration<double>(length).count(), 1.0 * stalled / length};
  }

  Duration time_limited_in(Duration length) {
    Duration limited{};
    watch(length, [&] { limited += home().upload_limit() != 0 ? kStep : 0ms; });
    return limited;
  }

  simulated::World world{1};
  std::deque<Rpc> peers;
  bool was_limited = false;
  uint64_t delivered = 0;
  TaskScope work;
  TaskScope bulk;
};

struct Line {
  double rate;
  Duration buffer;
};

class ThinLine : public Gauge, public ::testing::WithParamInterface<Line> {};

TEST_P(ThinLine, IsFilledButNotQueued) {
  const auto [rate, buffer] = GetParam();
  thin_line(rate, buffer);
  upload_to_all(std::min<size_t>(rate / 4, kMaxMessageBytes));
  world.run_for(10s);
  const Spell spell = watch(60s);
  EXPECT_LT(spell.share_stalled, 0.03);
  // Headers take a tenth, and on the thinnest line the questions take a twentieth.
  EXPECT_GT(spell.delivered_a_second, 0.7 * rate);
}

INSTANTIATE_TEST_SUITE_P(Gauge, ThinLine,
                         ::testing::Values(Line{kMegabit / 2, 2s}, Line{kMegabit, 1s}, Line{kMegabit, 300ms},
                                           Line{10 * kMegabit, 500ms}));

TEST_F(Gauge, NeedsNoNeighbours) {
  simulated::Host& host = world.add_host();
  host.line().set_quality({.bytes_per_second_up = kMegabit, .longest_queue = 1s});
  Rpc& client = peers.emplace_back(host.runtime(), kSecret, host.address());
  client.gauge_upload([] {});
  for (size_t to = 1; to < 8; ++to) {
    bulk.spawn(keep_calling(8, to, kStore, 20'000));
  }
  world.run_for(15s);
  EXPECT_NEAR(client.upload_limit(), kMegabit, kMegabit / 5);
}

TEST_F(Gauge, LimitsAPeerThatOnlyAnswers) {
  thin_line(kMegabit);
  bulk.spawn(keep_calling(3, 0, kPage, 0));
  world.run_for(10s);
  const Spell spell = watch(60s);
  EXPECT_LT(spell.share_stalled, 0.03);
  EXPECT_GT(spell.delivered_a_second, 0.7 * kMegabit);
}

TEST_F(Gauge, KeepsTheFirstBurstOfARepairShort) {
  thin_line(kMegabit, 2s);
  for (const size_t asker : {2, 3}) {
    bulk.spawn(keep_calling(asker, 0, kPage, 0));
  }
  EXPECT_LT(watch(10s).share_stalled, 0.1);
}

TEST_F(Gauge, FollowsALineThatChangesAndLapsesAfterTheBulk) {
  upload_to_all(50'000);
  for (const double rate : {4 * kMegabit, kMegabit, 8 * kMegabit}) {
    thin_line(rate);
    world.run_for(15s);
    const Spell spell = watch(30s);
    EXPECT_LT(spell.share_stalled, 0.03) << rate;
    EXPECT_GT(spell.delivered_a_second, 0.7 * rate);
  }
  bulk.cancel_all();
  world.run_for(65s);
  EXPECT_EQ(home().upload_limit(), 0);
}

TEST_F(Gauge, NoticesThatAFastLineHasBecomeThin) {
  upload_to_all();
  world.run_for(10s);
  thin_line(kMegabit);
  EXPECT_LT(watch(30s).share_stalled, 0.2);
}

TEST_F(Gauge, KeepsToALowerLimitThatWasGiven) {
  thin_line(kMegabit);
  home().limit_upload(2 * kMegabit);
  upload_to_all();
  EXPECT_LT(watch(60s).share_stalled, 0.1);
  home().limit_upload(50'000);
  EXPECT_LT(watch(20s).delivered_a_second, 55'000);
}

TEST_F(Gauge, AsksNothingUnlessThePeerSendsInBulk) {
  thin_line(kMegabit);
  upload_to_all(10'000, 4s);
  world.run_for(60s);
  EXPECT_EQ(questions(), 0);
  bulk.cancel_all();

  // A steady sender asks only now and then, and a busy one once a second.
  upload_to_all(1'000, 150ms);
  world.run_for(60s);
  const uint64_t while_steady = questions();
  EXPECT_GT(while_steady, 0);
  EXPECT_LE(while_steady, 60);
  line().set_quality({});
  upload_to_all();
  world.run_for(60s);
  EXPECT_LE(questions() - while_steady, 4 * 62);
  EXPECT_FALSE(was_limited);
}

TEST_F(Gauge, IgnoresQueuesAtTheFarEnds) {
  for (size_t far = 1; far < peers.size(); ++far) {
    world.host(far).line().set_quality(
        {.bytes_per_second_down = 25'000.0 * static_cast<double>(far), .longest_queue = 2s, .delay = 10ms * far});
  }
  upload_to_all();
  // By chance three queues can be alike, but not so that the limit binds.
  const Spell spell = watch(3min, [&] { EXPECT_TRUE(home().upload_limit() == 0 || home().upload_limit() > 700'000); });
  EXPECT_GT(spell.delivered_a_second, 400'000);
}

TEST_F(Gauge, IgnoresAQueueOnTheWayIn) {
  line().set_quality({.bytes_per_second_down = kMegabit, .longest_queue = 1s});
  upload_to_all();
  bulk.spawn(keep_calling(0, 1, kPage, 0));
  // A new witness's first answer cannot tell the two ways apart, and may cost a pause.
  const Duration limited = time_limited_in(3min);
  EXPECT_LT(limited, 2s);
}

TEST_F(Gauge, IgnoresStarvedMachines) {
  upload_to_all();
  std::deque<simulated::Stutter> stutters;
  for (size_t host = 0; host < peers.size(); ++host) {
    stutters.emplace_back(world.clock(), std::vector{&world.host(host)}, 150ms + (20ms * host), 290ms + (37ms * host));
  }
  world.run_for(3min);
  EXPECT_GT(questions(), 0);
  EXPECT_FALSE(was_limited);
}

TEST_F(Gauge, LetsGoOfADelayThatOutlastsItsPause) {
  upload_to_all();
  world.run_for(5s);
  line().set_quality({.delay = 200ms});
  const Duration limited = time_limited_in(3min);
  EXPECT_GT(limited, 0s);
  EXPECT_LT(limited, 2s);
}

TEST_F(Gauge, KeepsSendingBesideAnotherUpload) {
  thin_line(8 * kMegabit);
  upload_to_all();
  // It keeps a queue that grows from 150 to 450 ms every 4 s, as TCP does.
  const auto top_up = [this] {
    const Duration wanted = 150ms + (world.now().time_since_epoch() % 4s * 3 / 40);
    while (line().carry(Way::up, 0, {}, world.random()).value() < wanted) {
      line().carry(Way::up, kMaxDatagramBytes, {}, world.random());
    }
  };
  const Spell spell = watch(2min, top_up);
  // Without a limit, its 210 kB in flight take about 400 ms.
  EXPECT_GT(spell.delivered_a_second, 400'000);
}

TEST_F(Gauge, LeavesAnOverloadOfTheNetworkToTheDoor) {
  thin_line(kMegabit);
  upload_to_all();
  world.run_for(10s);
  ASSERT_GT(home().upload_limit(), 0);
  const auto overload = [this] {
    std::for_each(peers.begin() + 1, peers.end(), [](Rpc& peer) { peer.note_wait(300ms); });
  };
  watch(5s, overload);
  const uint64_t asked = questions();
  watch(10s, overload);
  EXPECT_EQ(home().upload_limit(), 0);
  EXPECT_EQ(questions(), asked);
  world.run_for(1min);
  EXPECT_LT(watch(30s).share_stalled, 0.03);
}

TEST_F(Gauge, OutlivesItsWitnesses) {
  thin_line(kMegabit);
  bulk.spawn(keep_calling(5, 0, kPage, 0));
  world.run_for(10s);
  for (const size_t nearest : {1, 2, 3}) {
    world.fabric().isolate(world.host(nearest).address());
  }
  thin_line(kMegabit / 2);
  world.run_for(20s);
  const Spell spell = watch(60s);
  EXPECT_LT(spell.share_stalled, 0.03);
  EXPECT_GT(spell.delivered_a_second, 0.3 * kMegabit);
}

}  // namespace
}  // namespace mosaic::transport
