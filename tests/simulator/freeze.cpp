#include "tests/simulator/freeze.h"

#include <fmt/format.h>

#include <algorithm>

#include "dht/consensus/replica.h"
#include "tests/simulator/workload.h"

namespace mosaic::simulator {
namespace {

constexpr size_t kFreezesInEpisode = 3;
constexpr size_t kImagesChanged = 6;
constexpr size_t kFewMachines = 3;
constexpr Duration kLongestTimeBetweenFreezes = 13s;

Peer* peer_in_a_handover(Simulation& simulation) {
  for (int polls = 0; polls < 200; ++polls) {
    simulation.run_for(20ms);
    for (Peer* peer : simulation.cluster.running()) {
      if (peer->node->index().status().in_progress > 0) {
        simulation.faults.add(Fault::frozen_handover);
        return peer;
      }
    }
  }
  return nullptr;
}

std::vector<Peer*> draw_victims(Simulation& simulation) {
  simulated::SeededRandom& random = simulation.world.random();
  Peer* const busy = random.chance(0.5) ? peer_in_a_handover(simulation) : nullptr;
  Peer& first = busy != nullptr && random.chance(0.5) ? *busy : simulation.any_running_peer();
  const size_t peers = simulation.cluster.running().size();
  if (std::vector<Peer*> region = peers_in_region_of(simulation.cluster, first);
      region.size() < peers && random.chance(0.5)) {
    simulation.faults.add(Fault::frozen_region);
    return region;
  }
  std::vector<Peer*> victims = {&first};
  // Any number may freeze, but with many the others can save little.
  for (size_t left = random.below(random.chance(0.6) ? kFewMachines : peers); left > 0; --left) {
    victims.push_back(&simulation.any_running_peer());
  }
  return victims;
}

}  // namespace

Freeze::Freeze(Simulation& simulation, const std::vector<Peer*>& peers) : simulation_(simulation) {
  Cluster& cluster = simulation.cluster;
  const auto machine_of = [&](const Peer* peer) { return cluster.machine_of(peer->number); };
  for (Peer* peer : cluster.running()) {
    (std::ranges::count(peers, machine_of(peer), machine_of) > 0 ? frozen_ : others_).push_back(peer);
  }
  for (Peer* peer : frozen_) {
    cluster.note(fmt::format("{} is frozen", peer->name()));
    peer->host.clock().freeze();
    peer->misjudges_leases_until = Time::max();
  }
  cut_off();
}

void Freeze::cut_off() {
  for (const Peer* peer : frozen_) {
    for (const Peer* other : others_) {
      simulation_.world.fabric().partition({peer->host.address()}, {other->host.address()});
    }
  }
}

void Freeze::write_meanwhile(const std::vector<Image*>& old_images, Duration length) {
  Users& users = simulation_.users;
  for (size_t i = 0; i < old_images.size() && !others_.empty(); ++i) {
    // Only one of the publishers has a listing to remove.
    for (size_t publisher = 0; publisher < Cluster::kPublishers; ++publisher) {
      const auto publisher_of = [](const Peer* peer) { return peer->number % Cluster::kPublishers; };
      if (const auto peer = std::ranges::find(others_, publisher, publisher_of); peer != others_.end()) {
        (void)users.remove(**peer, *old_images[i], std::nullopt, length);
      }
    }
    written_.insert(written_.end(), {old_images[i], &users.new_image()});
    (void)users.publish(*others_[i % others_.size()], *written_.back(), "a", length);
  }
  simulation_.run_for(length);
  const Moment now = users.next_moment();
  writes_missed_ = std::ranges::count_if(written_, [&](const Image* image) {
    const Expected changed = std::ranges::count(old_images, image) > 0 ? Expected::absent : Expected::present;
    return image->history.of_image({now, now}) == changed &&
           std::ranges::any_of(frozen_, [&](Peer* peer) { return peer->answers_for(image->picture.id.key); });
  });
}

void Freeze::thaw() {
  simulation_.cluster.note("the frozen machines thaw");
  simulated::SeededRandom& random = simulation_.world.random();
  for (const Image* image : written_) {
    (void)simulation_.users.search(*frozen_[random.below(frozen_.size())], *image);
    (void)simulation_.users.search_for_copy(*frozen_[random.below(frozen_.size())], *image);
  }
  for (Peer* peer : frozen_) {
    peer->misjudges_leases_until = simulation_.world.now() + dht::kLease;
    peer->host.clock().resume();
  }
}

std::vector<Peer*> peers_in_region_of(Cluster& cluster, Peer& peer) {
  std::vector<Peer*> peers = cluster.running();
  std::erase_if(peers, [&](Peer* other) { return other->node->dht().self().region != peer.node->dht().self().region; });
  return peers;
}

std::vector<Image*> publish_new_images(Simulation& simulation, size_t count) {
  std::vector<Image*> images;
  while (images.size() < count) {
    images.push_back(&simulation.users.new_image());
    simulation.world.run(simulation.users.publish(simulation.any_running_peer(), *images.back()));
  }
  return images;
}

void freeze_and_thaw(Simulation& simulation) {
  simulated::SeededRandom& random = simulation.world.random();
  const Workload workload(simulation, {.mean_gap = 200ms});
  for (size_t left = kFreezesInEpisode; left > 0 && !simulation.failed(); --left) {
    const std::vector<Image*> old_images = publish_new_images(simulation, kImagesChanged);
    const std::vector<Peer*> victims = draw_victims(simulation);
    for (Peer* peer : victims) {
      (void)simulation.users.search_for_copy(*peer, simulation.images[random.below(simulation.images.size())]);
    }
    simulation.run_for(random.between({}, random.chance(0.5) ? 500us : 100ms));
    Freeze freeze(simulation, victims);
    freeze.write_meanwhile(old_images, random.between(3s, random.chance(0.7) ? 8s : 30s));
    freeze.thaw();
    simulation.run_for(random.chance(0.5) ? 0s : random.between({}, 3s));
    simulation.world.fabric().heal();
    simulation.run_for(random.chance(0.5) ? kLongestTimeBetweenFreezes
                                          : random.between({}, kLongestTimeBetweenFreezes));
  }
}

}  // namespace mosaic::simulator
