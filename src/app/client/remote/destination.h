// Where a URL leads. A public host may name any address, and must not get the user to publish what only they can reach.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace mosaic::app::client {

struct Destination {
  // As it is sent, with the host below.
  std::string url;
  // In ASCII and lower case, without brackets.
  std::string host;
  std::string port;
  // As in a URL. None if the host is unknown.
  std::vector<std::string> addresses;
  // Those that the Internet does not route, or that lie in a subnet of this machine.
  size_t private_addresses = 0;
  // Those of them that cannot stand for a public host.
  size_t own_addresses = 0;

  // Looks up the host. Throws Rejected if the URL is malformed. REQUIRES: is_url.
  static Destination of(std::string_view url);
  // However an international name is spelled.
  bool has_host(std::string_view name) const;
  bool is_loopback() const;
  bool is_on_own_network() const { return !addresses.empty() && own_addresses == addresses.size(); }
};

}  // namespace mosaic::app::client
