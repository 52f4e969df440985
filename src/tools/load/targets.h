// The peers that a load is sent to and measured at, as they come and go.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "app/client/http_loop.h"
#include "tools/load/report.h"

namespace mosaic::tools::load {

struct TargetOptions {
  // Folders or files. They are read again every second.
  std::vector<std::filesystem::path> clusters;
  // If given, only these peers of the clusters get requests. All are measured.
  std::vector<std::string> only;
  std::vector<std::string> urls;
  // By default the first cluster's.
  std::string token;
  // Each reading of the peers' metrics is spread over this time, so that it is no burst on cores that they share.
  double reading_s = 0;
  bool skips_readings = false;
};

// Thread-safe.
class Targets {
 public:
  // Throws std::runtime_error if no peer is ready.
  explicit Targets(TargetOptions options);

  const std::string& token() const { return options_.token; }
  // A peer that was ready and has not failed since. If there is none, any peer.
  Address pick(uint64_t random) const;
  // It is not picked until it says that it is ready.
  void note_failure(Address peer);

  // Every peer's /metrics, summed over labels. Empty for a peer that does not answer.
  std::map<std::string, PeerUsage> read_metrics() const;

 private:
  struct Peer {
    // Unlike a loopback URL, this differs between machines.
    std::string identity;
    Address http;
    bool gets_requests = true;
  };

  // Reading the list of thousands of peers each second would take as much of a core as sending their load.
  std::vector<Peer> list_peers();
  void refresh();
  Task<> admit_if_ready(app::HttpLoop& http, Address peer);

  TargetOptions options_;
  std::vector<Peer> named_by_url_;
  std::vector<std::filesystem::file_time_type> listed_as_of_;
  mutable std::mutex mutex_;
  std::vector<Peer> peers_;
  std::vector<Address> wanted_;
  std::vector<Address> ready_;
  std::jthread watcher_;
};

// Fills in the report's peers from two readings of Targets::read_metrics.
void record_usage(const std::map<std::string, PeerUsage>& before, const std::map<std::string, PeerUsage>& after,
                  Report& report);

}  // namespace mosaic::tools::load
