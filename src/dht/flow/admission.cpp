#include "dht/flow/admission.h"

#include <algorithm>
#include <cmath>
#include <random>
#include <utility>

namespace mosaic::dht {
namespace {

// The share halves at once for each so much congestion above the target, and again for each second that it lasts so
// far above. The first stops a flood, and the second finds the share that the network can bear.
constexpr Duration kExcessThatHalvesAtOnce = 20ms;
constexpr Duration kExcessThatHalvesInASecond = 100ms;
constexpr Duration kMostExcess = 300ms;
// Without any queue, the door is wide open again within 4 s.
constexpr double kMostHalvings = 4.5;
constexpr double kDoublingsInASecond = 1.2;

constexpr size_t kMaxSearches = 512;
// A peer that runs many searches is itself a cause of the queues, and a limit acts sooner than a share can.
constexpr Duration kCrowded = 12ms;
constexpr size_t kMaxSearchesInQueue = 32;

// Publishes wait while a search would notice them: at this congestion, or at a part of it if several run here.
constexpr Duration kQueueForOneWrite = 20ms;
constexpr Duration kQueueForManyWrites = 3ms;
// None gets in for this long after a search was refused, since one publish costs as much as many searches.
constexpr Duration kWritesYieldFor = 1s;
constexpr Duration kLongestWriteWait = 3s;
constexpr Duration kWriteRetry = 100ms;
// Half of a write's time, and more than it takes to wait out a dead holder.
constexpr Duration kSlowWrite = 5s;
constexpr double kLeastWriteLimit = 4;
constexpr double kWriteLimitForEachQuickWrite = 0.25;
constexpr Duration kWriteLimitMemory = 30s;

// A search sends about 10 KB, and that should take a small part of its usual 2 s.
constexpr uint64_t kBytesPerSecondOfASearch = uint64_t{32} * 1024;
// A publish sends about 64 KB. If that took over 4 s, publishes would slow each other until all missed their deadlines.
constexpr uint64_t kBytesPerSecondOfAPublish = uint64_t{16} * 1024;

constexpr std::string_view kOverloaded = "the network is overloaded; try again shortly";
constexpr std::string_view kWritesYield = "the network is overloaded, and publishes must wait; try again shortly";
constexpr std::string_view kTooManyWrites = "this peer is at its limit of writes in flight; try again shortly";
constexpr std::string_view kUploadIsFull = "this peer's upload limit allows no more at once; try again shortly";

double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

void Admission::Lane::steer(Duration congestion, Duration elapsed) {
  const std::chrono::duration<double> excess = std::min(congestion - target, kMostExcess);
  const double change = excess > 0s ? excess / kExcessThatHalvesInASecond : kDoublingsInASecond * (excess / target);
  halvings = std::clamp(halvings + (change * seconds(elapsed)), 0.0, kMostHalvings);
  share = std::exp2(-std::max(halvings + (excess / kExcessThatHalvesAtOnce), 0.0));
}

Admission::Admission(Runtime& runtime, transport::Rpc& rpc)
    : clock_(runtime.clock), random_(runtime.random), rpc_(rpc), steered_at_(clock_.now()) {
  rpc_.watch_congestion([this] { steer(); });
}

void Admission::steer() {
  const Time now = clock_.now();
  const Duration elapsed = now - std::exchange(steered_at_, now);
  searches_.steer(rpc_.congestion(), elapsed);
  writes_.steer(rpc_.congestion(), elapsed);
}

bool Admission::fills_upload(size_t requests, uint64_t bytes_per_second_each) const {
  return upload_bytes_per_second_ != 0 &&
         requests >= std::max<uint64_t>(upload_bytes_per_second_ / bytes_per_second_each, 1);
}

Ticket Admission::admit_search() {
  steer();
  const size_t limit = rpc_.congestion() > kCrowded ? kMaxSearchesInQueue : kMaxSearches;
  const bool is_full = fills_upload(searches_.running, kBytesPerSecondOfASearch);
  if (is_full || searches_.running >= limit || std::uniform_real_distribution()(random_) >= searches_.share) {
    ++counters_.searches_refused;
    search_refused_at_ = is_full ? search_refused_at_ : clock_.now();
    return Ticket::refused(is_full ? kUploadIsFull : kOverloaded);
  }
  ++counters_.searches_admitted;
  return Ticket::counted_in(searches_.running);
}

// With too many in a slow holder's queue, all miss their deadlines and none is saved.
void Admission::adapt_write_limit(Time admitted_at) {
  const Time now = clock_.now();
  if (now - admitted_at < kSlowWrite / 2) {
    write_limit_ = std::min<double>(write_limit_ + kWriteLimitForEachQuickWrite, kMaxWrites);
  } else if (now - admitted_at > kSlowWrite && admitted_at >= write_limit_cut_at_) {
    // Aims at quick writes, since a queue's wait is in proportion to its length.
    const double share = seconds(kSlowWrite / 2) / seconds(now - admitted_at);
    write_limit_ = std::max(share * static_cast<double>(writes_.running), kLeastWriteLimit);
    write_limit_cut_at_ = now;
  }
}

Task<Ticket> Admission::admit_write(Time deadline) {
  Ticket ticket = co_await wait_for_room(deadline);
  counters_.writes_refused += ticket ? 0 : 1;
  co_return ticket;
}

Task<Ticket> Admission::wait_for_room(Time deadline) {
  if (writes_in_flight() >= kMaxWrites) {
    co_return Ticket::refused(kTooManyWrites);
  }
  if (fills_upload(writes_in_flight(), kBytesPerSecondOfAPublish)) {
    co_return Ticket::refused(kUploadIsFull);
  }
  steer();
  const double draw = std::uniform_real_distribution()(random_);
  const auto must_yield = [&] { return draw >= writes_.share || clock_.now() < search_refused_at_ + kWritesYieldFor; };
  const auto must_wait = [this] {
    const auto others = static_cast<int64_t>(writes_.running);
    const bool is_limited = clock_.now() < write_limit_cut_at_ + kWriteLimitMemory;
    // The start of a flood looks like a stall, and a publish can afford to wait and see.
    return rpc_.queue_delay() > kQueueForOneWrite ||
           (others > 0 && (rpc_.congestion() > std::max(kQueueForOneWrite / others, kQueueForManyWrites) ||
                           (is_limited && static_cast<double>(others) >= write_limit_)));
  };
  const Time give_up = clock_.now() + std::min(kLongestWriteWait, (deadline - clock_.now()) / 2);
  const Ticket waiting = Ticket::counted_in(waiting_writes_);
  while (must_yield() || must_wait()) {
    if (must_yield() || clock_.now() >= give_up) {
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
