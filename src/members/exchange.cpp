#include "members/exchange.h"

#include <fmt/core.h>

#include <ranges>

#include "members/key_transfer.h"
#include "members/order_transfer.h"

namespace mosaic::members {
namespace {

constexpr int kMostOwnAtOnce = 48;
constexpr int kMostOthersAtOnce = 4;
// From one comparison with a peer to the next.
constexpr Duration kGap = 100ms;
constexpr Duration kGapAfterFutile = 1s;
// What was fetched by then is kept, and the next comparison goes on from there.
constexpr Duration kLongestComparison = 30s;
// So grants take a tenth of the thread at most, whoever asks.
constexpr Duration kGapBetweenGrants = 2ms;
constexpr Duration kGrantsSavedUp = 1s;
constexpr Duration kWarningInterval = 10min;

}  // namespace

Exchange::Exchange(Lobby& lobby, Papers& papers) : lobby_(lobby), clock_(lobby.runtime.clock), papers_(papers) {
  lobby.rpc.serve(Lobby::kOrders, std::bind_front(&Exchange::answer_orders, this));
  lobby.rpc.serve(Lobby::kKey, std::bind_front(&Exchange::answer_key, this));
}

void Exchange::begin(Address peer, Cause cause) {
  const Time now = clock_.now();
  std::erase_if(comparisons_, [now](const auto& entry) {
    const Comparison& one = entry.second;
    return now >= one.began + (one.task.size() > 0 ? kLongestComparison : one.was_futile ? kGapAfterFutile : kGap);
  });
  const auto alike = std::ranges::count(comparisons_ | std::views::values, cause, &Comparison::cause);
  if (alike < (cause == Cause::own ? kMostOwnAtOnce : kMostOthersAtOnce) && !comparisons_.contains(peer)) {
    Comparison& comparison = comparisons_[peer];
    comparison.began = now;
    comparison.cause = cause;
    comparison.task.spawn(compare(peer, cause == Cause::silence));
  }
}

Task<> Exchange::compare(Address peer, bool is_silent) {
  const uint64_t before = papers_.digest();
  const std::optional<Fetched> fetched = co_await fetch_orders(&lobby_, &papers_, peer, is_silent);
  has_compared_ |= fetched.has_value();
  if (fetched && fetched->has_rival_stewards && clock_.now() >= next_warning_) {
    next_warning_ = clock_.now() + kWarningInterval;
    lobby_.runtime.log.warn(
        fmt::format("the peer at {} follows other stewards than this one. `mosaic members` shows them. Stop the peer "
                    "whose stewards "
                    "are wrong, delete the file `orders` in its folder, and start it again",
                    peer.text()));
  }
  // An open network has one key for good.
  const bool may_lack_key = papers_.ledger().is_closed() || !papers_.key();
  if (fetched && fetched->digest != papers_.digest() && may_lack_key &&
      co_await fetch_key(&lobby_, &papers_, peer) == KeyAnswer::refused) {
    on_refusal_();
  }
  comparisons_.at(peer).was_futile = papers_.digest() == before && (!fetched || fetched->digest != before);
}

void Exchange::answer_orders(const transport::Request& request) {
  wire::OrdersRequest asked;
  if (!asked.ParseFromString(request.body)) {
    return;
  }
  const wire::OrdersReply reply = tell_orders(papers_, asked);
  request.reply(reply.SerializeAsString());
  // One that is only behind has nothing to offer.
  if (asked.has_state() && asked.state() != reply.state() && reply.orders().empty()) {
    begin(request.from.address, Cause::request);
  }
}

void Exchange::answer_key(const transport::Request& request) {
  const Time now = clock_.now();
  if (wire::KeyRequest asked; grants_paid_at_ <= now && asked.ParseFromString(request.body)) {
    grants_paid_at_ = std::max(grants_paid_at_, now - kGrantsSavedUp) + kGapBetweenGrants;
    request.reply(grant_key(papers_, asked, lobby_.runtime).SerializeAsString());
  } else {
    request.reply({});
  }
}

}  // namespace mosaic::members
