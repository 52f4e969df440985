#include "dht/recovery/rescue.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "dht/common_wire.h"
#include "dht/gather.h"
#include "dht/placement/shape.h"

namespace mosaic::dht {
namespace {

constexpr Duration kTimeout = 10s;
constexpr size_t kRangesAtOnce = 64;

}  // namespace

Rescue::Rescue(Context& context, Replicas& replicas, Surveyor& surveyor, Loads& loads, Filler& filler)
    : context_(context), replicas_(replicas), surveyor_(surveyor), loads_(loads), filler_(filler) {
  context_.rpc.serve(method::kRescue, [this](const transport::Request& request) {
    if (wire::Rescue asked; asked.ParseFromString(request.body) && agree_to_help(asked, request.from)) {
      request.reply({});
    }
  });
}

// It waits as long as a range with a quorum does before it replaces a holder.
bool Rescue::may_be_stuck(const Replica& replica) const {
  const Config& config = replica.config();
  if (replica.outdated() || replica.without_lease_for(context_.now()) < kReplaceAfter) {
    return false;
  }
  const std::optional<size_t> seat = config.seat_of(context_.self);
  return seat && config.members[*seat].role == Role::serving && context_.store.bytes_in(config.range) > 0;
}

void Rescue::tick() {
  if (looking_.size() > 0) {
    return;
  }
  const auto is_over = [this](const EpochOfRange& at) { return replicas_.at(at.first, at.second) == nullptr; };
  std::erase_if(taken_, is_over);
  std::erase_if(helpers_, [&](const auto& entry) { return is_over(entry.first); });
  std::vector<Config> configs;
  for (const Replica& replica : replicas_.all() | std::views::values) {
    if (may_be_stuck(replica)) {
      configs.push_back(replica.config());
    }
  }
  if (!configs.empty()) {
    looking_.spawn(look_after_all(std::move(configs)));
  }
}

Task<> Rescue::look_after_all(std::vector<Config> configs) {
  // On the small side of a partition, the range lives on out of reach.
  if (co_await loads_.reaches_most_peers()) {
    co_await in_turns(context_.clock(), configs.size(), kRangesAtOnce,
                      [&](size_t i) { return look_after(configs[i]); });
  }
  co_await Sleep(context_.clock(), kReplaceAfter / 2, kSlackOfChores);
}

Task<> Rescue::look_after(Config config) {
  if (replicas_.at(config) == nullptr) {
    co_return;
  }
  const Survey survey = co_await surveyor_.survey(config, std::nullopt);
  std::vector<PeerInfo> holders;
  for (size_t seat = 0; seat < config.count(Role::serving); ++seat) {
    // An emptied folder answers for the seat at its address.
    const std::optional<wire::SurveyReply>& reply = survey.replies[seat];
    if (reply && from_wire(reply->peer()).id == config.members[seat].peer.id) {
      holders.push_back(from_wire(reply->peer()));
    }
  }
  if (survey.is_quorum(config) || holders.empty() || holders.front() != context_.self) {
    co_return;
  }
  std::vector<PeerInfo>& helpers = helpers_[{config.range, config.epoch}];
  for (const PeerInfo& helper : std::exchange(helpers, {})) {
    co_await ask_to_help(helper, config);
  }
  if (holders.size() + helpers.size() >= kMinCopies) {
    co_return;
  }
  std::vector<PeerInfo> peers = holders;
  std::ranges::copy(helpers, std::back_inserter(peers));
  const std::vector<PeerInfo> with_copies = peers;
  std::vector<wire::Offer> offers = co_await loads_.ask_for_repair(config, {}, std::nullopt);
  std::ranges::shuffle(offers, context_.runtime.random);
  std::ranges::partition(offers, [](const wire::Offer& offer) { return !from_wire(offer.peer()).is_part_time; });
  for (const wire::Offer& offer : offers) {
    if (offer.room_bytes() > 2 * context_.store.bytes_in(config.range)) {
      peers.push_back(from_wire(offer.peer()));
    }
  }
  for (const PeerInfo& peer : context_.directory.peers().landscape().varied(peers, kVoters)) {
    if (holders.size() + helpers.size() < kMinCopies && !includes(with_copies, peer.id)) {
      co_await ask_to_help(peer, config);
    }
  }
}

Task<> Rescue::ask_to_help(PeerInfo peer, Config config) {
  const Replica* replica = replicas_.at(config);
  if (replica == nullptr) {
    co_return;
  }
  wire::Rescue asked;
  *asked.mutable_config() = to_wire(config);
  asked.set_copy_stale_at(replica->copy_stale_at());
  if (co_await context_.rpc.ask<wire::Empty>(peer.contact(), method::kRescue, asked, kTimeout)) {
    helpers_[{config.range, config.epoch}].push_back(peer);
  }
}

bool Rescue::agree_to_help(const wire::Rescue& asked, transport::Contact holder) {
  if (!loads_.own_offer().can_vote()) {
    return false;
  }
  const Config config = from_wire(asked.config());
  replicas_.hear(holder, config);
  Replica* replica = replicas_.at(config);
  if (replica == nullptr || replica->holds()) {
    return false;
  }
  if (taken_.contains({config.range, config.epoch})) {
    return true;
  }
  if (loads_.own_offer().room_bytes() == 0) {
    return false;
  }
  // A copy is as old as the oldest that went into it.
  if (context_.store.bytes_in(config.range) == 0 || replica->copy_stale_at() == 0 ||
      (asked.copy_stale_at() != 0 && asked.copy_stale_at() < replica->copy_stale_at())) {
    replica->set_copy_stale_at(asked.copy_stale_at());
    replicas_.save(*replica);
  }
  taken_.emplace(config.range, config.epoch);
  copying_.spawn(copy(config, holder));
  return true;
}

Task<> Rescue::copy(Config config, transport::Contact holder) {
  if (co_await filler_.copy_from(config, holder)) {
    context_.runtime.log.warn(fmt::format("range {}: has lost its quorum, so this peer keeps a copy from {}",
                                          config.range.text(), holder.address.text()));
  } else {
    taken_.erase({config.range, config.epoch});
  }
  if (Replica* replica = replicas_.at(config)) {
    replicas_.drop_unneeded_data(*replica);
  }
}

}  // namespace mosaic::dht
