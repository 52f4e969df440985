#pragma once

#include "dht/store.h"
#include "transport/shared_clock.h"

namespace mosaic::dht {

// A time on this peer's disk, by the SharedClock, beyond which it promises no lease's end. Nor does it take a telling
// within kLease of it. A later run has forgotten those, and votes with the horizon in their place. See
// tests/models/dating.pml.
class Horizon {
 public:
  Horizon(const Clock& clock, Store& store, transport::SharedClock& time);

  // As it is known to be on disk.
  Duration synced() const { return synced_; }
  // It may be on disk.
  Duration noted() const { return noted_; }
  // No earlier run went beyond this. The present horizon would do too, but then each epoch after a power cut would
  // make the time leap once more.
  Duration of_earlier_runs() const { return of_earlier_runs_; }

  // Moves it on in the background, if the shared time has come near.
  void keep_ahead();
  // Whether it has reached the time, after one sync at most.
  Task<bool> reach(Duration time);
  // Call it before the store is closed. It goes back to what this run has used, so that a clean restart causes no leap.
  void stop();

 private:
  Task<> move_on();

  const Clock& clock_;
  Store& store_;
  transport::SharedClock& time_;
  Duration of_earlier_runs_{};
  Duration noted_{};
  Duration synced_{};
  Time retry_at_{};
  bool is_stopped_ = false;
  TaskScope moving_;
};

}  // namespace mosaic::dht
