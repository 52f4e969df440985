#include "tests/simulator/fork.h"

#include <fmt/format.h>

#include <algorithm>

#include "dht/consensus/lineage.h"

namespace mosaic::simulator {
namespace {

constexpr size_t kImagesOfBothSides = 12;
constexpr Duration kLongestGap = 300ms;
// Gossip has crossed by then.
constexpr Duration kTimeToHear = 30s;

std::vector<Address> addresses_of(const std::vector<Peer*>& peers) {
  std::vector<Address> addresses;
  std::ranges::transform(peers, std::back_inserter(addresses), [](Peer* peer) { return peer->host.address(); });
  return addresses;
}

uint64_t root_of(Peer* peer) { return peer->node->dht().lineage().root(); }

}  // namespace

void set_calendars_right(Cluster& cluster) {
  for (Peer* peer : cluster.running()) {
    peer->host.clock().set_calendar_error({});
  }
}

Fork::Fork(Simulation& simulation, std::vector<Peer*> cut_off)
    : simulation_(simulation),
      cluster_(simulation.cluster),
      random_(simulation.world.random()),
      cut_off_(std::move(cut_off)),
      others_(cluster_.running()),
      next_write_(simulation.world.clock()) {
  set_calendars_right(cluster_);
  while (images_.size() < kImagesOfBothSides) {
    images_.push_back(&simulation.users.new_image());
    simulation.world.run(simulation.users.publish(simulation.any_running_peer(), *images_.back()));
  }
  std::erase_if(others_, [this](Peer* peer) { return std::ranges::count(cut_off_, peer) > 0; });
  simulation.checker.set_forked(true);
  simulation.world.fabric().partition(addresses_of(cut_off_), addresses_of(others_));
  for (const Peer* peer : cut_off_) {
    cluster_.note(fmt::format("{} is cut off", peer->name()));
  }
}

dht::Recovery Fork::recover() {
  Peer& peer = *others_[random_.below(others_.size())];
  dht::Recovery recovery = simulation_.world.run(peer.node->dht().force_recovery());
  cluster_.note(fmt::format("recover at {} has rebuilt {} ranges. {}", peer.name(), recovery.rebuilt.size(),
                            recovery.failure.value_or("")));
  return recovery;
}

void Fork::keep_writing() {
  next_write_.set(simulation_.world.now() + random_.between({}, kLongestGap), [this] { keep_writing(); });
  const std::vector<Peer*>& side = random_.chance(0.5) ? cut_off_ : others_;
  Peer& peer = *side[random_.below(side.size())];
  if (!peer.up()) {
    return;
  }
  Users& users = simulation_.users;
  if (random_.chance(0.4)) {
    images_.push_back(&users.new_image());
    (void)users.publish(peer, *images_.back());
    return;
  }
  Image& image = *images_[random_.below(images_.size())];
  (void)(random_.chance(0.5) ? users.publish(peer, image) : users.remove(peer, image));
}

void Fork::heal() {
  cluster_.note("the partition heals");
  simulation_.world.fabric().heal();
  for (Peer* peer : cut_off_) {
    if (root_of(peer) != root_of(others_.front())) {
      simulation_.faults.add(Fault::rejoin);
      if (!cluster_.rejoin(*peer, addresses_of(others_))) {
        simulation_.checker.report("another past", fmt::format("{} does not rejoin", peer->name()));
      }
    }
  }
}

void Fork::interrupt_a_hand_in() {
  Peer& victim = *cut_off_[random_.below(cut_off_.size())];
  if (simulation_.run_until([&] { return victim.node->has_copies_to_hand_in(); }, kTimeToHear)) {
    // Setting aside takes a few syncs, and handing in some seconds.
    simulation_.run_for(random_.between({}, random_.chance(0.5) ? 10ms : 1s));
    simulation_.faults.add(Fault::interrupted_hand_in);
    cluster_.cut_power(victim);
    cluster_.start(victim);
  }
}

void Fork::meet() {
  next_write_.cancel();
  simulation_.require_settling();
  simulation_.checker.set_forked(false);
}

}  // namespace mosaic::simulator
