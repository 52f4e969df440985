#pragma once

#include <deque>
#include <optional>
#include <set>
#include <vector>

#include "dht/placement/shape.h"
#include "runtime/simulated/world.h"
#include "search/node.h"

namespace mosaic::simulator {

struct ClusterOptions {
  size_t peers = 5;
  // Those that found the network, or 0 for all. The others join it.
  size_t founders = 0;
  // Or 0 for one each.
  size_t machines = 0;
  // Instead, the machine of each of the first peers. Every other later one joins the first machine.
  std::vector<size_t> uneven_machines;
  size_t regions = 1;
  // Each way, between any two machines.
  Duration distance{};
  size_t hubs_from_peers = dht::Options().hubs_from_peers;
  storage::StoreOptions store{.min_free_bytes = 0, .log_file_bytes = 16'384};
  index::IndexOptions index{.split_at = 200, .merge_patience = 5s};
  simulated::SeededSpareCores::Habits spare_cores;
};

// One place in the network, which peers come and go from.
struct Peer {
  Peer(simulated::Host& on, size_t numbered) : host(on), number(numbered) {}

  bool up() const { return node.has_value(); }
  // Whether it would answer a read of the key now. REQUIRES: up().
  bool answers_for(dht::Key key);
  std::string name() const { return host.address().text(); }

  simulated::Host& host;
  size_t number;
  // It has left or died for good.
  bool gone = false;
  // When it last stopped or had its disk damaged.
  std::optional<Time> harmed_at;
  // A byte of its disk was changed at some time, and no read need have met it yet.
  bool may_hide_damage = false;
  // Its clock has stood still, so until this true time it may trust a lease that has ended.
  Time misjudges_leases_until = Time::min();
  // For its next start.
  dht::Release release;
  // What its node runs on, if not its host's.
  std::optional<Runtime> runtime;
  std::optional<search::Node> node;
  // Requests to this run, which end with it.
  TaskScope requests;
};

// Whole peers on simulated hosts, and what an operator or an accident can do to them. Call it between events only.
class Cluster {
 public:
  static constexpr size_t kPublishers = 2;
  static constexpr transport::NetworkSecret kSecret = {1};
  static constexpr Duration kTimeToLeave = 60s;

  // Starts the peers, which have yet to find each other.
  Cluster(simulated::World& world, const ClusterOptions& options);

  std::deque<Peer>& peers() { return peers_; }
  Peer& peer(size_t number) { return peers_.at(number); }
  // Those that are not gone.
  std::vector<Peer*> members();
  std::vector<Peer*> running();
  Peer* peer_at(Address address);
  // A machine has the number of its first peer.
  size_t machine_of(size_t peer) const;

  bool may_misjudge_leases(const Peer& peer) const { return world_.now() < peer.misjudges_leases_until; }
  bool is_uneven() const { return !options_.uneven_machines.empty(); }
  // Between machines, the distance comes on top.
  void set_links(simulated::Link link);

  Peer& join();
  // Where three or more machines have come down to one, writes wait for another. This adds it, as the health advises.
  void make_up_two_machines();
  void start(Peer& peer) { start(peer, 0); }
  // Starts it again as `--rejoin` does, with an invite that names these. False unless it has given up its past.
  bool rejoin(Peer& peer, const std::vector<Address>& invite);
  // A peer that is down and no member, so that no check counts or asks it.
  Peer& add_outsider();
  // It is given the members' addresses, and stays an outsider. REQUIRES: it is gone.
  void start_outsider(Peer& peer);
  // These three do nothing more to a peer that is down.
  void crash(Peer& peer) { stop(peer, false); }
  void cut_power(Peer& peer) { stop(peer, true); }
  void kill_for_good(Peer& peer);
  // As SIGTERM does. It runs the world until they have all stopped.
  void terminate(const std::vector<Peer*>& peers);
  // The peer is gone once it has handed everything over, and stays if it cannot.
  void begin_leaving(Peer& peer);

  // The serving holders of the newest epoch that a running peer knows, first holder first.
  std::vector<Peer*> holders_of(dht::Key key);
  // Nothing once all members agree on routes and vocabulary, every range is whole and no work is pending.
  std::optional<std::string> why_unsettled();
  // Likewise, but each peer may have that much work pending.
  struct Stuck {
    size_t handovers = 0;
    size_t records = 0;
  };
  std::optional<std::string> why_unsettled_beyond(const std::function<Stuck(Peer&)>& stuck_at);

  // Nothing once every range is served on this many machines and in this many regions, as far as the members have them.
  std::optional<std::string> why_unspread(dht::Spread wanted);

  void note(std::string_view line) const { world_.note("simulator", line); }
  // What each running peer believes of its ranges.
  void note_ranges();

 private:
  Peer& add_peer();
  void start(Peer& peer, size_t founding_peers);
  void start(Peer& peer, size_t founding_peers, std::vector<Address> invite);
  void stop(Peer& peer, bool power_lost);
  Task<> leave(Peer* peer);
  std::optional<std::string> why_peer_unsettled(Peer& peer, Stuck stuck);
  size_t wanted_voters();
  std::optional<std::string> why_ranges_unsettled();

  simulated::World& world_;
  ClusterOptions options_;
  std::deque<Peer> peers_;
  // The numbers of the peers that have a machine to themselves, whatever the options say.
  std::set<size_t> on_own_machines_;
};

}  // namespace mosaic::simulator
