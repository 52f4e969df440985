// DIR/cluster.json: the peers that `mosaic cluster` runs on this machine. Failures throw std::runtime_error.
#pragma once

#include <cstddef>
#include <filesystem>
#include <string>
#include <vector>

namespace mosaic::tools::cluster {

struct ClusterPeer {
  std::string name;
  // Of the last process that `mosaic cluster` started or found.
  int pid = 0;
  std::string machine;
  std::string region;
  std::string http;
  std::string address;
  std::string data;
  std::vector<std::string> command;
};

struct ClusterFile {
  // Takes the file or its folder.
  static ClusterFile read(const std::filesystem::path& path);
  static std::filesystem::file_time_type changed_at(const std::filesystem::path& path);
  static bool exists_in(const std::filesystem::path& folder);
  static void remove_from(const std::filesystem::path& folder);
  // Atomic, and readable by the owner only.
  void write(const std::filesystem::path& folder) const;

  std::string token;
  std::vector<ClusterPeer> peers;

  // The rest says how to make further peers. Names are never used twice.
  size_t peers_made = 0;
  // The number of machine labels, or zero for one label a peer.
  size_t machines = 0;
  size_t regions = 0;
  // In a network of many machines: this machine's line in the list of hosts, and peers on other machines.
  std::string host;
  std::string host_region;
  std::vector<std::string> remote_contacts;
  bool public_http = false;
  std::vector<std::string> peer_options;
};

}  // namespace mosaic::tools::cluster
