// Work that goes through images once, as fast as the network takes it, and asks again until each answer is complete.
#pragma once

#include <cstdint>
#include <span>

#include "tools/load/driver.h"
#include "tools/load/ledger.h"

namespace mosaic::tools::load {

struct PassOptions {
  // Requests in flight, over all threads.
  unsigned concurrency = 32;
  // How long one image may take before the pass gives up.
  double patience_s = 120;
  // Starts at this image.
  uint64_t from = 0;
  // If not zero, only about this many images, evenly spread.
  uint64_t sample = 0;
};

// Publishes this shard's part of the preload.
Report preload(const LoadContext& context, const PassOptions& options);
// Each preloaded image must be top for itself and with one descriptor changed, and have three copies of every posting.
Report verify_preload(const LoadContext& context, const PassOptions& options);
// The same for the images that a run left published, one ledger for each thread. Those it removed must be gone.
Report verify_ledgers(const LoadContext& context, const PassOptions& options, std::span<Ledger> ledgers);
// Asks for each easy and each hard copy once, and for as many unrelated images.
Report measure_recall(const LoadContext& context, const PassOptions& options);

}  // namespace mosaic::tools::load
