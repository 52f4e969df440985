#include "dht/network_clock.h"

#include <algorithm>
#include <utility>

#include "runtime/bytes.h"

namespace mosaic::dht {
namespace {

constexpr std::string_view kNote = "network-clock";
constexpr int64_t kSecondsBetweenSaves = 60;
// One peer's clock may really be the fastest, and it dates its copies by that.
constexpr int kSecondsForEachGained = 16;

}  // namespace

NetworkClock::NetworkClock(const Clock& clock, Store& store)
    : clock_(clock), store_(store), zero_at_(clock.now() - 1s) {
  if (const auto note = store.notes().find(kNote); note != store.notes().end()) {
    saved_seconds_ = ByteReader(note->second).read<int64_t>();
    advance_to(saved_seconds_);
  }
}

void NetworkClock::hear(transport::Contact from, int64_t seconds) {
  const Duration reading = std::clamp<int64_t>(seconds, 0, kHighestCredible) * 1s;
  const Time now = clock_.now();
  advance_to(others_.hear(from, reading, now).value_or(0s) / 1s);
  if (now - reading < zero_at_) {
    const Duration since = std::min<Duration>(now - std::exchange(followed_one_at_, now), 1min);
    zero_at_ = std::max<Time>(now - reading, zero_at_ - (since / kSecondsForEachGained));
  }
}

void NetworkClock::advance_to(int64_t seconds) { zero_at_ = std::min<Time>(zero_at_, clock_.now() - (seconds * 1s)); }

void NetworkClock::save_if_due() {
  // It needs no sync of its own, since a store syncs as it forgets a deletion.
  if (seconds() >= saved_seconds_ + kSecondsBetweenSaves) {
    saved_seconds_ = seconds();
    store_.put_note(kNote, bytes_of(saved_seconds_));
  }
}

}  // namespace mosaic::dht
