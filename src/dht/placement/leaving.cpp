#include "dht/placement/leaving.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "dht/gather.h"

namespace mosaic::dht {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kConfirmTimeout = 2s;

std::vector<Range> ranges_needing(const PeerInfo& peer, const Seats& seats) {
  std::vector<Range> ranges;
  for (const auto& [first, seat] : seats.all()) {
    if (seat.binds(peer)) {
      ranges.push_back(seat.config.range);
    }
  }
  return ranges;
}

// Whether a majority of the voters has the configuration on disk. Until then they may need the leaver's vote.
Task<bool> confirm(Context& context, Seats& seats, Config config) {
  wire::Configs configs;
  *configs.add_configs() = to_wire(config);
  std::vector<transport::Contact> voters;
  for (const Member& member : config.members) {
    if (member.votes) {
      voters.push_back(seats.contacts({member.peer}).front());
    }
  }
  const auto is_majority = [&](const std::vector<wire::Empty>& replies) { return replies.size() >= config.majority(); };
  co_return is_majority(co_await gather<wire::Empty>(context, voters, method::kLearn, configs.SerializeAsString(),
                                                     kConfirmTimeout, is_majority));
}

Task<bool> confirm_all(Context& context, Seats& seats, std::set<Range> ranges) {
  std::vector<Task<bool>> confirmations;
  for (const auto& [first, seat] : seats.all()) {
    if (!seat.outdated && std::ranges::any_of(ranges, [&](Range range) { return range.overlaps(seat.config.range); })) {
      confirmations.push_back(confirm(context, seats, seat.config));
    }
  }
  const std::vector<bool> confirmed = co_await when_all(context.clock(), std::move(confirmations));
  co_return std::ranges::count(confirmed, false) == 0;
}

}  // namespace

Task<std::optional<std::string>> leave(Context& context, Seats& seats, RollCall& roll_call, Steward& steward,
                                       Time deadline) {
  if (context.leaving) {
    co_return "this peer is already leaving";
  }
  if (!ranges_needing(context.self, seats).empty() && context.directory.peer_count() <= kMinCopies) {
    co_return fmt::format("a network needs at least {} peers; add one before this peer leaves", kMinCopies);
  }
  context.leaving = true;
  context.directory.report_gone(context.self);
  steward.review_soon();
  std::set<Range> had_a_part_in;
  while (context.now() < deadline) {
    const std::vector<Range> needed = ranges_needing(context.self, seats);
    had_a_part_in.insert(needed.begin(), needed.end());
    if (needed.empty() && co_await roll_call.recall_seats() && co_await confirm_all(context, seats, had_a_part_in) &&
        ranges_needing(context.self, seats).empty()) {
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
