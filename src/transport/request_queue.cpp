#include "transport/request_queue.h"

#include <utility>

namespace mosaic::transport {
namespace {

constexpr Duration kSlice = 500us;
// Ends a slice in the simulator, where work takes no time.
constexpr size_t kMostInSlice = 4096;
// One turn in this many goes to the class that is most overdue, if any is.
constexpr size_t kTurnsForEachOverdue = 4;
constexpr std::array<Duration, kPriorities> kOverdueAfter = {0ms, 0ms, 50ms, 200ms};

}  // namespace

void RequestQueue::add(Priority priority, Item item) {
  classes_[index_of(priority)].push_back(std::move(item));
  if (!std::exchange(slice_planned_, true)) {
    clock_.post([alive = std::weak_ptr(alive_)] {
      if (const auto queue = alive.lock()) {
        (*queue)->run_slice();
      }
    });
  }
}

void RequestQueue::handle_now(Priority priority, Item item) {
  if (clock_.now() > item.deadline || !serves(item.method)) {
    ++counters_.requests_dropped[index_of(priority)];
    return;
  }
  handlers_[item.method](std::move(item.request));
}

void RequestQueue::run_slice() {
  const Time end = clock_.now() + kSlice;
  for (size_t handled = 0;; ++handled) {
    const Time now = clock_.now();
    if (now >= end || handled == kMostInSlice) {
      next_slice_.set(now, [this] { run_slice(); });
      return;
    }
    const std::optional<Priority> priority = choose_class(now);
    if (!priority) {
      slice_planned_ = false;
      return;
    }
    Item item = std::move(classes_[index_of(*priority)].front());
    classes_[index_of(*priority)].pop_front();
    if (priority == Priority::search) {
      meter_.add_own_wait(now - item.arrived);
    }
    handle_now(*priority, std::move(item));
  }
}

std::optional<Priority> RequestQueue::choose_class(Time now) {
  const bool overdue_turn = ++turns_ % kTurnsForEachOverdue == 0;
  std::optional<Priority> chosen;
  Duration most_overdue{};
  for (size_t index = 0; index < kPriorities; ++index) {
    if (classes_[index].empty()) {
      continue;
    }
    const Duration overdue = now - classes_[index].front().arrived - kOverdueAfter[index];
    if (!chosen) {
      chosen = static_cast<Priority>(index);
    } else if (overdue_turn && chosen != Priority::control && overdue > most_overdue) {
      chosen = static_cast<Priority>(index);
      most_overdue = overdue;
    }
  }
  return chosen;
}

Duration RequestQueue::backlog(Priority priority) const {
  const std::deque<Item>& items = classes_[index_of(priority)];
  return items.empty() ? 0us : clock_.now() - items.front().arrived;
}

}  // namespace mosaic::transport
