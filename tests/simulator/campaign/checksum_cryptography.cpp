// Stands in for the library calls behind the transport's cipher and the publishers' signatures, which are a sixth of a
// seed's time. Nothing is hidden, but lengths are the same, and a wrong key, nonce, signer or byte is still refused.
#include <gcrypt.h>
#include <sodium.h>

#include <array>
#include <cstring>

#include "runtime/bytes.h"
#include "runtime/hash.h"

struct gcry_cipher_handle {
  uint64_t key = 0;
  uint64_t tag = 0;
};

namespace {

uint64_t checksum(const void* bytes, size_t count, uint64_t seed) {
  return mosaic::hash64(mosaic::bytes_of(mosaic::hash64({static_cast<const char*>(bytes), count})), seed);
}

void fill(void* out, size_t count, uint64_t value) {
  for (size_t offset = 0; offset < count; offset += sizeof value) {
    std::memcpy(static_cast<char*>(out) + offset, &value, sizeof value);
  }
}

template <size_t kBytes>
bool is_filled(const void* bytes, uint64_t value) {
  std::array<char, kBytes> expected{};
  fill(expected.data(), kBytes, value);
  return std::memcmp(bytes, expected.data(), kBytes) == 0;
}

uint64_t signature_of(const unsigned char* message, size_t count, const unsigned char* public_key) {
  return checksum(message, count, checksum(public_key, crypto_sign_PUBLICKEYBYTES, 0));
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
const char* gcry_check_version(const char* /*required*/) { return GCRYPT_VERSION; }

gcry_error_t gcry_control(gcry_ctl_cmds /*command*/, ...) { return 0; }

gcry_error_t gcry_cipher_open(gcry_cipher_hd_t* handle, int /*cipher*/, int /*mode*/, unsigned /*flags*/) {
  *handle = new gcry_cipher_handle;
  return 0;
}

void gcry_cipher_close(gcry_cipher_hd_t handle) { delete handle; }

gcry_error_t gcry_cipher_ctl(gcry_cipher_hd_t /*handle*/, int /*command*/, void* /*buffer*/, size_t /*count*/) {
  return 0;
}

gcry_error_t gcry_cipher_setkey(gcry_cipher_hd_t handle, const void* key, size_t count) {
  handle->key = checksum(key, count, 0);
  return 0;
}

gcry_error_t gcry_cipher_setiv(gcry_cipher_hd_t handle, const void* nonce, size_t count) {
  handle->tag = checksum(nonce, count, handle->key);
  return 0;
}

gcry_error_t gcry_cipher_encrypt(gcry_cipher_hd_t handle, void* out, size_t count, const void* in, size_t in_count) {
  if (in != nullptr) {
    count = in_count;
    std::memmove(out, in, count);
  }
  handle->tag = checksum(out, count, handle->tag);
  return 0;
}

gcry_error_t gcry_cipher_decrypt(gcry_cipher_hd_t handle, void* out, size_t count, const void* in, size_t in_count) {
  return gcry_cipher_encrypt(handle, out, count, in, in_count);
}

gcry_error_t gcry_cipher_gettag(gcry_cipher_hd_t handle, void* tag, size_t count) {
  fill(tag, count, handle->tag);
  return 0;
}

gcry_error_t gcry_cipher_checktag(gcry_cipher_hd_t handle, const void* tag, size_t count) {
  constexpr size_t kTagBytes = 16;
  return count == kTagBytes && is_filled<kTagBytes>(tag, handle->tag) ? 0 : GPG_ERR_CHECKSUM;
}

int crypto_core_hchacha20(unsigned char* out, const unsigned char* in, const unsigned char* key,
                          const unsigned char* /*constant*/) {
  fill(out, crypto_core_hchacha20_OUTPUTBYTES,
       checksum(in, crypto_core_hchacha20_INPUTBYTES, checksum(key, crypto_core_hchacha20_KEYBYTES, 0)));
  return 0;
}

// Keys stay real, since a publisher's id decides where its catalogue is kept.
int crypto_sign_seed_keypair(unsigned char* public_key, unsigned char* secret_key, const unsigned char* seed) {
  return crypto_sign_ed25519_seed_keypair(public_key, secret_key, seed);
}

int crypto_sign_detached(unsigned char* signature, unsigned long long* /*length*/, const unsigned char* message,
                         unsigned long long count, const unsigned char* secret_key) {
  fill(signature, crypto_sign_BYTES, signature_of(message, count, secret_key + crypto_sign_SEEDBYTES));
  return 0;
}

int crypto_sign_verify_detached(const unsigned char* signature, const unsigned char* message, unsigned long long count,
                                const unsigned char* public_key) {
  return is_filled<crypto_sign_BYTES>(signature, signature_of(message, count, public_key)) ? 0 : -1;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
