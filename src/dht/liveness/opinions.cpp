#include "dht/liveness/opinions.h"

#include <algorithm>
#include <ranges>

#include "dht/timing.h"

namespace mosaic::dht {
namespace {

// An overload makes some machines several times later than others.
constexpr int kTimesTheReferees = 6;

}  // namespace

std::vector<PeerInfo> referees_for(const Config& config, const PeerInfo& judge, const PeerInfo& suspect) {
  const auto those = [&](auto is_fit) {
    std::vector<PeerInfo> found;
    for (const Member& member : config.members) {
      if (!member.suspended && member.peer.id != judge.id && member.peer.id != suspect.id && is_fit(member.peer)) {
        found.push_back(member.peer);
      }
    }
    return found;
  };
  std::vector<PeerInfo> elsewhere =
      those([&](const PeerInfo& peer) { return peer.machine != judge.machine && peer.machine != suspect.machine; });
  if (!elsewhere.empty()) {
    return elsewhere;
  }
  // Nothing tells the two ends of a bad line apart, so the machine with most votes prevails.
  const size_t own_votes = std::ranges::count_if(
      config.members, [&](const Member& member) { return member.votes && member.peer.machine == judge.machine; });
  const uint32_t trusted = own_votes >= config.majority() ? judge.machine : suspect.machine;
  return those([&](const PeerInfo& peer) { return peer.machine == trusted; });
}

Opinions::Opinions(Duration patience, std::map<Incarnation, Duration> paths, double scale)
    : patience_(patience), paths_(std::move(paths)), scale_(scale) {
  std::ranges::copy(paths_ | std::views::keys, std::inserter(missing_, missing_.end()));
}

void Opinions::hear_referee(Incarnation referee, bool has_reached, Duration round_trip, Duration now) {
  missing_.erase(referee);
  paths_[referee] = round_trip;
  failed_ += has_reached ? 0 : 1;
  // Referees that do not answer themselves show trouble that is not the suspect's.
  if (!quorum_took_ && (2 * failed_ >= paths_.size() || (failed_ > 1 && failed_ > missing_.size()))) {
    quorum_took_ = now - patience_;
  }
}

Duration Opinions::time_allowed() const {
  // Among teams, a queue at any other member may be an overload, which suspensions would add to.
  std::vector<Duration> paths;
  std::ranges::copy(paths_ | std::views::values, std::back_inserter(paths));
  std::ranges::sort(paths, std::greater());
  const auto slowest =
      std::chrono::duration_cast<Duration>(scale_ * paths[std::min(queues_overlooked_, paths.size() - 1)]);
  const Duration took = quorum_took_.value_or(0s);
  return std::max(patience_ + (kTimesTheReferees / 2 * took), kTimesTheReferees * std::max(took, slowest));
}

Duration Opinions::decided_at() const {
  const auto for_the_missing = std::chrono::duration_cast<Duration>((quorum_took_ ? scale_ : 1) * kLateAfter);
  return is_acquitted()
             ? 0s
             : std::max(std::min(time_allowed(), kLease), patience_ + (missing_.empty() ? 0s : for_the_missing));
}

Opinions::Finding Opinions::finding() const {
  if (is_acquitted()) {
    return Finding::nothing;
  }
  if (quorum_took_) {
    return time_allowed() < kLease ? Finding::late : Finding::nothing;
  }
  if (missing_.empty() && failed_ == 0) {
    return Finding::broken_path;
  }
  return 2 * missing_.size() > paths_.size() ? Finding::all_are_late : Finding::nothing;
}

}  // namespace mosaic::dht
