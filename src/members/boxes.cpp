#include "members/boxes.h"

#include <sodium.h>

#include "runtime/bytes.h"

namespace mosaic::members {
namespace {

using Nonce = std::array<uint8_t, crypto_secretbox_NONCEBYTES>;
static_assert(crypto_box_NONCEBYTES == sizeof(Nonce) && crypto_box_MACBYTES == crypto_secretbox_MACBYTES);

using Primitive = decltype(crypto_secretbox_easy);

std::string seal(Primitive primitive, const Secret& key, std::string_view text, Random& random) {
  const auto nonce = draw<Nonce>(random);
  std::string sealed(crypto_secretbox_MACBYTES + text.size(), '\0');
  primitive(reinterpret_cast<uint8_t*>(sealed.data()), reinterpret_cast<const uint8_t*>(text.data()), text.size(),
            nonce.data(), key.data());
  return std::string(bytes_of(nonce)) + sealed;
}

std::optional<std::string> open(Primitive primitive, const Secret& key, std::string_view box) {
  ByteReader reader(box);
  const auto nonce = reader.read<Nonce>();
  const std::string_view sealed = reader.rest();
  if (sealed.size() < crypto_secretbox_MACBYTES) {
    return std::nullopt;
  }
  std::string text(sealed.size() - crypto_secretbox_MACBYTES, '\0');
  if (primitive(reinterpret_cast<uint8_t*>(text.data()), reinterpret_cast<const uint8_t*>(sealed.data()), sealed.size(),
                nonce.data(), key.data()) != 0) {
    return std::nullopt;
  }
  return text;
}

std::optional<Secret> shared_key(const PublicKey& other, const Seed& own) {
  PublicKey own_public{};
  std::array<uint8_t, crypto_sign_SECRETKEYBYTES> own_secret{};
  crypto_sign_seed_keypair(own_public.data(), own_secret.data(), own.data());
  Secret own_on_curve{};
  PublicKey other_on_curve{};
  Secret shared{};
  const bool is_usable = crypto_sign_ed25519_sk_to_curve25519(own_on_curve.data(), own_secret.data()) == 0 &&
                         crypto_sign_ed25519_pk_to_curve25519(other_on_curve.data(), other.data()) == 0 &&
                         crypto_box_beforenm(shared.data(), other_on_curve.data(), own_on_curve.data()) == 0;
  return is_usable ? std::optional(shared) : std::nullopt;
}

}  // namespace

std::string seal_under(const Secret& secret, std::string_view text, Random& random) {
  return seal(crypto_secretbox_easy, secret, text, random);
}

std::optional<std::string> open_under(const Secret& secret, std::string_view box) {
  return open(crypto_secretbox_open_easy, secret, box);
}

std::optional<std::string> seal_for(const PublicKey& other, const Seed& own, std::string_view text, Random& random) {
  const std::optional<Secret> key = shared_key(other, own);
  return key ? std::optional(seal(crypto_box_easy_afternm, *key, text, random)) : std::nullopt;
}

std::optional<std::string> open_from(const PublicKey& other, const Seed& own, std::string_view box) {
  const std::optional<Secret> key = shared_key(other, own);
  return key ? open(crypto_box_open_easy_afternm, *key, box) : std::nullopt;
}

}  // namespace mosaic::members
