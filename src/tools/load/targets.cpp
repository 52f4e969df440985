#include "tools/load/targets.h"

#include <fmt/core.h>

#include <algorithm>
#include <condition_variable>
#include <sstream>
#include <stdexcept>

#include "app/client/readiness.h"
#include "runtime/clock.h"
#include "tools/cluster/cluster_file.h"

namespace mosaic::tools::load {
namespace {

constexpr auto kRefreshPeriod = 1s;
constexpr auto kMetricsTimeout = 10s;

Task<> read_metrics_of(app::HttpLoop& http, Address peer, app::SteadyClock::time_point when, PeerUsage& usage) {
  co_await http.sleep_until(when);
  const app::ClientRequest request{.target = "/metrics", .timeout = kMetricsTimeout};
  const app::ClientResponse response = co_await http.fetch(peer, request);
  std::istringstream lines(response.ok() ? response.body : "");
  for (std::string line; std::getline(lines, line);) {
    const std::string name = line.substr(0, line.find_first_of("{ "));
    if (!name.empty() && name != "#" && !name.ends_with("_bucket")) {
      const double value = std::strtod(line.c_str() + (line.rfind(' ') + 1), nullptr);
      usage[name] += value;
      // The sum is under the name alone, and each sample under its labels too.
      if (const std::string sample = line.substr(0, line.rfind(' ')); sample != name) {
        usage[sample] = value;
      }
    }
  }
}

}  // namespace

Targets::Targets(TargetOptions options) : options_(std::move(options)) {
  if (options_.token.empty() && !options_.clusters.empty()) {
    options_.token = cluster::ClusterFile::read(options_.clusters.front()).token;
  }
  for (const std::string& url : options_.urls) {
    named_by_url_.push_back({.identity = url, .http = app::resolve_url(url)});
  }
  refresh();
  if (ready_.empty()) {
    throw std::runtime_error(fmt::format("none of the {} chosen peers is running and ready", wanted_.size()));
  }
  watcher_ = std::jthread([this](const std::stop_token& stop) {
    std::mutex unshared;
    std::unique_lock lock(unshared);
    while (!std::condition_variable_any().wait_for(lock, stop, kRefreshPeriod, [&] { return stop.stop_requested(); })) {
      try {
        refresh();
      } catch (const std::exception& error) {
        fmt::print(stderr, "mosaic: keeping the last list of peers: {}\n", error.what());
      }
    }
  });
}

std::vector<Targets::Peer> Targets::list_peers() {
  std::vector<std::filesystem::file_time_type> changed_at;
  for (const std::filesystem::path& cluster : options_.clusters) {
    changed_at.push_back(cluster::ClusterFile::changed_at(cluster));
  }
  if (std::exchange(listed_as_of_, changed_at) == changed_at && !peers_.empty()) {
    return peers_;
  }
  std::vector<Peer> peers = named_by_url_;
  for (const std::filesystem::path& cluster : options_.clusters) {
    for (const cluster::ClusterPeer& peer : cluster::ClusterFile::read(cluster).peers) {
      peers.push_back({.identity = peer.name + "@" + peer.address,
                       .http = app::resolve_url(peer.http),
                       .gets_requests = options_.only.empty() || std::ranges::count(options_.only, peer.name) > 0});
    }
  }
  return peers;
}

void Targets::refresh() {
  std::vector<Peer> peers = list_peers();
  std::set<Address> doubtful;
  for (const Peer& peer : peers) {
    if (peer.gets_requests) {
      doubtful.insert(peer.http);
    }
  }
  {
    const std::lock_guard lock(mutex_);
    peers_ = std::move(peers);
    if (!doubtful.empty()) {
      wanted_.assign(doubtful.begin(), doubtful.end());
    }
    std::erase_if(ready_, [&](Address peer) { return doubtful.erase(peer) == 0; });
  }
  app::HttpLoop http("");
  for (const Address peer : doubtful) {
    http.spawn(admit_if_ready(http, peer));
  }
  http.run();
}

Task<> Targets::admit_if_ready(app::HttpLoop& http, Address peer) {
  if (app::says_ready(co_await http.fetch(peer, app::readiness_request()))) {
    const std::lock_guard lock(mutex_);
    ready_.push_back(peer);
  }
}

Address Targets::pick(uint64_t random) const {
  const std::lock_guard lock(mutex_);
  const std::vector<Address>& among = ready_.empty() ? wanted_ : ready_;
  return among[random % among.size()];
}

void Targets::note_failure(Address peer) {
  const std::lock_guard lock(mutex_);
  std::erase(ready_, peer);
}

std::map<std::string, PeerUsage> Targets::read_metrics() const {
  std::map<std::string, PeerUsage> metrics;
  app::HttpLoop http(options_.token);
  if (!options_.skips_readings) {
    const std::lock_guard lock(mutex_);
    auto when = app::SteadyClock::now();
    const std::chrono::duration<double> gap(options_.reading_s / static_cast<double>(peers_.size()));
    for (const Peer& peer : peers_) {
      http.spawn(read_metrics_of(http, peer.http, when, metrics[peer.identity]));
      when += std::chrono::duration_cast<app::SteadyClock::duration>(gap);
    }
  }
  http.run();
  return metrics;
}

void record_usage(const std::map<std::string, PeerUsage>& before, const std::map<std::string, PeerUsage>& after,
                  Report& report) {
  for (const auto& [peer, first] : before) {
    const auto last = after.find(peer);
    if (first.empty() || last == after.end() || last->second.empty()) {
      continue;
    }
    PeerUsage usage = last->second;
    bool restarted = false;
    for (const auto& [metric, value] : first) {
      if (metric.substr(0, metric.find('{')).ends_with("_total")) {
        usage[metric] -= value;
        restarted |= usage[metric] < 0;
      }
    }
    if (!restarted) {
      report.peers[peer] = usage;
    }
  }
  auto all = before;
  all.insert(after.begin(), after.end());
  report.unmeasured_peers = all.size() - report.peers.size();
}

}  // namespace mosaic::tools::load
