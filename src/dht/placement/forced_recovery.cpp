#include "dht/placement/forced_recovery.h"

#include <fmt/core.h>

#include <algorithm>

#include "dht/common_wire.h"

namespace mosaic::dht {
namespace {

// Outranks any epochs that the lost members decided without the survivors' hearing.
constexpr Epoch kEpochLeap = 1000;

// Every survivor becomes a voter, and the holders fill from all the survivors' disks.
Config rebuilt_from(const Config& config, const std::vector<PeerInfo>& survivors, Epoch epoch) {
  Config rebuilt{.range = config.range, .epoch = epoch, .history_since = epoch};
  for (const PeerInfo& peer : survivors) {
    const bool holds = rebuilt.members.size() < kHolders;
    rebuilt.members.push_back({peer, holds ? Role::filling : Role::witness, holds ? epoch : 0});
  }
  // One set for each disk, so that all of them are read.
  for (const PeerInfo& peer : survivors) {
    rebuilt.history.push_back({peer});
  }
  return rebuilt;
}

Task<bool> force_if_stuck(Context& context, Replicas& replicas, Surveyor& surveyor, Config config) {
  if (replicas.at(config) == nullptr) {
    co_return false;
  }
  const Survey survey = co_await surveyor.survey(config, std::nullopt);
  const std::vector<PeerInfo> survivors = survey.answered();
  std::vector<DiskRead> disks;
  for (const std::optional<wire::SurveyReply>& reply : survey.replies) {
    if (reply) {
      disks.push_back({from_wire(reply->peer()), reply->intact()});
    }
  }
  const bool has_data = config.first_holder() != nullptr || config.is_recovered_by(disks);
  if (replicas.at(config) == nullptr || (config.is_quorum(survivors) && has_data)) {
    co_return false;
  }
  // Random, so that two operators do not give one epoch two meanings.
  const Epoch epoch = config.epoch + kEpochLeap + static_cast<Epoch>(context.runtime.random.below(kEpochLeap));
  wire::Configs rebuilt;
  *rebuilt.add_configs() = to_wire(rebuilt_from(config, survivors, epoch));
  replicas.announce(rebuilt, {});
  context.runtime.log.warn(fmt::format("range {}: rebuilt by the operator from {} of its {} members",
                                       config.range.text(), survivors.size(), config.members.size()));
  co_return true;
}

}  // namespace

Task<std::vector<Range>> force_recovery(Context& context, Replicas& replicas, Surveyor& surveyor) {
  std::vector<Range> ranges;
  std::vector<Task<bool>> attempts;
  for (const auto& [first, replica] : replicas.all()) {
    if (!replica.outdated() && replica.config().seat_of(context.self)) {
      ranges.push_back(replica.config().range);
      attempts.push_back(force_if_stuck(context, replicas, surveyor, replica.config()));
    }
  }
  const std::vector<bool> forced = co_await when_all(context.clock(), std::move(attempts));
  std::vector<Range> rebuilt;
  for (size_t i = 0; i < ranges.size(); ++i) {
    if (forced[i]) {
      rebuilt.push_back(ranges[i]);
    }
  }
  co_return rebuilt;
}

}  // namespace mosaic::dht
