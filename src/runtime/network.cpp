#include "runtime/network.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <charconv>

namespace mosaic {

std::optional<Address> Address::parse(std::string_view text) {
  const size_t colon = text.rfind(':');
  if (colon == std::string_view::npos || text.find('\0') != std::string_view::npos) {
    return std::nullopt;
  }
  in_addr host{};
  if (inet_pton(AF_INET, std::string(text.substr(0, colon)).c_str(), &host) != 1) {
    return std::nullopt;
  }
  const std::string_view digits = text.substr(colon + 1);
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), port);
  if (error != std::errc{} || end != digits.end()) {
    return std::nullopt;
  }
  return Address{.host = ntohl(host.s_addr), .port = port};
}

std::string Address::text() const {
  return fmt::format("{}.{}.{}.{}:{}", host >> 24, (host >> 16) & 0xff, (host >> 8) & 0xff, host & 0xff, port);
}

}  // namespace mosaic
