#include "dht/placement/forced_recovery.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "dht/common_wire.h"
#include "dht/placement/shape.h"

namespace mosaic::dht {
namespace {

// The holders fill from all the survivors' disks.
Config rebuilt_from(Range range, const std::vector<PeerInfo>& survivors, Epoch epoch) {
  Config rebuilt{.range = range, .epoch = epoch, .history_since = epoch};
  for (const PeerInfo& peer : varied(survivors, kVoters)) {
    const bool holds = rebuilt.members.size() < kHolders;
    rebuilt.members.push_back({peer, holds ? Role::filling : Role::witness, holds ? epoch : 0});
  }
  // One set for each disk, so that all of them are read.
  for (const PeerInfo& peer : survivors) {
    rebuilt.history.push_back({peer});
  }
  return rebuilt;
}

// REQUIRES: the peers are in ring order.
std::vector<PeerInfo> neighbours_of(Range range, std::vector<PeerInfo> peers) {
  std::ranges::rotate(peers,
                      std::ranges::lower_bound(peers, PeerId{static_cast<uint64_t>(range.first)}, {}, &PeerInfo::id));
  peers.resize(std::min(peers.size(), kWidestNeighbourhood));
  return varied(peers, kVoters);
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
  co_return replicas_.at(config) != nullptr && !(config.is_quorum(survey.answered()) && has_data);
}

void ForcedRecovery::rebuild(const Config& config, const std::vector<PeerInfo>& present) {
  std::vector<PeerInfo> survivors;
  std::ranges::copy_if(present, std::back_inserter(survivors),
                       [&](const PeerInfo& peer) { return config.seat_of(peer) || config.lists(peer); });
  context_.runtime.log.warn(fmt::format("range {}: rebuilt by the operator from the disks of {} peers",
                                        config.range.text(), survivors.size()));
  if (survivors.empty()) {
    survivors = neighbours_of(config.range, present);
  }
  // Random, so that two operators do not give one epoch two meanings.
  const Epoch epoch = config.epoch + kEpochLeap + static_cast<Epoch>(context_.runtime.random.below(kEpochLeap));
  wire::Configs rebuilt;
  *rebuilt.add_configs() = to_wire(rebuilt_from(config.range, survivors, epoch));
  replicas_.announce(rebuilt, survivors);
}

Task<std::vector<Range>> ForcedRecovery::run() {
  std::vector<Range> rebuilt;
  if (context_.options.client_only || (replicas_.all().empty() && !context_.directory.has_routes())) {
    co_return rebuilt;
  }
  const uint64_t former_root = replicas_.lineage().root();
  const std::optional<Muster::Findings> mustered = co_await muster_.call();
  if (!mustered) {
    co_return rebuilt;
  }
  const Muster::Findings& findings = *mustered;
  std::vector<Muster::Known> ranges;
  for (const Range part : findings.unserved) {
    divide(part, findings, ranges);
  }
  std::vector<Task<bool>> verdicts;
  verdicts.reserve(ranges.size());
  for (const Muster::Known& range : ranges) {
    verdicts.push_back(is_stuck(range, &findings.present));
  }
  const std::vector<bool> stuck = co_await when_all(context_.clock(), std::move(verdicts));

  double stuck_share = 0;
  for (size_t i = 0; i < ranges.size(); ++i) {
    stuck_share += stuck[i] ? std::exp2(-ranges[i].config.range.depth) : 0;
  }
  // The network may then be living on out of reach, and the new epochs must never outrank its own.
  if (stuck_share >= 0.5) {
    // Its own invitation stands however long this has taken, unless a rival recovery has won.
    if (replicas_.lineage().root() == former_root) {
      replicas_.lineage().accept_invitation(findings.root);
    }
    replicas_.lineage().take_root(findings.root);
    context_.runtime.log.warn(fmt::format(
        "the network goes on with the {} peers that answered. Any other peer or client needs an empty folder to join",
        findings.present.size()));
  }
  for (size_t i = 0; i < ranges.size(); ++i) {
    if (stuck[i]) {
      rebuild(ranges[i].config, findings.present);
      rebuilt.push_back(ranges[i].config.range);
    }
  }
  co_return rebuilt;
}

}  // namespace mosaic::dht
