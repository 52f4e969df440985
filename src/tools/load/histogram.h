#pragma once

#include <chrono>
#include <cstdint>
#include <map>

namespace mosaic::tools::load {

// Waits, kept to within 0.6%. Unlike percentiles, histograms from several machines add up.
struct Histogram {
  void add(std::chrono::nanoseconds wait);
  void merge(const Histogram& other);
  uint64_t count() const;
  // Of these waits and `endless` more that never ended. Infinite if it falls among those, and NaN if there are none.
  double percentile_ms(double percent, uint64_t endless = 0) const;

  std::map<int, uint64_t> buckets;
};

}  // namespace mosaic::tools::load
