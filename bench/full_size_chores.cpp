// Times every event of two whole peers whose directories list 60,000 others, on 500 machines, and 131,072 routes. One
// is told the news by this program, and the other by gossip. The simulator supplies time, disks and the network, and
// the figures are this thread's real CPU time. The other peers never answer, so there are no searches.
#include <fmt/core.h>
#include <malloc.h>

#include <ctime>
#include <numeric>

#include "app/peer/health.h"
#include "dht/consensus/lineage.h"
#include "dht/placement/deal.h"
#include "runtime/simulated/world.h"
#include "tests/app/peer/absent_network.h"

namespace mosaic::app::testing {
namespace {

constexpr size_t kPeers = 60'000;
constexpr size_t kPeersOnAMachine = 120;

double cpu_ms() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return (1e3 * static_cast<double>(time.tv_sec)) + (1e-6 * static_cast<double>(time.tv_nsec));
}

double heap_mib() {
  const struct mallinfo2 heap = mallinfo2();
  return static_cast<double>(heap.uordblks + heap.hblkhd) / (1 << 20);
}

void print_row(std::string_view what, const std::vector<double>& times) {
  fmt::print("{:<44}{:>8}{:>10.2f}{:>12.3f}{:>11}\n", what, times.size(), std::reduce(times.begin(), times.end()),
             std::ranges::max(times), std::ranges::count_if(times, [](double time) { return time > 1; }));
}

void time_each(std::string_view what, size_t count, const std::function<void()>& chore) {
  std::vector<double> times(count);
  for (double& time : times) {
    const double began = cpu_ms();
    chore();
    time = cpu_ms() - began;
  }
  print_row(what, times);
}

struct Peer {
  Peer(simulated::Host& host, const std::vector<Address>& contacts)
      : node(host.runtime(), {.address = host.address(), .dht = {.contacts = contacts}, .store = {}, .index = {}}),
        health(host.runtime(), node, {}) {
    node.dht().lineage().confirm();
  }
  dht::Directory& directory() { return node.dht().directory(); }

  search::Node node;
  HealthWatch health;
};

class Bench {
 public:
  void run() {
    fmt::print("{:<44}{:>8}{:>10}{:>12}{:>11}\n", "", "events", "CPU ms", "longest ms", "over 1 ms");
    absent_.found();
    world_.run_for(2s);
    const double heap_before = heap_mib();
    Peer newcomer(world_.add_host(), {informed_.node.dht().self().address});
    play("joining, 20 s", 20, newcomer, [](size_t /*second*/) {});
    check(newcomer.directory().covers_ring(), "the newcomer has all routes");
    const double heap = heap_mib() - heap_before;

    play("churn of 3% and 16 routes a second, 80 min", 80 * 60, newcomer, [this](size_t second) { churn(second); });
    play("5 machines are lost and replaced, 90 s", 90, newcomer, [this](size_t second) { replace(5, second); });
    play("a tenth is cut off for 25 s, 90 s", 90, newcomer, [this](size_t second) { cut_off_a_tenth(second); });
    time_each("drawing 32 peers, as a search does", 10'000, [&] { newcomer.directory().random_peers(32); });
    time_each("dealing the ranges, once at the founder", 1,
              [&] { const dht::Deal deal(newcomer.directory().peers_near({}, kPeers)); });
    fmt::print("The newcomer's heap: {:.1f} MiB\n", heap);
  }

 private:
  // Asks for the peer's status every 5 s.
  void play(std::string_view what, size_t seconds, Peer& asked, const std::function<void(size_t)>& each_second) {
    std::vector<double> events;
    std::vector<double> statuses;
    for (size_t second = 0; second < seconds; ++second) {
      each_second(second);
      double last = cpu_ms();
      const auto lap = [&last] {
        const double before = std::exchange(last, cpu_ms());
        return last - before;
      };
      std::ignore = world_.run_until([&] { return events.emplace_back(lap()) < 0; }, 1s);
      if (second % 5 == 0) {
        asked.health.assess();
        asked.node.index().status();
        statuses.push_back(lap());
      }
    }
    print_row(what, events);
    print_row("  its status calls", statuses);
  }

  void churn(size_t second) {
    if (second % 2 == 0) {
      const size_t range = world_.random().below(absent_.ranges());
      absent_.lose(absent_.team_of(range).back());
    }
    for (int moved = 0; moved < 16; ++moved) {
      const size_t range = world_.random().below(absent_.ranges());
      absent_.assign(range, absent_.team_of(world_.random().below(absent_.ranges())));
    }
  }

  void replace(size_t machines, size_t second) {
    const auto is_lost = [&](size_t peer) { return absent_.info(peer).machine <= machines; };
    for (size_t peer = 0; peer < kPeers && second == 0; ++peer) {
      if (is_lost(peer)) {
        absent_.lose(peer);
      }
    }
    for (size_t range = 0; range < absent_.ranges() && second == 20; ++range) {
      if (std::vector<size_t> team = absent_.team_of(range); std::ranges::any_of(team, is_lost)) {
        std::ranges::replace_if(team, is_lost, (team.back() + 1) % kPeers);
        absent_.assign(range, team);
      }
    }
  }

  void cut_off_a_tenth(size_t second) {
    for (size_t peer = 0; peer < kPeers; ++peer) {
      if (absent_.info(peer).machine % 10 == 0 && second == 0) {
        absent_.lose(peer);
      } else if (absent_.info(peer).machine % 10 == 0 && (second == 25 || second == 35)) {
        absent_.declare(peer, {.slow = second == 25});
      }
    }
  }

  simulated::World world_{1};
  Peer informed_{world_.add_host(), {}};
  AbsentNetwork absent_{informed_.directory(), world_.random(), kPeers, kPeersOnAMachine};
};

}  // namespace
}  // namespace mosaic::app::testing

int main() {  // NOLINT(bugprone-exception-escape): a benchmark may end on an exception.
  mosaic::app::testing::Bench().run();
}
