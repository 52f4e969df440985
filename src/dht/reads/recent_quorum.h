#pragma once

#include "dht/reads/clock_quorum.h"
#include "runtime/runtime.h"

namespace mosaic::dht {

class Directory;

// The largest quorum that the directory has lately called for. Peers that were cut off report running ones as gone,
// and until those have denied it, the network seems to have fewer machines and regions than it has.
class RecentQuorum {
 public:
  // A quorum is kept for this long at least, and twice as long at most.
  static constexpr Duration kKeptFor = 20s;

  RecentQuorum(Clock& clock, const Directory& directory);

  // With nobody counted.
  ClockQuorum get() const;

 private:
  ClockQuorum by_live_peers() const;
  // A peer that is cut off lists the others as gone for as long as that lasts, but its routes go on naming them.
  ClockQuorum by_routes() const;
  Task<> watch_directory();

  Clock& clock_;
  const Directory& directory_;
  ClockQuorum older_ = by_live_peers();
  ClockQuorum newer_ = older_;
  TaskScope watching_;
};

}  // namespace mosaic::dht
