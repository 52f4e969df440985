#include "tests/simulator/random_run.h"

#include <fmt/format.h>

#include "tests/simulator/episodes.h"
#include "tests/simulator/stories.h"
#include "tests/simulator/storm.h"
#include "tests/simulator/workload.h"

namespace mosaic::simulator {
namespace {

// Large pictures cost time, but only they make fills and handovers that take several steps.
constexpr double kShareOfLargeRuns = 0.08;
constexpr size_t kLargeScale = 12;
// A network large enough for teams costs as much as twenty others.
constexpr uint64_t kSeedsForEachWithTeams = 40;
constexpr size_t kPeersWithTeams = 100;
constexpr Duration kTimeToSpread = 1min;

ClusterOptions draw_cluster(simulated::SeededRandom& random, size_t peers, size_t scale) {
  const size_t drawn_peers = random.chance(0.8) ? 3 + random.below(6) : 9 + random.below(8);
  ClusterOptions options{.peers = peers > 0 ? peers : drawn_peers};
  options.founders = random.chance(0.3) ? 3 : options.peers;
  options.machines = random.chance(0.3) ? 1 + random.below(options.peers) : 0;
  options.store.log_file_bytes = (4096 * scale) << random.below(6);
  options.index.split_at = (50 + random.below(250)) * scale;
  if (random.chance(0.3)) {
    options.index.handover_postings_per_second = 100 * scale;
  }
  return options;
}

// The drawn peers share one machine, and two to four others have one or two each.
void make_uneven(simulated::SeededRandom& random, ClusterOptions& options) {
  options.machines = 0;
  options.uneven_machines.assign(options.peers, 0);
  for (size_t left = 2 + random.below(3); left > 0; --left) {
    options.uneven_machines.insert(options.uneven_machines.end(), random.chance(0.7) ? 1 : 2,
                                   options.uneven_machines.size());
  }
  options.regions = 1 + random.below(3);
  options.distance = random.between(1ms, random.chance(0.5) ? 10ms : 60ms);
  if (random.chance(0.3)) {
    options.founders = options.peers = options.uneven_machines.size();
  }
}

void require_spreading(Simulation& simulation, size_t peers, size_t scale) {
  Cluster& cluster = simulation.cluster;
  simulation.checker.set_calm(true);
  {
    const Workload workload(simulation, {.mean_gap = 50ms, .descriptors = kSmallPicture * scale});
    simulation.run_for(1s);
    while (cluster.peers().size() < peers) {
      simulation.faults.add(Fault::join);
      cluster.join();
    }
    simulation.run_for(5s);
  }
  simulation.run_for(kTimeToSpread);
  if (const auto reason = cluster.why_unspread({.machines = dht::kHolders, .regions = dht::kHolders})) {
    simulation.checker.report("machines", *reason);
  }
  simulation.require_full_recovery();
}

Storm::Kind draw_storm(simulated::SeededRandom& random, bool last) {
  if (last && random.chance(0.15)) {
    return Storm::Kind::ruin;
  }
  if (random.chance(0.2)) {
    return Storm::Kind::slowness;
  }
  return random.chance(0.25) ? Storm::Kind::deaths : Storm::Kind::restarts;
}

void weather_storm(Simulation& simulation, Storm::Kind kind, Storm::Backups& backups, size_t scale,
                   const std::set<Widening>& wide) {
  simulated::SeededRandom& random = simulation.world.random();
  {
    const Workload workload(simulation, {.mean_gap = random.between(30ms, 200ms),
                                         .share_of_removals = !backups.empty() && random.chance(0.4) ? 0.9 : 0.25,
                                         .descriptors = kSmallPicture * scale});
    // A storm of slowness must be the only fault.
    const Stories stories(simulation, wide, /*may_pause=*/kind != Storm::Kind::slowness);
    for (Peer* peer : simulation.cluster.members()) {
      backups[peer->number].push_back(peer->host.disk().snapshot());
    }
    Storm storm(simulation, kind, backups);
    simulation.run_for(random.between({}, 3s));
    storm.rage(random.between(5s, 30s));
    storm.clear();
    simulation.run_for(random.between({}, 6s));
  }
  if (kind != Storm::Kind::ruin) {
    simulation.require_full_recovery();
  }
}

FaultCounts faults_of(Simulation& simulation) {
  FaultCounts faults = simulation.faults;
  const simulated::Fabric::Mishaps& mishaps = simulation.world.fabric().mishaps();
  faults.add(Fault::lost_datagram, mishaps.lost);
  faults.add(Fault::duplicated_datagram, mishaps.duplicated);
  faults.add(Fault::late_datagram, mishaps.late);
  for (Peer& peer : simulation.cluster.peers()) {
    faults.add(Fault::torn_file, peer.host.disk().files_torn());
  }
  return faults;
}

RunTotals totals_of(Simulation& simulation) {
  const index::IndexStatus index = simulation.cluster.running().front()->node->index().status();
  return {.simulated_seconds = static_cast<uint64_t>(simulation.world.now().time_since_epoch() / 1s),
          .datagrams = simulation.world.fabric().datagrams_sent(),
          .writes_acknowledged = simulation.users.writes().complete,
          .writes_busy = simulation.users.writes().busy,
          .reads_complete = simulation.users.reads().complete,
          .reads_partial = simulation.users.reads().partial,
          .reads_busy = simulation.users.reads().busy,
          .splits = index.splits,
          .merges = index.merges,
          .stripes = index.stripes,
          .postings_removed = simulation.checker.removed_postings_checked(),
          .faults = faults_of(simulation)};
}

}  // namespace

void RunTotals::add(const RunTotals& other) {
  for (const auto field :
       {&RunTotals::simulated_seconds, &RunTotals::datagrams, &RunTotals::writes_acknowledged, &RunTotals::writes_busy,
        &RunTotals::reads_complete, &RunTotals::reads_partial, &RunTotals::reads_busy, &RunTotals::splits,
        &RunTotals::merges, &RunTotals::stripes, &RunTotals::postings_removed}) {
    this->*field += other.*field;
  }
  for (size_t kind = 0; kind < kFaultNames.size(); ++kind) {
    faults.by_kind[kind] += other.faults.by_kind[kind];
  }
}

RunResult random_run(uint64_t seed, const RunOptions& options) {
  simulated::SeededRandom random(seed);
  const size_t scale = random.chance(kShareOfLargeRuns) ? kLargeScale : 1;
  ClusterOptions cluster = draw_cluster(
      random, options.peers == 0 && seed % kSeedsForEachWithTeams == 0 ? kPeersWithTeams : options.peers, scale);
  if (seed % 3 == 0) {
    // Some are slow enough for a fill or a handover to pass meanwhile.
    cluster.spare_cores = {.share_taken = 0.5, .most_wait = seed % 2 == 0 ? 1ms : 200ms};
  }
  if (seed % 4 < 2) {
    cluster.hubs_from_peers = 1;
  }
  if (options.uneven) {
    make_uneven(random, cluster);
  }
  Simulation simulation(random(), cluster, options.verbose);
  simulation.require_settling();
  if (options.uneven) {
    require_spreading(simulation, cluster.uneven_machines.size(), scale);
  }
  Storm::Backups backups;
  for (size_t storm = 1; storm <= options.storms && !simulation.failed(); ++storm) {
    const Storm::Kind kind =
        options.only_slowness ? Storm::Kind::slowness : draw_storm(random, storm == options.storms);
    constexpr std::array kKinds = {"restarts", "deaths", "ruin", "slowness"};
    simulation.cluster.note(fmt::format("storm {} of {}", storm, kKinds.at(static_cast<size_t>(kind))));
    weather_storm(simulation, kind, backups, scale, options.wide);
    if (kind != Storm::Kind::ruin && !simulation.failed()) {
      Episodes(simulation, options.wide, backups).play_one();
    }
  }
  if (simulation.failed()) {
    simulation.cluster.note_ranges();
  }
  return {.violation = simulation.checker.violation(), .totals = totals_of(simulation)};
}

}  // namespace mosaic::simulator
