// The peer processes of one folder: a whole network on loopback, or this machine's share of a larger one.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "app/peer/defaults.h"
#include "runtime/network.h"
#include "tools/cluster/cluster_file.h"

namespace mosaic::tools::cluster {

struct ClusterOptions {
  // On this machine.
  size_t peers = 0;
  size_t machines = 0;
  size_t regions = 0;
  // Peer i takes base_port + 2i and the next. Without one, peers take the free pairs from `ports_from` on.
  std::optional<uint16_t> base_port;
  uint16_t ports_from = Address::parse(app::kDefaultListenAddress).value().port;
  std::vector<std::string> peer_options;

  // For a network of many machines. Each passes the same values, except `host_index`.
  std::filesystem::path hosts_file;
  std::filesystem::path secret_file;
  std::optional<size_t> host_index;
  // Zero for every peer of every host.
  size_t founding_peers = 0;
  bool join_only = false;
  bool public_http = false;
};

// Holds the folder's lock while it lives, so commands on one cluster take turns. Failures throw std::runtime_error.
class Cluster {
 public:
  explicit Cluster(const std::filesystem::path& folder);
  Cluster(const Cluster&) = delete;
  Cluster& operator=(const Cluster&) = delete;
  ~Cluster();

  const ClusterFile& file() const { return file_; }
  std::vector<ClusterPeer> running_peers() const;

  // Makes the cluster, or restarts those of its peers that are down. Returns once all are ready.
  void up(const ClusterOptions& options, std::chrono::seconds timeout);
  // Starts new peers and returns them at once.
  std::vector<ClusterPeer> add(size_t count);
  // Returns how many were running.
  size_t down();
  // Kills the peer if it runs, and deletes its data.
  void destroy(const ClusterPeer& peer);

 private:
  void create(const ClusterOptions& options, std::chrono::seconds timeout);
  // Otherwise a peer would make a token or a key of its own.
  void write_missing_secrets() const;
  struct Part {
    // None unless this is the first host.
    size_t founding_peers = 0;
    // The hosts just before this one, or else the first few.
    std::vector<std::string> neighbours{};
  };
  // Fills in this machine's part of the file.
  Part place_among_hosts(const ClusterOptions& options);
  void make_peers(size_t count, uint16_t first_port, bool skip_taken_ports);
  std::string invite(const std::vector<ClusterPeer>& local_contacts,
                     const std::vector<std::string>& remote_contacts) const;
  std::string invite(const std::vector<ClusterPeer>& local_contacts) const {
    return invite(local_contacts, file_.remote_contacts);
  }
  // That one, unless the network has closed.
  std::string invite_for_newcomers(const std::vector<ClusterPeer>& running, size_t count) const;
  // All that follows `mosaic peer` in its command.
  std::vector<std::string> options_of(const ClusterPeer& peer) const;
  // Saved options that a peer refuses would stop each later restart.
  void require_usable_options() const;
  void start(ClusterPeer& peer, const std::string& invite) const;
  void initialize_founder(size_t founding_peers, const std::string& invite) const;

  std::filesystem::path folder_;
  int lock_ = -1;
  ClusterFile file_;
};

// Throws, with the end of its log, if a peer exits or is not ready in time.
void wait_until_ready(const std::vector<ClusterPeer>& peers, std::chrono::seconds timeout);

}  // namespace mosaic::tools::cluster
