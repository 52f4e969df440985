#include "dht/reads/time_note.h"

#include <algorithm>
#include <limits>

namespace mosaic::dht {
namespace {

constexpr uint8_t kRestsOnLease = 1;
constexpr uint8_t kWasConfirmed = 2;

using Offset = int16_t;
constexpr Offset kLongAgo = std::numeric_limits<Offset>::min();

Offset offset_of(std::optional<Duration> time, Duration latest) {
  const int64_t ms = time ? std::chrono::floor<std::chrono::milliseconds>(*time - latest).count() : kLongAgo;
  return static_cast<Offset>(std::clamp<int64_t>(ms, kLongAgo, std::numeric_limits<Offset>::max()));
}

std::optional<Duration> time_of(Offset offset, Duration latest) {
  return offset == kLongAgo ? std::nullopt : std::optional(latest + (offset * 1ms));
}

}  // namespace

TimeNote TimeNote::read(ByteReader& reader) {
  TimeNote note;
  for (ByKeeper& times : note.by_keeper) {
    times.keeper = reader.read<KeeperId>();
    times.latest = Duration(reader.read<int64_t>());
    times.earliest = time_of(reader.read<Offset>(), times.latest).value_or(Duration::min());
    times.leases_end = time_of(reader.read<Offset>(), times.latest);
  }
  const auto admissions = reader.read<uint32_t>();
  const auto flags = reader.read<uint8_t>();
  note.admissions = (flags & kRestsOnLease) != 0 ? std::optional(admissions) : std::nullopt;
  note.was_confirmed = (flags & kWasConfirmed) != 0;
  return note;
}

void TimeNote::append_to(std::string& out) const {
  for (const ByKeeper& times : by_keeper) {
    append(out, times.keeper);
    append(out, int64_t{times.latest.count()});
    append(out, offset_of(times.earliest, times.latest));
    append(out, offset_of(times.leases_end, times.latest));
  }
  append(out, admissions.value_or(0));
  append(out, static_cast<uint8_t>((admissions ? kRestsOnLease : 0) | (was_confirmed ? kWasConfirmed : 0)));
}

}  // namespace mosaic::dht
