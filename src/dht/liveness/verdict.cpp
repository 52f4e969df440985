#include "dht/liveness/verdict.h"

#include <algorithm>
#include <ranges>

namespace mosaic::dht {
namespace {

constexpr int kDoubtForStall = 4;
// A founding saturates machines before anyone has seen them stall.
constexpr Duration kNewFor = 1min;
constexpr Duration kStallWhileNew = 1s;

// The stall that this peer has lately seen at each of the other serving holders.
Duration common_stall(const Config& config, const Evidence& evidence) {
  std::optional<Duration> least;
  for (const Member& member : config.members) {
    if (member.role == Role::serving && member.peer != evidence.self) {
      least = std::min(least.value_or(Duration::max()), evidence.neighbours[member].stall);
    }
  }
  return least.value_or(0s);
}

Duration doubt_of(const Config& config, const Evidence& evidence) {
  const Neighbours& neighbours = evidence.neighbours;
  Duration stall =
      std::max(common_stall(config, evidence), neighbours.is_busy(evidence.now) ? 2 * evidence.congestion : 0s);
  if (neighbours.is_idle(evidence.now)) {
    stall = std::max(stall, evidence.running_for < kNewFor ? kStallWhileNew : 0s);
    for (const auto& [run, known] : neighbours.all()) {
      stall = std::max(stall, known.stall);
    }
  }
  return std::min(kDoubtForStall * stall, kMostDoubt);
}

}  // namespace

std::vector<size_t> RangeVerdict::slow_holders() const {
  std::vector<size_t> slow;
  std::ranges::copy_if(std::views::iota(size_t{0}, members.size()), std::back_inserter(slow),
                       [this](size_t place) { return members[place].is_slow; });
  return slow;
}

RangeVerdict judge(const Config& config, std::span<const Time> known_since, const Evidence& evidence) {
  const Neighbours& neighbours = evidence.neighbours;
  const Time now = evidence.now;
  RangeVerdict verdict{.doubt = doubt_of(config, evidence), .slack = neighbours.stretch(0s)};
  const auto has_just_stalled = [&](const Member& member) {
    return member.role == Role::serving && now < neighbours[member].late_at + kLongestReply;
  };
  verdict.all_are_late = neighbours.is_busy(now) ||
                         (common_stall(config, evidence) > 0s && std::ranges::any_of(config.members, has_just_stalled));
  verdict.members.reserve(config.members.size());
  for (size_t place = 0; place < config.members.size(); ++place) {
    const Member& member = config.members[place];
    const Neighbour& known = neighbours[member];
    const bool is_self = member.peer.incarnation == evidence.self.incarnation;
    const Duration unheard = is_self ? 0s : std::min(neighbours.unheard_for(member, now), now - known_since[place]);
    const Duration unanswered = neighbours.unanswered_for(member.peer.incarnation, now);
    const Duration unreached = now - std::max({now - unanswered, known.trial_answered_at, known.reached_by_others_at});
    const Duration excuse = neighbours.excuse(known.stall);
    const std::optional<Duration> on_time = known.on_time_for(now);
    verdict.members.push_back({
        .is_slow = member.holds() && !neighbours.is_idle(now) &&
                   known.found_late_at >= std::max(known_since[place], now - kVerdictLife),
        .unheard = std::max(unheard - excuse, 0us),
        .unanswered = unanswered,
        .unreached = std::max(unreached - excuse, 0us),
        .on_time = on_time ? std::optional(std::min(*on_time, now - known.starved_at)) : std::nullopt,
        .kept_up_at = known.kept_up_at,
        .has_bad_line = known.line_failed_at > now - kRelapseWithin,
    });
    if (member.holds()) {
      verdict.holders_unheard = std::min(verdict.holders_unheard, verdict.members.back().unheard);
    }
  }
  return verdict;
}

}  // namespace mosaic::dht
