#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "transport/messages.h"

struct gcry_cipher_handle;

namespace mosaic::transport {

// Peers of two wire versions can only tell each other so, through `Versions`. Formats change by levels instead.
inline constexpr uint8_t kWireVersion = 6;

// In the clear. It decides the key, and with a salt the nonce. No run gives two datagrams the same one.
struct Envelope {
  Incarnation sender;
  Incarnation receiver;
  uint64_t sequence;
};

// AES-256-OCB, under a key for each sender and receiver that is derived from the network's secret whenever it is
// needed.
class Cipher {
 public:
  static constexpr size_t kTagBytes = 16;
  static constexpr size_t kOverheadBytes = 1 + sizeof(Envelope) + sizeof(uint32_t) + kTagBytes;

  struct Opened {
    Envelope envelope;
    // Valid until the next `open`.
    std::string_view text;
  };

  explicit Cipher(const NetworkSecret& secret);
  void change_secret(const NetworkSecret& secret);

  // For choosing a key. Only `open` shows that it is true.
  static Incarnation claimed_sender(std::string_view datagram);

  // Appends to `out` a datagram whose text is `head` and then `tail`.
  void seal(const Envelope& envelope, std::string_view head, std::string_view tail, std::string& out);
  // Nothing unless a holder of the secret sealed exactly these bytes, or the first has become their `patient_mark`.
  std::optional<Opened> open(std::string_view datagram);

 private:
  // The library's state, keyed for the latest pair, since the datagrams of a burst come together.
  class Engine {
   public:
    Engine();
    gcry_cipher_handle* ready_for(const Envelope& envelope, uint32_t salt, const std::array<uint8_t, 32>& network_key);
    void forget_key() { pair_.reset(); }

   private:
    std::unique_ptr<gcry_cipher_handle, void (*)(gcry_cipher_handle*)> handle_;
    std::optional<std::array<Incarnation, 2>> pair_;
  };

  // Two copies of one run, as from a snapshot of a machine's memory, count alike. The salt keeps their nonces apart.
  uint32_t salt_of(std::string_view text) const;

  std::array<uint8_t, 32> network_key_{};
  std::array<uint8_t, 16> salt_key_{};
  Engine sealing_;
  Engine opening_;
  std::array<char, kMaxDatagramBytes> text_{};
};

}  // namespace mosaic::transport
