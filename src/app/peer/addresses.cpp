#include "app/peer/addresses.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <ifaddrs.h>
#include <netdb.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <memory>
#include <stdexcept>

#include "app/child_process.h"

namespace mosaic::app {
namespace {

bool can_bind(int type, Address address) {
  const int descriptor = socket(AF_INET, type, 0);
  if (descriptor < 0) {
    return false;
  }
  // Connections that linger from an earlier run do not stop a listener.
  const int reuse = type == SOCK_STREAM ? 1 : 0;
  setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &reuse, sizeof reuse);
  const sockaddr_in local{.sin_family = AF_INET, .sin_port = htons(address.port), .sin_addr = {htonl(address.host)}};
  const bool bound = bind(descriptor, reinterpret_cast<const sockaddr*>(&local), sizeof local) == 0;
  close(descriptor);
  return bound;
}

// None if they cannot be listed.
template <typename SocketAddress>
std::vector<SocketAddress> own_addresses(int family) {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) {
    return {};
  }
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> interfaces(first, freeifaddrs);
  std::vector<SocketAddress> addresses;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr != nullptr && entry->ifa_addr->sa_family == family) {
      addresses.push_back(*reinterpret_cast<const SocketAddress*>(entry->ifa_addr));
    }
  }
  return addresses;
}

}  // namespace

std::string host_text(uint32_t host) {
  const std::string text = Address{host}.text();
  return text.substr(0, text.find(':'));
}

std::string with_port(std::string_view text, uint16_t default_port) {
  return text.find(':') == std::string_view::npos ? fmt::format("{}:{}", text, default_port) : std::string(text);
}

Address resolve_address(std::string_view option, const std::string& text) {
  if (const std::optional<Address> numeric = Address::parse(text)) {
    return *numeric;
  }
  const size_t colon = text.find(':');
  std::optional<Address> address =
      colon == std::string::npos ? std::nullopt : Address::parse("0.0.0.0" + text.substr(colon));
  if (!address || colon == 0) {
    throw std::runtime_error(fmt::format(
        "{} needs HOST:PORT, with an IPv4 address or a name, such as 127.0.0.1:7100, not '{}'", option, text));
  }
  const addrinfo hints{.ai_family = AF_INET};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(text.substr(0, colon).c_str(), nullptr, &hints, &found); error != 0) {
    throw std::runtime_error(fmt::format("{} {}: {}", option, text, gai_strerror(error)));
  }
  address->host = ntohl(reinterpret_cast<const sockaddr_in*>(found->ai_addr)->sin_addr.s_addr);
  freeaddrinfo(found);
  return *address;
}

Address resolve_peer_address(std::string_view option, const std::string& text) {
  const Address address = resolve_address(option, text);
  const std::string name = text.substr(0, text.find(':'));
  if (is_loopback(address) && !Address::parse(text) && name != "localhost" && !name.ends_with(".localhost")) {
    throw std::runtime_error(fmt::format(
        "{} {} means {} on this machine (see /etc/hosts), where no other machine can reach it. Give the address in "
        "numbers",
        option, text, address.text()));
  }
  return address;
}

void require_advertisable(Address address) {
  if (address.host == kAnyHost) {
    throw std::runtime_error(fmt::format(
        "other peers cannot send to {}; give --advertise HOST:PORT with this machine's address", address.text()));
  }
}

bool is_local(Address address) {
  const auto within = [&](uint32_t block, int bits) { return address.host >> (32 - bits) == block >> (32 - bits); };
  // 10/8, 172.16/12, 192.168/16 and 100.64/10.
  return is_loopback(address) || within(0x0a000000, 8) || within(0xac100000, 12) || within(0xc0a80000, 16) ||
         within(0x64400000, 10);
}

bool is_this_machine(Address address) {
  if (address.host == kAnyHost || is_loopback(address)) {
    return true;
  }
  return std::ranges::any_of(own_addresses<sockaddr_in>(AF_INET),
                             [address](const sockaddr_in& own) { return ntohl(own.sin_addr.s_addr) == address.host; });
}

std::optional<Ipv6Host> own_ipv6_host() {
  for (const sockaddr_in6& own : own_addresses<sockaddr_in6>(AF_INET6)) {
    // 2000::/3.
    if (const auto host = std::bit_cast<Ipv6Host>(own.sin6_addr); host.front() >> 5 == 1) {
      return host;
    }
  }
  return std::nullopt;
}

uint32_t own_host_towards(Address other) {
  const OwnedDescriptor probe(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(other.port), .sin_addr = {htonl(other.host)}};
  auto* const generic = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  const bool has_route = probe.number() >= 0 && connect(probe.number(), generic, size) == 0 &&
                         getsockname(probe.number(), generic, &size) == 0;
  return has_route ? ntohl(address.sin_addr.s_addr) : kAnyHost;
}

bool port_pair_is_free(uint16_t port) {
  return can_bind(SOCK_DGRAM, {INADDR_ANY, port}) &&
         can_bind(SOCK_STREAM, {INADDR_ANY, static_cast<uint16_t>(port + 1)});
}

}  // namespace mosaic::app
