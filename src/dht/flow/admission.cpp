#include "dht/flow/admission.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <random>
#include <utility>

namespace mosaic::dht {
namespace {

// Beyond this queue, even at this peer alone, the share of searches halves with each so much more.
constexpr Duration kLongQueue = 75ms;
constexpr Duration kExcessThatHalves = 60ms;

// Unless queues are long, so many may run whatever the pace. It may have been learned beside another program.
constexpr size_t kFewInTheNetwork = 32;
constexpr size_t kMaxSearches = 512;
// A peer that runs many searches is itself a cause of the queues, and a limit acts sooner than a share can. It holds
// for their number times the queue.
constexpr Duration kQueueForOneSearch = 500ms;
// So many may always run at one peer, and at all together, though each peer may run one.
constexpr size_t kFewSearches = 4;
constexpr size_t kFewAtAllPeers = 128;
// A full line need not show as congestion, if it is full all the time or at few peers. So a peer is swamped if a search
// has taken this long while others were refused. For as long as it refuses more, it keeps to those few.
constexpr Duration kSlowSearch = 1s;
constexpr Duration kSwampedFor = 3s;
// Floods come back, and even those few fill the lines if all peers begin them at once.
constexpr Duration kWaryFor = 30s;
constexpr size_t kSurgeOfAWaryPeer = 1;
constexpr size_t kLatecomersOfABurst = 2;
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
// One that nobody joins at the door has met another by chance, and is no flood.
constexpr int kWeightOfALoneWait = 3;
// Those that lack more do not wait, or they would all get in at once in a lull.
constexpr double kPressureThatPasses = 0.5;

constexpr Duration kNotableGap = 10ms;
constexpr double kLeastShareOfMemory = 0.8;

// A search sends about 10 KB, and that should take a small part of its usual 2 s.
constexpr uint64_t kBytesPerSecondOfASearch = uint64_t{32} * 1024;
// A publish sends about 64 KB. If that took over 4 s, publishes would slow each other until all missed their deadlines.
constexpr uint64_t kBytesPerSecondOfAPublish = uint64_t{16} * 1024;

constexpr std::string_view kOverloaded = "the network is overloaded; try again shortly";
constexpr std::string_view kWritesYield = "the network is overloaded, and publishes must wait; try again shortly";
constexpr std::string_view kTooManyWrites = "this peer is at its limit of writes in flight; try again shortly";
constexpr std::string_view kUploadIsFull = "this peer's upload limit allows no more at once; try again shortly";

double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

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

double Admission::pressure_on_searches() const {
  const transport::Pressure& pressure = rpc_.pressure();
  if ((searches_ + 1) * pressure.peer_count() <= kFewInTheNetwork &&
      rpc_.congestion() < 2 * transport::Pressure::kLongestBearable) {
    return 0;
  }
  return std::max(pressure.on_searches(), seconds(rpc_.congestion() - kLongQueue) / seconds(kExcessThatHalves));
}

bool Admission::is_refusing_searches(double client_share) const {
  return clock_.now() < search_refused_at_ + kWritesYieldFor && 2 * client_share > share_of_refused_client_;
}

bool Admission::has_room_for_search(double client_share) const {
  if (!is_within(kMaxSearches, searches_, client_share)) {
    return false;
  }
  const size_t running = part_of(searches_, client_share);
  const size_t few = std::clamp<size_t>(kFewAtAllPeers / rpc_.pressure().peer_count(), 1, kFewSearches);
  if (running < few) {
    return true;
  }
  if (clock_.now() < swamped_at_ + kSwampedFor && is_refusing_searches(client_share)) {
    return false;
  }
  // A flood fills a line long before the congestion shows it. A late round trip alone may mean a longer path.
  const bool suspects_flood = is_surge(few) || rpc_.pressure().on_publishes() > 0;
  const Duration queue =
      std::max({rpc_.congestion(), rpc_.queue_delay(), suspects_flood ? rpc_.latest_path_excess() : 0us});
  return queue * running < kQueueForOneSearch;
}

bool Admission::is_wary_of_search(double client_share) const {
  return clock_.now() < swamped_at_ + kWaryFor && part_of(searches_, client_share) > kSurgeOfAWaryPeer &&
         is_surge(kSurgeOfAWaryPeer);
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

Task<Ticket> Admission::admit_search(Time deadline, double client_share) {
  if (fills_upload(part_of(searches_, client_share), kBytesPerSecondOfASearch)) {
    ++counters_.searches_refused;
    co_return Ticket::refused(kUploadIsFull);
  }
  const double lot = draw_lot(client_share);
  const Time give_up = std::min(deadline, clock_.now() + kLongestSearchWait);
  const Ticket waiting = Ticket::counted_in(waiting_searches_);
  size_t waiting_half_way = waiting_searches_;
  for (;;) {
    const bool has_room = lot >= pressure_on_searches() && has_room_for_search(client_share);
    if (has_room && !is_wary_of_search(client_share)) {
      break;
    }
    if (clock_.now() >= give_up || is_refusing_searches(client_share) || rpc_.pressure().has_lasted()) {
      // A burst has all come by now, and only a flood goes on growing.
      if (has_room && waiting_searches_ <= waiting_half_way + kLatecomersOfABurst &&
          !is_refusing_searches(client_share)) {
        break;
      }
      ++counters_.searches_refused;
      search_refused_at_ = clock_.now();
      share_of_refused_client_ = client_share;
      co_return Ticket::refused(kOverloaded);
    }
    const Duration left = give_up - clock_.now();
    waiting_half_way = left > kLongestSearchWait / 2 ? waiting_searches_ : waiting_half_way;
    co_await Sleep(clock_, std::min(random_.jitter(kSearchRetry), left));
  }
  ++counters_.searches_admitted;
  before_searches_change();
  co_return Ticket::counted_in(searches_, [this, admitted_at = searches_changed_at_] {
    before_searches_change();
    if (searches_changed_at_ > admitted_at + kSlowSearch && search_refused_at_ > admitted_at) {
      swamped_at_ = searches_changed_at_;
    }
  });
}

bool Admission::has_room_for_write(double client_share, Duration waited_in_calm) const {
  const size_t searches = part_of(searches_, client_share);
  // Both show a flood before its queues have stood for long, and a publish can afford to wait and see.
  if (rpc_.queue_delay() * std::max<int64_t>(searches, 1) > kQueueForOneWrite || (searches > 1 && is_surge(0))) {
    return false;
  }
  const auto others = static_cast<int64_t>(part_of(writes_, client_share));
  return window_.has_room(others, waited_in_calm) &&
         (others == 0 || rpc_.congestion() <= std::max(kQueueForOneWrite / others, kQueueForManyWrites));
}

Task<Ticket> Admission::admit_write(Time deadline, double client_share) {
  Ticket ticket = co_await wait_for_room(deadline, client_share);
  counters_.writes_refused += ticket ? 0 : 1;
  co_return ticket;
}

Task<Ticket> Admission::wait_for_room(Time deadline, double client_share) {
  if (!is_within(kMaxWrites, writes_in_flight(), client_share)) {
    co_return Ticket::refused(kTooManyWrites);
  }
  if (fills_upload(part_of(writes_in_flight(), client_share), kBytesPerSecondOfAPublish)) {
    co_return Ticket::refused(kUploadIsFull);
  }
  const transport::Pressure& pressure = rpc_.pressure();
  const double lot = draw_lot(client_share);
  const auto has_hope = [&] {
    return !is_refusing_searches(client_share) &&
           (pressure.on_publishes() < lot + kPressureThatPasses || !pressure.has_lasted());
  };
  const Time give_up = clock_.now() + std::min(kLongestWriteWait, (deadline - clock_.now()) / 2);
  const Ticket waiting = Ticket::counted_in(waiting_writes_);
  Time calm_since = clock_.now();
  const auto has_room = [&] {
    calm_since = pressure.on_publishes() > 0 ? clock_.now() : calm_since;
    return has_room_for_write(client_share,
                              (clock_.now() - calm_since) * (waiting_writes_ == 1 ? kWeightOfALoneWait : 1));
  };
  while ((!has_room() || lot < pressure.on_publishes()) && has_hope() && clock_.now() < give_up) {
    co_await Sleep(clock_, random_.jitter(kWriteRetry), kWriteRetry);
  }
  // One at a time gets in without room at the end of its wait.
  if (is_refusing_searches(client_share) || lot < pressure.on_publishes() ||
      !(part_of(writes_, client_share) > 0 ? has_room() : window_.has_room(0, 0s))) {
    co_return Ticket::refused(kWritesYield);
  }
  co_return Ticket::counted_in(
      writes_, [this, admitted_at = clock_.now()] { window_.note_end(admitted_at, writes_, waiting_writes_); });
}

bool Admission::holds_background_back() const { return rpc_.pressure().background_gap() > kNotableGap; }

Ticket Admission::admit_removal(double client_share) {
  return !is_within(kMaxWrites, writes_in_flight(), client_share) ? Ticket::refused(kTooManyWrites)
                                                                  : Ticket::counted_in(removals_);
}

}  // namespace mosaic::dht
