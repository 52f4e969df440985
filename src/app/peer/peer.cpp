#include "app/peer/peer.h"

#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <boost/asio/ip/host_name.hpp>
#include <boost/asio/signal_set.hpp>

#include "app/client/output.h"
#include "app/http/public_api.h"
#include "app/open_files.h"
#include "app/peer/addresses.h"
#include "app/peer/admission.h"
#include "app/peer/defaults.h"
#include "app/peer/double_watch.h"
#include "app/peer/membership.h"
#include "app/peer/provider.h"
#include "app/peer/publisher_key_file.h"
#include "app/peer/reach_watch.h"
#include "app/peer/relaying.h"
#include "app/peer/secret_files.h"
#include "app/peer/turned_away.h"
#include "app/release.h"
#include "dht/consensus/lineage.h"
#include "dht/directory/directory.h"
#include "dht/upgrade/gate.h"
#include "members/duties.h"
#include "runtime/hash.h"
#include "runtime/real/udp_socket.h"
#include "transport/versions.h"

namespace mosaic::app {

namespace {

// For a peer that serves over the Internet, probably from someone's home.
constexpr uint64_t kDefaultPublicUpload = uint64_t{2} << 20;

// The folder's membership, as --join changes it.
Membership find_membership(const PeerSettings& settings) {
  std::optional<Membership> membership;
  try {
    membership = Membership::load(settings.data);
  } catch (const DamagedMembership&) {
    if (settings.invite.empty()) {
      throw;
    }
    fmt::print(stderr, "warning: membership.json was damaged, so the options of earlier starts are forgotten\n");
  }
  if (settings.invite.empty()) {
    if (!membership) {
      throw std::runtime_error(
          fmt::format("{} belongs to no network yet. Join one with --join INVITE, or found one with `mosaic init`",
                      settings.data.string()));
    }
    return *membership;
  }
  const Invite invite = require_invite("--join", settings.invite);
  if (!membership || (membership->invite.door_key() != invite.door_key() && !membership->joined)) {
    return {.invite = invite,
            .publisher = membership ? membership->publisher : std::nullopt,
            .abandons_a_founding = membership.has_value()};
  }
  if (membership->invite.door_key() != invite.door_key()) {
    throw std::runtime_error(
        fmt::format("{} holds data of another network than the invite's; give another --data", settings.data.string()));
  }
  // A configuration file goes on giving it.
  if (!settings.rejoin && was_replaced(invite, *membership)) {
    fmt::print(stderr, "warning: the invite is passed over, since a later one has replaced it\n");
    return *membership;
  }
  if (membership->joined) {
    membership->earlier_invite = membership->invite;
  }
  membership->invite = invite;
  return *membership;
}

bool must_forget_advertise(const PeerSettings& settings, const Membership& membership) {
  // A peer that listens on all addresses may have found it by itself, and would have to wait for others to do so again.
  const bool is_optional = !membership.listen || membership.listen->host != kAnyHost;
  return (settings.has_config_file && membership.advertise_is_from_config_file) ||
         (settings.reset_options && is_optional);
}

// Settles `listen` and `advertise`. A client's port is not remembered, since any will do.
Address choose_listen_address(const PeerSettings& settings, Membership& membership) {
  if (!settings.listen.empty()) {
    membership.move_to(resolve_peer_address("--listen", settings.listen));
  }
  if (!settings.advertise.empty()) {
    membership.advertise = resolve_peer_address("--advertise", settings.advertise);
    membership.advertise_is_from_config_file = settings.advertise_is_from_config_file;
  } else if (must_forget_advertise(settings, membership)) {
    membership.advertise.reset();
  }
  const bool one_machine = std::ranges::all_of(membership.invite.contacts, is_loopback);
  if (settings.node.dht.client_only) {
    return membership.listen.value_or(Address{one_machine ? kLoopbackHost : kAnyHost, 0});
  }
  const Address on_loopback = *Address::parse(kDefaultListenAddress);
  const Address listen = membership.listen.value_or(one_machine ? on_loopback : Address{kAnyHost, on_loopback.port});
  // Any other peer is told its address by those on other machines.
  if (one_machine || membership.right_to_found || membership.advertise) {
    require_advertisable(membership.advertise.value_or(listen));
  }
  return listen;
}

// The port after the peer's own, so that several peers on one machine need only --listen.
Address choose_http_address(const PeerSettings& settings, Address listen) {
  if (!settings.http.empty()) {
    return resolve_address("--http", settings.http);
  }
  return listen.port == 0 ? *Address::parse(kDefaultHttpAddress)
                          : Address{kLoopbackHost, static_cast<uint16_t>(listen.port + 1)};
}

// An address that served at the last start must not keep the network's data offline once the machine has lost it.
bool has_lost_address(const Membership& membership, const std::string& option, const std::string& text,
                      Address address) {
  const auto earlier = membership.options.find(option);
  return earlier != membership.options.end() && earlier->second.values == std::vector{text} &&
         !is_this_machine(address);
}

HttpServer::IfAbsent if_absent(bool is_lost) {
  return is_lost ? HttpServer::IfAbsent::wait : HttpServer::IfAbsent::fail;
}

// Every container on a kernel sees its boot id, and no clone of a disk has it. journal/one-kernel-is-one-machine.md
std::string this_machine(bool holds_copies) {
  constexpr const char* kBootId = "/proc/sys/kernel/random/boot_id";
  if (struct statfs mount{}; holds_copies && (statfs(kBootId, &mount) != 0 || mount.f_type != PROC_SUPER_MAGIC)) {
    throw std::runtime_error(
        "this container hides which computer it runs on, as LXC and systemd-nspawn do, so all copies of a picture "
        "could end up there. Give every peer on that computer the same --machine NAME");
  }
  return fmt::format("{:016x}", hash64("mosaic machine " + read_trimmed(kBootId).value_or("")));
}

Access choose_access(const PeerSettings& settings) {
  Access access{read_or_make_secret(settings.token_file), settings.http_names};
  access.host_names.push_back(boost::asio::ip::host_name());
  access.host_names.push_back(settings.http.substr(0, settings.http.find(':')));
  return access;
}

// A store that cannot open a file takes its disk for failing, so connections must leave it some.
HttpLimits limits_within(size_t open_files, size_t servers) {
  constexpr size_t kFilesKeptBack = 512;
  HttpLimits limits;
  limits.connections = std::min(limits.connections, (open_files - std::min(open_files / 2, kFilesKeptBack)) / servers);
  return limits;
}

std::vector<std::string> choose_origins(const PeerSettings& settings) {
  if (settings.public_http.empty() && !settings.allowed_origins.empty()) {
    throw std::runtime_error("--allow-origin needs --public-http, since other sites may use only that address");
  }
  if (settings.public_http.empty() && (!settings.public_publishers.empty() || settings.public_rate)) {
    throw std::runtime_error("--public-publisher and --public-rate need --public-http, and apply only to that address");
  }
  std::vector<std::string> origins;
  std::ranges::transform(settings.allowed_origins, std::back_inserter(origins), origin_of);
  return origins;
}

void warn_of_no_right_to_found(Log& log) {
  log.warn(
      "the right to found has expired, was used by an earlier start, or stayed behind when the folder was copied. If "
      "the network does not exist yet, stop this "
      "peer, run `mosaic init` again and start it within 10 minutes; the invite stays the same");
}

// The number of peers to found with, or zero. The caller must save the membership before it acts on this.
size_t use_right_to_found(Membership& membership, const std::filesystem::path& data, Runtime& runtime) {
  const RightToFound right = std::exchange(membership.right_to_found, std::nullopt).value();
  if (!right.use(data)) {
    warn_of_no_right_to_found(runtime.log);
    return 0;
  }
  runtime.log.info(fmt::format("founding a network once {} peers, this one included, have joined", right.peers));
  return right.peers;
}

// Keeps the membership on disk up to date. A full disk must not stop a peer that could serve reads and removals, and
// one that has stalled must not hold up the peer's thread.
class MembershipSaver {
 public:
  // Saves before it returns, so it is for a peer that does not run yet.
  MembershipSaver(Runtime& runtime, Membership& membership, std::filesystem::path data)
      : runtime_(runtime), membership_(membership), data_(std::move(data)) {
    note_outcome(try_to_save(membership_, data_));
    save_soon();
  }

