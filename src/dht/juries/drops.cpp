#include "dht/juries/drops.h"

#include <algorithm>
#include <array>

namespace mosaic::dht {
namespace {

// Forgetting one only has it named again.
constexpr size_t kMostRemembered = 256;
constexpr std::array<Duration, 5> kPausesBeforeAskingAll = {0ms, 20ms, 200ms, 1s, 2s};

Panel panel_of(Incarnation holder) { return panel_number(static_cast<uint64_t>(holder) % kPanels); }

}  // namespace

bool Drops::is_named(const Drop& drop) const {
  const auto named = named_.find(drop.holder);
  return named != named_.end() && named->second >= drop.end;
}

Future<bool> Drops::name(const Drop& drop) {
  const Promise<bool> named(context_.runtime.clock);
  if (is_named(drop)) {
    named.set(true);
  } else if (waiters_[drop].push_back(named); waiters_[drop].size() == 1) {
    tasks_.spawn(tell(drop));
  }
  return named.future();
}

Task<> Drops::tell(Drop drop) {
  co_await Sleep(context_.runtime.clock, context_.wait_to_tell(drop.end));
  const Panel panel = panel_of(drop.holder);
  const auto poll = std::make_shared<Poll>(context_, Summons{drop.end, drop.holder},
                                           [panel](const Poll& so_far) { return so_far.has_any_answered(panel); });
  const auto time_of = [this](Jury jury) { return context_.list.time_of(context_.list.voters_of(jury)); };
  poll->summon(std::array{std::ranges::min(panel, {}, time_of)});
  for (const Duration pause : kPausesBeforeAskingAll) {
    if (!co_await poll->wait()) {
      co_await Sleep(context_.runtime.clock, pause);
      // Writes wait for it, and a drop has already been paid for.
      poll->summon_again(panel, pause == 0s ? std::nullopt : std::optional(Poll::Odds::good));
    }
  }
  const bool is_told = co_await poll->wait();
  if (named_.size() == kMostRemembered) {
    named_.clear();
  }
  if (is_told) {
    named_[drop.holder] = std::max(named_[drop.holder], drop.end);
  }
  for (const Promise<bool>& waiter : waiters_.at(drop)) {
    waiter.set(is_told);
  }
  waiters_.erase(drop);
}

Task<bool> Drops::rules_out(Drop drop, std::optional<Poll::Odds> odds) {
  transport::RetryAccount& account = context_.rpc.retries();
  if (context_.rpc.is_congested() || (odds && !account.spend(*odds, kSummonsesOfAHearing))) {
    co_return false;
  }
  const Panel panel = panel_of(drop.holder);
  const auto poll = std::make_shared<Poll>(context_, Summons{.about = drop.holder},
                                           [panel](const Poll& so_far) { return so_far.have_all_answered(panel); });
  poll->count_only_before(drop.end);
  poll->summon(panel);
  // The first round may only learn who the voters are.
  for (int round = 0; round < 2 && !co_await poll->wait(); ++round) {
    poll->summon_again(panel, odds ? std::optional(Poll::Odds::good) : std::nullopt);
  }
  if (!co_await poll->wait()) {
    co_return false;
  }
  account.earn(static_cast<double>((odds ? kSummonsesOfAHearing : 0) + poll->messages_paid_for()));
  co_return true;
}

}  // namespace mosaic::dht
