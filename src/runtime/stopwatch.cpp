#include "runtime/stopwatch.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace mosaic {
namespace {

constexpr double kBucketsPerDoubling = 4;
constexpr int kFirstBucket = -56;

}  // namespace

double PhaseTimes::bound_in_seconds(int bucket) { return std::exp2(bucket / kBucketsPerDoubling); }

void PhaseTimes::add(std::string_view phase, Duration since_arrival) {
  const double bucket = std::ceil(kBucketsPerDoubling * std::log2(since_arrival / 1.0s));
  ++by_phase_[phase][bucket > kFirstBucket ? static_cast<int>(bucket) : kFirstBucket];
}

struct Stopwatch::Run {
  Clock& clock;
  PhaseTimes& times;
  Time began = clock.now();
  std::vector<std::string_view> noted{};
};

Stopwatch::Stopwatch(Clock& clock, PhaseTimes& times) : run_(std::make_shared<Run>(clock, times)) {}

bool Stopwatch::note(std::string_view phase) const {
  if (!run_ || std::ranges::count(run_->noted, phase) > 0) {
    return false;
  }
  run_->noted.push_back(phase);
  run_->times.add(phase, run_->clock.now() - run_->began);
  return true;
}

bool Stopwatch::note_parts(size_t ended, size_t parts) const {
  if (ended == (parts + 1) / 2) {
    note("half");
  }
  if (ended == parts - (parts / 10)) {
    note("nine_tenths");
  }
  return ended == parts && note("last");
}

}  // namespace mosaic
