#pragma once

#include <algorithm>
#include <cstdint>

#include "transport/pressure.h"

namespace mosaic::transport {

// Pays for every message that a peer sends only because an earlier one failed or is late: resends, hedges, retries and
// searches for routes. First tries are free. Replies fill it, so failure cannot cause much more work than success.
// See journal/retries-and-overload.md.
class RetryAccount {
 public:
  // Enough to ask again for most lookups of one search.
  static constexpr double kMostSaved = 96;
  static constexpr double kForEachReply = 0.1;

  enum class Odds : uint8_t {
    // It goes to another peer this time, or by way of one. Only these may spend the last third, so that resends to a
    // silent peer cannot use up what gets round it.
    best,
    // The last one was probably lost.
    good,
    // The peer has long been silent or has just refused, or nobody waits for the result. These have a small purse of
    // their own, so that a dead peer cannot use up what the others need, nor they what finds it back.
    poor,
  };

  RetryAccount(const Clock& clock, const Pressure& pressure)
      : clock_(clock), pressure_(pressure), counted_at_(clock.now()) {}

  // Whether so many extra messages may go now. If not, wait and ask again, or give up.
  bool spend(Odds odds, int messages = 1) {
    earn(0);
    double& purse = odds == Odds::poor ? for_poor_odds_ : saved_;
    if ((odds == Odds::best && pressure_.is_swamped()) ||
        purse < messages + (odds == Odds::good ? kMostSaved / 3 : 0)) {
      return false;
    }
    purse -= messages;
    return true;
  }

  // The transport calls this for each reply. Others may give back what they spent on messages that did their job.
  void earn(double messages) {
    const Time now = clock_.now();
    messages += kForEachSecond * std::chrono::duration<double>(now - counted_at_).count();
    counted_at_ = now;
    add(messages, messages);
  }

  // An extra message got through, and nothing queues: the trouble is loss, and asking again is what cures that.
  void note_rescue() { add(kForEachRescue, 1); }

  // A hedge has brought an answer, which pays it back. It was a rescue only if the first try then stays unanswered:
  // lateness must never earn more than it has cost.
  void note_help() {
    add(1, 0);
    unexplained_helps_ = std::min(unexplained_helps_ + 1, kMostSaved);
  }
  void note_late_reply() { unexplained_helps_ = std::max(unexplained_helps_ - 1, 0.0); }
  void note_loss() {
    if (unexplained_helps_ > 0) {
      --unexplained_helps_;
      note_rescue();
    }
  }

  double balance() const { return saved_; }

 private:
  static constexpr double kMostForPoorOdds = 32;
  // Lets a peer that has been cut off find its way back.
  static constexpr double kForEachSecond = 0.5;
  // Keeps a line going that loses half of its datagrams each way.
  static constexpr double kForEachRescue = 8;

  void add(double to_saved, double for_poor_odds) {
    saved_ = std::min(kMostSaved, saved_ + to_saved);
    for_poor_odds_ = std::min(kMostForPoorOdds, for_poor_odds_ + for_poor_odds);
  }

  const Clock& clock_;
  const Pressure& pressure_;
  double saved_ = kMostSaved;
  double for_poor_odds_ = kMostForPoorOdds;
  double unexplained_helps_ = 0;
  Time counted_at_;
};

}  // namespace mosaic::transport
