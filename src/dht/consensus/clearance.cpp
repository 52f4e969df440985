#include "dht/consensus/clearance.h"

#include "dht/timing.h"

namespace mosaic::dht {
namespace {

constexpr Duration kAskEvery = 1500ms;
constexpr Duration kLongestPause = 1min;
// One question may fail.
constexpr Duration kClearanceLasts = 6s;

bool may_be_cleared(const Replica& replica) {
  return replica.is_whole() && !replica.resigned() && replica.lease_end() > 0s;
}

}  // namespace

void Clearance::renew(const std::map<Key, Replica>& replicas) {
  Duration earliest = Duration::max();
  bool is_needed = false;
  for (const auto& [first, replica] : replicas) {
    if (may_be_cleared(replica)) {
      earliest = std::min(earliest, replica.lease_end());
      is_needed |= replica.lease_until() <= context_.now() + kHeartbeatInterval;
    }
  }
  // A queue makes its promises late, and the question would add to that.
  is_needed &= context_.directory.grades().lag_of(context_.self) < kLagOfAQueue;
  if (earliest >= context_.rpc.shared_clock().now()) {
    pause_ = {};
    next_ask_at_ = {};
    has_failed_ = false;
  } else if (is_needed && context_.now() >= next_ask_at_ && asking_.size() == 0) {
    asking_.spawn(ask(earliest));
  }
}

bool Clearance::covers(const Replica& replica) const {
  return may_be_cleared(replica) && replica.lease_end() >= from_end_ && context_.now() < lasts_until_;
}

Task<> Clearance::ask(Duration end) {
  const Time asked_at = context_.now();
  // Calls to its silent team-mates have just emptied the account, so it pays only once a question has failed. It may
  // then be this peer that is cut off, and its reads will need the account's last third afterwards.
  const std::optional<Poll::Odds> odds = has_failed_ ? std::optional(Poll::Odds::good) : std::nullopt;
  has_failed_ = !co_await context_.drops.rules_out({context_.self.incarnation, end}, odds);
  if (!has_failed_) {
    from_end_ = end;
    lasts_until_ = asked_at + kClearanceLasts;
    pause_ = kAskEvery;
  } else {
    pause_ = std::clamp(pause_ * 3 / 2, kAskEvery, kLongestPause);
  }
  next_ask_at_ = asked_at + pause_;
}

}  // namespace mosaic::dht
