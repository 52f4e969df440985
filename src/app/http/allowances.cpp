#include "app/http/allowances.h"

#include <cmath>

namespace mosaic::app {
namespace {

constexpr int kReadsInASearch = 50;
// A rested visitor may use up so much of its allowance at once.
constexpr Duration kBurst = 30s;
// Over a phone's line an upload takes so long.
constexpr double kSecondsOfASearch = 4;
constexpr size_t kMostVisitors = 10'000;

}  // namespace

Allowances::Allowances(Clock& clock, double searches_a_second)
    : clock_(clock),
      search_cost_(duration_cast<Duration>(1s / searches_a_second)),
      searches_at_once_(std::lround(kSecondsOfASearch * std::max(searches_a_second, 1.0))) {}

Outcome<std::shared_ptr<void>> Allowances::admit(const HttpRequest& request, Kind kind) {
  const Time now = clock_.now();
  forget_rested(now);
  const std::string name = request.client_name();
  if (visitors_.size() >= kMostVisitors && !visitors_.contains(name)) {
    return Failure{Failure::Kind::busy, "this peer has as many visitors as it can serve; try again shortly"};
  }
  Visitor& visitor = visitors_[name];
  const Time paid_until =
      std::max(visitor.paid_until, now) + (search_cost_ / (kind == Kind::search ? 1 : kReadsInASearch));
  if (paid_until > now + kBurst || (kind == Kind::search && visitor.searches.use_count() > searches_at_once_)) {
    return Failure{Failure::Kind::busy, "too many requests have come from your address; try again shortly"};
  }
  visitor.paid_until = paid_until;
  return kind == Kind::search ? visitor.searches : nullptr;
}

void Allowances::forget_rested(Time now) {
  if (now >= next_sweep_) {
    next_sweep_ = now + 1s;
    std::erase_if(visitors_, [&](const auto& entry) {
      return entry.second.paid_until <= now && entry.second.searches.use_count() == 1;
    });
  }
}

}  // namespace mosaic::app
