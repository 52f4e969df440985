#include "dht/placement/leaving.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "dht/common_wire.h"
#include "dht/gather.h"

namespace mosaic::dht {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kConfirmTimeout = 2s;

std::vector<Range> ranges_needing(const PeerInfo& peer, const Replicas& replicas) {
  std::vector<Range> ranges;
  for (const auto& [first, replica] : replicas.all()) {
    if (replica.binds(peer)) {
      ranges.push_back(replica.config().range);
    }
  }
  return ranges;
}

// Whether a majority of the voters has the configuration on disk. Until then they may need the leaver's vote. They may
// have left as well, so it also asks the route's holders, and adopts whatever is newer.
Task<bool> confirm(Context& context, Replicas& replicas, Config config) {
  wire::Configs configs;
  *configs.add_configs() = to_wire(config);
  std::vector<PeerInfo> asked = context.directory.route(config.range.first).value_or(Route{}).holders;
  std::set<PeerId> unconfirmed;
  for (const Member& member : config.members) {
    if (member.votes) {
      asked.push_back(member.peer);
      unconfirmed.insert(member.peer.id);
    }
  }
  const auto has_majority = [&] { return config.voter_count() - unconfirmed.size() >= config.majority(); };
  const std::vector<wire::LearnReply> replies =
      co_await gather<wire::LearnReply>(context, replicas.contacts(asked), method::kLearn, configs.SerializeAsString(),
                                        kConfirmTimeout, [&](const std::vector<wire::LearnReply>& so_far) {
                                          unconfirmed.erase(from_wire(so_far.back().peer()).id);
                                          return has_majority();
                                        });
  for (const wire::LearnReply& reply : replies) {
    replicas.adopt(reply.newer());
  }
  co_return has_majority();
}

// Returns the parts of `ranges` that are still unconfirmed.
Task<std::set<Range>> confirm_all(Context& context, Replicas& replicas, std::set<Range> ranges) {
  std::vector<Range> parts;
  std::vector<Task<bool>> confirmations;
  for (const auto& [first, replica] : replicas.all()) {
    if (!replica.outdated() &&
        std::ranges::any_of(ranges, [&](Range range) { return range.overlaps(replica.config().range); })) {
      parts.push_back(replica.config().range);
      confirmations.push_back(confirm(context, replicas, replica.config()));
    }
  }
  const std::vector<bool> confirmed = co_await when_all(context.clock(), std::move(confirmations));
  std::set<Range> unconfirmed;
  for (size_t i = 0; i < parts.size(); ++i) {
    if (!confirmed[i]) {
      unconfirmed.insert(parts[i]);
    }
  }
  co_return unconfirmed;
}

// Whether too few peers would stay. Of members that are leaving together, those with the highest ids stay.
bool must_stay(const Context& context, const Replicas& replicas) {
  std::set<PeerId> staying_first;
  for (const auto& [first, replica] : replicas.all()) {
    for (const Member& member : replica.config().members) {
      const PeerRow* row = context.directory.peers().find(member.peer.id);
      if (row != nullptr && row->condition.leaving && member.peer.id > context.self.id && replica.binds(context.self)) {
        staying_first.insert(member.peer.id);
      }
    }
  }
  return context.directory.peer_count() + staying_first.size() < kMinCopies;
}

std::string too_few_peers() {
  return fmt::format("a network needs at least {} peers; add one before this peer leaves", kMinCopies);
}

}  // namespace

Task<std::optional<std::string>> leave(Context& context, Replicas& replicas, RollCall& roll_call,
                                       Reconfigurer& reconfigurer, Time deadline) {
  if (context.leaving) {
    co_return "this peer is already leaving";
  }
  if (!ranges_needing(context.self, replicas).empty() && context.directory.peer_count() <= kMinCopies) {
    co_return too_few_peers();
  }
  context.leaving = true;
  context.directory.report_gone(context.self);
  reconfigurer.review_soon();
  std::set<Range> handed_over;
  std::set<Range> unconfirmed;
  bool is_needed = false;
  while (context.now() < deadline && !is_needed) {
    const std::vector<Range> needed = ranges_needing(context.self, replicas);
    unconfirmed.insert(needed.begin(), needed.end());
    handed_over.insert(needed.begin(), needed.end());
    if (needed.empty() && co_await roll_call.recall_replicas(handed_over)) {
      unconfirmed = co_await confirm_all(context, replicas, std::move(unconfirmed));
      if (unconfirmed.empty() && ranges_needing(context.self, replicas).empty()) {
        co_return std::nullopt;
      }
    }
    co_await Sleep(context.clock(), kPollInterval);
    is_needed = !ranges_needing(context.self, replicas).empty() && must_stay(context, replicas);
  }
  context.leaving = false;
  context.directory.report_staying();
  if (is_needed) {
    co_return too_few_peers();
  }
  if (!context.directory.covers_ring()) {
    co_return "this peer has not heard from a founded network, so it cannot tell what it must hand over";
  }
  co_return "this peer's ranges could not all be handed over in time; it stays in the network";
}

}  // namespace mosaic::dht
