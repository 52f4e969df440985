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

}  // namespace

Hearings::Hearings(Runtime& runtime, transport::Rpc& rpc, const Directory& directory)
    : context_(runtime, rpc, directory),
      panel_(static_cast<uint64_t>(directory.self().id) % kPanels),
      timer_(runtime.clock) {}

std::shared_ptr<Hearing> Hearings::open() {
  const std::shared_ptr<Hearing> hearing = next_ = next_ ? next_ : std::make_shared<Hearing>();
  if (context_.runtime.clock.now() >= next_at_) {
    begin();
  } else if (!timer_.pending()) {
    timer_.set(next_at_, [this] { begin(); });
  }
  return hearing;
}

void Hearings::begin() {
  timer_.cancel();
  const Duration usual = context_.list.time_of(context_.list.voters_of(panel_number(panel_).front()));
  next_at_ = context_.runtime.clock.now() + std::min(usual / kHearingsUnderWay, kLongestGap);
  const std::shared_ptr<Hearing> hearing = std::exchange(next_, nullptr);
  hearing->panels_ = {panel_};
  hearing->poll_ = std::make_shared<Poll>(context_, Summons(), [this, &heard = *hearing](const Poll& so_far) {
    const auto panel = std::ranges::find_if(
        heard.panels_, [&](size_t tried) { return so_far.have_all_answered(panel_number(tried)); });
    if (panel != heard.panels_.end() && !heard.told_) {
      heard.told_ = so_far.latest();
      panel_ = panel == heard.panels_.begin() ? panel_ : *panel;
      are_failing_ = false;
    }
    return heard.told_.has_value();
  });
  hearing->poll_->summon(panel_number(panel_));
  if (!hearing->waiters_.empty()) {
    tasks_.spawn(pursue(hearing));
  }
}

std::shared_ptr<Hearing> Hearings::open_elsewhere(const Hearing& earlier) {
  if (std::ranges::count(earlier.panels_, panel_) > 0) {
    panel_ = other_panel(earlier.panels_);
  }
  return context_.rpc.retries().spend(Poll::Odds::best, kSummonsesOfAHearing) ? open() : nullptr;
}

Future<> Hearings::await(const std::shared_ptr<Hearing>& hearing) {
  const Promise<> over(context_.runtime.clock);
  if (hearing->told_ || hearing->has_failed_) {
    over.set();
  } else if (hearing->waiters_.push_back(over); hearing->waiters_.size() == 1 && hearing->poll_) {
    tasks_.spawn(pursue(hearing));
  }
  return over.future();
}

Task<std::optional<Duration>> Hearings::hear() {
  const std::shared_ptr<Hearing> hearing = open();
  co_await await(hearing);
  co_return hearing->told();
}

Task<> Hearings::pursue(std::shared_ptr<Hearing> hearing) {
  Poll* const poll = hearing->poll_.get();
  std::vector<size_t>& tried = hearing->panels_;
  bool is_heard = co_await poll->wait();
  late_ += is_heard ? 0 : 1;
  transport::RetryAccount& account = context_.rpc.retries();
  for (Duration pause = kFirstPause; !is_heard && pause <= kLastPause; pause *= 4) {
    const Time again_at = context_.runtime.clock.now() + pause;
    // A part of a panel would be of no use, and nor would another when all queues are long. Some is left for rechecks.
    if (!are_failing_ && !context_.rpc.is_congested() && account.balance() > transport::RetryAccount::kMostSaved / 3) {
      tried.push_back(other_panel(tried));
      poll->summon_again(panel_number(tried.back()), Poll::Odds::best);
    }
    poll->summon_again(panel_number(tried.front()), are_failing_ ? Poll::Odds::poor : Poll::Odds::good);
    if (is_heard = co_await poll->wait(); !is_heard) {
      co_await Sleep(context_.runtime.clock, std::max(again_at - context_.runtime.clock.now(), Duration::zero()));
    }
  }
  if (is_heard && !context_.rpc.is_congested()) {
    account.earn(static_cast<double>(poll->messages_paid_for()));
  }
  // It moves all the same, since first summonses are free and the account may have paid for none.
  if (!hearing->told_) {
    are_failing_ = hearing->has_failed_ = true;
    panel_ = other_panel({tried.front()});
  }
  for (const Promise<>& waiter : hearing->waiters_) {
    waiter.set();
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
  } while (!context_.directory.covers_ring());
  co_await hear();
}

}  // namespace mosaic::dht
