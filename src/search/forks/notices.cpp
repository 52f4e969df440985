#include "search/forks/notices.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "dht/common_wire.h"
#include "dht/directory/directory.h"
#include "search/forks/forks.pb.h"

namespace mosaic::search {
namespace {

// A holder that is new or has restarted knows no notice for this long.
constexpr Duration kRenewalInterval = 500ms;
constexpr Duration kRoutesPoll = 20ms;
constexpr Duration kTimeout = 2s;
// Enough for the sender to restart.
constexpr Duration kLapsesAfter = 30s;

void add_holders(const dht::RouteTable& routes, dht::Range range, std::set<dht::PeerId>& holders) {
  const auto add = [&](const dht::RouteRow& row) {
    const bool overlaps = row.range().overlaps(range);
    if (overlaps) {
      std::ranges::copy(routes.holders(row), std::inserter(holders, holders.end()));
    }
    return overlaps;
  };
  if (const dht::RouteRow* around = routes.find(range.first)) {
    add(*around);
  }
  routes.rows().ascend({static_cast<uint64_t>(range.first), range.depth}, add);
}

}  // namespace

HandInNotices::HandInNotices(Clock& clock, Log& log, transport::Rpc& rpc, dht::Dht& dht)
    : clock_(clock), log_(log), rpc_(rpc), dht_(dht) {
  rpc.serve(kNotice, [this](const transport::Request& request) { take(request); });
}

bool HandInNotices::is_awaited(dht::Range keys) const {
  const auto has_key = [keys](dht::Range range) { return range.overlaps(keys); };
  return std::ranges::any_of(owed_, has_key) ||
         std::ranges::any_of(taken_ | std::views::values, [&](const Notice& notice) {
           return std::ranges::any_of(notice.ranges, has_key) && clock_.now() < notice.lapses_at;
         });
}

void HandInNotices::take(const transport::Request& request) {
  wire::HandInNotice told;
  if (!told.ParseFromString(request.body)) {
    return;
  }
  const dht::Incarnation run = request.from.incarnation;
  if (Notice& notice = taken_[request.from.address]; notice.run != run || told.number() > notice.number) {
    if (notice.ranges.empty() && !told.ranges().empty()) {
      log_.info(fmt::format("a range mends until the peer at {} has handed in its copy from another past",
                            request.from.address.text()));
    }
    notice = {.run = run,
              .number = told.number(),
              .needs_spokesman = told.needs_spokesman(),
              .lapses_at = clock_.now() + kLapsesAfter};
    for (const dht::wire::Range& range : told.ranges()) {
      notice.ranges.push_back(dht::from_wire(range));
    }
  }
  declare();
  on_notice_();
  request.reply({});
}

void HandInNotices::declare() {
  std::erase_if(taken_, [this](const auto& entry) { return clock_.now() >= entry.second.lapses_at; });
  const bool is_spokesman = std::ranges::any_of(taken_ | std::views::values, &Notice::needs_spokesman);
  dht_.directory().declare_owing_records(owes_records_ || is_spokesman);
  if (is_spokesman) {
    next_declaration_.set(clock_.now() + kLapsesAfter, [this] { declare(); });
  }
}

void HandInNotices::announce(std::set<dht::Range> owed, bool owes_records) {
  owes_records_ = owes_records;
  declare();
  if (owed == owed_) {
    return;
  }
  owed_ = std::move(owed);
  send();
  if (renewing_.size() == 0) {
    renewing_.spawn(renew_while_owing());
  }
}

Task<> HandInNotices::renew_while_owing() {
  while (!owed_.empty()) {
    co_await Sleep(clock_, dht_.directory().covers_ring() ? kRenewalInterval : kRoutesPoll);
    send();
  }
  told_.clear();
}

void HandInNotices::send() {
  wire::HandInNotice notice;
  notice.set_number(++sent_);
  notice.set_needs_spokesman(owes_records_ && !dht_.directory().peers().owing_records().contains(dht_.self().id));
  for (const dht::Range range : owed_) {
    *notice.add_ranges() = dht::to_wire(range);
    add_holders(dht_.directory().routes(), range, told_);
  }
  for (const dht::PeerId id : told_) {
    if (const std::optional<dht::PeerInfo> holder = dht_.directory().peer(id)) {
      sending_.spawn(send_to(holder->contact(), notice.SerializeAsString()));
    }
  }
}

Task<> HandInNotices::send_to(transport::Contact holder, std::string notice) {
  co_await rpc_.call(holder, kNotice, std::move(notice), {.timeout = kTimeout});
}

}  // namespace mosaic::search
