#pragma once

#include <functional>
#include <vector>

#include "dht/juries/poll.h"

namespace mosaic::dht {

// Time is cut into slots, and each has one teller. So the whole network makes one telling in a slot, however many
// ranges wait for it. Nothing but the cost rests on that: any peer may tell any time.
inline constexpr Duration kTellingSlot = 250ms;

// Tells the juries the end of a slot, for all who have asked.
class Teller {
 public:
  Teller(Runtime& runtime, transport::Rpc& rpc, const Directory& directory);

  // The latest time whose telling this peer knows to be complete.
  Duration told() const { return told_; }
  void note_told(Duration time);
  // For a recovery, whose overruled jurors may live on and be heard. Tells each of the juries, for some seconds at
  // most.
  Task<> tell_each(std::vector<Jury> juries, Duration time);

  uint64_t tellings() const { return tellings_; }

 private:
  struct Request {
    Duration needed;
    Duration slot_end;
    // When it may be told, by this peer's clock.
    Time due;
    std::function<void(std::string)> reply;
  };

  void take(transport::Request request);
  void tell_what_is_due();
  Task<> tell(Duration time);
  // One of each panel, with as few voters in all as may be.
  std::vector<Jury> choose_juries() const;
  void reply_through(Duration slot_end);

  PollContext context_;
  Duration told_{};
  std::vector<Request> requests_;
  Time next_telling_at_{};
  uint64_t tellings_ = 0;
  Timer timer_;
  TaskScope tasks_;
};

}  // namespace mosaic::dht
