// Lets a client say, in this peer's own time, how long a write may wait. Neither side's calendar matters.
#pragma once

#include <string>
#include <string_view>

#include "app/http/message.h"
#include "runtime/runtime.h"

namespace mosaic::app {

class RunClock {
 public:
  explicit RunClock(Runtime& runtime);

  // "RUN.MS": a number that is new at every start, and the milliseconds since.
  std::string reading() const;
  // From a list of such readings, of which one must be this run's. An empty list sets no limit.
  Outcome<Time> parse_limit(std::string_view readings) const;

 private:
  Clock& clock_;
  std::string run_;
  Time started_;
};

}  // namespace mosaic::app
