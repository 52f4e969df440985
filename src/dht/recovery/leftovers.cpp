#include "dht/recovery/leftovers.h"

#include <algorithm>
#include <ranges>

#include "dht/common_wire.h"
#include "dht/gather.h"

namespace mosaic::dht {
namespace {

constexpr Duration kTimeout = 3s;
constexpr size_t kRangesAtOnce = 256;

// Whether the range can get all of its data from those that replied, without an operator.
bool have_data(const Config& config, const std::vector<wire::SurveyReply>& replies) {
  std::vector<DiskRead> disks;
  for (const wire::SurveyReply& reply : replies) {
    if (reply.has_newer()) {
      continue;
    }
    disks.push_back({from_wire(reply.peer()), reply.intact()});
    const std::optional<size_t> place = config.place_of(disks.back().peer.incarnation);
    if (place && config.members[*place].role == Role::serving && !reply.damaged()) {
      return true;
    }
  }
  return config.is_recovered_by(disks);
}

}  // namespace

bool Leftovers::may_be_taken_back(const Replica& replica) const {
  return replica.is_leftover() && loads_.expects_back(replica) && replica.is_young(context_.network_clock.seconds());
}

void Leftovers::tick() {
  if (asking_.size() > 0) {
    return;
  }
  std::vector<Config> configs;
  for (const Replica& replica : replicas_.all() | std::views::values) {
    if (replica.is_leftover() && !replica.outdated() && !may_be_taken_back(replica)) {
      configs.push_back(replica.config());
    }
  }
  if (!configs.empty()) {
    asking_.spawn(drop_those_with_other_copies(std::move(configs)));
  }
}

Task<> Leftovers::drop_those_with_other_copies(std::vector<Config> configs) {
  co_await in_turns(context_.clock(), configs.size(), kRangesAtOnce,
                    [&](size_t i) { return drop_if_others_have_data(configs[i]); });
}

Task<> Leftovers::drop_if_others_have_data(Config config) {
  std::vector<PeerInfo> asked = config.peers(Role::serving);
  for (const DiskSet& set : config.history) {
    std::ranges::copy(set, std::back_inserter(asked));
  }
  // A range without a quorum cannot replace its last copies. But this one may be in the way of a fill, or of a vote.
  const auto is_enough = [&](const std::vector<wire::SurveyReply>& so_far) {
    const Replica* replica = replicas_.at(config);
    const bool is_in_the_way = replica == nullptr || replica->holds() || context_.store.room_bytes() == 0;
    return is_in_the_way ? have_data(config, so_far) : std::ranges::any_of(so_far, &wire::SurveyReply::serves);
  };
  const std::vector<wire::SurveyReply> replies = co_await gather<wire::SurveyReply>(
      context_, replicas_.contacts(asked), method::kSurvey, to_wire(config).SerializeAsString(), kTimeout, is_enough);
  for (const wire::SurveyReply& reply : replies) {
    co_await replicas_.settle(from_wire(reply.peer()).contact(), reply.newer());
  }
  if (Replica* replica = replicas_.at(config); replica != nullptr && is_enough(replies)) {
    replicas_.drop_leftover(*replica);
  }
}

}  // namespace mosaic::dht
