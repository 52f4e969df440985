#include "dht/routing/volley.h"

namespace mosaic::dht {
namespace {

// While replies keep coming, only the last one in this many can be late.
constexpr size_t kMessagesForEachStraggler = 8;
// The more of a volley is silent, the likelier it is that the asker's own machine has stalled, and no hedge helps then.
constexpr Duration kOwnStall = 40ms;

}  // namespace

Volley::Volley(size_t messages, Duration patience, Duration least_grace, Time now)
    : messages_(messages), unanswered_(messages), patience_(patience), least_grace_(least_grace) {
  wait_for_more(now);
}

void Volley::note_reply(Time now) {
  if (--unanswered_ == messages_ / 2) {
    half_answered_at_ = now;
  }
  const size_t stragglers = messages_ / kMessagesForEachStraggler;
  if (unanswered_ > stragglers) {
    wait_for_more(now);
  } else if (unanswered_ == stragglers) {
    // Queues spread the replies out, so a busy network is hedged no more than an idle one.
    due_ = now + least_grace_ + ((now - half_answered_at_) / 2);
  }
}

void Volley::wait_for_more(Time now) {
  const double silent = static_cast<double>(unanswered_) / static_cast<double>(messages_);
  due_ = now + patience_ + std::chrono::duration_cast<Duration>(kOwnStall * silent * silent);
}

}  // namespace mosaic::dht
