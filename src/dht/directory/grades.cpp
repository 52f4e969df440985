#include "dht/directory/grades.h"

#include <algorithm>

#include "dht/config.h"
#include "runtime/bytes.h"
#include "transport/frame.h"

namespace mosaic::dht {
namespace {

// Reviews ride on sends. A peer that runs only for moments must find time to measure and to tell in one of them.
constexpr Duration kBetweenReviews = 200ms;
// A slow peer is seldom read, and so hears mostly from its team, of which most may be slow too.
constexpr double kUsualQuantile = 0.25;
// It falls three times as fast as it rises, and until then nobody is blamed.
constexpr Duration kUsualAtFirst = 30ms;
// Avoiding a peer for less would only unbalance its team.
constexpr Duration kLeastNotableLag = 2ms;
constexpr int kNotableFactor = 2;
// Mates exchange gossip more often.
constexpr Duration kMatesHeeded = 7s;

// The more subjects, the more seldom each may change its grade, so that all hear of all at any size.
constexpr Duration kGapForEachSubject = 10ms;
constexpr Duration kLeastGap = 2s;
// A queue goes as soon as the readers have, and would be back with them.
constexpr Duration kLeastTimeToRecover = 4s;
constexpr Duration kLeastLife = 30s;
constexpr int kLeap = 3;
constexpr int kLeapsInAGap = 8;
constexpr int kGapsInALife = 8;
constexpr int kRenewalsInALife = 3;

constexpr size_t kMachinesForEachBadLine = 24;
constexpr size_t kMachinesForEachSpared = 8;

constexpr size_t kHeaderBytes = sizeof(uint8_t) + sizeof(uint16_t);
constexpr size_t kGradesInADatagram = 8;
constexpr size_t kLeastPlacesForPeers = 2;
constexpr uint32_t kPeerBit = 1;

Subject machine_of(const PeerInfo& peer) { return Subject{peer.machine << 1}; }
Subject self_of(const PeerInfo& peer) { return Subject{static_cast<uint32_t>(peer.id) | kPeerBit}; }

bool is_peer(Subject subject) { return (static_cast<uint32_t>(subject) & kPeerBit) != 0; }

uint16_t area_of(const PeerInfo& peer) { return static_cast<uint16_t>(peer.area); }

Duration bar_over(Duration norm) { return (kNotableFactor * norm) + kLeastNotableLag; }

void follow(Duration& mean, Duration lag, Duration elapsed, Duration gap) {
  const Duration within = std::max(gap / 2, lag < mean ? kLeastTimeToRecover : 0s);
  mean += std::chrono::round<Duration>((lag - mean) * (1.0 * elapsed / (elapsed + within)));
}

Duration life_with(Duration gap) { return std::max(kLeastLife, kGapsInALife * gap); }

}  // namespace

Grades::Grades(const Clock& clock, transport::Rpc& rpc, const PeerTable& peers)
    : clock_(clock), rpc_(rpc), peers_(peers), meter_(clock), usual_(kUsualQuantile, kUsualAtFirst) {
  rpc.set_rider(this);
}

Duration Grades::lag_of(const PeerInfo& peer) const {
  return std::max(lag_of(machine_of(peer)), lag_of(self_of(peer)));
}

Duration Grades::lag_of(PeerId id) const {
  const PeerRow* row = of_machines_.size() + of_peers_.size() > 0 ? peers_.find(id) : nullptr;
  return row != nullptr ? lag_of(row->info) : 0us;
}

size_t Grades::count_machines(Duration least_lag) const {
  return of_machines_.count_if([least_lag](GradeBook::Grade grade) { return grade.lag() >= least_lag; });
}

bool Grades::do_many_machines_lag(Duration least) const {
  return count_machines(least) > std::max<size_t>(peers_.machine_count() / kMachinesForEachBadLine, 1);
}

bool Grades::can_spare_machines(Duration least_lag) const {
  return count_machines(least_lag) * kMachinesForEachSpared <= peers_.machine_count();
}

Duration Grades::lag_of(Subject subject) const {
  const GradeBook::Grade* grade = (is_peer(subject) ? of_peers_ : of_machines_).find(subject);
  return grade != nullptr ? grade->lag() : 0us;
}

void Grades::board(size_t room, std::string& out) {
  if (const Duration elapsed = clock_.now() - reviewed_at_; elapsed >= kBetweenReviews) {
    review(elapsed);
  }
  if (room >= kHeaderBytes && takes_part()) {
    append(out, transport::queue_code(own_));
    append(out, area_of(peers_.self()));
    const size_t end = out.size() + std::min(room - kHeaderBytes, kGradesInADatagram * sizeof(GradeBook::Grade));
    const size_t for_peers = std::min(of_peers_.size(), kLeastPlacesForPeers) * sizeof(GradeBook::Grade);
    of_machines_.tell(end - std::min(end, out.size() + for_peers), out);
    of_peers_.tell(end - out.size(), out);
  }
}

void Grades::alight(Address from, std::string_view bytes, std::optional<Duration> age) {
  ByteReader reader(bytes);
  const Duration lag = transport::queue_of(reader.read<uint8_t>());
  const bool is_near = reader.read<uint16_t>() == area_of(peers_.self());
  const bool is_slow = lag > bar_over(usual_.value());
  meter_.note_whether_slow(from, is_slow);
  const bool is_from_mate = is_mate(from);
  if (is_from_mate) {
    of_mates_.add(from, lag, clock_.now());
  }
  if (!is_from_mate || peers_.machine_count() == 1) {
    usual_.add(lag);
  }
  if (age && is_near && !is_from_mate) {
    meter_.add_age(from, *age, is_slow ? lag : 0us);
  }
  while (reader.rest().size() >= sizeof(GradeBook::Grade)) {
    const Duration now = rpc_.shared_clock().now();
    if (const auto grade = reader.read<GradeBook::Grade>(); !has_expired(grade, now)) {
      book_of(grade.subject).learn(grade, now);
    }
  }
}

void Grades::note_round_trip(Address other, Duration round_trip) {
  if (!is_mate(other)) {
    meter_.add_round_trip(other, round_trip);
  }
}

// A client's lag tells nothing of the holders'. Among few peers, every search meets every holder and learns sooner.
bool Grades::takes_part() const { return !peers_.is_client() && peers_.count() >= kLeastPeersForTeams; }

bool Grades::is_mate(Address other) const {
  const auto next = peers_.mates().lower_bound({other, PeerId{}});
  return next != peers_.mates().end() && next->first == other;
}

GradeBook& Grades::book_of(Subject subject) { return is_peer(subject) ? of_peers_ : of_machines_; }

Duration Grades::gap_for(Subject subject) const {
  const size_t subjects = is_peer(subject) ? peers_.count() : peers_.machine_count();
  return std::max<Duration>(kLeastGap, kGapForEachSubject * static_cast<int64_t>(subjects));
}

bool Grades::has_expired(GradeBook::Grade grade, Duration now) const {
  return grade.age(now) >= life_with(gap_for(grade.subject));
}

void Grades::review(Duration elapsed) {
  const Time now = reviewed_at_ = clock_.now();
  for (GradeBook* book : {&of_machines_, &of_peers_}) {
    book->forget_if([this, shared = rpc_.shared_clock().now()](auto grade) { return has_expired(grade, shared); });
  }
  if (!takes_part()) {
    return;
  }
  const PeerInfo& self = peers_.self();
  own_ = meter_.read();
  of_mates_.add(self.address, own_, now);
  // Most mates take seconds to be heard, in which a queue on their common line would grow by as much.
  const Duration of_machine = std::max(
      meter_.queue(), of_mates_.reached_by_most(of_mates_.count_since(now - kMatesHeeded), now - kMatesHeeded));
  const PeerTable::Mates& mates = peers_.mates();
  if (!mates.empty() && mates.begin()->second == self.id) {
    follow(mean_of_machine_, of_machine, elapsed, gap_for(machine_of(self)));
    grade(machine_of(self), mean_of_machine_, usual_.value());
  }
  if (mates.size() > 1) {
    follow(mean_of_peer_, own_, elapsed, gap_for(self_of(self)));
    grade(self_of(self), mean_of_peer_, std::max({usual_.value(), of_machine, lag_of(machine_of(self))}));
  }
}

void Grades::grade(Subject subject, Duration mean, Duration norm) {
  const Duration gap = gap_for(subject);
  const Duration now = rpc_.shared_clock().now();
  const GradeBook::Grade* last = book_of(subject).find(subject);
  const Duration told = lag_of(subject);
  const Duration bar = bar_over(norm);
  const Duration due = mean > (told > 0us ? bar * 2 / 3 : bar) ? mean - usual_.value() : 0us;
  const bool has_changed = due > 2 * told || told > 2 * due;
  // A growing queue must not pass for the slight lag that it began as.
  const Duration least_age = due > kLeap * std::max(told, kLeastNotableLag) ? gap / kLeapsInAGap : gap;
  if (last == nullptr ? has_changed
                      : (has_changed && last->age(now) >= least_age) ||
                            (told > 0us && last->age(now) >= life_with(gap) / kRenewalsInALife)) {
    book_of(subject).learn(GradeBook::Grade::of(subject, due, now), now);
  }
}

}  // namespace mosaic::dht
