#include "search/records/cleanups.h"

#include <algorithm>
#include <utility>

namespace mosaic::search {
namespace {

// Clean-ups shorten the gap while searches wait less than this or there are none, and lengthen it otherwise.
constexpr Duration kUnnoticedQueue = 1ms;
constexpr int kShorterPercent = 75;
constexpr int kLongerPercent = 200;
constexpr Duration kShortestGap = 1ms;
// A takedown begins at all peers at once, so each begins slowly, and does so again after a rest.
constexpr Duration kFirstGap = 500ms;
constexpr Duration kRest = 5s;
// Under any load the network begins 10 batches a second, or each peer one a minute if that is more.
constexpr Duration kLongestGapForEachPeer = 100ms;
constexpr Duration kLongestGap = 60s;
// In the whole network. Searches read past so many removed copies in one round.
constexpr size_t kHarmlessBacklog = 256;
// Those that begin together share their messages and syncs, which are most of the cost.
constexpr size_t kBatch = 8;
constexpr Duration kRetry = 20ms;

}  // namespace

void Cleanups::add(ImageId id, layout::Tag publisher) {
  waiting_.push_back({id, publisher, runtime_.clock.now() + kGrace});
  ++counts_[publisher];
  if (waiting_.size() == 1) {
    beginning_.spawn(begin_in_turn());
  }
}

Duration Cleanups::lateness() const {
  return waiting_.empty() ? 0s : std::max<Duration>(runtime_.clock.now() - waiting_.front().due, 0s);
}

Duration Cleanups::pause_for(layout::Tag publisher) const {
  const auto own = counts_.find(publisher);
  const size_t harmless = std::max<size_t>(kHarmlessBacklog / admission_.peer_count(), 1);
  if (own == counts_.end() || own->second <= harmless) {
    return 0s;
  }
  return std::max(gap_ * static_cast<int64_t>(own->second - harmless), lateness());
}

bool Cleanups::begin_batch() {
  size_t begun = 0;
  for (; begun < kBatch && !waiting_.empty() && waiting_.front().due <= runtime_.clock.now() &&
         begin_(waiting_.front().id);
       ++begun) {
    if (const layout::Tag publisher = waiting_.front().publisher; --counts_[publisher] == 0) {
      counts_.erase(publisher);
    }
    waiting_.pop_front();
  }
  return begun > 0;
}

Task<> Cleanups::begin_in_turn() {
  Clock& clock = runtime_.clock;
  if (clock.now() > began_at_ + gap_ + kRest) {
    gap_ = kFirstGap;
  }
  while (!waiting_.empty()) {
    co_await Sleep(clock, std::max(waiting_.front().due, began_at_ + runtime_.random.jitter(gap_)) - clock.now());
    // Not all reads, since chores such as the surveys for merges send some every few seconds.
    const uint64_t search_traffic = admission_.counters().searches_admitted + store_.totals().lookups;
    if (std::exchange(search_traffic_, search_traffic) != search_traffic) {
      searched_at_ = clock.now();
    }
    const bool is_quiet = admission_.queue() < kUnnoticedQueue || clock.now() > searched_at_ + kRest;
    if (!begin_batch()) {
      co_await Sleep(clock, kRetry);
      continue;
    }
    began_at_ = clock.now();
    const Duration longest =
        std::clamp(kLongestGapForEachPeer * static_cast<int64_t>(admission_.peer_count()), kFirstGap, kLongestGap);
    gap_ = std::clamp(gap_ * (is_quiet ? kShorterPercent : kLongerPercent) / 100, kShortestGap, longest);
  }
}

}  // namespace mosaic::search
