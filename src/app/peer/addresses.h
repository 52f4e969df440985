// Addresses as operators type them.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "runtime/ipv6.h"
#include "runtime/network.h"

namespace mosaic::app {

inline constexpr uint32_t kAnyHost = 0;
inline constexpr uint32_t kLoopbackHost = 0x7f000001;

std::string host_text(uint32_t host);
// "HOST:PORT", from that or from "HOST".
std::string with_port(std::string_view text, uint16_t default_port);
// Reads HOST:PORT, where HOST is an IPv4 address or a name to look up now. Throws std::runtime_error, naming `option`.
Address resolve_address(std::string_view option, const std::string& text);
// The same for a peer's own address. It refuses a name that only this machine takes for loopback, as Debian does its
// host name.
Address resolve_peer_address(std::string_view option, const std::string& text);
// Throws std::runtime_error if other peers could not send to it.
void require_advertisable(Address address);

inline bool is_loopback(Address address) { return address.host >> 24 == kLoopbackHost >> 24; }
// Loopback, or one of the blocks that the Internet does not route.
bool is_local(Address address);
// Whether one of its interfaces has the address; false if they cannot be listed. That the address can be bound proves
// nothing, since net.ipv4.ip_nonlocal_bind allows any.
bool is_this_machine(Address address);
// No router stands between it and the Internet.
inline bool is_own_and_public(Address address) {
  return address.host != kAnyHost && !is_local(address) && is_this_machine(address);
}
// The first of this machine's that the Internet routes.
std::optional<Ipv6Host> own_ipv6_host();
// The host that this machine would send from, or kAnyHost if it has no route. Sends nothing.
uint32_t own_host_towards(Address other);
// Whether a peer could take `port` for datagrams and the next one for HTTP.
bool port_pair_is_free(uint16_t port);

}  // namespace mosaic::app
