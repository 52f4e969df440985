#include "dht/recovery/forced_recovery.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <ranges>

#include "dht/common_wire.h"
#include "dht/era.h"
#include "dht/placement/shape.h"
#include "dht/recovery/suspects.h"

namespace mosaic::dht {
namespace {

// More are a sign of a partition, and their neighbours would be nearly everybody anyway.
constexpr double kLargestShareOfSuspects = 1.0 / 16;
// Each takes in the peers that were late for the one before.
constexpr int kMostDiagnoses = 4;
// Of the peers that follow a lost range on the ring.
constexpr size_t kMostHeirsConsidered = 512;

// The holders fill from all the survivors' disks.
Config rebuilt_from(Range range, const std::vector<PeerInfo>& survivors, Epoch epoch, uint64_t rebuild) {
  Config rebuilt{.range = range, .epoch = epoch, .history_since = epoch, .rebuild = rebuild};
  for (const PeerInfo& peer : Landscape(survivors).varied(survivors, kVoters)) {
    const bool holds = rebuilt.members.size() < kHolders;
    rebuilt.members.push_back({peer, holds ? Role::filling : Role::witness, holds ? epoch : 0});
  }
  // One set for each disk, so that all of them are read.
  for (const PeerInfo& peer : survivors) {
    rebuilt.history.push_back({peer});
  }
  return rebuilt;
}

// Whether the listed disks that are present have all that any dropped holder was sent. The first set has everything
// from before the history began. A recovery's sets are single disks, which have that only together.
bool has_lost_nothing_old(const Config& config, const std::vector<PeerInfo>& present) {
  const auto is_present = [&](const PeerInfo& peer) {
    return std::ranges::binary_search(present, peer.id, {}, &PeerInfo::id);
  };
  return !config.history.empty() && std::ranges::all_of(config.history, [&](const DiskSet& set) {
    const bool has_old_writes = &set == &config.history.front() || set.size() == 1;
    return !has_old_writes || std::ranges::any_of(set, is_present);
  });
}

// Each write was saved on all the disks of one set.
bool has_every_write(const Config& config, const Muster::Findings& findings) {
  const Muster::Copies copies = findings.copies_of(config);
  const auto has_fresh_copy = [&](const PeerInfo& peer) { return copies.contains(peer.id) && !copies.at(peer.id); };
  return !config.history.empty() && std::ranges::all_of(config.history, [&](const DiskSet& set) {
    return std::ranges::any_of(set, has_fresh_copy);
  });
}

double share_of(const std::vector<Range>& ranges) {
  return std::transform_reduce(ranges.begin(), ranges.end(), 0.0, std::plus(), share_of_ring);
}

// A stale copy can bring back what was removed since, so it is read only if no newer one stands in for it.
std::vector<PeerInfo> survivors_of(const Config& config, const Muster::Findings& findings) {
  const Muster::Copies copies = findings.copies_of(config);
  const bool needs_stale_copies = !has_lost_nothing_old(config, findings.present);
  std::vector<PeerInfo> survivors;
  std::ranges::copy_if(findings.present, std::back_inserter(survivors), [&](const PeerInfo& peer) {
    const bool has_copy = copies.contains(peer.id);
    const bool is_stale = has_copy && copies.at(peer.id);
    return config.lists(peer) || ((config.seat_of(peer) || has_copy) && (needs_stale_copies || !is_stale));
  });
  return survivors;
}

// REQUIRES: the peers are in ring order.
std::vector<PeerInfo> neighbours_of(Range range, std::vector<PeerInfo> peers) {
  std::ranges::rotate(peers,
                      std::ranges::lower_bound(peers, PeerId{static_cast<uint64_t>(range.first)}, {}, &PeerInfo::id));
  peers.resize(std::min(peers.size(), kMostHeirsConsidered));
  return Landscape(peers).varied(peers, kVoters);
}

std::vector<PeerInfo> heirs_of(const Config& config, const Muster::Findings& findings) {
  const std::vector<PeerInfo> survivors = survivors_of(config, findings);
  return survivors.empty() ? neighbours_of(config.range, findings.present) : survivors;
}

// Those without whose answers the recovery fails, as the runs that they are now.
std::vector<PeerInfo> needed_for(const std::vector<Config>& stuck, const Muster::Findings& findings) {
  std::set<PeerId> ids;
  std::ranges::transform(findings.concerned, std::inserter(ids, ids.end()), &PeerInfo::id);
  for (const Config& config : stuck) {
    std::ranges::transform(heirs_of(config, findings), std::inserter(ids, ids.end()), &PeerInfo::id);
  }
  std::vector<PeerInfo> needed = findings.present;
  std::erase_if(needed, [&](const PeerInfo& peer) { return !ids.contains(peer.id); });
  return needed;
}

// The survivors may know nothing of a range's own era, and yet keep catalogue entries and tombstones with its versions.
Era next_era(const std::vector<Config>& stuck, const Muster::Findings& findings) {
  Era highest = findings.highest_era;
  for (const Config& config : stuck) {
    highest = std::max(highest, era_of(config.epoch + kEpochLeap));
  }
  return std::min<int>(highest + 1, kLastEraOfRecoveries);
}

std::vector<Jury> juries_outside(const std::vector<Range>& ranges) {
  std::vector<Jury> juries;
  for (Jury jury = 0; jury < kJuries; ++jury) {
    if (std::ranges::none_of(ranges, [&](Range range) { return range.contains(key_of_jury(jury)); })) {
      juries.push_back(jury);
    }
  }
  return juries;
}

Recovery given_up_for(Address silent) {
  return {.failure = fmt::format("nothing was rebuilt, since the peer at {} answered at first, and then fell silent or "
                                 "could not write to its disk. Run this again once it is back, or stopped for good",
                                 silent.text())};
}

Recovery overtaken() {
  return {.failure =
              "nothing was rebuilt, since another recovery came first or the missing peers returned. Run this "
              "again if the network stays unavailable"};
}

// Such peers seem gone, and a recovery would shut them out.
std::optional<Recovery> check_for_other_versions(const transport::Rpc& rpc) {
  const std::optional<std::string> mismatch = rpc.version_mismatch();
  return mismatch ? std::optional(
                        Recovery{.failure = "nothing was rebuilt, since the missing peers are running. " + *mismatch})
                  : std::nullopt;
}

// A refusal, if a running peer has been left out only because it is some marks ahead or behind.
std::optional<Recovery> check_for_unread_disk(const Lineage& lineage, const std::vector<PeerInfo>& present,
                                              Time since) {
  std::optional<Lineage::Relative> latest;
  for (const auto& [id, relative] : lineage.relatives()) {
    if (relative.heard_at >= since && !std::ranges::binary_search(present, id, {}, &PeerInfo::id) &&
        (!latest || relative.length > latest->length)) {
      latest = relative;
    }
  }
  if (!latest) {
    return std::nullopt;
  }
  if (latest->length > lineage.length()) {
    return Recovery{.failure = fmt::format(
                        "nothing was rebuilt, since the peer at {} has a later past than this one, and its disk could "
                        "not be read. Run this at that peer. But if a restore has left that peer out, stop it and run "
                        "this again here",
                        latest->address.text())};
  }
  return Recovery{.failure = fmt::format(
                      "nothing was rebuilt, since the peer at {} is running, but had not caught up with a restart of "
                      "the network, and its disk could not be read. Run this again. If that fails too, stop that peer "
                      "first, and start it afterwards with --rejoin",
                      latest->address.text())};
}

// A refusal, if the recovery would shut out a peer that is known to be running, or rebuild a range without its disk.
std::optional<Recovery> check_for_broken_path(const Muster::Findings& findings, const std::vector<Config>& stuck,
                                              bool draws_root) {
  for (const Muster::Unreached& one : findings.unreached) {
    const auto is_needed = [&](const Config& config) { return config.seat_of(one.peer) || config.lists(one.peer); };
    if (draws_root || std::ranges::any_of(stuck, is_needed)) {
      return Recovery{.failure = fmt::format(
                          "nothing was rebuilt, since the peer at {} does not answer this one, though the peer at {} "
                          "hears it. Run this again once that path works, or at a peer that reaches all the survivors",
                          one.peer.address.text(), one.heard_by.text())};
    }
  }
  return std::nullopt;
}

}  // namespace

void ForcedRecovery::divide(Range part, const Muster::Findings& findings, std::vector<Muster::Known>& ranges) const {
  const Route& route = std::prev(findings.routes.upper_bound(part.first))->second;
  const auto next = findings.known.upper_bound(part);
  if (route.range.depth > part.depth || (next != findings.known.end() && part.contains(next->first.first))) {
    divide(part.lower_half(), findings, ranges);
    divide(part.upper_half(), findings, ranges);
    return;
  }
  Muster::Known newest{.outdated = true};
  // Ranges only split, so the narrowest is the newest.
  for (uint8_t depth = 0; depth <= part.depth; ++depth) {
    if (const auto known = findings.known.find(Range::around(part.first, depth)); known != findings.known.end()) {
      newest = {.config = known->second.config, .outdated = known->second.outdated || depth < part.depth};
    }
  }
  // Only peers that do not answer know the route's epoch.
  newest.outdated |= route.epoch > newest.config.epoch;
  newest.config.range = part;
  newest.config.epoch = std::max(newest.config.epoch, route.epoch);
  ranges.push_back(std::move(newest));
}

Task<bool> ForcedRecovery::is_stuck(Muster::Known range, const std::vector<PeerInfo>* present) {
  const Config& config = range.config;
  if (range.outdated) {
    co_return true;
  }
  replicas_.adopt(config);
  if (replicas_.at(config) == nullptr) {
    co_return false;
  }
  const Survey survey = co_await surveyor_.survey(config, std::nullopt);
  std::vector<DiskRead> disks;
  bool is_served = false;
  for (size_t place = 0; place < config.members.size(); ++place) {
    if (const std::optional<wire::SurveyReply>& reply = survey.replies[place]) {
      disks.push_back({from_wire(reply->peer()), reply->intact()});
      is_served |= config.members[place].role == Role::serving && config.members[place].peer == disks.back().peer &&
                   !reply->damaged();
    }
  }
  for (const PeerInfo& peer : *present) {
    if (config.lists(peer)) {
      disks.push_back({peer});
    }
  }
  const bool has_data = is_served || config.is_recovered_by(disks);
  co_return replicas_.at(config) != nullptr && !(survey.is_quorum(config) && has_data);
}

Config ForcedRecovery::rebuild(const Config& config, Era era, const Muster::Findings& findings) {
  const std::vector<PeerInfo> survivors = heirs_of(config, findings);
  context_.runtime.log.warn(fmt::format("range {}: rebuilt by the operator from the disks of {} peers",
                                        config.range.text(), survivors_of(config, findings).size()));
  const Epoch least = std::max(config.epoch + kEpochLeap, first_epoch_of(era));
  // Random, so that two operators do not give one epoch two meanings.
  const Epoch epoch = least + static_cast<Epoch>(context_.runtime.random.below(kEpochLeap));
  Config next = rebuilt_from(config.range, survivors, epoch, context_.runtime.random());
  next.times = {.told = findings.horizon, .promised_until = findings.horizon, .fence = findings.horizon};
  // An operator who recovers on one machine has chosen to go on there.
  if (distinct(findings.present, &PeerInfo::machine) > 1) {
    next.steady_peers = config.steady_peers;
    next.never_together = config.never_together;
    next.predates_floor = config.predates_floor;
  }
  wire::Configs rebuilt;
  *rebuilt.add_configs() = to_wire(next);
  replicas_.announce(rebuilt, survivors);
  return next;
}

Task<ForcedRecovery::Diagnosis> ForcedRecovery::examine(std::vector<Range> suspects) {
  Muster::Findings findings = co_await muster_.call(std::move(suspects));
  for (int made = 1; made < kMostDiagnoses; ++made) {
    Diagnosis diagnosis = co_await judge(std::move(findings), /*calls_absent=*/true);
    if (!diagnosis.stuck.empty() && !diagnosis.has_latecomers) {
      diagnosis.has_latecomers = co_await muster_.wait_for_the_live(diagnosis.findings.round);
    }
    if (diagnosis.stuck.empty() || !diagnosis.has_latecomers) {
      co_return diagnosis;
    }
    findings = co_await muster_.resume(diagnosis.findings.round);
  }
  co_return co_await judge(std::move(findings), /*calls_absent=*/false);
}

Task<ForcedRecovery::Diagnosis> ForcedRecovery::judge(Muster::Findings found, bool calls_absent) {
  Diagnosis diagnosis{.findings = std::move(found)};
  const Muster::Findings& findings = diagnosis.findings;
  if (findings.silent || findings.unserved.empty()) {
    co_return diagnosis;
  }
  std::vector<Muster::Known> ranges;
  for (const Range part : findings.unserved) {
    divide(part, findings, ranges);
  }
  std::vector<Task<bool>> verdicts;
  verdicts.reserve(ranges.size() + 1);
  for (const Muster::Known& range : ranges) {
    verdicts.push_back(is_stuck(range, &findings.present));
  }
  // The surveys wait for the dead as long.
  if (calls_absent) {
    verdicts.push_back(muster_.call_absent(findings.round));
  }
  const std::vector<bool> are_stuck = co_await when_all(context_.clock(), std::move(verdicts));
  diagnosis.has_latecomers = calls_absent && are_stuck.back();
  for (size_t i = 0; i < ranges.size(); ++i) {
    if (are_stuck[i]) {
      diagnosis.stuck.push_back(ranges[i].config);
      diagnosis.may_lack_writes |= ranges[i].outdated || !has_every_write(ranges[i].config, findings);
    }
  }
  co_return diagnosis;
}

// In any doubt it calls everybody: a stranger may have the last copy, or this may be the small side of a partition.
Task<ForcedRecovery::Diagnosis> ForcedRecovery::diagnose() {
  const Time began = context_.now();
  std::vector<Range> suspects;
  if (context_.directory.peer_count() > Muster::kAskedAtOnce && replicas_.lineage().is_confirmed()) {
    suspects = co_await find_suspects(context_.clock(), context_.directory);
  }
  if (!suspects.empty() && share_of(suspects) <= kLargestShareOfSuspects) {
    Diagnosis nearby = co_await examine(std::move(suspects));
    if (nearby.findings.reaches_most && !nearby.stuck.empty() && !nearby.may_lack_writes &&
        !check_for_unread_disk(replicas_.lineage(), nearby.findings.present, began)) {
      // The peers that were not called may have been told later times, which a rebuilt jury must know.
      if (const std::optional<Duration> told = co_await hearings_.hear()) {
        nearby.findings.horizon = std::max(nearby.findings.horizon, *told);
        co_return nearby;
      }
    }
  }
  co_return co_await examine({});
}

Task<Recovery> ForcedRecovery::run() {
  Lineage& lineage = replicas_.lineage();
  if (!lineage.has_joined()) {
    co_return Recovery{.failure = "nothing was rebuilt, since this peer has not joined. Run this at one that has"};
  }
  if (std::optional<Recovery> refusal = check_for_other_versions(context_.rpc)) {
    co_return *refusal;
  }
  const Time began = context_.now();
  const uint64_t former_root = lineage.root();
  const Diagnosis diagnosis = co_await diagnose();
  const Muster::Findings& findings = diagnosis.findings;
  const std::vector<Config>& stuck = diagnosis.stuck;
  if (std::optional<Recovery> refusal = check_for_other_versions(context_.rpc)) {
    co_return *refusal;
  }
  if (findings.silent) {
    co_return given_up_for(*findings.silent);
  }
  if (stuck.empty()) {
    co_return Recovery{};
  }
  if (lineage.root() != former_root) {
    co_return overtaken();
  }
  if (std::optional<Recovery> refusal = check_for_unread_disk(lineage, findings.present, began)) {
    co_return *refusal;
  }
  Recovery recovery{.answered = findings.present.size(), .absent = findings.absent};
  std::ranges::transform(stuck, std::back_inserter(recovery.rebuilt), &Config::range);
  const double stuck_share = share_of(recovery.rebuilt);
  const uint64_t new_root = stuck_share >= kShareForANewRoot ? findings.root : 0;
  if (std::optional<Recovery> refusal = check_for_broken_path(findings, stuck, new_root != 0)) {
    co_return *refusal;
  }
  const std::vector<PeerInfo> needed = needed_for(stuck, findings);
  // A new root shuts out all overruled jurors.
  if (new_root == 0) {
    co_await context_.fences.teller().tell_each(juries_outside(recovery.rebuilt), findings.horizon);
  }
  // Also without a new root: to a peer that has lost its line meanwhile, every range has seemed stuck.
  if (const std::optional<Address> silent = co_await muster_.invite(needed, new_root)) {
    co_return given_up_for(*silent);
  }
  // Inviting may have taken long.
  if (std::optional<Recovery> refusal = check_for_unread_disk(lineage, findings.present, began)) {
    co_return *refusal;
  }
  if (new_root != 0) {
    if (!lineage.take_root(new_root)) {
      co_return overtaken();
    }
    context_.runtime.log.warn(fmt::format(
        "the network goes on with the {} peers that answered. Any other peer or client needs `mosaic peer --rejoin`",
        findings.present.size()));
    // Gossip blames nobody while so many are silent, and ranges would look for holders among the dead.
    for (const Address address : findings.absent) {
      if (const std::optional<PeerInfo> dead = context_.directory.peers().at_address(address)) {
        context_.directory.report_gone(*dead);
      }
    }
  }
  const Era era = next_era(stuck, findings);
  std::vector<Config> rebuilt;
  std::ranges::transform(stuck, std::back_inserter(rebuilt),
                         [&](const Config& config) { return rebuild(config, era, findings); });
  std::optional<Address> silent = co_await muster_.recall(needed, new_root);
  if (!silent) {
    // Announcements can be lost, and nothing else tells a range of which this peer is no member.
    silent = co_await muster_.teach(std::move(rebuilt));
  }
  if (silent) {
    recovery.failure = fmt::format(
        "the recovery is unfinished: the peer at {} fell silent or could not write to its disk while the ranges were "
        "being rebuilt. Bring that peer back. If you run this again without it, what only it holds is missing until it "
        "returns",
        silent->text());
  }
  co_return recovery;
}

void ForcedRecovery::tick() {
  muster_.note_highest_era();
  if (replicas_.lineage().may_decline() && declining_.size() == 0) {
    declining_.spawn(decline_unless_stuck());
  }
}

Task<bool> ForcedRecovery::has_quorum(Config config) {
  if (replicas_.at(config) == nullptr) {
    co_return false;
  }
  const Survey survey = co_await surveyor_.survey(config, std::nullopt);
  co_return survey.is_quorum(config);
}

// While none of its ranges can work, waiting costs nothing, and keeps this disk for a recovery that is merely late.
Task<> ForcedRecovery::decline_unless_stuck() {
  std::vector<Task<bool>> surveys;
  for (const Replica& replica : replicas_.all() | std::views::values) {
    if (!replica.outdated() && replica.binds(context_.self)) {
      surveys.push_back(has_quorum(replica.config()));
    }
  }
  const std::vector<bool> works = co_await when_all(context_.clock(), std::move(surveys));
  if (replicas_.lineage().may_decline() && (works.empty() || std::ranges::any_of(works, std::identity()))) {
    context_.runtime.log.warn("a recovery was begun and not finished, and this peer goes on without it");
    replicas_.lineage().decline_invitations();
  }
}

}  // namespace mosaic::dht
