#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "runtime/clock.h"

namespace mosaic {

// Callbacks in order of time, and of addition where times are equal. Most timers are cancelled, so that is cheap and
// frees their memory at once.
class TimerQueue {
 public:
  Clock::TimerId add(Time when, std::function<void()> callback);
  // Empty if the timer was taken or cancelled before.
  std::function<void()> take(Clock::TimerId timer);
  void cancel(Clock::TimerId timer) { take(timer); }
  void clear();

  bool empty() const { return heap_.empty(); }
  // These two require a timer.
  Time earliest() const { return heap_.front().when; }
  std::function<void()> take_earliest() { return remove(heap_.front().slot); }

 private:
  struct Node {
    Time when;
    uint64_t order;
    uint32_t slot;

    bool before(const Node& other) const { return when != other.when ? when < other.when : order < other.order; }
  };
  struct Slot {
    std::function<void()> callback;
    uint32_t position = 0;
    // Part of the timer's id, so that an id outlives its slot harmlessly.
    uint32_t generation = 1;
  };

  std::function<void()> remove(uint32_t slot);
  void settle(size_t position, Node node);
  void place(size_t position, Node node);

  std::vector<Node> heap_;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slots_;
  uint64_t next_order_ = 0;
};

}  // namespace mosaic
