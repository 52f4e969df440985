#include "dht/reads/volley.h"

#include <algorithm>

namespace mosaic::dht {
namespace {

// While replies keep coming, only the last one in this many can be late.
constexpr size_t kMessagesForEachStraggler = 8;
// Until one of the last quarter to be sent has its reply, silence may be a stall of the asker's own machine, and no
// hedge helps then.
constexpr Duration kOwnStall = 40ms;

}  // namespace

Volley::Volley(size_t messages, Duration patience, Duration least_grace, Time now)
    : messages_(messages), unanswered_(messages), patience_(patience), least_grace_(least_grace), sent_at_(now) {
  wait_for_more(now);
}

void Volley::note_reply(size_t place, Time now) {
  rear_has_answered_ = rear_has_answered_ || place >= messages_ * 3 / 4;
  if (--unanswered_ == messages_ / 2) {
    half_answered_at_ = now;
  }
  const size_t stragglers = messages_ / kMessagesForEachStraggler;
  if (unanswered_ > stragglers) {
    wait_for_more(now);
    // One slow machine among a dozen often holds more than its share, so the last quarter get only somewhat longer.
    if (unanswered_ <= 2 * stragglers && rear_has_answered_) {
      due_ = std::min(due_, now + least_grace_ + (2 * (now - half_answered_at_)));
    }
  } else if (unanswered_ == stragglers) {
    // Queues spread the replies out, so a busy network is hedged no more than an idle one.
    due_ = now + least_grace_ + ((now - half_answered_at_) / 2);
  }
}

bool Volley::awaits_only_stragglers() const { return unanswered_ <= messages_ / kMessagesForEachStraggler; }

std::optional<Duration> Volley::time_if_only_stragglers_are_left(Time now) const {
  return unanswered_ == messages_ / kMessagesForEachStraggler ? std::optional(now - sent_at_) : std::nullopt;
}

void Volley::wait_for_more(Time now) { due_ = now + patience_ + (rear_has_answered_ ? 0us : kOwnStall); }

}  // namespace mosaic::dht
