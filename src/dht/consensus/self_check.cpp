#include "dht/consensus/self_check.h"

#include <algorithm>
#include <ranges>

#include "dht/directory/peer_table.h"

namespace mosaic::dht {
namespace {

// A peer at the edge of a condition must not flood the network with news of it.
constexpr Duration kConditionLingers = 5s;
// With a quorum, a range is rid of a silent holder sooner than this.
constexpr int kTicksToStall = 4;

}  // namespace

void SelfCheck::tick() {
  const Time now = context_.now();
  const auto replicas = replicas_.all() | std::views::values;
  if (std::ranges::any_of(replicas, [this](const Replica& replica) { return is_slow_in(replica); })) {
    slow_until_ = now + kConditionLingers;
  }
  if (context_.store.room_bytes() == 0) {
    full_until_ = now + kConditionLingers;
  }
  const bool is_held_up = std::ranges::any_of(replicas, [this](const Replica& one) { return takes_no_writes(one); });
  stalled_ticks_ = is_held_up ? stalled_ticks_ + 1 : 0;
  // A partition stalls thousands of a large network's peers, whose news would add to the flood when it heals. So
  // there only those tell that are on its large side.
  const bool is_news = !context_.has_teams() || now < context_.reaches_most_until;
  context_.directory.declare(
      {.slow = now < slow_until_, .full = now < full_until_, .stalled = is_stalled() && is_news});
}

bool SelfCheck::is_stalled() const { return stalled_ticks_ >= kTicksToStall; }

bool SelfCheck::is_slow_in(const Replica& replica) const {
  if (!replica.place() || replica.outdated()) {
    return false;
  }
  if (!replica.holds()) {
    return replica.me()->suspended;
  }
  // An idle machine of a large network often stalls, and its peers must not all make news of that.
  const Config& config = replica.config();
  return std::ranges::count(context_.has_teams() ? lateness_.slow_holders(config) : lateness_.late_holders(config),
                            *replica.place()) > 0;
}

bool SelfCheck::takes_no_writes(const Replica& replica) const {
  if (!replica.is_whole() || replica.outdated()) {
    return false;
  }
  const auto is_silent = [this](const Member& member) {
    return member.holds() && member.votes && leases_.unanswered_for(member) > kLease;
  };
  return replica.lease_until() <= context_.now() || !context_.can_save_writes(replica.config()) ||
         std::ranges::any_of(replica.config().members, is_silent);
}

}  // namespace mosaic::dht
