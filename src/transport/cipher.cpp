#include "transport/cipher.h"

#include <sodium.h>

#include "runtime/bytes.h"
#include "runtime/check.h"

namespace mosaic::transport {
namespace {

static_assert(sizeof(Envelope) == crypto_aead_xchacha20poly1305_ietf_NPUBBYTES);
static_assert(Cipher::kTagBytes == crypto_aead_xchacha20poly1305_ietf_ABYTES);

const uint8_t* unsigned_bytes(std::string_view bytes) { return reinterpret_cast<const uint8_t*>(bytes.data()); }

}  // namespace

Cipher::Cipher(const NetworkSecret& secret) {
  check(sodium_init() >= 0, "libsodium starts");
  // The version is part of the key, which authenticates the version byte.
  crypto_kdf_derive_from_key(key_.data(), key_.size(), kFormatVersion, "datagram", secret.data());
}

void Cipher::seal(const Envelope& envelope, std::string_view head, std::string_view tail, std::string& out) const {
  append(out, kFormatVersion);
  append(out, envelope);
  const size_t start = out.size();
  out.append(head).append(tail).append(kTagBytes, '\0');
  auto* text = reinterpret_cast<uint8_t*>(out.data() + start);
  crypto_aead_xchacha20poly1305_ietf_encrypt(text, nullptr, text, head.size() + tail.size(), nullptr, 0, nullptr,
                                             unsigned_bytes(bytes_of(envelope)), key_.data());
}

std::optional<Cipher::Opened> Cipher::open(std::string_view datagram) {
  if (datagram.size() < kOverheadBytes || datagram.size() > kMaxDatagramBytes) {
    return std::nullopt;
  }
  ByteReader reader(datagram);
  const auto version = reader.read<uint8_t>();
  const auto envelope = reader.read<Envelope>();
  if (version != kFormatVersion ||
      crypto_aead_xchacha20poly1305_ietf_decrypt(reinterpret_cast<uint8_t*>(text_.data()), nullptr, nullptr,
                                                 unsigned_bytes(reader.rest()), reader.rest().size(), nullptr, 0,
                                                 unsigned_bytes(bytes_of(envelope)), key_.data()) != 0) {
    return std::nullopt;
  }
  return Opened{.envelope = envelope, .text = {text_.data(), datagram.size() - kOverheadBytes}};
}

}  // namespace mosaic::transport
