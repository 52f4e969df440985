#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace mosaic::dht {

// Pays for the control calls that a peer makes only because something is late. Only time fills it, so neither load nor
// failure can raise their rate. What it does not pay for waits. See journal/constant-control.md.
class ControlAccount {
 public:
  // Each may overdraw the account further than the one before, and so goes first when it is short.
  enum class Need : uint8_t {
    // Finds out more about who is slow or silent.
    evidence,
    // Asks further voters for a lease that is about to end.
    lease,
    // Tries again for an epoch.
    epoch,
  };

  static constexpr double kMostSaved = 64;
  static constexpr double kForEachBeat = 0.5;
  static constexpr double kOverdraftStep = 16;

  // Call it with each beat. From then on a call costs `price`, which is 1 in a team. Savings are for deaths, so
  // while the network `has_queues` only a full account covers a call. It then fills half as fast, since the routine
  // heartbeats have doubled.
  void tick(double price, bool has_queues) {
    kept_back_ = has_queues ? kMostSaved - 1 : 0;
    price_ = price;
    balance_ = std::min(kMostSaved, balance_ + (kForEachBeat / (has_queues ? 2 : 1)));
  }

  // Whether the calls may go now. Their number does not decide that, or the cheap would starve the dear.
  bool spend(Need need, size_t calls = 1) {
    const bool is_covered = balance_ > kept_back_ - (kOverdraftStep * static_cast<double>(need));
    balance_ -= is_covered ? price_ * static_cast<double>(calls) : 0;
    return is_covered;
  }

 private:
  double balance_ = kMostSaved;
  double kept_back_ = 0;
  double price_ = 0;
};

}  // namespace mosaic::dht
