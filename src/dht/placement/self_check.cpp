#include "dht/placement/self_check.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "dht/common_wire.h"
#include "dht/directory/peer_table.h"

namespace mosaic::dht {
namespace {

// A peer at the edge of a condition must not flood the network with news of it.
constexpr Duration kConditionLingers = 5s;
// With a quorum, a range is rid of a silent holder sooner than this.
constexpr int kTicksToStall = 4;
// Most fills after a restart end sooner, and need not be news.
constexpr int kTicksOfLongFill = 3;
// A peer's ranges mostly share their fate, as a team's all do, and the other members look too.
constexpr double kRangesInALook = 4;
constexpr Duration kRestBetweenLooks = 1500ms;

void add_once(std::vector<PeerInfo>& peers, const PeerInfo& peer) {
  if (std::ranges::count(peers, peer) == 0) {
    peers.push_back(peer);
  }
}

}  // namespace

void SelfCheck::tick() {
  const Time now = context_.now();
  const auto replicas = replicas_.all() | std::views::values;
  // In a large network lateness is no news. Only a suspension that lasts is, which stands for the routes that it would
  // change.
  const auto finds_late = [now](const Neighbour& other) {
    return other.said.finds_late() && other.said_at > now - kMissedBeat;
  };
  if (!context_.has_teams() && std::ranges::any_of(context_.neighbours.all() | std::views::values, finds_late)) {
    slow_until_ = now + kConditionLingers;
  }
  if (context_.store.room_bytes() == 0) {
    full_until_ = now + kConditionLingers;
    if (context_.store_is_failing() || context_.syncs_fail_since || context_.store.bytes_until_full() == 0) {
      refuses_writes_until_ = full_until_;
    }
  }
  std::erase_if(findings_, [this](const Finding& finding) { return !still_holds(finding); });
  const bool is_held_up = std::ranges::any_of(replicas, [this](const Replica& one) { return seems_held_up(one); });
  held_up_ticks_ = is_held_up ? held_up_ticks_ + 1 : 0;
  // These surveys only explain the health.
  if (is_held_up && now >= next_look_ && held_up_ticks_ * kHeartbeatInterval > context_.neighbours.excuse() &&
      context_.account.spend(ControlAccount::Need::evidence, ranges_in_a_look() * kVoters)) {
    next_look_ = Time::max();
    tasks_.spawn(look_into(choose_suspects()));
  }
  // A partition stalls thousands of a large network's peers, whose news would add to the flood when it heals. So
  // there only those tell that are on its large side, as a last machine is.
  const auto is_left_alone = [this](const Replica& one) { return context_.is_left_on_one_machine(one.config()); };
  const bool is_news =
      !context_.has_teams() || now < context_.reaches_most_until || std::ranges::any_of(replicas, is_left_alone);
  // This need not linger, since a probation keeps it from flapping. Readers avoid the peer until it ends.
  const bool is_suspended = std::ranges::any_of(replicas, [this](const Replica& one) { return is_out_of(one); });
  context_.directory.declare(
      {.slow = is_suspended || now < slow_until_, .full = now < full_until_, .stalled = is_stalled() && is_news});
  context_.directory.declare_taking_writes_though_full(now < full_until_ && now >= refuses_writes_until_);
  const bool refills = std::ranges::any_of(replicas, [this](const Replica& one) { return is_refilling(one); });
  refilling_ticks_ = refills ? refilling_ticks_ + 1 : 0;
  context_.directory.declare_refilling(refilling_ticks_ >= kTicksOfLongFill);
}

bool SelfCheck::is_out_of(const Replica& replica) const {
  if (!replica.place() || replica.outdated() || !replica.me()->suspended) {
    return false;
  }
  // It may have heard of the epoch only just now.
  const Duration lasted = std::max<Duration>(context_.now() - replica.known_since(*replica.place()),
                                             (context_.network_clock.seconds() - replica.config().planned_at) * 1s);
  return !context_.has_teams() || !replica.me()->votes || lasted >= kSteadyAfter;
}

// Only a large network's routes keep a holder that is expected back.
bool SelfCheck::is_refilling(const Replica& replica) const {
  if (!context_.has_teams() || !replica.place() || replica.outdated() || replica.me()->role != Role::filling) {
    return false;
  }
  const RouteTable& routes = context_.directory.routes();
  const RouteRow* route = routes.find(replica.config().range.first);
  return route != nullptr && std::ranges::count(routes.holders(*route), context_.self.id) > 0;
}

bool SelfCheck::is_stalled() const {
  return held_up_ticks_ >= kTicksToStall &&
         (std::ranges::any_of(findings_, &Finding::is_stalled) ||
          std::ranges::any_of(replicas_.all(), [this](const auto& entry) { return lacks_holders(entry.second); }));
}

std::vector<PeerInfo> SelfCheck::awaited() const {
  std::vector<PeerInfo> peers;
  for (const Finding& finding : findings_) {
    for (const Member& member : finding.missing) {
      if (finding.is_stalled && held_up_ticks_ >= kTicksToStall) {
        add_once(peers, member.peer);
      }
    }
  }
  return peers;
}

std::vector<PeerInfo> SelfCheck::behind_broken_paths() const {
  std::vector<PeerInfo> peers;
  for (const Finding& finding : findings_) {
    for (const Member& member : finding.heard_by_others) {
      if (context_.neighbours.unanswered_for(member.peer.incarnation, context_.now()) > kLease) {
        add_once(peers, member.peer);
      }
    }
  }
  return peers;
}

bool SelfCheck::lacks_holders(const Replica& replica) const {
  return replica.is_whole() && !replica.outdated() && !context_.can_save_writes(replica.config());
}

bool SelfCheck::seems_held_up(const Replica& replica) const {
  const Config& config = replica.config();
  if (replica.outdated() || !config.seat_of(context_.self)) {
    return false;
  }
  // A restarted holder is not readmitted before its first lease is over.
  if (!replica.place()) {
    return context_.now() > context_.started_at + kLease;
  }
  if (!replica.holds()) {
    return replica.verdict(context_.evidence()).misses_holders();
  }
  const auto is_silent = [this](const Member& member) {
    return member.holds() && member.votes &&
           context_.neighbours.unanswered_for(member.peer.incarnation, context_.now()) > kLease;
  };
  return replica.lease_until() <= context_.now() || !context_.can_save_writes(config) ||
         std::ranges::any_of(config.members, is_silent);
}

bool SelfCheck::still_holds(const Finding& finding) const {
  const Replica* replica = replicas_.at(finding.range, finding.epoch);
  return replica != nullptr && seems_held_up(*replica);
}

size_t SelfCheck::ranges_in_a_look() const { return std::lround(std::lerp(kRangesInALook, 1.0, context_.scale())); }

std::vector<Config> SelfCheck::choose_suspects() const {
  std::vector<const Replica*> suspects;
  for (const auto& [first, replica] : replicas_.all()) {
    if (seems_held_up(replica)) {
      suspects.push_back(&replica);
    }
  }
  std::shuffle(suspects.begin(), suspects.end(), context_.runtime.random);
  std::ranges::sort(suspects, std::greater(), [this](const Replica* replica) {
    const auto was_stalled = [&](const Finding& one) { return one.is_stalled && one.range == replica->config().range; };
    return std::tuple(replica->config().range.contains(Lineage::kAnchor), std::ranges::any_of(findings_, was_stalled),
                      replica->lease_until() <= context_.now());
  });
  std::vector<Config> chosen;
  for (const Replica* replica : suspects | std::views::take(ranges_in_a_look())) {
    chosen.push_back(replica->config());
  }
  return chosen;
}

Task<> SelfCheck::look_into(std::vector<Config> suspects) {
  std::vector<Task<Finding>> surveys;
  std::ranges::transform(suspects, std::back_inserter(surveys), [this](const Config& one) { return examine(one); });
  findings_ = co_await when_all(context_.clock(), std::move(surveys));
  std::erase_if(findings_, [this](const Finding& finding) { return !still_holds(finding); });
  next_look_ = context_.now() + kRestBetweenLooks;
}

Task<SelfCheck::Finding> SelfCheck::examine(Config config) {
  Finding finding{config.range, config.epoch};
  if (replicas_.at(config) == nullptr) {
    co_return finding;
  }
  const Survey survey = co_await surveyor_.survey(config, std::nullopt);
  const auto is_heard = [&](const Member& holder) {
    return std::ranges::any_of(survey.replies, [&](const std::optional<wire::SurveyReply>& reply) {
      return reply && reply->serves() && from_wire(reply->peer()) != context_.self &&
             std::ranges::count(reply->unheard(), static_cast<uint64_t>(holder.peer.incarnation)) == 0;
    });
  };
  bool is_served = false;
  bool has_all_holders = true;
  for (size_t place = 0; place < config.members.size(); ++place) {
    const Member& member = config.members[place];
    if (const std::optional<wire::SurveyReply>& reply = survey.replies[place]) {
      is_served |= reply->serves();
      has_all_holders &= !member.holds() || from_wire(reply->peer()) == member.peer;
    } else if (member.holds() && is_heard(member)) {
      finding.heard_by_others.push_back(member);
    } else {
      finding.missing.push_back(member);
      has_all_holders &= !member.holds();
    }
  }
  finding.is_stalled = !is_served || !has_all_holders;
  co_return finding;
}

}  // namespace mosaic::dht
