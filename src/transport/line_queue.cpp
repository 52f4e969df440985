#include "transport/line_queue.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

namespace mosaic::transport {
namespace {

// A full line delivers all the time, so a longer pause ends the queue.
constexpr Duration kLongestPause = 250ms;
// What a stall has held up comes sooner.
constexpr Duration kShortestFlow = 50ms;
constexpr Duration kQueuesRemembered = 5s;
constexpr Duration kBeatAndDelay = 1500ms;
constexpr double kLossOfAFullQueue = 0.15;
constexpr double kDeliveriesRemembered = 32;
constexpr size_t kMaxPaths = 16;
constexpr Duration kPathLife = 30s;
// A path that has become longer is followed by this much a second.
constexpr Duration kCreep = 10ms;

}  // namespace

void LineQueue::Delays::add(Address peer, Duration delay, Time now) {
  flowing_since_ = now > latest_.last_taken() + kLongestPause ? now : flowing_since_;
  latest_.add(peer, delay, now);
}

Duration LineQueue::Delays::standing(Time now) const {
  const Time last = latest_.last_taken();
  const bool flows = now <= last + kLongestPause && last >= flowing_since_ + kShortestFlow;
  // One peer alone says nothing of this end.
  return flows ? latest_.reached_by_most(std::max<size_t>(latest_.size(), 2), flowing_since_) : 0us;
}

Duration LineQueue::Delays::lately(Time now) const {
  const Time since = now - kBeatAndDelay;
  return latest_.reached_by_most(std::max<size_t>(latest_.count_since(since), 2), since);
}

void LineQueue::add_delivery(bool was_lost) {
  share_lost_ = std::lerp(share_lost_, was_lost ? 1.0 : 0.0, 1 / kDeliveriesRemembered);
}

bool LineQueue::loses_much() const { return share_lost_ > kLossOfAFullQueue; }

void LineQueue::note_queues_elsewhere() { queues_until_ = clock_.now() + kQueuesRemembered; }

void LineQueue::time_path(Address to, Duration round_trip) {
  const Time now = clock_.now();
  // A path that is first timed in an overload would pass its queue off as distance.
  const bool is_late = now < queues_until_ && now > started_at_ + kQueuesRemembered;
  const auto timed_at = [](const auto& entry) { return entry.second.timed_at; };
  Path& path = paths_.try_emplace(to, now, is_late ? std::min(round_trip, reach() * 2 / 3) : round_trip).first->second;
  const Duration unseen = std::min<Duration>(now - std::exchange(path.timed_at, now), 1s);
  path.distance = std::min(round_trip, path.distance + (kCreep * unseen.count() / Duration(1s).count()));
  if (const auto oldest = std::ranges::min_element(paths_, {}, timed_at);
      paths_.size() > kMaxPaths || now > timed_at(*oldest) + kPathLife) {
    paths_.erase(oldest);
  }
  // The second longest, since one neighbour may have a bad line. Round trips vary by half on a healthy one.
  std::array<Duration, 2> longest{};
  for (const auto& [address, known] : paths_) {
    longest = {std::max(longest[0], known.distance), std::clamp(known.distance, longest[1], longest[0])};
  }
  own_reach_ = longest[paths_.size() > 2 ? 1 : 0] * 3 / 2;
}

Duration LineQueue::reach() const {
  return std::max(own_reach_, reaches_.reached_by_most(reaches_.size(), Time::min()));
}

std::vector<LineQueue::Distance> LineQueue::distances() const {
  std::vector<Distance> distances;
  for (const auto& [to, path] : paths_) {
    distances.push_back({to, path.distance});
  }
  return distances;
}

Duration LineQueue::standing() const {
  const Time now = clock_.now();
  const Duration usual = reach();
  return std::max({ages_.standing(now) - usual, (round_trips_.standing(now) - usual) / 2, 0us});
}

Duration LineQueue::suspected() const { return std::max(round_trips_.lately(clock_.now()) - reach(), 0us); }

}  // namespace mosaic::transport