  // Once the network exists, `mosaic init` refuses this folder.
  void note_if_joined(search::Node& node) {
    if (node.dht().directory().has_routes() && !std::exchange(membership_.joined, true)) {
      save_soon();
    }
  }

  // For a peer that has stopped running.
  void finish() {
    if (!is_saved()) {
      note_outcome(try_to_save(membership_, data_));
    }
  }

 private:
  struct Outcome {
    // The only part that changes while the peer runs.
    bool joined = false;
    std::optional<std::string> error;
  };

  static Outcome try_to_save(const Membership& membership, const std::filesystem::path& data) {
    try {
      membership.save(data);
      return {.joined = membership.joined};
    } catch (const std::runtime_error& error) {
      return {.error = error.what()};
    }
  }

  bool is_saved() const { return !last_.error && last_.joined == membership_.joined; }

  void note_outcome(Outcome outcome) {
    if (outcome.error && !last_.error) {
      runtime_.log.warn(
          fmt::format("{}. Until that works, a restart needs this start's options again", *outcome.error));
    }
    last_ = std::move(outcome);
  }

  void save_soon() {
    if (!std::exchange(is_saving_, true)) {
      scope_.spawn(save_on_a_worker());
    }
  }

  Task<> save_on_a_worker() {
    constexpr Duration kRetryDelay = 2s;
    while (!is_saved()) {
      if (last_.error) {
        co_await Sleep(runtime_.clock, kRetryDelay);
      }
      const auto outcome = std::make_shared<Outcome>();
      Future<> done = runtime_.workers.run(
          [outcome, membership = membership_, data = data_] { *outcome = try_to_save(membership, data); });
      co_await std::move(done);
      note_outcome(*outcome);
    }
    is_saving_ = false;
  }

