#include "dht/flow/admission.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace mosaic::dht {
namespace {

constexpr size_t kMaxSearches = 512;
// Bounds the backlog that builds up before a queue has stood long enough to count.
constexpr size_t kMaxSearchesInQueue = 64;
constexpr size_t kFewSearches = 8;
// In a large network no peer runs many searches even under overload, so others' searches are taken into account.
constexpr size_t kPeersForEachSearchElsewhere = 200;
constexpr size_t kMaxSearchesElsewhere = 2;
constexpr Duration kLongestWriteWait = 3s;
constexpr Duration kWriteRetry = 100ms;
// Half of a write's time, and more than it takes to wait out a dead holder.
constexpr Duration kSlowWrite = 5s;
constexpr double kLeastWriteLimit = 4;
constexpr double kWriteLimitForEachQuickWrite = 0.25;
constexpr Duration kWriteLimitMemory = 30s;
constexpr size_t kSearchesForEachProbe = 8;

// A search sends about 10 KB, and that should take a small part of its usual 2 s.
constexpr uint64_t kBytesPerSecondOfASearch = uint64_t{32} * 1024;
// A publish sends about 64 KB. If that took over 4 s, publishes would slow each other until all missed their deadlines.
constexpr uint64_t kBytesPerSecondOfAPublish = uint64_t{16} * 1024;

constexpr std::string_view kOverloaded = "the network is overloaded; try again shortly";
constexpr std::string_view kWritesYield = "the network is overloaded, and publishes must wait; try again shortly";
constexpr std::string_view kTooManyWrites = "this peer is at its limit of writes in flight; try again shortly";
constexpr std::string_view kUploadIsFull = "this peer's upload limit allows no more at once; try again shortly";

// One stalled holder must not count for more than several busy ones.
constexpr Duration kLongestSample = 250ms;
constexpr double kLeastWeight = 0.125;
constexpr Duration kHalfLife = 100ms;
// A queue must stand this long, and be seen this often, before anything is refused.
constexpr Duration kStanding = 250ms;
constexpr size_t kStandingSamples = 8;
// It ends after this long without a sample, or with only short ones.
constexpr Duration kLongestSilence = 500ms;
constexpr Duration kBreak = 150ms;
constexpr Duration kOverloadMemory = 500ms;

}  // namespace

bool Admission::fills_upload(size_t requests, uint64_t bytes_per_second_each) const {
  return upload_bytes_per_second_ != 0 &&
         requests >= std::max<uint64_t>(upload_bytes_per_second_ / bytes_per_second_each, 1);
}

Duration Admission::delay() const {
  // With much work outstanding, silence is no sign of calm.
  const bool stale = clock_.now() > observed_at_ + kLongestSilence && searches_.running <= kFewSearches;
  return stale ? 0us : smoothed_delay_;
}

void Admission::observe(Duration queue_delay) {
  const Time now = clock_.now();
  const Duration silence = now - std::exchange(observed_at_, now);
  // In a large network samples are few, and each must count for all the time since the last.
  const double weight = std::max(kLeastWeight, 1 - std::exp2(-std::chrono::duration<double>(silence) / kHalfLife));
  smoothed_delay_ +=
      std::chrono::duration_cast<Duration>(weight * (std::min(queue_delay, kLongestSample) - smoothed_delay_));
  searches_unobserved_ = 0;

  const bool queued = std::min(queue_delay, smoothed_delay_) > writes_.crowded;
  if (silence > kLongestSilence || (!queued && now > queue_seen_at_ + kBreak)) {
    queued_samples_ = 0;
  }
  if (queued) {
    queue_since_ = queued_samples_++ == 0 ? now : queue_since_;
    queue_seen_at_ = now;
  }
}

bool Admission::overloaded() const { return clock_.now() < search_refused_at_ + kOverloadMemory; }

