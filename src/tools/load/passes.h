// Work that goes through images once, as fast as the network takes it, and asks again until each answer is complete.
#pragma once

#include <algorithm>
#include <cstdint>

#include "tools/load/driver.h"

namespace mosaic::tools::load {

struct PassOptions {
  uint64_t stride_among(uint64_t images) const { return sample == 0 ? 1 : std::max<uint64_t>(images / sample, 1); }

  // Requests in flight, over all threads.
  unsigned concurrency = 32;
  // If not zero, no more images than this are begun in a second, over all threads.
  double rate = 0;
  // How long one image may take before the pass gives up.
  double patience_s = 120;
  // Starts at this image.
  uint64_t from = 0;
  // If not zero, only about this many images, evenly spread.
  uint64_t sample = 0;
};

// Publishes this shard's part of the preload.
Report preload(const LoadContext& context, const PassOptions& options);
// Publishes the famous picture, and so many copies of it.
Report publish_crowd(const LoadContext& context, const PassOptions& options, uint64_t copies);
// Removes so many of those copies, or with none the preload. The report lists them as removed.
Report take_down(const LoadContext& context, const PassOptions& options, uint64_t copies);
// Each preloaded image must be top for itself and with one descriptor changed, and have three copies of every posting.
Report verify_preload(const LoadContext& context, const PassOptions& options);
// The same for the images that a run left published, or a sample of them. All that it removed must be gone.
Report verify_run(const LoadContext& context, const PassOptions& options, const Report& run);
// Asks for each easy and each hard copy once, and for as many unrelated images.
Report measure_recall(const LoadContext& context, const PassOptions& options);

}  // namespace mosaic::tools::load
