#include "transport/windows.h"

#include <algorithm>

namespace mosaic::transport {

bool Windows::enter(Id id, uint32_t call, size_t bytes) {
  Window& window = windows_[id];
  bytes = std::max(bytes, kLeastBytesCounted);
  if (!window.waiting.empty() || !window.has_room()) {
    window.waiting.emplace(call, bytes);
    return false;
  }
  window.sent.emplace(call, bytes);
  window.bytes_sent += bytes;
  return true;
}

void Windows::leave(Id id, uint32_t call, bool arrived) {
  constexpr size_t kArrivedForEachByteWider = 4;
  Window& window = windows_.at(id);
  if (const auto sent = window.sent.extract(call)) {
    window.bytes_sent -= sent.mapped();
    window.width = std::min(window.width + (arrived ? sent.mapped() / kArrivedForEachByteWider : 0), kWidestBytes);
  }
  window.waiting.erase(call);
  if (window.sent.empty() && window.waiting.empty()) {
    windows_.erase(id);
  }
}

std::optional<uint32_t> Windows::next_to_send(Id id) {
  const auto found = windows_.find(id);
  if (found == windows_.end() || found->second.waiting.empty() || !found->second.has_room()) {
    return std::nullopt;
  }
  Window& window = found->second;
  const auto [call, bytes] = *window.sent.insert(window.waiting.extract(window.waiting.begin())).position;
  window.bytes_sent += bytes;
  return call;
}

void Windows::narrow_for(Id id, uint32_t call) {
  if (Window& window = windows_.at(id); call > window.last_sent_before_narrowing) {
    window.width = std::max(std::min(window.width, window.bytes_sent) / 2, kNarrowestBytes);
    window.last_sent_before_narrowing = window.sent.rbegin()->first;
  }
}

}  // namespace mosaic::transport
