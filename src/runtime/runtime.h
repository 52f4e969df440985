// Everything that protocol code may know of the outside world. `real/` and `simulated/` implement it.
#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <span>
#include <string_view>

#include "runtime/clock.h"
#include "runtime/disk.h"
#include "runtime/future.h"
#include "runtime/network.h"
#include "runtime/spare_cores.h"

namespace mosaic {

// Usable with <random> and std::shuffle. Unpredictable in the real runtime, and drawn from the seed in the simulator.
class Random {
 public:
  using result_type = uint64_t;

  virtual ~Random() = default;
  virtual uint64_t operator()() = 0;

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return std::numeric_limits<uint64_t>::max(); }
  uint64_t below(uint64_t bound) { return (*this)() % bound; }
  // Between half and one and a half times `mean`.
  Duration jitter(Duration mean) { return mean / 2 + Duration(below(mean.count() + 1)); }
};

// Long computations, at a low priority and off the peer's thread.
class Workers {
 public:
  virtual ~Workers() = default;
  // `work` runs even if the future is dropped, so it must own, or share ownership of, all that it touches.
  virtual Future<> run(std::function<void()> work) = 0;
};

class Log {
 public:
  virtual ~Log() = default;
  virtual void info(std::string_view line) = 0;
  virtual void warn(std::string_view line) = 0;
};

struct Runtime {
  Clock& clock;
  Random& random;
  Network& network;
  Disk& disk;
  Workers& workers;
  SpareCores& spare_cores;
  Log& log;
};

}  // namespace mosaic
