// Nanoseconds of CPU time to seal one datagram. Build: clang++-19 -O2 ciphers.cpp -lsodium -lcrypto -lgcrypt -lnettle
#include <gcrypt.h>
#include <nettle/gcm.h>
#include <openssl/evp.h>
#include <sodium.h>

#include <cstdio>
#include <ctime>
#include <initializer_list>

template <typename Seal>
void time_cipher(const char* name, Seal seal) {
  std::printf("%-36s", name);
  for (const int size : {64, 200, 1358}) {
    double best = 1e9;
    for (int repeat = 0; repeat < 5; ++repeat) {
      const std::clock_t start = std::clock();
      for (int i = 0; i < 50000; ++i) seal(size);
      const double nanoseconds = (std::clock() - start) * 1e9 / CLOCKS_PER_SEC / 50000;
      best = nanoseconds < best ? nanoseconds : best;
    }
    std::printf(" %5d B: %5.0f", size, best);
  }
  std::puts("");
}

int main() {
  if (sodium_init() < 0) return 1;
  unsigned char key[32] = {1}, pair[32], head[32] = {2}, text[1400] = {}, tag[16];
  time_cipher("XChaCha20-Poly1305", [&](int size) {
    crypto_aead_xchacha20poly1305_ietf_encrypt_detached(text, tag, nullptr, text, size, head, 26, nullptr, head, key);
  });
  time_cipher("AES-256-GCM, key derived each time", [&](int size) {
    crypto_core_hchacha20(pair, head, key, nullptr);
    crypto_aead_aes256gcm_encrypt_detached(text, tag, nullptr, text, size, head, 26, nullptr, head, pair);
  });
  crypto_aead_aes256gcm_state state;
  crypto_aead_aes256gcm_beforenm(&state, key);
  time_cipher("AES-256-GCM, key kept", [&](int size) {
    crypto_aead_aes256gcm_encrypt_detached_afternm(text, tag, nullptr, text, size, head, 26, nullptr, head, &state);
  });
  for (const EVP_CIPHER* cipher : {EVP_aes_128_gcm(), EVP_chacha20_poly1305()}) {
    EVP_CIPHER_CTX* context = EVP_CIPHER_CTX_new();
    EVP_EncryptInit_ex(context, cipher, nullptr, key, head);
    time_cipher(EVP_CIPHER_get0_name(cipher), [&](int size) {
      int written = 0;
      crypto_core_hchacha20(pair, head, key, nullptr);
      EVP_EncryptInit_ex(context, nullptr, nullptr, pair, head);
      EVP_EncryptUpdate(context, nullptr, &written, head, 26);
      EVP_EncryptUpdate(context, text, &written, text, size);
      EVP_EncryptFinal_ex(context, text, &written);
      EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, 16, tag);
    });
  }
  EVP_CIPHER_CTX* kept = EVP_CIPHER_CTX_new();
  EVP_EncryptInit_ex(kept, EVP_aes_128_gcm(), nullptr, key, head);
  time_cipher("OpenSSL AES-128-GCM, key kept", [&](int size) {
    int written = 0;
    EVP_EncryptInit_ex(kept, nullptr, nullptr, nullptr, head);
    EVP_EncryptUpdate(kept, text, &written, text, size);
    EVP_EncryptFinal_ex(kept, text, &written);
    EVP_CIPHER_CTX_ctrl(kept, EVP_CTRL_AEAD_GET_TAG, 16, tag);
  });
  gcry_check_version(nullptr);
  for (const int mode : {GCRY_CIPHER_MODE_GCM, GCRY_CIPHER_MODE_OCB, GCRY_CIPHER_MODE_POLY1305}) {
    for (const bool derive : {false, true}) {
      const bool chacha = mode == GCRY_CIPHER_MODE_POLY1305;
      gcry_cipher_hd_t handle;
      gcry_cipher_open(&handle, chacha ? GCRY_CIPHER_CHACHA20 : GCRY_CIPHER_AES256, mode, 0);
      gcry_cipher_setkey(handle, key, 32);
      char name[64];
      std::snprintf(name, sizeof name, "gcrypt %s, key %s",
                    chacha ? "ChaCha20" : (mode == GCRY_CIPHER_MODE_GCM ? "AES-256-GCM" : "AES-256-OCB"),
                    derive ? "derived" : "kept");
      time_cipher(name, [&](int size) {
        if (derive) {
          crypto_core_hchacha20(pair, head, key, nullptr);
          gcry_cipher_setkey(handle, pair, 32);
        }
        gcry_cipher_setiv(handle, head, 12);
        gcry_cipher_final(handle);
        gcry_cipher_encrypt(handle, text, size, nullptr, 0);
        gcry_cipher_gettag(handle, tag, 16);
      });
    }
  }
  gcm_aes128_ctx nettle;
  gcm_aes128_set_key(&nettle, key);
  time_cipher("Nettle AES-128-GCM, key kept", [&](int size) {
    gcm_aes128_set_iv(&nettle, 12, head);
    gcm_aes128_encrypt(&nettle, size, text, text);
    gcm_aes128_digest(&nettle, 16, tag);
  });
}
