#include "dht/placement/leaving.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "dht/common_wire.h"
#include "dht/gather.h"
#include "dht/placement/shape.h"

namespace mosaic::dht {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kConfirmTimeout = 2s;
constexpr size_t kMostTurns = 30;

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
    co_await replicas.settle(from_wire(reply.peer()).contact(), reply.newer());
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

// Of peers that are leaving together, those with the highest ids stay if some must. The others wait to hear of that.
Duration turn_to_stay(const Context& context) {
  const auto stays_first = [&](const PeerRow& row) { return row.condition.leaving && row.info.id != context.self.id; };
  return kHeartbeatInterval * std::ssize(context.directory.list_peers(context.self.id, kMostTurns, stays_first));
}

bool would_leave_one_machine(const Context& context) {
  const PeerTable& peers = context.directory.peers();
  if (peers.machine_count() > (context.leaving ? 1 : 2)) {
    return false;
  }
  std::vector<PeerInfo> staying = peers.near(Key{}, peers.count());
  std::erase(staying, context.self);
  return distinct(staying, &PeerInfo::machine) < 2;
}

// A full peer keeps what it holds, but takes no further range.
bool has_a_range_that_fits_nowhere(const Context& context, const Replicas& replicas) {
  const auto with_room = context.directory.list_peers({}, kMinCopies, [&](const PeerRow& row) {
    return row.alive() && !row.condition.full && row.info.id != context.self.id;
  });
  return with_room.size() < kMinCopies &&
         std::ranges::any_of(
             replicas.all() | std::views::values,
             [&](const Replica& replica) {
               std::set<PeerId> heirs;
               for (const auto& peer : with_room) {
                 heirs.insert(peer.info.id);
               }
               for (const Member& member : replica.config().members | std::views::filter(&Member::holds)) {
                 heirs.insert(member.peer.id);
               }
               heirs.erase(context.self.id);
               return replica.is_whole() && !replica.outdated() && heirs.size() < kMinCopies;
             });
}

// A peer that is leaving is no longer counted in its own directory.
std::optional<std::string> reason_to_stay(const Context& context, const Replicas& replicas) {
  if (ranges_needing(context.self, replicas).empty()) {
    return std::nullopt;
  }
  if (context.directory.peer_count() < kMinCopies + (context.leaving ? 0 : 1)) {
    return fmt::format("a network needs at least {} peers; add one before this peer leaves", kMinCopies);
  }
  if (has_a_range_that_fits_nowhere(context, replicas)) {
    return fmt::format(
        "fewer than {} other peers have room for this peer's data; make room or add a peer before this one leaves",
        kMinCopies);
  }
  const bool has_floor = std::ranges::any_of(replicas.all() | std::views::values, [&](const Replica& replica) {
    return replica.binds(context.self) && replica.config().needs_two_machines();
  });
  if (has_floor && would_leave_one_machine(context)) {
    return "the other peers are all on one machine, which would save no write. Add a peer on another machine before "
           "this one leaves. To go on with one machine, restart this peer with --allow-one-machine first";
  }
  return std::nullopt;
}

}  // namespace

Task<std::optional<std::string>> leave(Context& context, Replicas& replicas, RollCall& roll_call,
                                       Reconfigurer& reconfigurer, Time deadline) {
  if (context.leaving) {
    co_return "this peer is already leaving";
  }
  std::optional<std::string> refusal = reason_to_stay(context, replicas);
  if (refusal) {
    co_return refusal;
  }
  context.leaving = true;
  context.directory.report_gone(context.self);
  reconfigurer.review_soon();
  std::set<Range> handed_over;
  std::set<Range> unconfirmed;
  Time could_leave_at = context.now();
  while (context.now() < deadline && (!refusal || context.now() < could_leave_at + turn_to_stay(context))) {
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
    refusal = reason_to_stay(context, replicas);
    could_leave_at = refusal ? could_leave_at : context.now();
  }
  context.leaving = false;
  context.directory.report_staying();
  if (refusal) {
    co_return refusal;
  }
  if (!context.directory.covers_ring()) {
    co_return "this peer has not heard from a founded network, so it cannot tell what it must hand over";
  }
  co_return "this peer's ranges could not all be handed over in time; it stays in the network";
}

}  // namespace mosaic::dht
