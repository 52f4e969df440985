#include "tools/cluster/commands.h"

#include <fmt/core.h>

#include <memory>

#include "tools/cluster/churn.h"
#include "tools/cluster/cluster.h"
#include "tools/cluster/floor.h"

namespace mosaic::tools::cluster {
namespace {

struct Arguments {
  std::filesystem::path folder;
  unsigned timeout_s = 300;
  size_t new_peers = 1;
  ClusterOptions cluster;
  ChurnOptions churn;
  FloorOptions floor;
};

constexpr size_t kMostPeers = 20'000;

CLI::App* add_command(CLI::App& cluster, const char* name, const char* description, Arguments& arguments) {
  CLI::App* command = cluster.add_subcommand(name, description);
  command->add_option("--dir", arguments.folder, "The cluster's folder")->required()->type_name("DIR");
  return command;
}

void add_up(CLI::App& cluster, const std::shared_ptr<Arguments>& arguments) {
  CLI::App* up = add_command(cluster, "up", "Start a new cluster, or restart the peers that are down", *arguments);
  ClusterOptions& options = arguments->cluster;
  up->add_option("--peers", options.peers, "Peers on this machine")->check(CLI::Range(size_t{1}, kMostPeers));
  auto* machines = up->add_option("--machines", options.machines, "Machine labels to deal out (default: one a peer)")
                       ->check(CLI::Range(size_t{1}, kMostPeers));
  auto* regions = up->add_option("--regions", options.regions, "Region labels to deal out among the machines");
  up->add_option("--base-port", options.base_port, "Peer i takes ports P + 2i and P + 2i + 1")
      ->check(CLI::Range(1, 65534));
  up->add_option("--ports-from", options.ports_from, "Without --base-port, take free ports from this one on")
      ->check(CLI::Range(1, 65534))
      ->capture_default_str();
  up->add_option("--timeout", arguments->timeout_s, "Seconds to wait for the peers")->capture_default_str();
  up->add_option("peer-options", options.peer_options, "After --, options for every `mosaic peer`");

  const std::string group = "A network of many machines (give each the same command)";
  auto* hosts = up->add_option("--hosts", options.hosts_file, "One HOST[:BASE_PORT] [REGION] a line")
                    ->check(CLI::ExistingFile)
                    ->excludes(machines, regions);
  auto* secret = up->add_option("--secret-file", options.secret_file, "The secret that the machines share");
  hosts->needs(secret)->group(group);
  for (CLI::Option* option :
       {secret, up->add_option("--host-index", options.host_index, "This machine's line, from 0 (default: by address)"),
        up->add_option("--founding-peers", options.founding_peers, "Found once this many have joined (default: all)"),
        up->add_flag("--join-only", options.join_only, "Never found, as when replacing the first machine"),
        up->add_flag("--public-http", options.public_http, "Serve HTTP to other machines too")}) {
    option->needs(hosts)->group(group);
  }

  up->callback([arguments] {
    std::filesystem::create_directories(arguments->folder);
    Cluster cluster(arguments->folder);
    cluster.up(arguments->cluster, std::chrono::seconds(arguments->timeout_s));
    const std::vector<ClusterPeer>& peers = cluster.file().peers;
    fmt::print("{} peers are ready; {} lists them. To use the first:\n", peers.size(),
               (arguments->folder / "cluster.json").string());
    fmt::print("  export MOSAIC_PEER={} MOSAIC_TOKEN=$(cat {})\n", peers.front().http,
               (arguments->folder / "token").string());
  });
}

void add_add(CLI::App& cluster, const std::shared_ptr<Arguments>& arguments) {
  CLI::App* add = add_command(cluster, "add", "Join new peers", *arguments);
  add->add_option("--peers", arguments->new_peers, "How many")
      ->check(CLI::Range(size_t{1}, kMostPeers))
      ->capture_default_str();
  add->add_option("--timeout", arguments->timeout_s, "Seconds to wait for the peers")->capture_default_str();
  add->callback([arguments] {
    const std::vector<ClusterPeer> added = Cluster(arguments->folder).add(arguments->new_peers);
    wait_until_ready(added, std::chrono::seconds(arguments->timeout_s));
    for (const ClusterPeer& peer : added) {
      fmt::print("{} has joined: {}\n", peer.name, peer.http);
    }
  });
}

void add_down(CLI::App& cluster, const std::shared_ptr<Arguments>& arguments) {
  add_command(cluster, "down", "Stop every peer, and keep the data", *arguments)->callback([arguments] {
    Cluster cluster(arguments->folder);
    if (cluster.file().peers.empty()) {
      throw std::runtime_error(fmt::format("there is no cluster in {}", arguments->folder.string()));
    }
    fmt::print("Stopped {} peers.\n", cluster.down());
  });
}

void add_churn(CLI::App& cluster, const std::shared_ptr<Arguments>& arguments) {
  CLI::App* command = add_command(cluster, "churn", "Keep destroying peers and joining new ones", *arguments);
  ChurnOptions& options = arguments->churn;
  command->option_defaults()->always_capture_default();
  command->add_option("--percent-an-hour", options.percent_an_hour, "Departures, as a share of this cluster's peers")
      ->check(CLI::PositiveNumber);
  command->add_option("--abrupt", options.abrupt_share, "The share that is killed; the others leave")
      ->check(CLI::Range(0.0, 1.0));
  command->add_option("--duration", options.duration_s, "Seconds")->check(CLI::PositiveNumber);
  command->add_option("--seed", options.seed, "Repeats the times and choices; 0 draws one");
  command->callback([arguments] {
    if (!churn(arguments->folder, arguments->churn)) {
      throw CLI::RuntimeError(1);
    }
  });
}

void add_floor(CLI::App& cluster, const std::shared_ptr<Arguments>& arguments) {
  CLI::App* command = cluster.add_subcommand("floor", "Time bare datagrams and syncs among machines, without peers");
  FloorOptions& options = arguments->floor;
  command->add_option("--hosts", arguments->cluster.hosts_file, "As for `up`")->required()->check(CLI::ExistingFile);
  command->add_option("--host-index", arguments->cluster.host_index, "As for `up`");
  command->add_option("--start-at", options.start_at, "Unix time at which to begin")->required();
  command->add_option("--sync-file", options.sync_file, "A new file on the disk to time")->required();
  command->option_defaults()->always_capture_default();
  command->add_option("--processes", options.processes, "On each machine")->check(CLI::Range(size_t{1}, kMostPeers));
  command->add_option("--searches", options.searches, "A second, from each machine");
  command->add_option("--fan-out", options.fan_out, "Requests of a search")->check(CLI::PositiveNumber);
  command->add_option("--chatter", options.chatter, "Other requests a second, from each process");
  command->add_option("--duration", options.seconds, "Seconds")->check(CLI::PositiveNumber);
  command->callback([arguments] {
    FloorOptions& floor = arguments->floor;
    floor.hosts = read_hosts(arguments->cluster.hosts_file, arguments->cluster.ports_from);
    floor.host_index = index_of_this_machine(floor.hosts, arguments->cluster.host_index);
    measure_floor(floor);
  });
}

}  // namespace

void add_cluster_commands(CLI::App& program) {
  CLI::App* cluster = program.add_subcommand("cluster", "Run many peers on this machine");
  cluster->require_subcommand(1);
  const auto arguments = std::make_shared<Arguments>();
  add_up(*cluster, arguments);
  add_add(*cluster, arguments);
  add_down(*cluster, arguments);
  add_churn(*cluster, arguments);
  add_floor(*cluster, arguments);
}

}  // namespace mosaic::tools::cluster
