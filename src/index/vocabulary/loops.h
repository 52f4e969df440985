// Peers derive successors by hash, so their own plans never lead back to an earlier word. Imported ones might.
#pragma once

#include <cstdint>
#include <span>

#include "index/vocabulary/plan.h"

namespace mosaic::index {

class Vocabulary;

// Plans are final, so a loop that has got in stays. Postings whose way would never end go to this word instead, and
// every lookup that meets a loop asks it too. In all else it is a word like any other.
inline constexpr Word kRefuge{0x6d6f736169632e32};

// Follows one way from word to word, and notices by Brent's method if it goes round.
class LoopWatch {
 public:
  explicit LoopWatch(Word first) : marked_(first) {}

  // `next`, or the refuge if the way has come round.
  Word step_to(Word next) {
    if (next == marked_) {
      ++loops_;
      return marked_ = kRefuge;
    }
    if (++steps_ == steps_until_mark_) {
      steps_until_mark_ *= 2;
      marked_ = next;
    }
    return next;
  }
  // The way from the refuge goes round too. It is left at a retired word, where requests fail.
  bool is_lost() const { return loops_ > 1; }

 private:
  Word marked_;
  uint64_t steps_ = 0;
  uint64_t steps_until_mark_ = 1;
  int loops_ = 0;
};

// Whether these plans and the known retirements together hold a loop.
bool form_a_loop(std::span<const Plan> plans, const Vocabulary& known);

}  // namespace mosaic::index
