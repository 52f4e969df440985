#pragma once

#include "dht/reads/clock_quorum.h"
#include "runtime/runtime.h"

namespace mosaic::dht {

// The largest quorum that the directory has lately called for. Peers that were cut off report running ones as gone,
// and until those have denied it, the network seems to have fewer machines and regions than it has.
class RecentQuorum {
 public:
  // A quorum is kept for this long at least, and twice as long at most.
  static constexpr Duration kKeptFor = 20s;

  RecentQuorum(Clock& clock, const PeerTable& peers);

  // With nobody counted.
  ClockQuorum get() const;

 private:
  Task<> watch_directory();

  Clock& clock_;
  const PeerTable& peers_;
  ClockQuorum older_{peers_};
  ClockQuorum newer_{peers_};
  TaskScope watching_;
};

}  // namespace mosaic::dht
