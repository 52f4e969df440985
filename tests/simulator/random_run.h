#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>

#include "tests/simulator/faults.h"
#include "tests/simulator/widening.h"

namespace mosaic::simulator {

struct RunOptions {
  // Or 0 to draw a size from 3 to 16, and now and then 100.
  size_t peers = 0;
  size_t storms = 3;
  // One large machine and a few small, distant ones, which may join later and may be switched off.
  bool uneven = false;
  // Every storm has one slow peer or machine, and no other fault.
  bool only_slowness = false;
  std::set<Widening> wide;
  bool verbose = false;
};

// What a run did, to show that its checks had something to check. It has no pointers, so it can cross processes.
struct RunTotals {
  uint64_t simulated_seconds = 0;
  uint64_t datagrams = 0;
  uint64_t writes_acknowledged = 0;
  uint64_t writes_busy = 0;
  uint64_t reads_complete = 0;
  uint64_t reads_partial = 0;
  uint64_t reads_busy = 0;
  uint64_t splits = 0;
  uint64_t merges = 0;
  uint64_t stripes = 0;
  // Those of removed images, counted at each recovery that checked them to be gone.
  uint64_t postings_removed = 0;
  FaultCounts faults;

  void add(const RunTotals& other);
  bool operator==(const RunTotals&) const = default;
};

struct RunResult {
  std::optional<std::string> violation;
  RunTotals totals;
};

// Founds a network, and then alternates storms under load with full recoveries. The seed decides everything.
RunResult random_run(uint64_t seed, const RunOptions& options);

}  // namespace mosaic::simulator
