#include "runtime/real/backlog.h"

#include <algorithm>
#include <utility>

namespace mosaic::real {

void Backlog::add(Change change) {
  const std::lock_guard lock(mutex_);
  bytes_ += change.bytes;
  changes_.push_back(std::move(change));
}

void Backlog::finish() {
  const std::lock_guard turn(turn_);
  std::unique_lock lock(mutex_);
  for (size_t left = changes_.size(); left > 0; --left) {
    std::function<void()> make = std::move(changes_.front().make);
    lock.unlock();
    std::exchange(make, nullptr)();
    lock.lock();
    bytes_ -= changes_.front().bytes;
    changes_.pop_front();
  }
}

bool Backlog::touches(std::string_view file) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::find(changes_, file, &Change::file) != changes_.end();
}

size_t Backlog::bytes() const {
  const std::lock_guard lock(mutex_);
  return bytes_;
}

std::optional<Time> Backlog::waiting_since() const {
  const std::lock_guard lock(mutex_);
  return changes_.empty() ? std::nullopt : std::optional(changes_.front().asked_at);
}

}  // namespace mosaic::real
