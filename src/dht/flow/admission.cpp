#include "dht/flow/admission.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <random>
#include <utility>

namespace mosaic::dht {
namespace {

constexpr size_t kMaxSearches = 512;
// A peer that runs many searches is itself a cause of the queues, and a limit acts sooner than a share can. It holds
// for their number times the queue.
constexpr Duration kQueueForOneSearch = 500ms;
// So few at all peers together cause no queue, whatever else does.
constexpr size_t kFewInTheNetwork = 32;
constexpr Duration kQueueBesideTheFew = 25ms;

// The start of a flood looks like a stall, so for this long requests wait and see. A publish can afford longer, and a
// bulk publisher is then slowed down and not sent errors.
constexpr Duration kLongestSearchWait = 200ms;
constexpr Duration kSearchRetry = 10ms;
// A flood's first moment would fill the queues for seconds, so requests wait at its first sign. A search then looks
// again this seldom, or it would slip through a lull, and in the end is refused if the queue has grown to the last.
constexpr Duration kFirstSignOfAFlood = 10ms;
constexpr Duration kLookAtAFlood = 50ms;
constexpr Duration kQueueOfAFlood = 80ms;
// More are no stall's doing, and their retries would take the thread from the searches that got in.
constexpr size_t kMostSearchesWaiting = 128;
constexpr Duration kLongestWriteWait = 3s;
constexpr Duration kWriteRetry = 100ms;
// The publishes that get in before it has would keep the queues full for seconds.
constexpr Duration kTimeForAFloodToShow = 1s;
// Writes wait while a search would notice them: at this congestion, or at a part of it if several run.
constexpr Duration kQueueForOneWrite = 20ms;
constexpr Duration kQueueForManyWrites = 3ms;
// Where there has been no search for so long, several may have as long a queue as one.
constexpr Duration kUnsearchedAfter = 10s;

// A search passes its own peer's queue four times, and a publish about eight.
constexpr Duration kLagOfASearch = 250ms;
constexpr Duration kLagOfAPublish = 600ms;
constexpr double kStepsAtTwiceTheLag = 4;

constexpr Duration kNotableGap = 10ms;
constexpr double kLeastShareOfMemory = 0.8;

// A search sends about 10 KB, and that should take a small part of its usual 2 s.
constexpr uint64_t kBytesPerSecondOfASearch = uint64_t{32} * 1024;
// A publish sends about 64 KB. If that took over 4 s, publishes would slow each other until all missed their deadlines.
constexpr uint64_t kBytesPerSecondOfAPublish = uint64_t{16} * 1024;

constexpr std::string_view kOverloaded = "the network is overloaded; try again shortly";
constexpr std::string_view kWritesYield = "the network is overloaded, and publishes must wait; try again shortly";
constexpr std::string_view kLineIsSlow = "this peer's machine or line is overloaded; try again shortly, or elsewhere";
constexpr std::string_view kTooManyWrites = "this peer is at its limit of writes in flight; try again shortly";
constexpr std::string_view kUploadIsFull = "this peer's upload limit allows no more at once; try again shortly";

size_t part_of(size_t requests, double client_share) {
  return std::lround(static_cast<double>(requests) * client_share);
}

}  // namespace

bool is_within(size_t limit, size_t running, double client_share) {
  return part_of(running, std::max(client_share, kLeastShareOfMemory)) < limit;
}

double Admission::draw_lot(double client_share) {
  return std::exponential_distribution(std::numbers::ln2)(random_) - std::log2(client_share);
}

double Admission::lag_beyond(Duration bearable) const {
  return kStepsAtTwiceTheLag * (own_lag_() - bearable) / bearable;
}

Duration Admission::queue_of_a_new_flood() const {
  return rpc_.pressure().has_lasted() ? 0us : rpc_.queue_of_a_surge();
}

bool Admission::is_one_of_few(size_t running) const {
  return (running + 1) * rpc_.pressure().peer_count() <= kFewInTheNetwork && rpc_.congestion() < kQueueBesideTheFew;
}

bool Admission::fills_upload(size_t requests, uint64_t bytes_per_second_each) const {
  return std::ranges::any_of(std::array{upload_bytes_per_second_, relayed_bytes_per_second_}, [&](uint64_t limit) {
    return limit != 0 && requests >= std::max<uint64_t>(limit / bytes_per_second_each, 1);
  });
}

bool Admission::has_room_for_search(double client_share) const {
  return is_within(kMaxSearches, searches_, client_share) &&
         queue() * part_of(searches_, client_share) < kQueueForOneSearch;
}

Task<Ticket> Admission::admit_search(Time deadline, double client_share) {
  if (fills_upload(part_of(searches_, client_share), kBytesPerSecondOfASearch)) {
    ++counters_.searches_refused;
    co_return Ticket::refused(kUploadIsFull);
  }
  const transport::Pressure& pressure = rpc_.pressure();
  const double lot = draw_lot(client_share);
  if (lot < lag_beyond(kLagOfASearch)) {
    ++counters_.searches_refused;
    co_return Ticket::refused(kLineIsSlow);
  }
  const Time give_up = std::min(deadline, clock_.now() + kLongestSearchWait);
  const bool may_wait = part_of(waiting_searches_, client_share) < kMostSearchesWaiting;
  const Ticket waiting = Ticket::counted_in(waiting_searches_);
  while (queue_of_a_new_flood() > kFirstSignOfAFlood && may_wait && clock_.now() < give_up) {
    co_await Sleep(clock_, std::min(kLookAtAFlood, give_up - clock_.now()));
  }
  const bool has_lost = lot < pressure.on_searches();
  while (queue_of_a_new_flood() > kQueueOfAFlood ||
         (has_lost && pressure.on_searches() > 0 && !is_one_of_few(searches_)) || !has_room_for_search(client_share)) {
    // Those that waited would all get in at once in a lull.
    if (clock_.now() >= give_up || pressure.has_lasted() || !may_wait) {
      ++counters_.searches_refused;
      co_return Ticket::refused(kOverloaded);
    }
    co_await Sleep(clock_, std::min(random_.jitter(kSearchRetry), give_up - clock_.now()));
  }
  ++counters_.searches_admitted;
  co_return Ticket::counted_in(searches_,
                               [this, admitted_at = clock_.now()] { rpc_.note_search(clock_.now() - admitted_at); });
}

uint64_t Admission::search_traffic() const {
  return counters_.searches_admitted +
         rpc_.counters().received[static_cast<size_t>(transport::Priority::search)].messages;
}

bool Admission::pay_for_confirming() {
  return peer_count() <= kFewInTheNetwork && !rpc_.is_congested() &&
         rpc_.retries().spend(transport::RetryAccount::Odds::poor, static_cast<int>(peer_count() / 4));
}

bool Admission::has_searches() {
  if (std::exchange(noted_search_traffic_, search_traffic()) != search_traffic()) {
    searched_until_ = clock_.now() + kUnsearchedAfter;
  }
  return clock_.now() < searched_until_;
}

bool Admission::is_quiet_enough_beside(size_t writes) {
  const int64_t sharing = has_searches() ? static_cast<int64_t>(writes) : 1;
  return writes == 0 || rpc_.congestion() <= std::max(kQueueForOneWrite / sharing, kQueueForManyWrites);
}

bool Admission::has_memory_for_write(double client_share) {
  const size_t limit = std::clamp(window_.ended_in_a_second(), kMaxWrites, kMaxQuickWrites);
  // When the limit falls, what a flood has got in under the old one must not take the modest clients' room.
  writes_granted_ = std::max(limit, std::min(writes_granted_, writes_in_flight()));
  return part_of(writes_in_flight(), client_share) < limit &&
         is_within(writes_granted_, writes_in_flight(), client_share);
}

Time Admission::last_moment_to_write(Time deadline) const {
  return clock_.now() + std::min(kLongestWriteWait, (deadline - clock_.now()) / 2);
}

Task<Ticket> Admission::admit_write(Time deadline, double client_share) {
  Ticket ticket = co_await wait_for_room(deadline, client_share);
  counters_.writes_refused += ticket ? 0 : 1;
  co_return ticket;
}

Task<Ticket> Admission::wait_for_room(Time deadline, double client_share) {
  if (!has_memory_for_write(client_share)) {
    co_return Ticket::refused(kTooManyWrites);
  }
  if (fills_upload(part_of(writes_in_flight(), client_share), kBytesPerSecondOfAPublish)) {
    co_return Ticket::refused(kUploadIsFull);
  }
  const transport::Pressure& pressure = rpc_.pressure();
  const double lot = draw_lot(client_share);
  if (lot < lag_beyond(kLagOfAPublish)) {
    co_return Ticket::refused(kLineIsSlow);
  }
  const Time give_up = last_moment_to_write(deadline);
  const Time sees_until = std::min(clock_.now() + kTimeForAFloodToShow, give_up);
  const Ticket waiting = Ticket::counted_in(waiting_writes_);
  for (Time calm_since = clock_.now();; co_await Sleep(clock_, random_.jitter(kWriteRetry), kWriteRetry)) {
    calm_since = pressure.on_publishes() > 0 ? clock_.now() : calm_since;
    const bool has_lost = lot < pressure.on_publishes() && !is_one_of_few(writes_);
    const size_t others = part_of(writes_, client_share);
    const bool waits_to_see =
        clock_.now() < sees_until && (queue_of_a_new_flood() > kFirstSignOfAFlood ||
                                      (!pressure.has_lasted() && rpc_.congestion() > kQueueForOneWrite));
    if (!has_lost && !waits_to_see && window_.has_room(others, clock_.now() - calm_since) &&
        is_quiet_enough_beside(others)) {
      break;
    }
    if (clock_.now() >= give_up || (has_lost && pressure.has_lasted())) {
      co_return Ticket::refused(kWritesYield);
    }
  }
  co_return Ticket::counted_in(
      writes_, [this, admitted_at = clock_.now()] { window_.note_end(admitted_at, writes_, waiting_writes_); });
}

bool Admission::holds_background_back() const { return rpc_.pressure().background_gap() > kNotableGap; }

Task<Ticket> Admission::admit_removal(Time deadline, double client_share) {
  if (!has_memory_for_write(client_share)) {
    co_return Ticket::refused(kTooManyWrites);
  }
  const Ticket waiting = Ticket::counted_in(waiting_removals_);
  const Time give_up = last_moment_to_write(deadline);
  while (!is_quiet_enough_beside(part_of(removals_, client_share)) && clock_.now() < give_up) {
    co_await Sleep(clock_, random_.jitter(kWriteRetry), kWriteRetry);
  }
  co_return Ticket::counted_in(removals_);
}

}  // namespace mosaic::dht
