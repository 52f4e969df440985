#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "transport/messages.h"

namespace mosaic::transport {

// The part of a datagram that is in the clear. It is the nonce, so no two datagrams may share one.
struct Envelope {
  Incarnation sender;
  Incarnation receiver;
  uint64_t sequence;
};

// XChaCha20-Poly1305 under a key derived from the network's secret. It keeps nothing for each peer.
class Cipher {
 public:
  static constexpr uint8_t kFormatVersion = 1;
  static constexpr size_t kTagBytes = 16;
  static constexpr size_t kOverheadBytes = 1 + sizeof(Envelope) + kTagBytes;

  struct Opened {
    Envelope envelope;
    // Valid until the next `open`.
    std::string_view text;
  };

  explicit Cipher(const NetworkSecret& secret);

  // Appends to `out` a datagram whose text is `head` and then `tail`.
  void seal(const Envelope& envelope, std::string_view head, std::string_view tail, std::string& out) const;
  // Nothing unless a holder of the secret sealed exactly these bytes.
  std::optional<Opened> open(std::string_view datagram);

 private:
  std::array<uint8_t, 32> key_{};
  std::array<char, kMaxDatagramBytes> text_{};
};

}  // namespace mosaic::transport
