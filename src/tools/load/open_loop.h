// Requests at random times and a steady rate, however slowly they are answered.
#pragma once

#include <cstdint>

#include "tools/load/driver.h"
#include "tools/load/progress.h"

namespace mosaic::tools::load {

struct OpenLoopOptions {
  static constexpr uint32_t kMaxRun = (1 << 20) - 1;

  // Each a second, for this process.
  double searches = 100;
  double publishes = 10;
  double removals = 1;
  // Further searches, for the famous picture.
  double famous = 0;
  double warm_up_s = 0;
  double duration_s = 30;
  // The image of rank r is asked for in proportion to 1 / r^zipf_exponent.
  double zipf_exponent = 0.8;
  // If not zero, other clusters become hot and other images popular this often.
  double hot_change_s = 0;
  uint64_t first_hot_set = 0;
  // From 1 to kMaxRun. Chooses the schedule and the new images, which must not be in the network yet.
  uint32_t run = 1;
};

// The warm-up ends at the context's start. When asked to stop, it sends no more, and waits for what is in flight.
Report run_open_loop(const LoadContext& context, const OpenLoopOptions& options, Progress& progress);

}  // namespace mosaic::tools::load
