#include "tests/simulator/cluster.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "dht/directory/directory.h"
#include "dht/timing.h"
#include "search/forks/rejoin.h"

namespace mosaic::simulator {
namespace {

constexpr size_t kCopies = 4;
constexpr size_t kVoters = 7;
constexpr size_t kContacts = 9;

}  // namespace

bool Peer::answers_for(dht::Key key) {
  return std::ranges::any_of(node->dht().status().ranges, [key](const dht::RangeStatus& status) {
    return status.answers_reads && status.range.contains(key);
  });
}

Cluster::Cluster(simulated::World& world, const ClusterOptions& options) : world_(world), options_(options) {
  for (size_t number = 0; number < options.peers; ++number) {
    add_peer();
  }
  if (is_uneven()) {
    set_links({});
  }
  for (Peer& peer : peers_) {
    start(peer, peer.number > 0 ? 0 : (options.founders > 0 ? options.founders : options.peers));
  }
}

std::vector<Peer*> Cluster::members() {
  std::vector<Peer*> found;
  for (Peer& peer : peers_) {
    if (!peer.gone) {
      found.push_back(&peer);
    }
  }
  return found;
}

std::vector<Peer*> Cluster::running() {
  std::vector<Peer*> found = members();
  std::erase_if(found, [](const Peer* peer) { return !peer->up(); });
  return found;
}

Peer* Cluster::peer_at(Address address) {
  const auto found = std::ranges::find(peers_, address, [](const Peer& peer) { return peer.host.address(); });
  return found == peers_.end() ? nullptr : &*found;
}

size_t Cluster::machine_of(size_t peer) const {
  if (on_own_machines_.contains(peer)) {
    return peer;
  }
  if (peer < options_.uneven_machines.size()) {
    return options_.uneven_machines[peer];
  }
  if (is_uneven() && peer % 2 == 0) {
    return 0;
  }
  return options_.machines > 0 ? peer % options_.machines : peer;
}

void Cluster::set_links(simulated::Link link) {
  if (!is_uneven()) {
    return world_.fabric().set_all_links(link);
  }
  world_.fabric().set_links([this, link](Address from, Address to) {
    const Peer* sender = peer_at(from);
    const Peer* receiver = peer_at(to);
    simulated::Link between = link;
    if (sender != nullptr && receiver != nullptr && machine_of(sender->number) != machine_of(receiver->number)) {
      between.delay += options_.distance;
    }
    return between;
  });
}

Peer& Cluster::add_peer() {
  const size_t number = peers_.size();
  const size_t first_there = machine_of(number);
  return peers_.emplace_back(
      world_.add_host(first_there == number ? world_.add_machine() : peer(first_there).host.machine()), number);
}

Peer& Cluster::join() {
  Peer& peer = add_peer();
  start(peer);
  return peer;
}

void Cluster::make_up_two_machines() {
  std::set<size_t> ever;
  std::set<size_t> left;
  for (const Peer& peer : peers_) {
    ever.insert(machine_of(peer.number));
    if (!peer.gone) {
      left.insert(machine_of(peer.number));
    }
  }
  if (ever.size() >= dht::kMachinesToSpareOne && left.size() == 1) {
    note("one machine is left, so another is added");
    on_own_machines_.insert(peers_.size());
    join();
  }
}

Peer& Cluster::add_outsider() {
  Peer& peer = add_peer();
  peer.gone = true;
  return peer;
}

void Cluster::start_outsider(Peer& peer) {
  peer.gone = false;
  start(peer);
  peer.gone = true;
}

bool Cluster::rejoin(Peer& peer, const std::vector<Address>& invite) {
  Runtime& runtime = peer.host.runtime();
  crash(peer);
  if (!search::lineage_being_left(runtime.disk)) {
    start(peer, 0, invite);
    if (!world_.run(search::begin_rejoining_if_refused(&runtime, &peer.node->rpc(), &peer.node->dht(), invite))) {
      return false;
    }
    crash(peer);
  }
  std::optional<storage::DiskStore> store(std::in_place, runtime, options_.store);
  const bool has_finished =
      world_.run(search::finish_rejoining(&runtime, &*store, search::lineage_being_left(runtime.disk).value()));
  peer.host.crash([&store] { store.reset(); });
  if (has_finished) {
    start(peer, 0, invite);
  }
  return has_finished;
}

void Cluster::start(Peer& peer, size_t founding_peers) {
  // As from a fresh invite. A small network gets every address, since any few may be about to go.
  std::vector<Address> invite;
  for (const Peer* other : members()) {
    if (other != &peer && invite.size() < kContacts) {
      invite.push_back(other->host.address());
    }
  }
  start(peer, founding_peers, std::move(invite));
}

void Cluster::start(Peer& peer, size_t founding_peers, std::vector<Address> invite) {
  check(!peer.up() && !peer.gone, "only a member that is down starts");
  peer.host.spare_cores().set_habits(options_.spare_cores);
  search::NodeOptions options{
      .secret = kSecret,
      .address = peer.host.address(),
      .publisher_seed = {static_cast<uint8_t>(peer.number % kPublishers)},
      .dht = {.machine = fmt::format("m{}", machine_of(peer.number)),
              .region = std::string(options_.regions > 1 ? 1 + (machine_of(peer.number) % options_.regions) : 0, 'r'),
              .founding_peers = founding_peers,
              .hubs_from_peers = options_.hubs_from_peers,
              .release = peer.release},
      .store = options_.store,
      .index = options_.index};
  options.dht.contacts = std::move(invite);
  note(fmt::format("{} starts", peer.name()));
  peer.host.clock().set_cost_of_reading(1us);
  peer.node.emplace(peer.runtime ? *peer.runtime : peer.host.runtime(), options);
}

void Cluster::stop(Peer& peer, bool power_lost) {
  if (!peer.up()) {
    return;
  }
  note(fmt::format("{} {}", peer.name(), power_lost ? "loses power" : "crashes"));
  const auto destroy = [&peer] {
    peer.requests.cancel_all();
    peer.node.reset();
  };
  power_lost ? peer.host.power_cut(destroy) : peer.host.crash(destroy);
  peer.harmed_at = world_.now();
}

void Cluster::kill_for_good(Peer& peer) {
  crash(peer);
  note(fmt::format("{} is gone for good", peer.name()));
  peer.gone = true;
}

void Cluster::terminate(const std::vector<Peer*>& peers) {
  const auto end_run = [](Cluster* cluster, Peer* peer) -> Task<> {
    co_await peer->node->dht().stop();
    cluster->world_.clock().post([cluster, peer] { cluster->crash(*peer); });
  };
  for (Peer* peer : peers | std::views::filter(&Peer::up)) {
    note(fmt::format("{} is asked to stop", peer->name()));
    peer->host.clock().post([this, peer, &end_run] { peer->requests.spawn(end_run(this, peer)); });
  }
  std::ignore = world_.run_until([&] { return std::ranges::none_of(peers, &Peer::up); }, dht::kLongestStop);
  std::ranges::for_each(peers, [this](Peer* peer) { crash(*peer); });
}

void Cluster::begin_leaving(Peer& peer) {
  note(fmt::format("{} is asked to leave", peer.name()));
  peer.host.clock().post([this, &peer] { peer.requests.spawn(leave(&peer)); });
}

Task<> Cluster::leave(Peer* peer) {
  if (const auto refusal = co_await peer->node->dht().leave(peer->host.clock().now() + kTimeToLeave)) {
    note(fmt::format("{} stays: {}", peer->name(), *refusal));
  } else {
    peer->gone = true;
    world_.clock().post([this, peer] { kill_for_good(*peer); });
  }
}

std::vector<Peer*> Cluster::holders_of(dht::Key key) {
  dht::RangeStatus newest;
  for (Peer* peer : running()) {
    for (dht::RangeStatus& range : peer->node->dht().status().ranges) {
      if (range.range.contains(key) && range.epoch > newest.epoch) {
        newest = std::move(range);
      }
    }
  }
  std::vector<Peer*> holders;
  for (const dht::PeerInfo& holder : newest.serving) {
    if (Peer* peer = peer_at(holder.address)) {
      holders.push_back(peer);
    }
  }
  return holders;
}

void Cluster::note_ranges() {
  const auto text_of = [](const std::vector<dht::PeerInfo>& peers) {
    std::string text;
    for (const dht::PeerInfo& peer : peers) {
      // The start of the id tells a wiped peer from the one before it.
      text += fmt::format(" {}/{:02x}", peer.address.text(), static_cast<uint64_t>(peer.id) >> 56);
    }
    return text;
  };
  for (Peer* peer : running()) {
    for (const dht::RangeStatus& range : peer->node->dht().status().ranges) {
      world_.note(peer->name(), fmt::format("is {} in {}, epoch {}; serving:{}; filling:{}; witnesses:{}", range.role,
                                            range.range.text(), range.epoch, text_of(range.serving),
                                            text_of(range.filling), text_of(range.witnesses)));
    }
  }
}

std::optional<std::string> Cluster::why_unsettled() {
  return why_unsettled_beyond([](Peer&) { return Stuck(); });
}

std::optional<std::string> Cluster::why_unsettled_beyond(const std::function<Stuck(Peer&)>& stuck_at) {
  for (Peer* peer : members()) {
    if (const std::optional<std::string> reason = why_peer_unsettled(*peer, stuck_at(*peer))) {
      return fmt::format("{} {}", peer->name(), *reason);
    }
  }
  if (std::optional<std::string> reason = why_ranges_unsettled()) {
    return reason;
  }
  return why_unspread({.machines = 2});
}

std::optional<std::string> Cluster::why_unspread(dht::Spread wanted) {
  std::vector<dht::PeerInfo> peers;
  std::ranges::transform(running(), std::back_inserter(peers), [](Peer* peer) { return peer->node->dht().self(); });
  const dht::Landscape network(peers);
  if (network.machines() < dht::kMachinesToSpareOne) {
    return std::nullopt;
  }
  wanted = {.machines = std::min(wanted.machines, network.machines()),
            .regions = std::min(wanted.regions, network.widest().regions)};
  for (Peer* peer : running()) {
    for (const dht::RangeStatus& range : peer->node->dht().status().ranges) {
      if (const dht::Spread spread = network.spread_of(range.serving);
          range.role == "serving" && spread.falls_short_of(wanted)) {
        return fmt::format("{} is served on {} machines in {} regions", range.range.text(), spread.machines,
                           spread.regions);
      }
    }
  }
  return std::nullopt;
}

std::optional<std::string> Cluster::why_peer_unsettled(Peer& peer, Stuck stuck) {
  if (!peer.up()) {
    return "is down";
  }
  const dht::Status status = peer.node->dht().status();
  const index::IndexStatus index = peer.node->index().status();
  if (!status.ready) {
    return "is not ready";
  }
  if (status.repairs_in_progress > 0) {
    return "has repairs in progress";
  }
  // It may be so beside four serving holders, and its old copy stays until that ends.
  if (std::ranges::count(status.ranges, "suspended", &dht::RangeStatus::role) > 0) {
    return "is suspended";
  }
  if (index.in_progress > stuck.handovers) {
    return "has handovers in progress";
  }
  if (index.digest != running().front()->node->index().status().digest) {
    return "has another vocabulary";
  }
  if (peer.node->records_to_tidy() > stuck.records) {
    return "has records to tidy";
  }
  if (peer.node->is_mending()) {
    return "has a range that is mending";
  }
  if (peer.node->has_copies_to_hand_in()) {
    return "has copies to hand in";
  }
  return std::nullopt;
}

size_t Cluster::wanted_voters() {
  std::map<size_t, size_t> peers_on;
  size_t most = 0;
  for (const Peer* peer : members()) {
    most = std::max(most, ++peers_on[machine_of(peer->number)]);
  }
  // Three lone peers beside one larger machine are a majority only of five.
  return std::min(peers_on.size() == 4 && members().size() - most == 3 ? 5 : kVoters, members().size());
}

std::optional<std::string> Cluster::why_ranges_unsettled() {
  struct Seen {
    dht::RangeStatus status;
    size_t serving = 0;
  };
  std::map<dht::Range, Seen> ranges;
  for (Peer* peer : running()) {
    for (const dht::RangeStatus& range : peer->node->dht().status().ranges) {
      if (range.role == "serving") {
        Seen& seen = ranges.try_emplace(range.range, Seen{.status = range}).first->second;
        seen.serving += range.epoch == seen.status.epoch ? 1 : 0;
      }
    }
  }
  uint64_t next_key = 0;
  for (const auto& [range, seen] : ranges) {
    if (range.first != dht::Key{next_key}) {
      return fmt::format("the served ranges have a gap or an overlap before {}", range.text());
    }
    if (seen.serving < std::min(kCopies, members().size()) || seen.serving != seen.status.serving.size()) {
      return fmt::format("{} is served by {} of the {} holders of epoch {}", range.text(), seen.serving,
                         seen.status.serving.size(), seen.status.epoch);
    }
    if (const size_t replicas = seen.serving + seen.status.witnesses.size(); replicas < wanted_voters()) {
      return fmt::format("{} has only {} voters", range.text(), replicas);
    }
    for (const dht::PeerInfo& witness : seen.status.witnesses) {
      if (Peer* peer = peer_at(witness.address);
          peer == nullptr || !peer->up() || peer->node->dht().self() != witness) {
        return fmt::format("{} has a seat for an ended run at {}", range.text(), witness.address.text());
      }
    }
    next_key = static_cast<uint64_t>(range.last()) + 1;
  }
  return ranges.empty() || next_key != 0 ? std::optional("the served ranges do not cover the ring") : std::nullopt;
}

}  // namespace mosaic::simulator
