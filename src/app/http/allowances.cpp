#include "app/http/allowances.h"

namespace mosaic::app {
namespace {

constexpr Duration kSearchCost = 1s;
constexpr Duration kReadCost = 20ms;
constexpr Duration kBurst = 30s;
constexpr long kSearchesAtOnce = 4;
constexpr size_t kMostVisitors = 10'000;

}  // namespace

Outcome<std::shared_ptr<void>> Allowances::admit(const HttpRequest& request, Kind kind) {
  const Time now = clock_.now();
  forget_rested(now);
  const std::string name = request.client_name();
  if (visitors_.size() >= kMostVisitors && !visitors_.contains(name)) {
    return Failure{Failure::Kind::busy, "this peer has as many visitors as it can serve; try again shortly"};
  }
  Visitor& visitor = visitors_[name];
  const Time paid_until = std::max(visitor.paid_until, now) + (kind == Kind::search ? kSearchCost : kReadCost);
  if (paid_until > now + kBurst || (kind == Kind::search && visitor.searches.use_count() > kSearchesAtOnce)) {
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
