// libsodium's two kinds of box, each after its random nonce.
#pragma once

#include <algorithm>

#include "members/card.h"
#include "runtime/runtime.h"

namespace mosaic::members {

template <typename Bytes>
Bytes draw(Random& random) {
  Bytes bytes{};
  std::ranges::generate(bytes, [&random] { return static_cast<uint8_t>(random()); });
  return bytes;
}

std::string seal_under(const Secret& secret, std::string_view text, Random& random);
std::optional<std::string> open_under(const Secret& secret, std::string_view box);

// Between two members. Both give nothing if `other` is no usable key.
std::optional<std::string> seal_for(const PublicKey& other, const Seed& own, std::string_view text, Random& random);
std::optional<std::string> open_from(const PublicKey& other, const Seed& own, std::string_view box);

}  // namespace mosaic::members
