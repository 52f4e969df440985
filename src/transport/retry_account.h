#pragma once

#include <algorithm>

#include "runtime/clock.h"

namespace mosaic::transport {

// Pays for every message that a peer sends only because an earlier one failed or is late: resends, hedges, retries and
// searches for routes. First tries are free. Replies fill it, so failure cannot cause much more work than success.
// See journal/retries-and-overload.md.
class RetryAccount {
 public:
  // Enough to ask again for all the lookups of one search.
  static constexpr double kMostSaved = 128;
  static constexpr double kForEachReply = 0.1;
  // Lets a peer that has been cut off find its way back.
  static constexpr double kForEachSecond = 0.5;

  enum class Odds {
    // The message was probably lost, or goes to another peer this time.
    good,
    // The peer has long been silent, has just refused, or nobody waits for the result. Such messages get only the
    // upper half of the savings, so that a dead peer cannot use up what the others need.
    poor,
  };

  explicit RetryAccount(const Clock& clock) : clock_(clock), counted_at_(clock.now()) {}

  // Whether one extra message may go now. If not, wait and ask again, or give up.
  bool spend(Odds odds) {
    if (balance() < 1 + (odds == Odds::poor ? kMostSaved / 2 : 0)) {
      return false;
    }
    add(-1);
    return true;
  }

  // The transport calls this for each reply. Others may give back what they spent on messages that did their job.
  void earn(double messages) { add(messages); }

  double balance() const {
    const std::chrono::duration<double> elapsed = clock_.now() - counted_at_;
    return std::min(kMostSaved, saved_ + (elapsed.count() * kForEachSecond));
  }

 private:
  void add(double messages) {
    saved_ = std::min(kMostSaved, balance() + messages);
    counted_at_ = clock_.now();
  }

  const Clock& clock_;
  double saved_ = kMostSaved;
  Time counted_at_;
};

}  // namespace mosaic::transport
