#include "transport/cipher.h"

#include <gcrypt.h>
#include <sodium.h>

#include "runtime/bytes.h"
#include "runtime/check.h"

namespace mosaic::transport {
namespace {

void require(gcry_error_t error) { check(error == 0, "libgcrypt takes a well-formed call"); }

gcry_cipher_hd_t open_handle() {
  static const bool kStarted = sodium_init() >= 0 && gcry_check_version(nullptr) != nullptr &&
                               gcry_control(GCRYCTL_DISABLE_SECMEM, 0) == 0 &&
                               gcry_control(GCRYCTL_INITIALIZATION_FINISHED, 0) == 0;
  check(kStarted, "libsodium and libgcrypt start");
  gcry_cipher_hd_t handle = nullptr;
  require(gcry_cipher_open(&handle, GCRY_CIPHER_AES256, GCRY_CIPHER_MODE_OCB, 0));
  return handle;
}

}  // namespace

Cipher::Engine::Engine() : handle_(open_handle(), gcry_cipher_close) {}

gcry_cipher_hd_t Cipher::Engine::ready_for(const Envelope& envelope, uint32_t salt,
                                           const std::array<uint8_t, 32>& network_key) {
  if (const std::array pair = {envelope.sender, envelope.receiver}; pair != pair_) {
    static_assert(sizeof pair == crypto_core_hchacha20_INPUTBYTES);
    std::array<uint8_t, crypto_core_hchacha20_OUTPUTBYTES> key{};
    crypto_core_hchacha20(key.data(), reinterpret_cast<const uint8_t*>(pair.data()), network_key.data(), nullptr);
    require(gcry_cipher_setkey(handle_.get(), key.data(), key.size()));
    pair_ = pair;
  }
  const std::array nonce = {static_cast<uint32_t>(envelope.sequence), static_cast<uint32_t>(envelope.sequence >> 32),
                            salt};
  require(gcry_cipher_setiv(handle_.get(), nonce.data(), sizeof nonce));
  require(gcry_cipher_final(handle_.get()));
  return handle_.get();
}

Cipher::Cipher(const NetworkSecret& secret) { change_secret(secret); }

void Cipher::change_secret(const NetworkSecret& secret) {
  // The version is part of the key, which authenticates the version byte.
  crypto_kdf_derive_from_key(network_key_.data(), network_key_.size(), kWireVersion, "datagram", secret.data());
  crypto_kdf_derive_from_key(salt_key_.data(), salt_key_.size(), kWireVersion, "saltsalt", secret.data());
  sealing_.forget_key();
  opening_.forget_key();
}

Incarnation Cipher::claimed_sender(std::string_view datagram) {
  ByteReader reader(datagram);
  reader.take(sizeof kWireVersion);
  return reader.read<Envelope>().sender;
}

uint32_t Cipher::salt_of(std::string_view text) const {
  static_assert(sizeof salt_key_ == crypto_shorthash_KEYBYTES);
  std::array<uint32_t, crypto_shorthash_BYTES / sizeof(uint32_t)> hash{};
  crypto_shorthash(reinterpret_cast<uint8_t*>(hash.data()), reinterpret_cast<const uint8_t*>(text.data()), text.size(),
                   salt_key_.data());
  return hash[0];
}

void Cipher::seal(const Envelope& envelope, std::string_view head, std::string_view tail, std::string& out) {
  append(out, kWireVersion);
  const size_t envelope_at = out.size();
  append(out, envelope);
  append(out, uint32_t{0});
  const size_t start = out.size();
  out.append(head).append(tail);
  // With the envelope, or equal salts would show which datagrams say the same.
  const uint32_t salt = salt_of(std::string_view(out).substr(envelope_at));
  out.replace(start - sizeof salt, sizeof salt, bytes_of(salt));
  gcry_cipher_hd_t handle = sealing_.ready_for(envelope, salt, network_key_);
  require(gcry_cipher_encrypt(handle, &out[start], out.size() - start, nullptr, 0));
  std::array<char, kTagBytes> tag{};
  require(gcry_cipher_gettag(handle, tag.data(), tag.size()));
  append(out, tag);
}

std::optional<Cipher::Opened> Cipher::open(std::string_view datagram) {
  ByteReader reader(datagram);
  const auto first = reader.read<uint8_t>();
  if (datagram.size() < kOverheadBytes || datagram.size() > kMaxDatagramBytes ||
      (first != kWireVersion && first != patient_mark(datagram.size()))) {
    return std::nullopt;
  }
  const auto envelope = reader.read<Envelope>();
  const auto salt = reader.read<uint32_t>();
  const std::string_view sealed = reader.take(datagram.size() - kOverheadBytes);
  gcry_cipher_hd_t handle = opening_.ready_for(envelope, salt, network_key_);
  require(gcry_cipher_decrypt(handle, text_.data(), sealed.size(), sealed.data(), sealed.size()));
  if (gcry_cipher_checktag(handle, reader.rest().data(), kTagBytes) != 0) {
    return std::nullopt;
  }
  return Opened{.envelope = envelope, .text = {text_.data(), sealed.size()}};
}

}  // namespace mosaic::transport
