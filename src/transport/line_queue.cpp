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
// So many young datagrams in a row show that a queue has drained.
constexpr size_t kSignsOfItsEnd = 2;
constexpr Duration kQueuesRemembered = 5s;
constexpr Duration kBeatAndDelay = 1500ms;
// Of calls that left together only the quickest few tell of this end, and the rest of slow peers.
constexpr Duration kLeftTogether = 50ms;
constexpr size_t kQuickestOfAVolley = 16;
constexpr size_t kMaxPaths = 16;
// Over a witness's gap between calls. A path that is no longer timed would keep what it crept in an overload.
constexpr Duration kPathLife = 7s;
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
  const Duration by_most = latest_.reached_by_most(std::max<size_t>(latest_.size(), 2), flowing_since_);
  return flows ? std::min(by_most, latest_.highest_of_last(kSignsOfItsEnd)) : 0us;
}

Duration LineQueue::Delays::lately(Time now) const {
  const Time since = now - kBeatAndDelay;
  return latest_.reached_by_most(std::max<size_t>(latest_.count_since(since), 2), since);
}

void LineQueue::add_round_trip(Address to, Duration round_trip) {
  const Time left_at = clock_.now() - round_trip;
  if (left_at > volley_left_at_ + kLeftTogether) {
    volley_left_at_ = left_at;
    counted_of_volley_ = 0;
  }
  if (left_at > volley_left_at_ - kLeftTogether && counted_of_volley_++ < kQuickestOfAVolley) {
    round_trips_.add(to, round_trip, clock_.now());
  }
}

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
