// What one datagram says, once opened. docs/formats/datagrams.md describes it.
#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>

#include "transport/cipher.h"
#include "transport/level_check.h"
#include "transport/messages.h"

namespace mosaic::transport {

enum class FrameKind : uint8_t {
  request,
  reply,
  // These two list the fragments that have arrived.
  request_receipt,
  reply_receipt,
  // Turns down a datagram meant for an earlier incarnation, or from an era that the receiver has left.
  hello,
  // Turns down a request that the receiver has no room or no time for.
  busy,
  // Turns down a caller's datagram of another lineage, with the callee's statement. It comes again once the two agree.
  callee_lineage,
  // Answers that, unless the two agree by then.
  caller_lineage,
  // Turns down a caller's datagram since one of the two does not speak the network's level. Names the callee's release.
  other_level,
};

struct Frame {
  // By the sender's `SharedClock`.
  Duration sent_at{};
  // Chosen by the caller, and unique within its incarnation.
  uint32_t call = 0;
  // The sender's own address. Unlike the packet's source, it cannot be forged. A client behind a router does not
  // know its address, and gives host 0 to be answered at the packet's source.
  uint32_t host = 0;
  uint16_t port = 0;
  FrameKind kind : 4 = FrameKind::request;
  Priority priority : 4 = Priority::control;
  // The queue that stands at the sender, as `queue_code` gives it.
  uint8_t queue = 0;
  uint8_t method = 0;
  uint8_t fragment = 0;
  uint8_t fragments = 0;
  uint8_t ends_burst : 1 = 0;
  // The `sample_of` the sender's `Keyring::digest`.
  uint8_t papers : 3 = 0;
  // See `CallOptions::patient`. The datagram's first byte repeats it in the clear.
  uint8_t patient : 1 = 0;
  // The sender's lineage is not.
  uint8_t unconfirmed : 3 = 0;
  // Counts a message's bursts. A receipt or a hello repeats the number that it answers.
  uint16_t burst = 0;
  // Tells apart the replies to a request that was handled twice.
  uint16_t edition = 0;
  // The caller's clock in microseconds. It comes back with the time spent at the callee added.
  uint32_t stamp = 0;
  // In microseconds: how much longer the caller waits, or in any frame from a callee, its queue delay.
  uint32_t wait = 0;
  // The sender's `LineageCheck::digest`.
  uint32_t lineage = 0;
  LevelStamp levels{};
  // These two are of the sender's `CongestionMeter::Report`, as `strain_code` gives them. A lateness is at least 1.
  uint8_t strain = 0;
  uint8_t lateness = 0;
  // The sender's `Pressure::level`, in 32nds.
  uint8_t level = 0;
  // The sender's `LineQueue::own_reach`, as `queue_code` gives it.
  uint8_t reach = 0;
  // What the `Rider` has put between this and the payload.
  uint8_t rider_bytes = 0;

  Address sender() const { return {.host = host, .port = port}; }
};

inline constexpr size_t kFragmentBytes = kMaxDatagramBytes - Cipher::kOverheadBytes - sizeof(Frame);
inline constexpr size_t kMaxFragments = (kMaxMessageBytes + kFragmentBytes - 1) / kFragmentBytes;
static_assert(kMaxFragments <= UINT8_MAX);

inline uint32_t stamp_of(Time time) { return static_cast<uint32_t>(time.time_since_epoch().count()); }

// Other bits for each call, so that no difference stays hidden for long.
inline uint8_t sample_of(uint64_t digest, uint32_t call) {
  return std::rotr(digest, static_cast<int>(3 * call % 64)) & 7;
}

inline uint32_t wait_of(Duration wait) { return std::clamp<int64_t>(wait.count(), 0, UINT32_MAX); }

// A logarithm, so that one byte tells tenths of a millisecond apart and still reaches 10 s.
inline constexpr double kCodesInADoubling = 16;
inline constexpr Duration kQueueUnit = 160us;
inline constexpr double kStrainUnit = 1.0 / 64;
inline uint8_t code_of(double units) {
  return static_cast<uint8_t>(std::lround(std::min(std::log2(1 + units) * kCodesInADoubling, 255.0)));
}
inline double units_of(uint8_t code) { return std::exp2(code / kCodesInADoubling) - 1; }
inline uint8_t queue_code(Duration queue) { return code_of(queue / (1.0 * kQueueUnit)); }
inline Duration queue_of(uint8_t code) { return std::chrono::duration_cast<Duration>(kQueueUnit * units_of(code)); }
inline constexpr double kCodesInAStep = 32;
inline uint8_t strain_code(double strain) { return code_of(strain / kStrainUnit); }
inline double strain_of(uint8_t code) { return kStrainUnit * units_of(code); }

inline size_t index_of(Priority priority) { return static_cast<size_t>(priority); }

}  // namespace mosaic::transport