  Runtime& runtime_;
  Membership& membership_;
  std::filesystem::path data_;
  Outcome last_;
  bool is_saving_ = false;
  TaskScope scope_;
};

Task<> stop_cleanly(Runtime* runtime, search::Node* node, std::function<void()> end) {
  Timer limit(runtime->clock);
  limit.set(runtime->clock.now() + dht::kLongestStop, end);
  co_await node->dht().stop();
  end();
}

Task<> watch_joining(Runtime* runtime, search::Node* node, MembershipSaver* saver) {
  constexpr Duration kInterval = 100ms;
  for (bool ready = false; !ready;) {
    co_await Sleep(runtime->clock, kInterval);
    ready = node->dht().status().ready;
    saver->note_if_joined(*node);
  }
  runtime->log.info(fmt::format("ready, in a network of {} peers", node->dht().directory().peer_count()));
}

std::string describe(const KeptOptions& options) {
  std::string text;
  for (const auto& [name, option] : options) {
    text += fmt::format(" --{}={}", name, fmt::join(option.values, ","));
  }
  return text.empty() ? " none" : text;
}

// The others may need its votes or its founding before they can do anything, so it waits for no knock.
bool is_awaited(search::Node& node, const Membership& membership) {
  return !node.dht().status().ranges.empty() || (membership.founder && !membership.joined);
}

// A router may change a client's address, so replies go to wherever its requests come from.
Address address_of_client(Address bound) { return {is_loopback(bound) ? bound.host : kAnyHost, bound.port}; }

// Nothing if the peer is to end.
std::optional<NextRun> run_once(PeerSettings settings, const Standby& standby, Router& router) {
  const bool stands_by = standby.cause != Standby::Cause::none;
  Membership membership = find_membership(settings);
  settings.node.dht.client_only |= membership.invite.ticket && membership.invite.ticket->role != members::Role::hold;
  const Address wanted = choose_listen_address(settings, membership);
  // The machine's address has changed since the last run, and the reach watch finds the new one. The folder is left
  // as it is until then, since the old one may only be late to come up.
  const bool has_moved = settings.listen.empty() && wanted.host != kAnyHost && !is_this_machine(wanted);
  const Address listen = has_moved ? Address{kAnyHost, wanted.port} : wanted;
  const Address http_address = choose_http_address(settings, listen);
  if (settings.impair_other_hosts_only) {
    settings.impairment.spared_host = listen.host;
  }
  const size_t open_files = allow_many_files();
  real::Process process(
      {.data = settings.data, .listen = listen, .impairment = settings.impairment, .cores = settings.cores});
  Runtime& runtime = process.runtime();
  if (membership.abandons_a_founding) {
    forget_orders(settings.data);
  }
  boost::asio::signal_set signals(process.io(), SIGTERM, SIGINT);
  std::optional<NextRun> next_run;
  bool must_end = false;
  const auto end = [&] {
    must_end = true;
    process.stop();
  };
  std::function<void()> on_signal = end;
  signals.async_wait([&on_signal](const boost::system::error_code& /*error*/, int /*signal*/) { on_signal(); });

  if (settings.token_file.empty()) {
    settings.token_file = default_token_file();
  }
  Access access = choose_access(settings);
  search::NodeOptions& options = settings.node;
  options.publisher_seed =
      choose_publisher_key(settings.publisher_key_file, settings.new_publisher, membership, runtime.log);
  if (!obtain_card(process, membership, settings.data) || must_end) {
    return std::nullopt;
  }
  members::Credentials credentials = membership.credentials(options.dht.client_only);
  credentials.first_steward = settings.first_steward;
  members::Papers papers(runtime, credentials);
  if (papers.card().role != members::Role::hold && !options.dht.client_only) {
    return NextRun{.is_guest = true};
  }
  const Place place{process.address(), membership.advertise.value_or(has_moved ? wanted : process.address())};
  const bool must_be_reached =
      !options.dht.client_only &&
      !(is_loopback(place.advertise) && std::ranges::all_of(membership.invite.contacts, is_loopback));
  std::optional<real::UdpSocket> standby_port;
  if (stands_by) {
    options.dht.client_only = true;
    options.address = standby_port.emplace(runtime.clock, process.io(), Address{kAnyHost, 0}).address();
  } else {
    options.address = options.dht.client_only ? address_of_client(process.address()) : place.advertise;
  }
  options.dht.contacts = membership.invite.contacts;
  std::erase(options.dht.contacts, options.address);
  if (options.dht.machine.empty()) {
    options.dht.machine = this_machine(!options.dht.client_only);
  }
  if (options.dht.region.empty() && !options.dht.client_only && place.is_known() && !is_local(options.address)) {
    options.dht.provider = provider_of(options.address, runtime.log);
  }
  // Whatever may still stop this start comes before the right to found is used up.
  const bool is_http_lost = has_lost_address(membership, "http", settings.http, http_address);
  const HttpLimits limits = limits_within(open_files, settings.public_http.empty() ? 1 : 2);
  HttpServer server(process.io(), runtime.clock, http_address, limits, if_absent(is_http_lost));
  std::vector<std::string> origins = choose_origins(settings);
  std::optional<HttpServer> public_server;
  if (!settings.public_http.empty()) {
    const Address address = resolve_address("--public-http", settings.public_http);
    public_server.emplace(process.io(), runtime.clock, address, PublicApi::limits(limits.connections),
                          if_absent(has_lost_address(membership, "public-http", settings.public_http, address)),
                          "--public-http");
  }
  membership.options = settings.kept;
  if (membership.right_to_found && !options.dht.client_only) {
    options.dht.founding_peers = use_right_to_found(membership, settings.data, runtime);
    membership.save(settings.data);
  } else if (membership.founder && !membership.joined) {
    warn_of_no_right_to_found(runtime.log);
  }
  MembershipSaver saver(runtime, membership, settings.data);
  if (settings.rejoin) {
    set_has_left(settings.data, false);
  }
  if (!finish_rejoining(process, options.store) || must_end) {
    return std::nullopt;
  }

  const bool unlimited = options.dht.client_only || is_local(options.address);
  options.upload_bytes_per_second = settings.max_upload.value_or(unlimited ? 0 : kDefaultPublicUpload);
  options.gauges_upload = settings.max_upload != 0 && !std::ranges::all_of(membership.invite.contacts, is_local);
  options.dht.release = this_release();
  transport::Versions versions(runtime, credentials.door_key, {.release = options.dht.release.name});
  NodePorts ports(process, versions, standby_port ? &*standby_port : nullptr, membership.invite, settings);
  Door& door = ports.door();
  Knocks knocks(runtime, process.io(), door, credentials.door_key, versions);
  Runtime node_runtime = on_network(runtime, ports.for_node());
  members::Member member(node_runtime, papers);
  door.recognise_callers(member);
  options.keyring = &member;
  options.blocks = &papers.ledger().blocks();
  search::Node node(node_runtime, options);
  std::optional<members::Fate> fate;
  const auto meet = [&](members::Fate met) {
    fate = std::move(met);
    process.stop();
  };
  members::Duties duties(member, {runtime, node.rpc(), node.dht(), node.store(), options.dht.contacts, meet});
  node.rpc().check_versions(&versions);
  const Relaying relaying(process, ports, node, settings);
  Probes probes(runtime, node, options.dht);
  HealthWatch health(runtime, node, options.dht);
  if (!must_be_reached || (!stands_by && place.is_known() && is_awaited(node, membership))) {
    door.open();
  }
  std::optional<ReachWatch> reach_watch;
  if (must_be_reached) {
    const auto restart = [&](NextRun how) {
      next_run = how;
      process.stop();
    };
    reach_watch.emplace(ReachWatch::Peer{
        runtime, node, door, knocks, probes, router, place, options.dht.contacts, standby,
        options.dht.founding_peers > 0,
        settings.no_relay ? nullptr : Dialer::Ipv6Lookup(std::bind_front(&Invite::ipv6_host_of, membership.invite)),
        std::bind_front(&HealthWatch::set_reach_advice, &health), restart});
  } else {
    probes.check_by_replies();
  }
  std::optional<Address> older_run;
  const DoubleWatch double_watch(runtime.clock, node, options.dht.client_only, [&](Address other) {
    older_run = other;
    process.stop();
  });
  ImageReader images(process);
  const auto note_leaving = [&] {
    try {
      set_has_left(settings.data, true);
    } catch (const std::runtime_error& error) {
      runtime.log.warn(fmt::format("{}. Delete the data folder, or a restart will join again", error.what()));
    }
  };
  Api api({runtime,
           node,
           duties,
           probes,
           relaying,
           health,
           images,
           options,
           {.publishers = settings.public_publishers},
           !settings.no_thumbnails,
           end,
           note_leaving,
           process.datagrams_sent()},
          std::move(access));
  PublicApi public_api(api, runtime.clock, std::move(origins), settings.public_rate.value_or(1));
  TaskScope tasks;
  on_signal = [&] {
    must_end = true;
    runtime.clock.post([&] { tasks.spawn(stop_cleanly(&runtime, &node, end)); });
  };
  tasks.spawn(server.serve(&api));
  if (public_server) {
    tasks.spawn(public_server->serve(&public_api));
    runtime.log.info("public searches at http://" + public_server->address().text());
  }
  tasks.spawn(watch_joining(&runtime, &node, &saver));
  if (papers.card().role == members::Role::search && node.has_copies_to_hand_in()) {
    runtime.log.warn(
        "a member that may only search cannot hand in its records; give --join an invite that may publish");
  }
  RefusalWatch refusal_watch(process, node, duties.sources(), options.dht.contacts, settings.rejoin);
  runtime.log.info(fmt::format("peer at {} (UDP), web page at http://{}, token in {}, version {}",
                               options.address.text(), server.address().text(), settings.token_file.string(),
                               options.dht.release.name));
  if (has_moved) {
    runtime.log.warn(
        fmt::format("this machine no longer has the address {}, so the peer listens on all", wanted.text()));
  }
  if (is_http_lost) {
    runtime.log.warn(fmt::format("this machine no longer has the address {}, so HTTP waits for it. Give another --http",
                                 http_address.text()));
  }
  runtime.log.info("options, which later starts keep:" + describe(settings.kept));
  if (!is_loopback(http_address)) {
    runtime.log.warn("HTTP is open to other machines, unencrypted; anyone who reaches it can search");
  }
  process.run();
  saver.note_if_joined(node);
  saver.finish();
  if (older_run) {
    throw RunsElsewhere(
        fmt::format("a copy of {} is running at {}, and one folder is one peer. Stop that one first, or start this "
                    "one with another --data and --join",
                    settings.data.string(), older_run->text()));
  }
  if (fate && fate->kind == members::Fate::Kind::expelled) {
    mark_as_expelled(settings.data);
  }
  if (fate && fate->kind != members::Fate::Kind::new_role) {
    throw ShutOut(client::printable(fate->reason));
  }
  if (fate && !must_end) {
    runtime.log.info(fate->reason);
    return NextRun{.is_guest = papers.has_new_role()};
  }
  if (!must_end && refusal_watch.has_begun_rejoining()) {
    return NextRun{.standby = standby, .is_rejoining = true};
  }
  if (!must_end && node.dht().lineage().is_outcast()) {
    throw std::runtime_error(node.dht().lineage().why_refused().value());
  }
  if (const std::optional<std::string> reason = node.dht().gate().why_ended(); reason && !must_end) {
    throw dht::TooOld(*reason);
  }
  runtime.log.info(next_run && !must_end ? "stopping, to start again" : "stopping");
  return must_end ? std::nullopt : next_run;
}

}  // namespace

void run_peer(PeerSettings settings) {
  Router router(!settings.no_port_mapping);
  Standby standby;
  while (const std::optional<NextRun> next = run_once(settings, standby, router)) {
    standby = next->standby;
    settings.node.dht.client_only |= next->is_guest;
    settings.rejoin &= !next->is_rejoining;
    if (next->moved_to) {
      settings.listen = next->moved_to->listen.text();
      settings.advertise = next->moved_to->advertise.text();
      settings.advertise_is_from_config_file = false;
    }
  }
}

}  // namespace mosaic::app