bool Admission::take_turn_to_probe() {
  if (searches_unobserved_ < kSearchesForEachProbe) {
    return false;
  }
  searches_unobserved_ = 0;
  return true;
}

bool Admission::draws_refusal(Duration delay, Duration threshold) {
  const Duration excess = delay - threshold;
  return excess > 0us && Duration(random_.below(2 * threshold.count())) < excess;
}

bool Admission::refuses(const Lane& lane, size_t running_elsewhere) {
  if (queued_samples_ < kStandingSamples || queue_seen_at_ < queue_since_ + kStanding) {
    return false;
  }
  const Duration threshold =
      std::max(lane.crowded, lane.alone / static_cast<int64_t>(lane.running + running_elsewhere + 1));
  return draws_refusal(delay(), threshold);
}

Ticket Admission::admit_search(size_t network_size) {
  if (fills_upload(searches_.running, kBytesPerSecondOfASearch)) {
    return Ticket::refused(kUploadIsFull);
  }
  ++searches_unobserved_;
  const size_t limit = delay() > searches_.crowded ? kMaxSearchesInQueue : kMaxSearches;
  const size_t elsewhere = std::min(kMaxSearchesElsewhere, network_size / kPeersForEachSearchElsewhere);
  if (searches_.running >= limit || refuses(searches_, elsewhere) || draws_refusal(congestion_, searches_.congested)) {
    search_refused_at_ = clock_.now();
    return Ticket::refused(kOverloaded);
  }
  return Ticket::counted_in(searches_.running);
}

bool Admission::is_at_write_limit() const {
  return clock_.now() < write_limit_cut_at_ + kWriteLimitMemory && static_cast<double>(writes_.running) >= write_limit_;
}

// Every publish may need the slowest holder. With too many in its queue, all miss their deadlines and none is saved.
void Admission::adapt_write_limit(Time admitted_at) {
  const Time now = clock_.now();
  if (now - admitted_at < kSlowWrite / 2) {
    write_limit_ = std::min<double>(write_limit_ + kWriteLimitForEachQuickWrite, kMaxWrites);
  } else if (now - admitted_at > kSlowWrite && admitted_at >= write_limit_cut_at_) {
    // Aims at quick writes, since a queue's wait is in proportion to its length.
    const double share = std::chrono::duration<double>(kSlowWrite / 2) / (now - admitted_at);
    write_limit_ = std::max(share * static_cast<double>(writes_.running), kLeastWriteLimit);
    write_limit_cut_at_ = now;
  }
}

Task<Ticket> Admission::admit_write(Time deadline) {
  if (writes_in_flight() >= kMaxWrites) {
    co_return Ticket::refused(kTooManyWrites);
  }
  if (fills_upload(writes_in_flight(), kBytesPerSecondOfAPublish)) {
    co_return Ticket::refused(kUploadIsFull);
  }
  if (draws_refusal(congestion_, writes_.congested)) {
    co_return Ticket::refused(kWritesYield);
  }
  const Time give_up = clock_.now() + std::min(kLongestWriteWait, (deadline - clock_.now()) / 2);
  const Ticket waiting = Ticket::counted_in(waiting_writes_);
  while (is_at_write_limit() || refuses(writes_, 0)) {
    const bool out_of_time = clock_.now() >= give_up;
    // One write at a time always gets through in the end, since the queues may have another cause.
    if (out_of_time && writes_.running == 0) {
      break;
    }
    if (out_of_time || overloaded()) {
      co_return Ticket::refused(kWritesYield);
    }
    co_await Sleep(clock_, random_.jitter(kWriteRetry));
  }
  co_return Ticket::counted_in(writes_.running, [this, admitted_at = clock_.now()] { adapt_write_limit(admitted_at); });
}

Ticket Admission::admit_removal() {
  return writes_in_flight() >= kMaxWrites ? Ticket::refused(kTooManyWrites) : Ticket::counted_in(removals_);
}

}  // namespace mosaic::dht
