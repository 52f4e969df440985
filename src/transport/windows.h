#pragma once

#include <map>
#include <optional>

#include "transport/messages.h"

namespace mosaic::transport {

// Bounds the bytes of requests that are on their way to each peer, so that a backlog waits here and does not overflow a
// queue there. A window narrows when its peer ignores a resend, and is forgotten when nothing uses it.
class Windows {
 public:
  static constexpr size_t kWidestBytes = size_t{1} << 20;
  static constexpr size_t kNarrowestBytes = size_t{32} * 1024;
  // A receiver's queues are limited in messages as well as in bytes.
  static constexpr size_t kLeastBytesCounted = size_t{4} * 1024;

  using Id = std::pair<Address, Priority>;

  // True if the call may be sent now. Otherwise `next_to_send` names it in its turn.
  bool enter(Id id, uint32_t call, size_t bytes);
  // For a call that has entered, once its request has arrived or it has ended. An arrival widens the window.
  void leave(Id id, uint32_t call, bool arrived);
  std::optional<uint32_t> next_to_send(Id id);

  // Halves the window, unless it has been halved since this call was sent.
  void narrow_for(Id id, uint32_t call);

 private:
  struct Window {
    size_t width = kWidestBytes;
    size_t bytes_sent = 0;
    uint32_t last_sent_before_narrowing = 0;
    // Both give the bytes of each call, and calls are numbered in the order of their start.
    std::map<uint32_t, size_t> sent;
    std::map<uint32_t, size_t> waiting;

    bool has_room() const { return bytes_sent < width; }
  };

  std::map<Id, Window> windows_;
};

}  // namespace mosaic::transport
