#include "dht/placement/leaving.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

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

// Whether a majority of the voters has the configuration on disk. Until then they may need the leaver's vote.
Task<bool> confirm(Context& context, Replicas& replicas, Config config) {
  wire::Configs configs;
  *configs.add_configs() = to_wire(config);
  std::vector<transport::Contact> voters;
  for (const Member& member : config.members) {
    if (member.votes) {
      voters.push_back(replicas.contacts({member.peer}).front());
    }
  }
  const auto is_majority = [&](const std::vector<wire::Empty>& replies) { return replies.size() >= config.majority(); };
  co_return is_majority(co_await gather<wire::Empty>(context, voters, method::kLearn, configs.SerializeAsString(),
                                                     kConfirmTimeout, is_majority));
}

Task<bool> confirm_all(Context& context, Replicas& replicas, std::set<Range> ranges) {
  std::vector<Task<bool>> confirmations;
  for (const auto& [first, replica] : replicas.all()) {
    if (!replica.outdated() &&
        std::ranges::any_of(ranges, [&](Range range) { return range.overlaps(replica.config().range); })) {
      confirmations.push_back(confirm(context, replicas, replica.config()));
    }
  }
  const std::vector<bool> confirmed = co_await when_all(context.clock(), std::move(confirmations));
  co_return std::ranges::count(confirmed, false) == 0;
}

}  // namespace

Task<std::optional<std::string>> leave(Context& context, Replicas& replicas, RollCall& roll_call,
                                       Reconfigurer& reconfigurer, Time deadline) {
  if (context.leaving) {
    co_return "this peer is already leaving";
  }
  if (!ranges_needing(context.self, replicas).empty() && context.directory.peer_count() <= kMinCopies) {
    co_return fmt::format("a network needs at least {} peers; add one before this peer leaves", kMinCopies);
  }
  context.leaving = true;
  context.directory.report_gone(context.self);
  reconfigurer.review_soon();
  std::set<Range> had_a_part_in;
  while (context.now() < deadline) {
    const std::vector<Range> needed = ranges_needing(context.self, replicas);
    had_a_part_in.insert(needed.begin(), needed.end());
    if (needed.empty() && co_await roll_call.recall_replicas() &&
        co_await confirm_all(context, replicas, had_a_part_in) && ranges_needing(context.self, replicas).empty()) {
      co_return std::nullopt;
    }
    co_await Sleep(context.clock(), kPollInterval);
  }
  context.leaving = false;
  context.directory.report_staying();
  if (!context.directory.covers_ring()) {
    co_return "this peer has not heard from a founded network, so it cannot tell what it must hand over";
  }
  co_return "this peer's ranges could not all be handed over in time; it stays in the network";
}

}  // namespace mosaic::dht
