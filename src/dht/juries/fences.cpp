#include "dht/juries/fences.h"

#include <algorithm>

#include "dht/routing_methods.h"
#include "runtime/bytes.h"

namespace mosaic::dht {
namespace {

// After its slot has ended.
constexpr Duration kTellerIsLateAfter = 700ms;
// A late teller may only be waiting for a leap of the time to spread.
constexpr Duration kCallTimeout = 6s;
constexpr Duration kFirstPause = 50ms;
constexpr Duration kLongestPause = 1s;

}  // namespace

Fences::Fences(Runtime& runtime, transport::Rpc& rpc, const Directory& directory)
    : clock_(runtime.clock),
      rpc_(rpc),
      directory_(directory),
      teller_(runtime, rpc, directory),
      pause_(kFirstPause),
      again_(runtime.clock) {}

Future<bool> Fences::await(Duration time, Time give_up_at) {
  Future<bool> told = waiters_.emplace_back(time, give_up_at, Promise<bool>(clock_)).told.future();
  release_waiters();
  if (!is_told(time) && time > asked_for_) {
    ask();
  }
  return told;
}

void Fences::ask() {
  const Duration needed = std::ranges::max(waiters_, {}, &Waiter::time).time;
  const Duration now = rpc_.shared_clock().now();
  const int64_t slot = (std::max(needed, now) / kTellingSlot) + 1;
  asked_for_ = slot * kTellingSlot;
  const Duration patience = asked_for_ - now + kTellerIsLateAfter;

  std::string question;
  append(question, int64_t{needed.count()});
  append(question, int64_t{asked_for_.count()});
  const PeerInfo teller = teller_of(slot).value_or(directory_.self());
  const auto call = calls_.emplace(calls_.end(), teller.id, clock_.now() + patience);
  ask_again_after(patience);
  const auto on_reply = [this, call, slot_end = asked_for_](const std::optional<transport::Reply>& reply) {
    if (reply) {
      teller_.note_told(Duration(ByteReader(reply->body).read<int64_t>()));
      release_waiters();
    }
    if (reply && !waiters_.empty() && slot_end == asked_for_) {
      ask_again_after(std::exchange(pause_, std::min(2 * pause_, kLongestPause)));
    }
    calls_.erase(call);
  };
  call->call = rpc_.start(teller.contact(), kAskTellerMethod, std::move(question),
                          {.timeout = kCallTimeout, .resend = false}, on_reply);
}

std::optional<PeerInfo> Fences::teller_of(int64_t slot) const {
  // Juries that are neighbours share a range in a small network, and the next slot must have another teller.
  constexpr int64_t kStride = 73;
  const auto jury = static_cast<Jury>(slot * kStride % kJuries);
  std::vector<PeerInfo> holders = directory_.route(key_of_jury(jury)).value_or(Route{}).holders;
  std::erase_if(holders, [this](const PeerInfo& holder) {
    const auto is_late = [&](const Asked& asked) { return asked.teller == holder.id && asked.late_at <= clock_.now(); };
    return directory_.is_out(holder.id) || rpc_.is_silent(holder.address) || std::ranges::any_of(calls_, is_late);
  });
  // A telling takes hundreds of datagrams at once, which would bury a slow machine.
  const auto lag_of = [this](const PeerInfo& holder) { return directory_.grades().lag_of(holder); };
  return holders.empty() ? std::nullopt : std::optional(std::ranges::min(holders, {}, lag_of));
}

void Fences::ask_again_after(Duration wait) {
  again_.set(clock_.now() + wait, [this] {
    release_waiters();
    if (!waiters_.empty()) {
      rpc_.retries().spend(transport::RetryAccount::Odds::good) ? ask() : ask_again_after(kLongestPause);
    }
  });
}

void Fences::release_waiters() {
  std::erase_if(waiters_, [this](const Waiter& waiter) {
    const bool is_over = is_told(waiter.time) || clock_.now() >= waiter.give_up_at;
    if (is_over) {
      waiter.told.set(is_told(waiter.time));
    }
    return is_over;
  });
  if (waiters_.empty()) {
    asked_for_ = {};
    pause_ = kFirstPause;
    again_.cancel();
  }
}

}  // namespace mosaic::dht
