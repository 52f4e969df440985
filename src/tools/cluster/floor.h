// The least that Mosaic's traffic can cost on a set of machines: bare datagrams and syncs, with no work behind them.
#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "tools/cluster/hosts.h"

namespace mosaic::tools::cluster {

struct FloorOptions {
  // Process i of a host takes the UDP port i after the host's own.
  std::vector<Host> hosts;
  size_t host_index = 0;
  unsigned processes = 60;
  unsigned fan_out = 80;
  // A second: from each machine, and from each process.
  double searches = 5;
  double chatter = 25;
  // A Unix time.
  double start_at = 0;
  double seconds = 30;
  std::string sync_file;
};

// Each process echoes what it gets, chatters with random others, and now and then "searches": it asks many at once and
// waits for the last reply. Each wait is printed as a line, `search MS` or `sync MS`. Nothing is sent twice, so a
// search with a lost datagram prints `lost`. Throws std::runtime_error. REQUIRES: the program has only one thread.
void measure_floor(const FloorOptions& options);

}  // namespace mosaic::tools::cluster
