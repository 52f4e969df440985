// One real peer: the node, its probes and its HTTP server, on the real runtime.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "app/peer/membership.h"
#include "runtime/real/process.h"
#include "search/node.h"

namespace mosaic::app {

// What the command line, the environment, the config file and the data folder say. An empty text means the default.
struct PeerSettings {
  std::filesystem::path data;
  std::string listen;
  std::string advertise;
  bool advertise_is_from_config_file = false;
  bool no_port_mapping = false;
  bool no_relay = false;
  std::string http;
  std::vector<std::string> http_names;
  std::string public_http;
  std::vector<std::string> allowed_origins;
  // Empty for all.
  std::set<search::PublisherId> public_publishers;
  // Each visitor's searches a second.
  std::optional<double> public_rate;
  std::string invite;
  std::optional<members::PublicKey> first_steward;
  std::filesystem::path token_file;
  std::filesystem::path publisher_key_file;
  // What the data folder is to remember for later starts.
  KeptOptions kept;
  bool has_config_file = false;
  bool reset_options = false;
  bool new_publisher = false;
  bool rejoin = false;
  // Bytes a second, or 0 for no limit.
  std::optional<uint64_t> max_upload;
  // 0 for all.
  size_t cores = 0;
  bool no_thumbnails = false;
  real::Impairment impairment;
  bool impair_other_hosts_only = false;
  // Its secret, address, key, contacts and founding are filled in from the above and the data folder.
  search::NodeOptions node;
};

class RunsElsewhere : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Returns after SIGTERM or SIGINT, or once the peer has left its network. Throws std::runtime_error if it cannot
// start, or if the network turns its folder away.
// Throws RunsElsewhere if a copy of the folder is running already, and dht::TooOld.
void run_peer(PeerSettings settings);

}  // namespace mosaic::app
