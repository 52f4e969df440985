#include "dht/flow/admission.h"

#include <algorithm>
#include <cmath>
#include <random>
#include <utility>

namespace mosaic::dht {
namespace {

// The share that gets in halves for each so much congestion beyond what each kind bears. Publishes go by the other
// peers alone: one publish at a time does little to this peer's own queue, which may well have another cause.
constexpr Duration kSearchesBear = 50ms;
// While no search runs here, searches are not the cause of this peer's own queue.
constexpr Duration kLoneSearchBearsHere = 75ms;
constexpr Duration kExcessThatHalvesSearches = 30ms;
constexpr Duration kWritesBear = 15ms;
constexpr Duration kExcessThatHalvesWrites = 10ms;

constexpr size_t kMaxSearches = 512;
// A peer that runs many searches is itself a cause of the queues, and a limit acts sooner than a share can. It holds
// for their number times the queue.
constexpr Duration kQueueForOneSearch = 500ms;
constexpr size_t kFewSearches = 4;
// The start of a flood looks like a stall, so for this long searches wait and see.
constexpr Duration kLongestSearchWait = 200ms;
constexpr Duration kSearchRetry = 10ms;
constexpr Duration kTimeToBecomeUsual = 3s;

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

bool Admission::draws_place(Duration excess, Duration that_halves) {
  return excess <= 0s || std::uniform_real_distribution()(random_) < std::exp2(-seconds(excess) / seconds(that_halves));
}

Duration Admission::excess_for_searches() const {
  return std::max(rpc_.congestion() - (searches_ == 0 ? kLoneSearchBearsHere : kSearchesBear),
                  rpc_.congestion_elsewhere() - kSearchesBear);
}

bool Admission::fills_upload(size_t requests, uint64_t bytes_per_second_each) const {
  return upload_bytes_per_second_ != 0 &&
         requests >= std::max<uint64_t>(upload_bytes_per_second_ / bytes_per_second_each, 1);
}

double Admission::usual_searches() const {
  const double faded = std::exp(-seconds(clock_.now() - searches_changed_at_) / seconds(kTimeToBecomeUsual));
  return std::lerp(static_cast<double>(searches_), usual_before_change_, faded);
}

void Admission::before_searches_change() {
  usual_before_change_ = usual_searches();
  searches_changed_at_ = clock_.now();
}

bool Admission::is_surge(size_t by_chance) const {
  return static_cast<double>(searches_) > static_cast<double>(by_chance) + (2 * usual_searches());
}

Task<Ticket> Admission::admit_search(Time deadline) {
  if (fills_upload(searches_, kBytesPerSecondOfASearch)) {
    ++counters_.searches_refused;
    co_return Ticket::refused(kUploadIsFull);
  }
  const Time arrived_at = clock_.now();
  pace_.note_arrival(arrived_at, rpc_.congestion());
  const auto has_room = [this, is_wary = pace_.remembers_overload(arrived_at)] {
    if (clock_.now() < search_admitted_at_ + pace_.gap(clock_.now()) || (is_wary && is_surge(kFewSearches))) {
      return false;
    }
    // A flood fills a line long before the congestion shows it. A late round trip alone may mean a longer path.
    const bool suspects_flood = is_surge(kFewSearches) || rpc_.congestion_elsewhere() > kWritesBear;
    const Duration queue = std::max({rpc_.congestion(), rpc_.queue_delay(),
                                     suspects_flood ? rpc_.latest_path_excess() : 0us, pace_.queue_met(clock_.now())});
    return searches_ < kFewSearches || (searches_ < kMaxSearches && queue * searches_ < kQueueForOneSearch);
  };
  Duration excess = excess_for_searches();
  bool may_enter = draws_place(excess, kExcessThatHalvesSearches);
  const Time give_up = std::min(deadline, clock_.now() + kLongestSearchWait);
  // A load that the network carries well makes slight queues by chance, and they pass.
  while (!may_enter && excess < kExcessThatHalvesSearches && arrived_at > search_refused_at_ + kTimeToBecomeUsual &&
         clock_.now() + kSearchRetry < give_up) {
    co_await Sleep(clock_, kSearchRetry);
    excess = excess_for_searches();
    may_enter = excess <= 0s;
  }
  while (may_enter && !has_room()) {
    const Time now = clock_.now();
    crowded_from_ = now > std::exchange(crowded_at_, now) + kLongestSearchWait ? now : crowded_from_;
    may_enter = now < std::min(crowded_from_ + kLongestSearchWait, give_up);
    if (may_enter) {
      co_await Sleep(clock_, std::min(random_.jitter(kSearchRetry), give_up - now));
    }
  }
  if (!may_enter) {
    ++counters_.searches_refused;
    search_refused_at_ = clock_.now();
    co_return Ticket::refused(kOverloaded);
  }
  ++counters_.searches_admitted;
  search_admitted_at_ = clock_.now();
  before_searches_change();
  co_return Ticket::counted_in(searches_, [this, admitted_at = clock_.now()] {
    before_searches_change();
    pace_.note_end(clock_.now(), clock_.now() - admitted_at, rpc_.congestion());
  });
}

// With too many in a slow holder's queue, all miss their deadlines and none is saved.
void Admission::adapt_write_limit(Time admitted_at) {
  const Time now = clock_.now();
  if (now - admitted_at < kSlowWrite / 2) {
    write_limit_ = std::min<double>(write_limit_ + kWriteLimitForEachQuickWrite, kMaxWrites);
  } else if (now - admitted_at > kSlowWrite && admitted_at >= write_limit_cut_at_) {
    // Aims at quick writes, since a queue's wait is in proportion to its length.
    const double share = seconds(kSlowWrite / 2) / seconds(now - admitted_at);
    write_limit_ = std::max(share * static_cast<double>(writes_), kLeastWriteLimit);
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
  const auto must_wait = [this] {
    const auto others = static_cast<int64_t>(writes_);
    const bool is_limited = clock_.now() < write_limit_cut_at_ + kWriteLimitMemory;
    // Both show a flood before its queues have stood for long, and a publish can afford to wait and see.
    return rpc_.queue_delay() * std::max<int64_t>(searches_, 1) > kQueueForOneWrite || (searches_ > 1 && is_surge(0)) ||
           (others > 0 && (rpc_.congestion() > std::max(kQueueForOneWrite / others, kQueueForManyWrites) ||
                           (is_limited && static_cast<double>(others) >= write_limit_)));
  };
  const auto must_yield = [this] { return clock_.now() < search_refused_at_ + kWritesYieldFor; };
  const Time give_up = clock_.now() + std::min(kLongestWriteWait, (deadline - clock_.now()) / 2);
  const Ticket waiting = Ticket::counted_in(waiting_writes_);
  while (!must_yield() && must_wait() && clock_.now() < give_up) {
    co_await Sleep(clock_, random_.jitter(kWriteRetry));
  }
  // One at a time gets in at the end of its wait.
  if (must_yield() || (must_wait() && writes_ > 0) ||
      !draws_place(rpc_.congestion_elsewhere() - kWritesBear, kExcessThatHalvesWrites)) {
    co_return Ticket::refused(kWritesYield);
  }
  co_return Ticket::counted_in(writes_, [this, admitted_at = clock_.now()] { adapt_write_limit(admitted_at); });
}

Ticket Admission::admit_removal() {
  return writes_in_flight() >= kMaxWrites ? Ticket::refused(kTooManyWrites) : Ticket::counted_in(removals_);
}

}  // namespace mosaic::dht
