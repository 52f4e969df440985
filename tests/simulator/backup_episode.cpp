#include "tests/simulator/backup_episode.h"

#include "tests/search/archive/whole_backup.h"
#include "tests/simulator/editors.h"
#include "tests/simulator/stories.h"
#include "tests/simulator/workload.h"

namespace mosaic::simulator {
namespace {

using search::Backup;

constexpr size_t kItemsAtOnce = 32;
constexpr Duration kPatience = 2min;
constexpr size_t kRestarts = 3;

// Cuts the power of a few peers, one at a time, for as long as it lives.
class Restarts {
 public:
  Restarts(Simulation& simulation, const Peer& spared) : timer_(simulation.world.clock()) {
    strike_after(simulation.world.random().between({}, 300ms), simulation, spared, kRestarts);
  }

 private:
  void strike_after(Duration wait, Simulation& simulation, const Peer& spared, size_t left) {
    timer_.set(simulation.world.now() + wait, [this, &simulation, &spared, left] {
      if (Peer& victim = simulation.any_running_peer(); &victim != &spared) {
        simulation.faults.add(Fault::power_cut);
        simulation.cluster.cut_power(victim);
        simulation.cluster.start(victim);
      }
      if (left > 1) {
        strike_after(simulation.world.random().between({}, 8s), simulation, spared, left - 1);
      }
    });
  }

  Timer timer_;
};

// As the commands do, it tries again while the network is busy.
template <typename Try>
auto patiently(Clock* clock, Try try_once) -> decltype(try_once(Time())) {
  for (const Time end = clock->now() + kPatience;;) {
    auto outcome = co_await try_once(clock->now() + kWriteTime);
    if (outcome || outcome.failure().kind != search::Failure::Kind::busy || clock->now() > end) {
      co_return outcome;
    }
    co_await Sleep(*clock, 200ms);
  }
}

Backup back_up(Simulation& simulation, Peer& peer) {
  std::optional<Backup> backup = search::read_whole_backup([&](const search::BackupQuery& query) {
    // Writes pass between its pages.
    simulation.run_for(simulation.world.random().between({}, 200ms));
    return simulation.world.run(
        patiently(&peer.host.clock(), [&](Time deadline) { return peer.node->backups().read(query, deadline); }));
  });
  if (!backup) {
    simulation.checker.report("backups", "a backup stayed busy");
  }
  return backup.value_or(Backup());
}

void restore(Simulation& simulation, Peer& peer, Backup backup) {
  while (!backup.empty() && !simulation.failed()) {
    std::vector<Task<search::Outcome<search::Absorbed>>> tasks;
    for (; !backup.empty() && tasks.size() < kItemsAtOnce; backup.pop_back()) {
      std::swap(backup.back(), backup[simulation.world.random().below(backup.size())]);
      tasks.push_back(patiently(&peer.host.clock(), [&peer, item = backup.back()](Time deadline) {
        return peer.node->restorer().absorb(item, deadline);
      }));
    }
    for (const auto& absorbed : simulation.world.run(when_all(peer.host.clock(), std::move(tasks)))) {
      if (!absorbed) {
        simulation.checker.report("backups", "a restore failed: " + absorbed.failure().message);
      }
    }
  }
}

}  // namespace

void back_up_and_restore(Simulation& simulation, const std::set<Widening>& wide) {
  Cluster& cluster = simulation.cluster;
  std::optional<Editors> editors;
  if (wide.contains(Widening::texts)) {
    editors.emplace(simulation);
  }
  const auto under_load = [&](const auto& work) {
    if (editors) {
      editors->keep_writing();
    }
    const Workload workload(simulation, {});
    const Stories stories(simulation, wide, /*may_pause=*/false);
    simulation.run_for(simulation.world.random().between(1s, 5s));
    work();
    simulation.run_for(simulation.world.random().between(1s, 5s));
    if (editors) {
      editors->pause();
    }
  };
  std::vector<std::pair<Peer*, simulated::MemoryDisk::Snapshot>> old_folders;
  for (Peer* peer : cluster.members()) {
    cluster.crash(*peer);
    old_folders.emplace_back(peer, peer->host.disk().snapshot());
    cluster.start(*peer);
  }
  simulation.require_settling();

  Peer& asked = simulation.any_running_peer();
  Backup earlier;
  under_load([&] { earlier = back_up(simulation, asked); });
  simulation.require_settling();
  Backup both = earlier;
  {
    const Restarts restarts(simulation, asked);
    std::ranges::move(back_up(simulation, asked), std::back_inserter(both));
  }

  cluster.note("all folders are lost to older ones");
  // The network owes them nothing until the restore has ended. A swap moves no image.
  std::deque<Image> images;
  images.swap(simulation.images);
  for (const auto& [peer, folder] : old_folders) {
    cluster.crash(*peer);
    peer->host.disk().restore(folder);
    cluster.start(*peer);
  }
  simulation.replicas.forget_decisions();
  simulation.require_settling();
  {
    const Restarts restarts(simulation, asked);
    restore(simulation, asked, std::move(both));
  }
  images.swap(simulation.images);
  simulation.require_full_recovery();

  cluster.note("the earlier backup is restored again");
  under_load([&] {
    const Restarts restarts(simulation, asked);
    restore(simulation, asked, std::move(earlier));
  });
  if (editors) {
    simulation.require_settling();
    editors->require_every_part();
  }
}

}  // namespace mosaic::simulator
