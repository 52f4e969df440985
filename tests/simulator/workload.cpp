#include "tests/simulator/workload.h"

namespace mosaic::simulator {
namespace {

constexpr double kShareOfWrites = 0.4;
constexpr double kShareInHaste = 0.1;
constexpr double kShareUnderUsualName = 0.75;
constexpr double kShareOfScans = 0.1;
constexpr size_t kMostRacers = 3;
constexpr size_t kRecentImages = 4;
// Of the requests, these follow the last at once.
constexpr double kShareInBursts = 0.3;

}  // namespace

Workload::Workload(Simulation& simulation, WorkloadOptions options)
    : simulation_(simulation), random_(simulation.world.random()), options_(options), next_(simulation.world.clock()) {
  act();
}

void Workload::act() {
  const Duration gap = random_.between({}, random_.chance(kShareInBursts) ? 2ms : 3 * options_.mean_gap);
  next_.set(simulation_.world.now() + gap, [this] { act(); });
  if (simulation_.cluster.running().empty()) {
    return;
  }
  Peer& peer = simulation_.any_running_peer();
  recent_.empty() || random_.chance(kShareOfWrites) ? write(peer) : read(peer);
}

Image& Workload::choose_image(double share_of_recent) {
  if (!recent_.empty() && random_.chance(share_of_recent)) {
    return *recent_[random_.below(recent_.size())];
  }
  return simulation_.images[random_.below(simulation_.images.size())];
}

void Workload::write(Peer& peer) {
  Users& users = simulation_.users;
  const bool removal = !simulation_.images.empty() && random_.chance(options_.share_of_removals);
  const bool new_image = simulation_.images.empty() || (!removal && random_.chance(0.6));
  if (new_image && random_.chance(kShareOfScans)) {
    replace(users.new_scans(options_.descriptors));
    return;
  }
  Image& image =
      new_image ? users.new_image(options_.descriptors) : choose_image(removal ? 1 - options_.share_of_removals : 0.7);
  if (image.story_listing) {
    return;
  }
  if (!image.scans.empty()) {
    replace(image);
    return;
  }
  // Each image has a usual name, so that most of its writes contend for one listing.
  const std::array<std::string, 3> names = {"a", "", own_name_of(image)};
  const uint64_t choice =
      random_.chance(kShareUnderUsualName) ? static_cast<uint64_t>(image.picture.id.key) : random_();
  const std::string& name = names[choice % names.size()];
  const Duration limit = draw_limit();
  if (removal && name == own_name_of(image)) {
    (void)users.remove_by_name(peer, image, limit);
  } else if (removal) {
    (void)users.remove(peer, image, random_.chance(0.3) ? std::optional(name) : std::nullopt, limit);
  } else {
    (void)users.publish(peer, image, name, limit);
  }
  remember(image);
}

void Workload::replace(Image& scan) {
  std::vector<Peer*> peers = simulation_.cluster.running();
  std::erase_if(peers, [&](Peer* peer) { return peer->number % Cluster::kPublishers != publisher_of_scans(scan); });
  for (size_t racers = 1 + random_.below(kMostRacers); racers > 0 && !peers.empty(); --racers) {
    Peer& peer = *peers[random_.below(peers.size())];
    Image& rescan = *scan.scans[random_.below(scan.scans.size())];
    (void)simulation_.users.replace(peer, rescan, draw_limit());
  }
  remember(scan);
}

// A short limit leaves the write half done.
Duration Workload::draw_limit() { return random_.chance(kShareInHaste) ? random_.between(100us, 10ms) : kWriteTime; }

void Workload::remember(Image& image) {
  recent_.push_back(&image);
  if (recent_.size() > kRecentImages) {
    recent_.pop_front();
  }
}

void Workload::read(Peer& peer) {
  constexpr std::array kReads = {&Users::search, &Users::search_for_copy, &Users::get, &Users::look_up};
  const auto request = kReads[random_.below(kReads.size())];
  (void)(simulation_.users.*request)(peer, choose_image(0.6));
}

}  // namespace mosaic::simulator
