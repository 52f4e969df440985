#pragma once

#include <deque>

#include "transport/rpc.h"

namespace mosaic::dht {

// The door of background work, which cannot be refused: its messages leave one at a time, `Pressure::background_gap`
// apart.
class Turns {
 public:
  Turns(Clock& clock, const transport::Rpc& rpc) : clock_(clock), rpc_(rpc), timer_(clock) {}

  // Whether one message may leave now.
  bool take();
  // Ends when a turn is free, after all who began to wait earlier. The turn need not be taken.
  Future<> wait();

 private:
  void call_next();

  Clock& clock_;
  const transport::Rpc& rpc_;
  Time taken_at_ = Time::min();
  std::deque<Promise<>> waiting_;
  Timer timer_;
};

}  // namespace mosaic::dht
