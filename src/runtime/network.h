#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "runtime/clock.h"

namespace mosaic {

// An IPv4 address and a port, in host byte order.
struct Address {
  uint32_t host = 0;
  uint16_t port = 0;

  // Reads "a.b.c.d:port".
  static std::optional<Address> parse(std::string_view text);
  std::string text() const;

  uint64_t packed() const { return (uint64_t{host} << 16) | port; }
  static Address unpack(uint64_t packed) {
    return {static_cast<uint32_t>(packed >> 16), static_cast<uint16_t>(packed)};
  }
  auto operator<=>(const Address&) const = default;
};

// Fits a packet of 1,280 bytes, which every tunnel carries, even if it is translated to IPv6 on the way. 32 bytes of
// that are kept free for later envelopes: see docs/formats/datagrams.md#room.
inline constexpr size_t kMaxDatagramBytes = 1212;

// A datagram with this bit in its first byte wakes nobody, and may lie in the receiver's socket for that long.
inline constexpr uint8_t kPatientBit = 0x80;
inline constexpr Duration kLongestPatientWait = 250ms;

// The whole of that byte, which also bounds the datagram's length. The kernel may join a sender's next datagrams to it,
// and a packet that has grown so must not wait.
inline constexpr size_t kPatientLengthUnit = 16;
constexpr uint8_t patient_mark(size_t datagram_bytes) {
  return kPatientBit | ((datagram_bytes + kPatientLengthUnit - 1) / kPatientLengthUnit);
}
static_assert(kMaxDatagramBytes <= kPatientLengthUnit * (kPatientBit - 1));

inline bool is_patient(std::string_view datagram) { return !datagram.empty() && (datagram[0] & kPatientBit) != 0; }

// Datagrams, which may be lost, repeated, delayed or reordered.
class Network {
 public:
  using Receiver = std::function<void(Address from, std::string_view datagram)>;

  virtual ~Network() = default;
  // Sends `datagrams` in pieces of kMaxDatagramBytes (but see relayed.h). Only the last may be shorter. Never blocks.
  virtual void send(Address to, std::string_view datagrams) = 0;
  // An empty receiver discards what arrives.
  virtual void set_receiver(Receiver receiver) = 0;
  // Inside the receiver: how long the datagram lay in the socket. Unless it is patient, that shows when the process is
  // short of CPU time.
  virtual Duration waited() const = 0;
  // Between these two, sends may be kept back. The pairs nest. Use them through `SendTogether`.
  virtual void hold_sends() {}
  virtual void release_sends() {}
};

// What is sent during its life leaves in one system call. Sent one by one, a datagram may wake a peer on the same core,
// which then runs before the others are sent. Do not keep one across a `co_await`.
class [[nodiscard]] SendTogether {
 public:
  explicit SendTogether(Network& network) : network_(network) { network_.hold_sends(); }
  SendTogether(const SendTogether&) = delete;
  SendTogether& operator=(const SendTogether&) = delete;
  ~SendTogether() { network_.release_sends(); }

 private:
  Network& network_;
};

}  // namespace mosaic
