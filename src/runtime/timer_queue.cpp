#include "runtime/timer_queue.h"

#include <algorithm>
#include <utility>

namespace mosaic {

Clock::TimerId TimerQueue::add(Time when, std::function<void()> callback) {
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  slots_[slot].callback = std::move(callback);
  heap_.emplace_back();
  settle(heap_.size() - 1, {.when = when, .order = next_order_++, .slot = slot});
  return Clock::TimerId{(uint64_t{slots_[slot].generation} << 32) | slot};
}

std::function<void()> TimerQueue::take(Clock::TimerId timer) {
  const auto id = static_cast<uint64_t>(timer);
  const auto slot = static_cast<uint32_t>(id);
  return slot < slots_.size() && slots_[slot].generation == id >> 32 ? remove(slot) : nullptr;
}

void TimerQueue::clear() {
  while (!empty()) {
    remove(heap_.back().slot);
  }
}

std::function<void()> TimerQueue::remove(uint32_t slot) {
  Slot& removed = slots_[slot];
  removed.generation = std::max(removed.generation + 1, 1U);
  free_slots_.push_back(slot);
  const Node last = heap_.back();
  heap_.pop_back();
  if (last.slot != slot) {
    settle(removed.position, last);
  }
  return std::exchange(removed.callback, nullptr);
}

// Fills the hole at `position` with `node`, moving it up or down to where it belongs.
void TimerQueue::settle(size_t position, Node node) {
  while (position > 0 && node.before(heap_[(position - 1) / 2])) {
    place(position, heap_[(position - 1) / 2]);
    position = (position - 1) / 2;
  }
  for (size_t child = (2 * position) + 1; child < heap_.size(); child = (2 * position) + 1) {
    if (child + 1 < heap_.size() && heap_[child + 1].before(heap_[child])) {
      ++child;
    }
    if (!heap_[child].before(node)) {
      break;
    }
    place(position, heap_[child]);
    position = child;
  }
  place(position, node);
}

void TimerQueue::place(size_t position, Node node) {
  heap_[position] = node;
  slots_[node.slot].position = position;
}

}  // namespace mosaic
