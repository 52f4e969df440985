#include "tools/cluster/churn.h"

#include <fmt/core.h>

#include <atomic>
#include <future>
#include <list>
#include <mutex>
#include <random>
#include <set>
#include <thread>

#include "app/client/http_loop.h"
#include "runtime/clock.h"
#include "tools/cluster/cluster.h"

namespace mosaic::tools::cluster {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr auto kTimeToLeaveOrJoin = 300s;

// Departures overlap, each on its own thread, so that a slow leave does not lower the rate.
class Churn {
 public:
  Churn(std::filesystem::path folder, const ChurnOptions& options)
      : folder_(std::move(folder)),
        options_(options),
        random_(options.seed != 0 ? options.seed : std::random_device()()) {}

  bool run() {
    const ClusterFile file = ClusterFile::read(folder_);
    token_ = file.token;
    std::exponential_distribution<> gap_s(file.peers.size() * options_.percent_an_hour / 100 / 3600);
    std::list<std::future<void>> departures;
    for (double next_s = gap_s(random_); next_s < options_.duration_s; next_s += gap_s(random_)) {
      std::this_thread::sleep_until(start_ + Seconds(next_s));
      departures.remove_if([](const auto& departure) { return departure.wait_for(0s) == std::future_status::ready; });
      if (const std::optional<ClusterPeer> peer = choose_peer()) {
        const bool abrupt = std::bernoulli_distribution(options_.abrupt_share)(random_);
        departures.push_back(std::async(std::launch::async, &Churn::replace, this, *peer, abrupt));
      } else {
        report("skipped a departure: every running peer is joining or leaving");
      }
    }
    std::this_thread::sleep_until(start_ + Seconds(options_.duration_s));
    departures.clear();
    report(fmt::format("done; peers replaced: {}", replaced_));
    return !failed_;
  }

 private:
  std::optional<ClusterPeer> choose_peer() {
    const Cluster cluster(folder_);
    std::vector<ClusterPeer> peers = cluster.running_peers();
    const std::lock_guard lock(mutex_);
    std::erase_if(peers, [&](const ClusterPeer& peer) { return in_transit_.contains(peer.name); });
    if (peers.empty()) {
      return std::nullopt;
    }
    const ClusterPeer& chosen = peers[random_() % peers.size()];
    in_transit_.insert(chosen.name);
    return chosen;
  }

  void replace(const ClusterPeer& peer, bool abrupt) {
    try {
      if (!abrupt) {
        leave(peer);
      }
      const ClusterPeer newcomer = swap_for_newcomer(peer);
      report(fmt::format("{} {}; {} is joining", peer.name, abrupt ? "was killed" : "has left", newcomer.name));
      wait_until_ready({newcomer}, kTimeToLeaveOrJoin);
      report(newcomer.name + " is ready");
      const std::lock_guard lock(mutex_);
      ++replaced_;
      in_transit_.erase(peer.name);
      in_transit_.erase(newcomer.name);
    } catch (const std::exception& error) {
      failed_ = true;
      report(fmt::format("failed to replace {}: {}", peer.name, error.what()));
    }
  }

  void leave(const ClusterPeer& peer) const {
    report(peer.name + " is leaving");
    const app::ClientResponse response = app::HttpLoop(token_).fetch_now(
        app::resolve_url(peer.http), {.method = "POST", .target = "/v1/leave", .timeout = kTimeToLeaveOrJoin});
    if (!response.ok()) {
      throw std::runtime_error(response.body);
    }
  }

  ClusterPeer swap_for_newcomer(const ClusterPeer& peer) {
    Cluster cluster(folder_);
    ClusterPeer newcomer = cluster.add(1).front();
    cluster.destroy(peer);
    const std::lock_guard lock(mutex_);
    in_transit_.insert(newcomer.name);
    return newcomer;
  }

  void report(const std::string& event) const {
    fmt::print("{:7.1f} s  {}\n", Seconds(app::SteadyClock::now() - start_).count(), event);
    std::fflush(stdout);
  }

  const std::filesystem::path folder_;
  const ChurnOptions options_;
  const app::SteadyClock::time_point start_ = app::SteadyClock::now();
  std::mt19937_64 random_;
  std::string token_;
  std::atomic<bool> failed_ = false;
  std::mutex mutex_;
  std::set<std::string> in_transit_;
  size_t replaced_ = 0;
};

}  // namespace

bool churn(const std::filesystem::path& folder, const ChurnOptions& options) { return Churn(folder, options).run(); }

}  // namespace mosaic::tools::cluster
