#include "dht/reads/keeper_time.h"

#include <algorithm>

namespace mosaic::dht {
namespace {

// The most that another clock can have run meanwhile, if each is 2% off.
Duration stretched(Duration elapsed) { return elapsed * 1041 / 1000; }

}  // namespace

void KeeperTime::add(const Reading& reading, Time polled_at, Time heard_at) {
  std::erase_if(samples_, [&](const Sample& sample) {
    return sample.reading.keeper != reading.keeper || heard_at - sample.polled_at > kMemory;
  });
  samples_.push_back({reading, polled_at, heard_at});
}

TimeNote::ByKeeper KeeperTime::note(Time now, std::optional<Time> leased_at) const {
  TimeNote::ByKeeper times{.earliest = Duration::min(), .latest = Duration::max()};
  for (const auto& [reading, polled_at, heard_at] : samples_) {
    const Duration since_poll = stretched(now - polled_at);
    if (since_poll > kMemory) {
      continue;
    }
    times.keeper = reading.keeper;
    times.earliest = std::max(times.earliest, reading.time + std::min(reading.after + (now - heard_at), kReach));
    times.latest = std::min(times.latest, reading.time + std::max(since_poll - reading.before, kReach));
    if (leased_at > heard_at) {
      const Duration end = reading.time + std::min(reading.after + (*leased_at - heard_at) + kLease, kReach);
      times.leases_end = std::max(times.leases_end.value_or(end), end);
    }
  }
  return times.keeper == KeeperId::none ? TimeNote::ByKeeper{} : times;
}

}  // namespace mosaic::dht
