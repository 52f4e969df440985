#include "tests/simulator/episodes.h"

#include <fmt/format.h>

#include <algorithm>

#include "dht/consensus/lineage.h"
#include "tests/simulator/backup_episode.h"
#include "tests/simulator/editors.h"
#include "tests/simulator/fork.h"
#include "tests/simulator/freeze.h"
#include "tests/simulator/stories.h"
#include "tests/simulator/workload.h"

namespace mosaic::simulator {
namespace {

constexpr size_t kSmallestNetwork = 3;
// Among fewer, the holders of one range have a part in half of the ring, and a recovery shuts them out.
constexpr size_t kPeersForASmallRecovery = 18;
constexpr size_t kMostCrashes = 3;
constexpr size_t kImagesOfAnotherPast = 12;
// By then the health says `unavailable`, which is what an operator goes by.
constexpr Duration kTimeToSeeStuckRanges = 15s;
constexpr Duration kTimeToTurnAway = 30s;

// Both kinds of request, for as long as it lives.
struct Load {
  Load(Simulation& simulation, const std::set<Widening>& wide)
      : workload(simulation, {.mean_gap = 200ms}), stories(simulation, wide, /*may_pause=*/false) {}

  Workload workload;
  Stories stories;
};

void recover_at(Simulation& simulation, Peer& peer) {
  const size_t rebuilt = simulation.world.run(peer.node->dht().force_recovery()).rebuilt.size();
  simulation.cluster.note(fmt::format("recover at {} has rebuilt {} ranges", peer.name(), rebuilt));
}

// Its network had the same secret and the same addresses. Restarts, or a recovery, have raised its epochs.
simulated::MemoryDisk::Snapshot folder_of_another_founding(uint64_t seed) {
  Simulation other(seed, {.peers = 4});
  other.require_settling();
  for (size_t left = kImagesOfAnotherPast; left > 0; --left) {
    other.world.run(other.users.publish(other.any_running_peer(), other.users.new_image()));
  }
  for (size_t left = 1 + other.world.random().below(8); left > 0; --left) {
    for (Peer* peer : other.cluster.members()) {
      other.cluster.crash(*peer);
      other.cluster.start(*peer);
    }
    other.require_settling();
  }
  Peer& peer = other.cluster.peer(0);
  other.cluster.crash(peer);
  return peer.host.disk().snapshot();
}

}  // namespace

Episodes::Episodes(Simulation& simulation, const std::set<Widening>& wide, Storm::Backups& backups)
    : simulation_(simulation),
      cluster_(simulation.cluster),
      random_(simulation.world.random()),
      wide_(wide),
      backups_(backups) {}

void Episodes::play_one() {
  struct Kind {
    Widening widening;
    Fault fault;
    Episode play;
  };
  std::vector<Kind> kinds = {{Widening::leave, Fault::leave_beside_deaths, &Episodes::leave_beside_deaths},
                             {Widening::recover, Fault::recover, &Episodes::recover_beside_deaths},
                             {Widening::foreign_folder, Fault::foreign_folder, &Episodes::foreign_folder},
                             {Widening::lone_recover, Fault::lone_recover, &Episodes::lone_recover},
                             {Widening::fork, Fault::fork, &Episodes::recover_beside_live_holders},
                             {Widening::freeze, Fault::frozen_machine, &Episodes::freeze},
                             {Widening::backup, Fault::backup, &Episodes::backup},
                             {Widening::restore, Fault::restore, &Episodes::restore}};
  std::erase_if(kinds, [this](const Kind& kind) { return !wide_.contains(kind.widening); });
  if (kinds.empty()) {
    return;
  }
  const Kind kind = kinds[random_.below(kinds.size())];
  cluster_.note(fmt::format("an episode of {}", kFaultNames.at(static_cast<size_t>(kind.fault))));
  simulation_.faults.add(kind.fault);
  simulation_.checker.set_calm(false);
  (this->*kind.play)();
  cluster_.make_up_two_machines();
  simulation_.require_full_recovery();
  simulation_.checker.set_calm(true);
}

std::vector<Peer*> Episodes::partners() {
  std::vector<Peer*> peers = cluster_.members();
  for (size_t left = peers.size(); left > 1; --left) {
    std::swap(peers[left - 1], peers[random_.below(left)]);
  }
  const std::vector<Peer*> holders = cluster_.holders_of(dht::Key{random_()});
  std::ranges::partition(peers, [&](Peer* peer) { return std::ranges::count(holders, peer) > 0; });
  return peers;
}

bool Episodes::has_leftover_voters() {
  const std::vector<Peer*> peers = cluster_.members();
  return peers.size() == kSmallestNetwork && simulation_.largest_size > kSmallestNetwork &&
         std::ranges::any_of(peers.front()->node->dht().status().ranges, &dht::RangeStatus::unanimous);
}

void Episodes::kill(std::span<Peer* const> victims) {
  simulation_.faults.add(Fault::death, victims.size());
  for (Peer* peer : victims) {
    cluster_.kill_for_good(*peer);
  }
}

void Episodes::join(size_t count) {
  simulation_.faults.add(Fault::join, count);
  for (; count > 0; --count) {
    cluster_.join();
  }
}

void Episodes::leave_beside_deaths() {
  const Load load(simulation_, wide_);
  const std::vector<Peer*> peers = partners();
  const size_t deaths = std::min(kMostCrashes, (peers.size() - 1) / 2);
  const bool needs_recovery = has_leftover_voters();
  kill(std::span(peers).first(deaths));
  simulation_.run_for(random_.between({}, 5s));
  Peer& leaver = *peers[deaths];
  cluster_.begin_leaving(leaver);
  simulation_.run_for(random_.between(1s, 20s));
  join(deaths + 1);
  // It has left by then, or given up.
  simulation_.run_until([&] { return !leaver.up(); }, Cluster::kTimeToLeave);
  if (needs_recovery) {
    simulation_.faults.add(Fault::death_of_leftover_voter);
    recover_at(simulation_, simulation_.any_running_peer());
    backups_.clear();
  }
}

void Episodes::recover_beside_deaths() {
  const Load load(simulation_, wide_);
  const size_t deaths = cluster_.is_uneven() && !cluster_.why_unspread({.machines = 2}) && random_.chance(0.5)
                            ? lose_largest_machine()
                        : random_.chance(0.5) ? lose_some_in_a_power_cut()
                                              : lose_holders_but_one_that_is_behind();
  simulation_.run_for(kTimeToSeeStuckRanges);
  recover_at(simulation_, simulation_.any_running_peer());
  simulation_.run_for(random_.between({}, 10s));
  simulation_.censor.allow_all();
  // The recovery may have ended the past that they belong to.
  backups_.clear();
  join(deaths);
}

size_t Episodes::lose_some_in_a_power_cut() {
  const std::vector<Peer*> peers = partners();
  const size_t deaths = peers.size() > kSmallestNetwork ? 1 + random_.below(2) : 1;
  kill(std::span(peers).first(deaths));
  for (Peer* peer : cluster_.members()) {
    cluster_.cut_power(*peer);
    cluster_.start(*peer);
  }
  return deaths;
}

// One of them returns after the witnesses have given up on it, and nothing is copied before the recovery.
size_t Episodes::lose_holders_but_one_that_is_behind() {
  const std::vector<Peer*> peers = partners();
  Peer& behind = *peers[0];
  Peer& returning = *peers[1];
  const size_t deaths = std::min(dht::kHolders, peers.size()) - 2;
  behind.host.clock().pause();
  simulation_.run_for(random_.between(5s, 15s));
  kill(std::span(peers).subspan(2, deaths));
  cluster_.crash(returning);
  behind.host.clock().resume();
  simulation_.run_for(random_.between({}, 60s));
  simulation_.censor.forbid({.method = dht::method::kDifference, .to = returning.host.address()});
  cluster_.start(returning);
  return deaths;
}

size_t Episodes::lose_largest_machine() {
  std::set<size_t> machines;
  std::vector<Peer*> victims;
  for (Peer* peer : cluster_.members()) {
    machines.insert(cluster_.machine_of(peer->number));
    if (cluster_.machine_of(peer->number) == 0) {
      victims.push_back(peer);
    }
  }
  if (machines.size() < dht::kMachinesToSpareOne) {
    return 0;
  }
  kill(victims);
  return victims.size();
}

void Episodes::foreign_folder() {
  Peer& outsider = cluster_.add_outsider();
  outsider.host.disk().restore(folder_of_another_founding(random_()));
  require_turning_away(outsider);
}

// A holder that was replaced long ago returns, reaches nobody, and is told to give up on the others.
void Episodes::lone_recover() {
  join(1);
  simulation_.require_settling();
  Peer& absent = *partners().front();
  {
    const Load load(simulation_, wide_);
    cluster_.kill_for_good(absent);
    cluster_.make_up_two_machines();
    simulation_.run_for(10s);
  }
  simulation_.require_settling();
  std::vector<Address> others;
  std::ranges::transform(cluster_.members(), std::back_inserter(others),
                         [](Peer* peer) { return peer->host.address(); });
  simulation_.world.fabric().partition({absent.host.address()}, others);
  cluster_.start_outsider(absent);
  simulation_.run_for(kTimeToSeeStuckRanges);
  recover_at(simulation_, absent);
  simulation_.run_for(random_.between({}, 10s));
  cluster_.crash(absent);
  simulation_.world.fabric().heal();
  require_turning_away(absent);
}

void Episodes::recover_beside_live_holders() {
  const size_t least_peers = random_.chance(0.6) ? kPeersForASmallRecovery : dht::kHolders + kSmallestNetwork;
  join(least_peers - std::min(least_peers, cluster_.members().size()));
  // Ranges move to the newcomers meanwhile.
  simulation_.run_for(1min);
  simulation_.require_settling();
  std::optional<Editors> editors;
  if (wide_.contains(Widening::texts)) {
    set_calendars_right(cluster_);
    editors.emplace(simulation_);
  }
  std::vector<Peer*> cut_off = partners();
  cut_off.resize(dht::kHolders);
  Fork fork(simulation_, cut_off);
  if (editors) {
    editors->keep_writing();
  }
  fork.keep_writing();
  simulation_.run_for(kTimeToSeeStuckRanges);
  fork.recover();
  simulation_.run_for(random_.between({}, 30s));
  fork.heal();
  for (size_t left = random_.below(kMostCrashes); left > 0; --left) {
    fork.interrupt_a_hand_in();
  }
  simulation_.run_for(random_.between({}, 10s));
  if (editors) {
    editors->pause();
  }
  fork.meet();
  if (editors) {
    editors->require_every_part();
  }
  backups_.clear();
}

void Episodes::freeze() { freeze_and_thaw(simulation_); }

void Episodes::backup() { back_up_and_restore(simulation_, wide_); }

// A peer joins between a backup and its restore, and returns afterwards with the past that was given up.
void Episodes::restore() {
  std::vector<std::pair<Peer*, simulated::MemoryDisk::Snapshot>> backup;
  for (Peer* peer : cluster_.members()) {
    cluster_.crash(*peer);
    backup.emplace_back(peer, peer->host.disk().snapshot());
    cluster_.start(*peer);
  }
  simulation_.require_settling();
  Peer& latecomer = cluster_.join();
  simulation_.run_for(random_.between(5s, 30s));
  simulation_.require_settling();
  // The checks learn of these only after the restore, as images that were never published.
  Painter& painter = simulation_.users.painter();
  std::vector<Picture> given_up;
  while (given_up.size() < kImagesOfAnotherPast) {
    simulation_.world.run(
        latecomer.node->publisher().publish(given_up.emplace_back(painter.paint(kSmallPicture)).features, {.name = "a"},
                                            latecomer.host.clock().now() + kWriteTime));
  }
  cluster_.kill_for_good(latecomer);
  for (const auto& [peer, snapshot] : backup) {
    cluster_.crash(*peer);
    peer->host.disk().restore(snapshot);
    cluster_.start(*peer);
  }
  simulation_.replicas.forget_decisions();
  simulation_.require_settling();
  for (Picture& picture : given_up) {
    Image& image = simulation_.images.emplace_back(std::move(picture));
    Peer& peer = simulation_.any_running_peer();
    simulation_.world.run(simulation_.users.publish(peer, image));
    simulation_.world.run(simulation_.users.remove(peer, image));
  }
  require_turning_away(latecomer);
}

void Episodes::require_turning_away(Peer& outsider) {
  const Load load(simulation_, wide_);
  cluster_.start_outsider(outsider);
  simulation_.run_for(kTimeToTurnAway);
  if (!outsider.node->dht().lineage().why_refused()) {
    simulation_.checker.report("another past", fmt::format("{} is not told why it cannot join", outsider.name()));
  }
  cluster_.crash(outsider);
}

}  // namespace mosaic::simulator
