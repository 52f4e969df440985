// When the phases of requests end, counted from each request's arrival.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string_view>

#include "runtime/clock.h"

namespace mosaic {

// Of all requests of one kind.
class PhaseTimes {
 public:
  // Requests by their bucket. Buckets are a fifth wide, and empty ones are left out.
  using Counts = std::map<int, uint64_t>;

  // The time that a bucket's phases ended by. The first, of about 60 us, has all quicker ones too.
  static double bound_in_seconds(int bucket);

  // REQUIRES: the phase's name is a literal.
  void add(std::string_view phase, Duration since_arrival);
  const std::map<std::string_view, Counts>& by_phase() const { return by_phase_; }

 private:
  std::map<std::string_view, Counts> by_phase_;
};

// Times one request. Copies time the same one, and a default one notes nothing.
class Stopwatch {
 public:
  Stopwatch() = default;
  // Both must be there whenever a phase is noted.
  Stopwatch(Clock& clock, PhaseTimes& times);

  // Only a phase's first end counts, so a request that tries again is not counted twice. True if this was it.
  // REQUIRES: the name is a literal.
  bool note(std::string_view phase) const;
  // Call it as each of the parts ends that the request waits for together. It notes "half", "nine_tenths" and "last".
  // True if it has noted the last.
  bool note_parts(size_t ended, size_t parts) const;

 private:
  struct Run;
  std::shared_ptr<Run> run_;
};

}  // namespace mosaic
