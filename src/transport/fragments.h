// Messages longer than a datagram. They leave in bursts, and the receiver answers the end of a burst with a receipt,
// unless the message is then complete.
#pragma once

#include <array>
#include <string>

#include "transport/channel.h"

namespace mosaic::transport {

// What one system call can send, and a quarter of a default socket buffer.
inline constexpr size_t kBurstFragments = 46;
// The next burst leaves with the receipt for the last, or after this long, so a far peer costs no extra round trips.
inline constexpr Duration kBurstGap = 8ms;
// In a receipt: it speaks for every burst so far.
inline constexpr uint16_t kEveryBurst = UINT16_MAX;

struct FragmentSet {
  std::array<uint8_t, (kMaxFragments + 7) / 8> bits{};

  bool operator==(const FragmentSet&) const = default;
  bool contains(size_t fragment) const { return ((bits[fragment / 8] >> (fragment % 8)) & 1) != 0; }
  void insert(size_t fragment) { bits[fragment / 8] |= 1 << (fragment % 8); }
};

class Outgoing {
 public:
  // REQUIRES: at most kMaxMessageBytes.
  explicit Outgoing(std::string body);

  // Sends the first fragments that are due, in copies of `frame`.
  void send_burst(Channel& channel, Contact to, Frame frame);
  bool has_due() const;

  // Makes due again what the receipt shows as lost, and returns whether it tells anything new. If not, only one
  // fragment becomes due, since the path may drop every full datagram.
  bool take_receipt(const Frame& receipt, std::string_view arrived);
  // Makes due the last fragment that may be missing, or else the last. That draws a receipt or the answer.
  void probe();
  void start_again();

  uint16_t bursts_sent() const { return bursts_sent_; }
  std::string_view body() const { return body_; }
  size_t bytes() const { return body_.size(); }

 private:
  static constexpr char16_t kDue = 0;

  std::string body_;
  // For each fragment the burst, from 1, that last carried it. As a string, it is not allocated for short messages.
  std::u16string carried_by_;
  FragmentSet last_receipt_;
  uint16_t bursts_sent_ = 0;
  size_t fragments_ever_sent_ = 0;
};

class Incoming {
 public:
  // A fragment of another message than the earlier ones starts afresh. Returns whether it was new.
  bool add(const Frame& frame, std::string_view payload);

  bool started() const { return fragments_ > 0; }
  bool is_long() const { return fragments_ > 1; }
  bool complete() const { return started() && missing_ == 0; }
  uint16_t edition() const { return edition_; }
  std::string_view receipt() const;
  // Keeps the receipt.
  std::string take() { return std::move(body_); }

 private:
  std::string body_;
  FragmentSet arrived_;
  uint16_t edition_ = 0;
  uint8_t fragments_ = 0;
  uint8_t missing_ = 0;
};

}  // namespace mosaic::transport
