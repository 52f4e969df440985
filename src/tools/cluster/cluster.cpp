#include "tools/cluster/cluster.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sodium.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <deque>
#include <fstream>
#include <sstream>
#include <stdexcept>
#include <system_error>
#include <thread>

#include "app/client/readiness.h"
#include "app/client/steward.h"
#include "app/peer/addresses.h"
#include "app/peer/commands.h"
#include "app/peer/invite.h"
#include "app/peer/membership.h"
#include "app/peer/secret_files.h"
#include "dht/config.h"
#include "members/papers.h"
#include "search/hex.h"
#include "tools/cluster/hosts.h"
#include "tools/cluster/processes.h"

namespace mosaic::tools::cluster {
namespace {

namespace fs = std::filesystem;

constexpr size_t kFewestPeers = dht::kMinCopies;
constexpr size_t kShortestSecret = 16;
constexpr size_t kLogLinesShown = 5;
constexpr const char* kSecretFile = "secret";
constexpr const char* kTokenFile = "token";
constexpr const char* kPublisherKeyFile = "publisher.key";
constexpr const char* kStewardKeyFile = "steward.key";

std::string this_program() { return fs::read_symlink("/proc/self/exe"); }
fs::path log_of(const ClusterPeer& peer) { return peer.data + ".log"; }
fs::path invite_file_of(const ClusterPeer& peer) { return peer.data + ".invite"; }

// On a command line, every user of the machine could read the invite. A file that is there serves on a full disk too.
fs::path save_invite(const ClusterPeer& peer, const std::string& invite) {
  fs::path file = invite_file_of(peer);
  try {
    app::write_secret(file, invite);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_space_on_device || !fs::exists(file)) {
      throw;
    }
  }
  return file;
}

// The network's secret, the token and the publisher key all derive from one secret, so that machines which share it
// agree on them without talking.
transport::NetworkSecret derive(const fs::path& folder, std::string_view purpose) {
  const std::optional<std::string> secret = app::read_secret(folder / kSecretFile);
  if (!secret) {
    throw std::runtime_error(fmt::format("{} is missing; restore it, or run each peer's command from cluster.json",
                                         (folder / kSecretFile).string()));
  }
  const std::string input = fmt::format("{}:{}", purpose, *secret);
  transport::NetworkSecret derived{};
  crypto_generichash(derived.data(), derived.size(), reinterpret_cast<const unsigned char*>(input.data()), input.size(),
                     nullptr, 0);
  return derived;
}

std::string end_of_log(const ClusterPeer& peer) {
  std::ifstream log(log_of(peer));
  std::deque<std::string> lines;
  for (std::string line; std::getline(log, line);) {
    lines.push_back(line);
    if (lines.size() > kLogLinesShown) {
      lines.pop_front();
    }
  }
  std::string text = fmt::format("{} ends:", log_of(peer).string());
  for (const std::string& line : lines) {
    text += "\n  " + line;
  }
  return text;
}

// A peer that others reach on a machine's outer address listens on all of them.
std::string listening_on(Address address) {
  return Address{app::is_loopback(address) ? address.host : app::kAnyHost, address.port}.text();
}

// A later command may run in another folder. The cluster itself names every other file that a peer takes.
std::vector<std::string> with_absolute_config(std::vector<std::string> options) {
  const std::string joined = "--config=";
  const auto resolved = [](const std::string& name) {
    const fs::path file = fs::current_path() / name;
    return (fs::weakly_canonical(file.parent_path()) / file.filename()).string();
  };
  for (size_t i = 0; i < options.size(); ++i) {
    if (options[i].starts_with(joined)) {
      options[i] = joined + resolved(options[i].substr(joined.size()));
    } else if (i > 0 && options[i - 1] == "--config") {
      options[i] = resolved(options[i]);
    }
  }
  return options;
}

void require_running(const std::vector<ClusterPeer>& peers) {
  for (const ClusterPeer& peer : peers) {
    if (!is_running(peer.pid) && !app::was_expelled(peer.data)) {
      throw std::runtime_error(fmt::format("{} has exited. {}", peer.name, end_of_log(peer)));
    }
  }
}

// Whoever answers in the place of a peer that is down would pass for it.
void require_silence_at(const ClusterPeer& stopped) {
  if (app::HttpLoop("").fetch_now(app::resolve_url(stopped.http), app::readiness_request()).status != 0) {
    throw std::runtime_error(fmt::format("{} cannot start, since another program answers at {}; stop that first",
                                         stopped.name, stopped.http));
  }
}

}  // namespace

