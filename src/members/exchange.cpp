#include "members/exchange.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "members/key_transfer.h"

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
constexpr Duration kLongestPauseBeforeSeeking = 30s;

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
  const std::optional<Fetched> fetched = co_await fetch(peer, is_silent);
  comparisons_.at(peer).was_futile = papers_.digest() == before && (!fetched || fetched->digest != before);
}

Task<bool> Exchange::agrees_with(Address peer) {
  const std::optional<Fetched> fetched = co_await fetch(peer, /*is_silent=*/false);
  co_return fetched && fetched->digest == papers_.digest() && fetched->is_saved;
}

Task<std::optional<Fetched>> Exchange::fetch(Address peer, bool is_silent) {
  const Time began = clock_.now();
  const std::optional<Fetched> fetched = co_await fetch_orders(&lobby_, &papers_, peer, is_silent, sources_);
  if (fetched) {
    warn_of(peer, *fetched);
    if (fetched->doubt == Fetched::Doubt::first_stewards) {
      seek_vouchers_soon();
    }
  }
  if (!fetched || fetched->doubt != Fetched::Doubt::none) {
    co_return std::nullopt;
  }
  if (began >= suspected_at_ && !papers_.is_borrowing() && !std::exchange(has_compared_, true) &&
      papers_.ledger().digest() != digest_before_gap_) {
    ++gaps_filled_;
  }
  // Even an open network has several keys, if a change of stewards has revoked its closing.
  const bool may_lack_key = papers_.ledger().is_closed() || fetched->fingerprint != papers_.fingerprint();
  if (fetched->digest != papers_.digest() && may_lack_key &&
      co_await fetch_key(&lobby_, &papers_, peer) == KeyAnswer::refused) {
    on_refusal_();
  }
  if (sources_ != nullptr && papers_.key()) {
    sources_->note_caught_up();
  }
  co_return fetched;
}

// In a large network a peer does not meet those whose word counts by chance, so it asks them.
void Exchange::seek_vouchers_soon() {
  if (seeking_.pending()) {
    return;
  }
  pause_before_seeking_ = std::clamp(2 * pause_before_seeking_, kGapAfterFutile, kLongestPauseBeforeSeeking);
  seeking_.set(clock_.now() + lobby_.runtime.random.jitter(pause_before_seeking_), [this] {
    if (sources_ != nullptr && !papers_.ledger().has_stewards()) {
      std::ranges::for_each(sources_->possible_vouchers(), std::bind_front(&Exchange::compare_with, this));
    }
  });
}

void Exchange::warn_of(Address peer, const Fetched& fetched) {
  std::string_view trouble;
  if (fetched.has_rival_stewards) {
    trouble =
        "follows other stewards than this one. `mosaic members` shows them. Stop the peer whose stewards are wrong, "
        "delete the file `orders` in its folder, and start it with --join and an invite from the other";
  } else if (fetched.doubt == Fetched::Doubt::first_stewards) {
    trouble =
        "follows stewards, and this one has none. It takes them once a peer of its invite has, or most peers have. If "
        "they are right and it does not, start it with --first-steward KEY";
  } else if (fetched.doubt == Fetched::Doubt::other_lineage && fetched.fingerprint != papers_.fingerprint()) {
    // With one key, the lineages tell the operator themselves.
    trouble =
        "is of another founding or recovery, so its orders do not count here. Start the peers of the side that is "
        "to end with --rejoin, and --join with an invite from the other. Their records come along";
  }
  if (!trouble.empty() && clock_.now() >= next_warning_) {
    next_warning_ = clock_.now() + kWarningInterval;
    lobby_.runtime.log.warn(fmt::format("the peer at {} {}", peer.text(), trouble));
  }
}

void Exchange::answer_orders(const transport::Request& request) {
  wire::OrdersRequest asked;
  if (!asked.ParseFromString(request.body)) {
    return;
  }
  wire::OrdersReply reply = tell_orders(papers_, asked);
  reply.set_lineage_root(sources_ != nullptr ? sources_->lineage_root() : 0);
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
