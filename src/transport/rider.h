#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/clock.h"
#include "runtime/network.h"

namespace mosaic::transport {

// Sees how quickly this peer's datagrams travel, and puts a few bytes of its own on those that have room.
class Rider {
 public:
  static constexpr size_t kMostBytes = UINT8_MAX;

  virtual ~Rider() = default;

  // Appends at most `room` bytes.
  virtual void board(size_t room, std::string& out) = 0;
  // What a member that is no guest has sent along. The SharedClock has followed that member's by then.
  // `age` is how long a request took to reach this peer's socket, by that clock. Other datagrams come in bursts.
  virtual void alight(Address from, std::string_view bytes, std::optional<Duration> age) = 0;

  // A request has waited this long for this peer's thread, or its reply will for the upload limit.
  virtual void note_wait(Duration waited) = 0;
  // Of a control call, from either end, and without the waits for threads.
  virtual void note_round_trip(Address other, Duration round_trip) = 0;
  // A call got through only when it was sent again.
  virtual void note_loss(Address other) = 0;
};

}  // namespace mosaic::transport
