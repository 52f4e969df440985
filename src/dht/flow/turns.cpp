#include "dht/flow/turns.h"

#include <algorithm>

namespace mosaic::dht {
namespace {

// The gap may shrink meanwhile.
constexpr Duration kLongestSleep = 1s;

}  // namespace

bool Turns::take() {
  const Time now = clock_.now();
  const bool is_free = now >= taken_at_ + rpc_.pressure().background_gap();
  taken_at_ = is_free ? now : taken_at_;
  return is_free;
}

Future<> Turns::wait() {
  if (!timer_.pending()) {
    timer_.set(clock_.now(), [this] { call_next(); });
  }
  return waiting_.emplace_back(clock_).future();
}

void Turns::call_next() {
  const Time now = clock_.now();
  const Time free_at = taken_at_ + rpc_.pressure().background_gap();
  if (now >= free_at) {
    waiting_.front().set();
    waiting_.pop_front();
  }
  if (!waiting_.empty()) {
    timer_.set(std::clamp(free_at, now, now + kLongestSleep), [this] { call_next(); });
  }
}

}  // namespace mosaic::dht
