#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace mosaic::search {

// A publisher's Ed25519 public key. Users see it in hexadecimal.
using PublisherId = std::array<uint8_t, 32>;
// The secret from which a publisher's key pair derives.
using PublisherSeed = std::array<uint8_t, 32>;

class PublisherKey {
 public:
  explicit PublisherKey(const PublisherSeed& seed);

  const PublisherId& id() const { return id_; }
  std::string sign(std::string_view message) const;

 private:
  PublisherId id_{};
  std::array<uint8_t, 64> secret_{};
};

bool is_signed_by(const PublisherId& publisher, std::string_view message, std::string_view signature);

}  // namespace mosaic::search
