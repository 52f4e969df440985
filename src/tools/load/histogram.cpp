#include "tools/load/histogram.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace mosaic::tools::load {
namespace {

constexpr double kBucketsPerDoubling = 64;

}  // namespace

void Histogram::add(std::chrono::nanoseconds wait) {
  const double microseconds = std::max(std::chrono::duration<double, std::micro>(wait).count(), 1.0);
  ++buckets[static_cast<int>(std::lround(std::log2(microseconds) * kBucketsPerDoubling))];
}

void Histogram::merge(const Histogram& other) {
  for (const auto& [bucket, waits] : other.buckets) {
    buckets[bucket] += waits;
  }
}

uint64_t Histogram::count() const {
  uint64_t total = 0;
  for (const auto& [bucket, waits] : buckets) {
    total += waits;
  }
  return total;
}

double Histogram::percentile_ms(double percent, uint64_t endless) const {
  const double rank = static_cast<double>(count() + endless) * percent / 100;
  double seen = 0;
  for (const auto& [bucket, waits] : buckets) {
    seen += waits;
    if (seen >= rank) {
      return std::exp2(bucket / kBucketsPerDoubling) / 1000;
    }
  }
  return endless > 0 ? std::numeric_limits<double>::infinity() : std::numeric_limits<double>::quiet_NaN();
}

}  // namespace mosaic::tools::load
