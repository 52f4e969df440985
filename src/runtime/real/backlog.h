#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/clock.h"

namespace mosaic::real {

// Changes to files that have been asked for and not yet made. They are made in order, by whichever thread needs them
// first, and only `finish` waits for the disk. Any thread may call.
class Backlog {
 public:
  struct Change {
    std::string file;
    // The memory that `make` holds.
    size_t bytes = 0;
    Time asked_at;
    std::function<void()> make;
  };

  void add(Change change);
  // Returns once all that were added before the call have been made.
  void finish();

  // These count a change until it has been made in full.
  bool touches(std::string_view file) const;
  size_t bytes() const;
  std::optional<Time> waiting_since() const;

 private:
  // Held while a change is made.
  std::mutex turn_;
  mutable std::mutex mutex_;
  std::deque<Change> changes_;
  size_t bytes_ = 0;
};

}  // namespace mosaic::real
