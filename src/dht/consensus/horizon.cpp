#include "dht/consensus/horizon.h"

#include <algorithm>

#include "dht/timing.h"
#include "runtime/bytes.h"

namespace mosaic::dht {
namespace {

constexpr std::string_view kNote = "horizon";
// The time leaps by up to that when an epoch needs restarted voters. A peer syncs once in half of it.
constexpr Duration kAhead = 10min;
constexpr Duration kPauseAfterFailure = 1s;

}  // namespace

Horizon::Horizon(const Clock& clock, Store& store, transport::SharedClock& time)
    : clock_(clock), store_(store), time_(time) {
  if (const auto note = store.notes().find(kNote); note != store.notes().end()) {
    // It is not yet `synced`, since the last run may have been killed before its sync.
    of_earlier_runs_ = noted_ = Duration(ByteReader(note->second).read<int64_t>());
    time.recall(noted_);
  }
}

void Horizon::keep_ahead() {
  if (time_.now() + (kAhead / 2) > synced_ && moving_.size() == 0 && clock_.now() >= retry_at_) {
    moving_.spawn(move_on());
  }
}

Task<bool> Horizon::reach(Duration time) {
  if (time + kLease > synced_) {
    time_.hear(time);
    co_await move_on();
  }
  co_return time + kLease <= synced_ && !is_stopped_;
}

void Horizon::stop() {
  if (!std::exchange(is_stopped_, true) && noted_ > 0s) {
    noted_ = std::max(of_earlier_runs_, std::min(noted_, time_.now() + kLease));
    synced_ = std::min(synced_, noted_);
    store_.put_note(kNote, bytes_of(int64_t{noted_.count()}));
  }
}

Task<> Horizon::move_on() {
  if (is_stopped_) {
    co_return;
  }
  const Duration wanted = noted_ = std::max(noted_, time_.now() + kAhead);
  store_.put_note(kNote, bytes_of(int64_t{wanted.count()}));
  if (co_await store_.sync()) {
    synced_ = std::max(synced_, std::min(wanted, noted_));
  } else {
    retry_at_ = clock_.now() + kPauseAfterFailure;
  }
}

}  // namespace mosaic::dht
