#include "dht/juries/hearings.h"

#include <algorithm>
#include <utility>

namespace mosaic::dht {
namespace {

// Searches that come close together share a hearing, and wait at most this part of its time for that.
constexpr int kHearingsUnderWay = 16;
constexpr Duration kLongestGap = 10ms;
// Epochs change within about that, and the pause grows fourfold.
constexpr Duration kFirstPause = 4ms;
constexpr Duration kLastPause = 64ms;
constexpr Duration kRoutesPoll = 1s;

bool has_heard(const Poll& poll, size_t panel) {
  return std::ranges::all_of(panel_number(panel), [&](Jury jury) { return poll.has_answered(jury); });
}

}  // namespace

Hearings::Hearings(Runtime& runtime, transport::Rpc& rpc, const Directory& directory)
    : context_(runtime, rpc, directory),
      directory_(directory),
      panel_(static_cast<uint64_t>(directory.self().id) % kPanels),
      next_(runtime.clock) {}

Future<std::optional<Duration>> Hearings::hear() {
  Future<std::optional<Duration>> heard = waiters_.emplace_back(context_.runtime.clock).future();
  if (context_.runtime.clock.now() >= next_at_) {
    begin();
  } else if (!next_.pending()) {
    next_.set(next_at_, [this] { begin(); });
  }
  return heard;
}

void Hearings::begin() {
  next_.cancel();
  const Duration usual = context_.list.time_of(context_.list.voters_of(panel_number(panel_).front()));
  next_at_ = context_.runtime.clock.now() + std::min(usual / kHearingsUnderWay, kLongestGap);
  tasks_.spawn(run(std::exchange(waiters_, {})));
}

Task<> Hearings::run(Waiters waiters) {
  std::vector<size_t> tried = {panel_};
  const auto poll = std::make_shared<Poll>(context_, 0s, [&tried](const Poll& so_far) {
    return std::ranges::any_of(tried, [&](size_t panel) { return has_heard(so_far, panel); });
  });
  poll->summon(panel_number(panel_));
  bool is_heard = co_await poll->wait();
  late_ += is_heard ? 0 : 1;
  transport::RetryAccount& account = context_.rpc.retries();
  for (Duration pause = kFirstPause; !is_heard && pause <= kLastPause; pause *= 4) {
    const Time again_at = context_.runtime.clock.now() + pause;
    // Neither can use up what rechecks and hedges need.
    const Poll::Odds odds = are_failing_ ? Poll::Odds::poor : Poll::Odds::good;
    poll->summon_again(panel_number(tried.front()), odds);
    // A part of a panel would be of no use, and nor would another when all queues are long.
    if (!are_failing_ && !context_.rpc.is_congested() &&
        account.balance() > transport::RetryAccount::kMostSaved * 2 / 3) {
      tried.push_back(other_panel(tried));
      poll->summon_again(panel_number(tried.back()), odds);
    }
    if (is_heard = co_await poll->wait(); !is_heard) {
      co_await Sleep(context_.runtime.clock, std::max(again_at - context_.runtime.clock.now(), Duration::zero()));
    }
  }
  if (is_heard && !context_.rpc.is_congested()) {
    account.earn(static_cast<double>(poll->messages_paid_for()));
  }
  const auto heard = std::ranges::find_if(tried, [&](size_t panel) { return has_heard(*poll, panel); });
  are_failing_ = heard == tried.end();
  // After a failure it moves all the same, since first summonses are free and the account may have paid for none.
  panel_ = are_failing_ ? other_panel({tried.front()}) : *heard;
  for (const auto& waiter : waiters) {
    waiter.set(are_failing_ ? std::nullopt : std::optional(poll->latest()));
  }
}

size_t Hearings::other_panel(const std::vector<size_t>& tried) {
  // Askers that all took the very quickest would bury it, so any will do that is about as quick.
  constexpr int kAboutAsQuick = 2;
  constexpr Duration kQuickEnough = 250ms;
  std::array<Duration, kPanels> times{};
  for (size_t panel = 0; panel < kPanels; ++panel) {
    for (const Jury jury : panel_number(panel)) {
      times.at(panel) = std::max(times.at(panel), context_.list.time_of(context_.list.voters_of(jury)));
    }
  }
  for (const size_t panel : tried) {
    times.at(panel) = Duration::max();
  }
  const Duration bar = std::max(kAboutAsQuick * std::ranges::min(times), kQuickEnough);
  size_t panel = context_.runtime.random.below(kPanels);
  while (times.at(panel) > bar) {
    panel = (panel + 1) % kPanels;
  }
  return panel;
}

void Hearings::warm_up() { tasks_.spawn(hear_once_routes_are_known()); }

Task<> Hearings::hear_once_routes_are_known() {
  do {
    co_await Sleep(context_.runtime.clock, kRoutesPoll, kRoutesPoll);
  } while (!directory_.covers_ring());
  co_await hear();
}

}  // namespace mosaic::dht
