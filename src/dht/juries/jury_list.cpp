#include "dht/juries/jury_list.h"

#include <algorithm>

namespace mosaic::dht {
namespace {

constexpr Duration kUntimed = 200ms;
// For a peer that the directory lists as gone or slow, and at most for one that has not answered. Once two are as bad,
// chance decides between them, and so one that has come back is asked again.
constexpr Duration kWorst = 10s;
// Twice the voters of all juries. Beyond that, most of the timings are of former ones.
constexpr size_t kMostTimings = 2 * 7 * kJuries;

}  // namespace

JuryList::Voters JuryList::voters_of(Jury jury) const {
  Voters voters;
  // A route is news only when the holders change, so the voters of a known epoch may be right though it is earlier.
  if (const auto known = known_.find(jury); known != known_.end()) {
    voters = {known->second.voters, (known->second.voters.size() / 2) + 1, digest_of(known->second.voters)};
  } else {
    for (const PeerInfo& holder : directory_.route(key_of_jury(jury)).value_or(Route{}).holders) {
      voters.peers.push_back({holder.id, holder.contact()});
    }
    voters.majority = voters.peers.size();
  }
  std::vector<std::pair<Duration, size_t>> order;
  for (const JuryVoter& voter : voters.peers) {
    order.emplace_back(time_of(voter), order.size());
  }
  std::ranges::sort(order);
  const std::vector<JuryVoter> unsorted = voters.peers;
  std::ranges::transform(order, voters.peers.begin(), [&](const auto& place) { return unsorted[place.second]; });
  return voters;
}

std::optional<Duration> JuryList::usual_time_of(const JuryVoter& voter) const {
  const auto timing = timings_.find(voter.id);
  return timing != timings_.end() && timing->second.took ? timing->second.took : rpc_.round_trip(voter.contact.address);
}

Duration JuryList::time_of(const JuryVoter& voter) const {
  if (directory_.is_out(voter.id) || rpc_.is_silent(voter.contact.address)) {
    return kWorst;
  }
  const auto timing = timings_.find(voter.id);
  const Time now = clock_.now();
  const Duration unanswered = timing != timings_.end() ? now - timing->second.unanswered_since.value_or(now) : 0s;
  return std::min(std::max(usual_time_of(voter).value_or(kUntimed) + lag_of(voter), unanswered), kWorst);
}

Duration JuryList::time_of(const Voters& voters) const {
  return voters.peers.empty() ? kWorst : time_of(voters.peers[voters.majority - 1]);
}

Epoch JuryList::least_epoch(Jury jury) const {
  const RouteRow* route = directory_.routes().find(key_of_jury(jury));
  return route != nullptr ? route->epoch : 0;
}

bool JuryList::learn(Jury jury, Epoch epoch, const std::vector<JuryVoter>& voters) {
  const auto known = known_.find(jury);
  if (epoch < least_epoch(jury) || (known != known_.end() && epoch <= known->second.epoch)) {
    return false;
  }
  known_.insert_or_assign(jury, Known{epoch, voters});
  return true;
}

void JuryList::note_asked(PeerId peer) {
  if (timings_.size() >= kMostTimings) {
    timings_.clear();
  }
  std::optional<Time>& since = timings_[peer].unanswered_since;
  since = since.value_or(clock_.now());
}

void JuryList::note_answer(PeerId peer, Duration took) {
  Timing& timing = timings_[peer];
  timing = {.took = (timing.took.value_or(took) + took) / 2, .unanswered_since = std::nullopt};
}

}  // namespace mosaic::dht
