#include "search/publisher_key.h"

#include <sodium.h>

namespace mosaic::search {

namespace {

const unsigned char* unsigned_bytes(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

}  // namespace

PublisherKey::PublisherKey(const PublisherSeed& seed) {
  crypto_sign_seed_keypair(id_.data(), secret_.data(), seed.data());
}

std::string PublisherKey::sign(std::string_view message) const {
  std::string signature(crypto_sign_BYTES, '\0');
  crypto_sign_detached(reinterpret_cast<unsigned char*>(signature.data()), nullptr, unsigned_bytes(message),
                       message.size(), secret_.data());
  return signature;
}

bool is_signed_by(const PublisherId& publisher, std::string_view message, std::string_view signature) {
  return signature.size() == crypto_sign_BYTES &&
         crypto_sign_verify_detached(unsigned_bytes(signature), unsigned_bytes(message), message.size(),
                                     publisher.data()) == 0;
}

}  // namespace mosaic::search
