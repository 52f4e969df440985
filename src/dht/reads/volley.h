// Many messages that left together for equally distant holders. Most of their delay is the asker's own, and differs
// from one search to the next, so they are judged against each other and not against the past. See journal/volleys.md.
#pragma once

#include <cstddef>
#include <optional>

#include "runtime/clock.h"

namespace mosaic::dht {

class Volley {
 public:
  // Fewer say too little about each other.
  static constexpr size_t kLeastMessages = 16;

  // `patience` is that for a lone message. The last few messages get at least `least_grace` more than the others took.
  Volley(size_t messages, Duration patience, Duration least_grace, Time now);

  // `place` counts the messages that were sent before this one.
  void note_reply(size_t place, Time now);
  bool has_replies() const { return unanswered_ < messages_; }
  bool awaits_only_stragglers() const;
  bool is_mostly_answered() const { return unanswered_ <= messages_ / 4; }
  // The round trip of the reply that was noted last, if that was the middle one.
  std::optional<Duration> median_if_just_reached() const {
    return unanswered_ == messages_ / 2 ? std::optional(half_answered_at_ - sent_at_) : std::nullopt;
  }
  // Likewise, if it was the last before the stragglers.
  std::optional<Duration> time_if_only_stragglers_are_left(Time now) const;
  // When those that are still unanswered are late.
  Time due() const { return due_; }

 private:
  void wait_for_more(Time now);

  size_t messages_;
  size_t unanswered_;
  Duration patience_;
  Duration least_grace_;
  Time sent_at_;
  bool rear_has_answered_ = false;
  Time half_answered_at_;
  Time due_;
};

}  // namespace mosaic::dht
