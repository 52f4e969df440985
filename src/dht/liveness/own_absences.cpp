#include "dht/liveness/own_absences.h"

#include <utility>

#include "runtime/bytes.h"

namespace mosaic::dht {
namespace {

constexpr std::string_view kNote = "absences";
constexpr Duration kShortestNight = 4h;
constexpr Duration kWeek = 7 * 24h;

}  // namespace

OwnAbsences::OwnAbsences(const NetworkClock& network_clock, Store& store)
    : network_clock_(network_clock), store_(store) {
  if (const auto note = store.notes().find(kNote); note != store.notes().end()) {
    ends_ = ByteReader(note->second).read<decltype(ends_)>();
  }
}

void OwnAbsences::tick() {
  const int64_t reading = network_clock_.seconds();
  if ((reading - std::exchange(last_reading_, reading)) * 1s >= kShortestNight) {
    ends_ = {ends_[1], ends_[2], reading};
    store_.put_note(kNote, bytes_of(ends_));
  }
}

bool OwnAbsences::are_frequent() const {
  return ends_.front() != 0 && (network_clock_.seconds() - ends_.front()) * 1s < kWeek;
}

}  // namespace mosaic::dht
