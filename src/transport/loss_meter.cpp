#include "transport/loss_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace mosaic::transport {
namespace {

constexpr int64_t kShortestRun = 3;
// What is missed after a longer silence says nothing of the present. It may have met a partition.
constexpr Duration kLongestSilence = 500ms;
constexpr Duration kRemembered = 300ms;
// So many arrivals are taken for granted, or the first loss at a quiet peer would be a large share.
constexpr double kArrivalsOfDoubt = 30;

}  // namespace

void LossMeter::add(Address from, int64_t missing) {
  Sender& sender = senders_[from.packed() % senders_.size()];
  const Time now = clock_.now();
  if (std::exchange(sender.address, from) == from && now <= sender.heard_at + kLongestSilence) {
    sent_ += static_cast<double>(1 + missing);
    Shares& counts = missing > 0 || sender.missing.lost > 0 ? sender.missing : sender.overdue;
    const auto change = static_cast<double>(missing);
    counts.lost = std::max(counts.lost + change, 0.0);
    counts.lost_in_runs = std::min(counts.lost_in_runs + (missing >= kShortestRun ? change : 0), counts.lost);
  }
  sender.heard_at = now;
}

LossMeter::Shares LossMeter::read() {
  const double kept = std::exp(-1.0 * (clock_.now() - std::exchange(read_at_, clock_.now())) / kRemembered);
  sent_ *= kept;
  const auto share = [&](double Shares::* kind) {
    double sum = 0;
    double most = 0;
    for (Sender& sender : senders_) {
      const double lost = kept * sender.overdue.*kind;
      sum += lost;
      most = std::max(most, lost);
      sender.overdue.*kind = lost + std::exchange(sender.missing.*kind, 0);
    }
    return std::max(sum - most, 0.0) / (sent_ + kArrivalsOfDoubt);
  };
  return {.lost = share(&Shares::lost), .lost_in_runs = share(&Shares::lost_in_runs)};
}

}  // namespace mosaic::transport
