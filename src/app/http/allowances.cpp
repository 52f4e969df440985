#include "app/http/allowances.h"

#include <arpa/inet.h>

#include "app/http/text.h"
#include "app/peer/addresses.h"

namespace mosaic::app {
namespace {

constexpr Duration kSearchCost = 1s;
constexpr Duration kReadCost = 20ms;
constexpr Duration kBurst = 30s;
constexpr long kSearchesAtOnce = 4;
constexpr size_t kMostVisitors = 10'000;

// A proxy appends its own client to the header, and whatever stands before that may be made up.
std::string visitor_of(const HttpRequest& request) {
  const std::string_view header = request.forwarded_for;
  const std::string forwarded(trimmed(header.substr(header.rfind(',') + 1)));
  if (!is_local(request.client) || forwarded.empty()) {
    return Address{request.client.host, 0}.text();
  }
  // One line has a whole /64.
  if (in6_addr six{}; inet_pton(AF_INET6, forwarded.c_str(), &six) == 1) {
    return IN6_IS_ADDR_V4MAPPED(&six) ? forwarded : std::string(std::begin(six.s6_addr), std::begin(six.s6_addr) + 8);
  }
  // Some proxies add the port.
  return forwarded.substr(0, std::min<size_t>(forwarded.rfind(':'), INET6_ADDRSTRLEN));
}

}  // namespace

Outcome<std::shared_ptr<void>> Allowances::admit(const HttpRequest& request, Kind kind) {
  const Time now = clock_.now();
  forget_rested(now);
  const std::string name = visitor_of(request);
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
