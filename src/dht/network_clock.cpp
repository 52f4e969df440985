#include "dht/network_clock.h"

#include <algorithm>

#include "runtime/bytes.h"

namespace mosaic::dht {
namespace {

constexpr std::string_view kNote = "network-clock";
constexpr int64_t kSecondsBetweenSaves = 60;

}  // namespace

NetworkClock::NetworkClock(const Clock& clock, Store& store)
    : clock_(clock), store_(store), zero_at_(clock.now() - 1s) {
  if (const auto note = store.notes().find(kNote); note != store.notes().end()) {
    saved_seconds_ = ByteReader(note->second).read<int64_t>();
    hear(saved_seconds_);
  }
}

void NetworkClock::hear(int64_t seconds) { zero_at_ = std::min<Time>(zero_at_, clock_.now() - (seconds * 1s)); }

void NetworkClock::save_if_due() {
  // It needs no sync of its own, since a store syncs as it forgets a deletion.
  if (seconds() >= saved_seconds_ + kSecondsBetweenSaves) {
    saved_seconds_ = seconds();
    store_.put_note(kNote, bytes_of(saved_seconds_));
  }
}

}  // namespace mosaic::dht
