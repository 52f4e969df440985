#pragma once

#include "runtime/simulated/seeded_random.h"

namespace mosaic::simulated {

// A job runs at one moment and is reported at a later one, and anything may happen before either.
class SeededSpareCores final : public SpareCores {
 public:
  struct Habits {
    // Of the jobs offered, whatever their size.
    double share_taken = 0;
    // Before a job runs, and again before it is reported.
    Duration least_wait = 10us;
    Duration most_wait = 1ms;
  };

  SeededSpareCores(Clock& clock, SeededRandom& random) : clock_(clock), random_(random) {}

  void set_habits(Habits habits) { habits_ = habits; }

  bool would_help(Duration /*work*/) override { return random_.chance(habits_.share_taken); }

  Future<> run(std::function<void()> work) override {
    const Promise<> done(clock_);
    clock_.schedule(after_a_wait(), [this, done, work = std::move(work)] {
      work();
      clock_.schedule(after_a_wait(), [done] { done.set(); });
    });
    return done.future();
  }

 private:
  Time after_a_wait() { return clock_.now() + random_.between(habits_.least_wait, habits_.most_wait); }

  Clock& clock_;
  SeededRandom& random_;
  Habits habits_;
};

}  // namespace mosaic::simulated