void wait_until_ready(const std::vector<ClusterPeer>& peers, std::chrono::seconds timeout) {
  const auto deadline = app::SteadyClock::now() + timeout;
  app::HttpLoop http("");
  for (const ClusterPeer& awaited : peers) {
    // One that was off at the time learns of its expulsion only now.
    while (!app::was_expelled(awaited.data) &&
           !app::says_ready(http.fetch_now(app::resolve_url(awaited.http), app::readiness_request()))) {
      require_running(peers);
      if (app::SteadyClock::now() > deadline) {
        throw std::runtime_error(
            fmt::format("{} is not ready after {} s. {}", awaited.name, timeout.count(), end_of_log(awaited)));
      }
      std::this_thread::sleep_for(100ms);
    }
  }
  // Another program may have answered for a peer that lost its port.
  require_running(peers);
}

Cluster::Cluster(const fs::path& folder) : folder_(fs::weakly_canonical(fs::absolute(folder))) {
  lock_ = open(folder_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (lock_ < 0 || flock(lock_, LOCK_EX) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot open the cluster in " + folder.string());
  }
  if (ClusterFile::exists_in(folder_)) {
    file_ = ClusterFile::read(folder_);
  }
  // The folder may have been moved or copied. A copy must not take the original's processes for its own.
  for (ClusterPeer& peer : file_.peers) {
    peer.data = folder_ / peer.name;
  }
}

Cluster::~Cluster() { close(lock_); }

std::vector<ClusterPeer> Cluster::running_peers() const {
  const auto processes = find_peer_processes();
  std::vector<ClusterPeer> running;
  for (const ClusterPeer& peer : file_.peers) {
    if (const auto found = processes.find(peer.data); found != processes.end()) {
      running.push_back(peer);
      running.back().pid = found->second;
    }
  }
  return running;
}

void Cluster::up(const ClusterOptions& options, std::chrono::seconds timeout) {
  if (file_.peers.empty()) {
    create(options, timeout);
    return;
  }
  if (!options.peer_options.empty()) {
    file_.peer_options = with_absolute_config(options.peer_options);
    require_usable_options();
  }
  if (options.peers != 0 && options.peers != file_.peers.size()) {
    fmt::print(stderr, "note: the cluster exists, so --peers changes nothing; `mosaic cluster add` joins more\n");
  }
  if (std::ranges::all_of(file_.peers, app::has_left, &ClusterPeer::data)) {
    throw std::runtime_error(fmt::format("every peer in {} has left its network", folder_.string()));
  }
  std::erase_if(file_.peers, [](const ClusterPeer& peer) { return app::has_left(peer.data); });
  write_missing_secrets();
  const std::string joining = invite(file_.peers);
  const auto processes = find_peer_processes();
  for (const ClusterPeer& peer : file_.peers) {
    if (!processes.contains(peer.data)) {
      require_silence_at(peer);
    }
  }
  for (ClusterPeer& peer : file_.peers) {
    if (const auto found = processes.find(peer.data); found != processes.end()) {
      peer.pid = found->second;
    } else {
      start(peer, joining);
    }
  }
  try {
    file_.write(folder_);
  } catch (const std::system_error& error) {
    fmt::print(stderr, "warning: {}. The peers are starting, but it still has their old pids and options\n",
               error.what());
  }
  wait_until_ready(file_.peers, timeout);
}

void Cluster::create(const ClusterOptions& options, std::chrono::seconds timeout) {
  file_ = {.machines = options.machines,
           .regions = options.regions,
           .public_http = options.public_http,
           .peer_options = with_absolute_config(options.peer_options)};
  const bool whole_network = options.hosts_file.empty();
  Part part{options.peers};
  if (!whole_network) {
    part = place_among_hosts(options);
  } else if (options.peers < kFewestPeers) {
    throw std::runtime_error("a new cluster needs --peers, of 3 or more");
  } else {
    make_peers(options.peers, options.base_port.value_or(options.ports_from), !options.base_port);
  }
  require_usable_options();
  for (const ClusterPeer& peer : file_.peers) {
    if (fs::exists(peer.data)) {
      throw std::runtime_error(fmt::format("{} exists without a cluster.json; choose another --dir", peer.data));
    }
  }
  app::read_or_make_secret(folder_ / kSecretFile);
  file_.token = search::to_hex(bytes_of(derive(folder_, kTokenFile)));
  app::write_secret(folder_ / kTokenFile, file_.token);
  app::write_secret(folder_ / kStewardKeyFile, search::to_hex(bytes_of(derive(folder_, kStewardKeyFile))));
  write_missing_secrets();

  try {
    // On many machines, only the common contacts are sure to lead to the founder, and the first peer here spares them.
    const std::string joining = invite(whole_network ? file_.peers : std::vector{file_.peers.front()});
    // Each joiner also asks its contacts on other hosts to knock, and a few peers cannot do that for 60,000.
    const std::string following = whole_network ? joining : invite({file_.peers.front()}, part.neighbours);
    if (part.founding_peers > 0) {
      initialize_founder(part.founding_peers, joining);
    }
    for (ClusterPeer& peer : file_.peers) {
      start(peer, &peer == &file_.peers.front() ? joining : following);
    }
    file_.write(folder_);
    wait_until_ready(file_.peers, timeout);
  } catch (const std::exception&) {
    // Nothing was published yet, so the command can simply be given again. Other machines may already count on ours.
    if (whole_network) {
      down();
      for (const ClusterPeer& peer : file_.peers) {
        fs::remove_all(peer.data);
      }
      ClusterFile::remove_from(folder_);
    }
    throw;
  }
}

void Cluster::write_missing_secrets() const {
  for (const char* name : {kTokenFile, kPublisherKeyFile}) {
    if (!fs::exists(folder_ / name)) {
      app::write_secret(folder_ / name, search::to_hex(bytes_of(derive(folder_, name))));
    }
  }
}

Cluster::Part Cluster::place_among_hosts(const ClusterOptions& options) {
  const std::vector<Host> hosts = read_hosts(options.hosts_file, options.base_port.value_or(options.ports_from));
  const size_t index = index_of_this_machine(hosts, options.host_index);
  const size_t founding_peers = options.founding_peers > 0 ? options.founding_peers : hosts.size() * options.peers;
  if (options.peers == 0 || (founding_peers < kFewestPeers && !options.join_only)) {
    throw std::runtime_error("--peers counts each machine's peers, and a network needs 3 or more in all");
  }
  const std::string secret = app::read_secret(options.secret_file).value_or("");
  if (secret.size() < kShortestSecret) {
    throw std::runtime_error(fmt::format("{} must hold a secret of at least {} characters, the same on every machine",
                                         options.secret_file.string(), kShortestSecret));
  }
  app::write_secret(folder_ / kSecretFile, secret);

  file_.host = hosts[index].address.text();
  file_.host_region = hosts[index].region;
  for (size_t other = 0; other < std::min(hosts.size(), app::Invite::kMaxContacts); ++other) {
    file_.remote_contacts.push_back(hosts[other].address.text());
  }
  make_peers(options.peers, hosts[index].address.port, false);
  Part part{index == 0 && !options.join_only ? founding_peers : 0};
  const size_t count = std::min(hosts.size(), app::Invite::kMaxContacts - 1);
  for (const Host& host : std::span(hosts).subspan(index - std::min(index, count), count)) {
    part.neighbours.push_back(host.address.text());
  }
  return part;
}

void Cluster::make_peers(size_t count, uint16_t first_port, bool skip_taken_ports) {
  const uint32_t host = file_.host.empty() ? app::kLoopbackHost : Address::parse(file_.host).value().host;
  for (uint32_t port = first_port; count > 0; port += 2) {
    if (port >= UINT16_MAX) {
      throw std::runtime_error("the ports have run out; choose a lower --base-port");
    }
    if (!app::port_pair_is_free(port)) {
      if (skip_taken_ports) {
        continue;
      }
      throw std::runtime_error(fmt::format("port {} or {} is in use; choose another --base-port", port, port + 1));
    }
    --count;
    const size_t number = file_.peers_made++;
    const size_t machine = file_.machines > 0 ? number % file_.machines : number;
    ClusterPeer peer{
        .name = fmt::format("peer{}", number),
        .machine = file_.host.empty() ? fmt::format("m{}", machine) : file_.host,
        .region = file_.regions > 0 ? fmt::format("r{}", machine % file_.regions) : file_.host_region,
        .http =
            "http://" + Address{file_.public_http ? host : app::kLoopbackHost, static_cast<uint16_t>(port + 1)}.text(),
        .address = Address{host, static_cast<uint16_t>(port)}.text()};
    peer.data = folder_ / peer.name;
    file_.peers.push_back(peer);
  }
}

std::string Cluster::invite(const std::vector<ClusterPeer>& local_contacts,
                            const std::vector<std::string>& remote_contacts) const {
  app::Invite invite{.secret = derive(folder_, "network")};
  const size_t most_remote = app::Invite::kMaxContacts - std::min(local_contacts.size(), app::Invite::kMaxContacts / 2);
  for (size_t i = 0; i < std::min(remote_contacts.size(), most_remote); ++i) {
    invite.contacts.push_back(Address::parse(remote_contacts[i]).value());
  }
  for (const ClusterPeer& peer : local_contacts) {
    invite.contacts.push_back(Address::parse(peer.address).value());
  }
  return invite.text();
}

std::string Cluster::invite_for_newcomers(const std::vector<ClusterPeer>& running, size_t count) const {
  const ClusterPeer& sponsor = running.front();
  std::ostringstream orders;
  orders << std::ifstream(fs::path(sponsor.data) / members::Papers::kFileName, std::ios::binary).rdbuf();
  if (!members::tells_of_closing(orders.view())) {
    return invite(running);
  }
  const app::client::PeerOptions options{.url = sponsor.http, .token = file_.token};
  app::client::PeerClient client(options);
  return app::client::request_invite(client, {folder_ / kStewardKeyFile, {}}, {{"uses", std::to_string(count)}})
      .at("invite");
}

void Cluster::initialize_founder(size_t founding_peers, const std::string& invite) const {
  const ClusterPeer& founder = file_.peers.front();
  const std::vector<std::string> command{this_program(),     "init",
                                         "--data",           founder.data,
                                         "--listen",         founder.address,
                                         "--founding-peers", std::to_string(founding_peers),
                                         "--steward-key",    folder_ / kStewardKeyFile,
                                         "--invite",         save_invite(founder, invite)};
  if (!succeeded(start_process(command, log_of(founder)))) {
    throw std::runtime_error("cannot found the network. " + end_of_log(founder));
  }
  // It holds the invite, and people pass logs around.
  fs::remove(log_of(founder));
}

std::vector<std::string> Cluster::options_of(const ClusterPeer& peer) const {
  std::vector<std::string> options;
  const auto option = [&](const char* name, const std::string& value) {
    if (!value.empty()) {
      options.insert(options.end(), {name, value});
    }
  };
  const std::string listen = listening_on(Address::parse(peer.address).value());
  option("--data", peer.data);
  option("--listen", listen);
  option("--advertise", listen == peer.address ? "" : peer.address);
  option("--http", listening_on(app::resolve_url(peer.http)));
  option("--machine", peer.machine);
  option("--region", peer.region);
  option("--token-file", folder_ / kTokenFile);
  option("--publisher-key", folder_ / kPublisherKeyFile);
  option("--join", invite_file_of(peer));
  // The command says everything, so that new peer options replace the old.
  options.emplace_back("--reset-options");
  options.insert(options.end(), file_.peer_options.begin(), file_.peer_options.end());
  return options;
}

void Cluster::require_usable_options() const {
  for (const ClusterPeer& peer : file_.peers) {
    app::require_peer_options(options_of(peer));
  }
}

void Cluster::start(ClusterPeer& peer, const std::string& invite) const {
  save_invite(peer, invite);
  peer.command = options_of(peer);
  peer.command.insert(peer.command.begin(), {this_program(), "peer"});
  peer.pid = start_process(peer.command, log_of(peer));
}

std::vector<ClusterPeer> Cluster::add(size_t count) {
  const std::vector<ClusterPeer> running = running_peers();
  if (running.empty()) {
    throw std::runtime_error(fmt::format("no peer runs in {}; first run `mosaic cluster up`", folder_.string()));
  }
  const size_t first = file_.peers.size();
  make_peers(count, Address::parse(file_.peers.back().address).value().port + 2, true);
  write_missing_secrets();
  const std::string joining = invite_for_newcomers(running, count);
  for (size_t i = first; i < file_.peers.size(); ++i) {
    start(file_.peers[i], joining);
  }
  file_.write(folder_);
  return {file_.peers.begin() + first, file_.peers.end()};
}

size_t Cluster::down() {
  std::vector<pid_t> processes;
  for (const ClusterPeer& peer : running_peers()) {
    processes.push_back(peer.pid);
  }
  stop_processes(processes, SIGTERM);
  return processes.size();
}

void Cluster::destroy(const ClusterPeer& peer) {
  const auto processes = find_peer_processes();
  if (const auto found = processes.find(peer.data); found != processes.end()) {
    stop_processes({found->second}, SIGKILL);
  }
  fs::remove_all(peer.data);
  fs::remove(invite_file_of(peer));
  std::erase_if(file_.peers, [&](const ClusterPeer& other) { return other.name == peer.name; });
  file_.write(folder_);
}

}  // namespace mosaic::tools::cluster
