#include "app/client/remote/destination.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <ifaddrs.h>
#include <netdb.h>

#include <array>
#include <bit>
#include <clocale>
#include <memory>

#include "app/client/peer_client.h"
#include "app/client/remote/libcurl.h"
#include "app/http/text.h"
#include "runtime/bytes.h"

namespace mosaic::app::client {
namespace {

struct Block {
  // In network order: 4 bytes, or 16.
  std::string first;
  size_t bits = 0;

  Block(std::string address, size_t prefix_bits) : first(std::move(address)), bits(prefix_bits) {}
  explicit Block(std::string_view text) : first(text.find(':') == std::string_view::npos ? 4 : 16, '\0') {
    inet_pton(first.size() == 4 ? AF_INET : AF_INET6, std::string(take_until(text, "/")).c_str(), first.data());
    bits = std::stoul(std::string(text));
  }

  bool contains(std::string_view address) const {
    bool agrees = address.size() == first.size();
    for (size_t bit = 0; agrees && bit < bits; ++bit) {
      agrees = ((address[bit / 8] ^ first[bit / 8]) & (0x80 >> (bit % 8))) == 0;
    }
    return agrees;
  }
};

// Empty unless it is an address of the Internet protocols.
std::string address_in(const sockaddr* socket) {
  const int family = socket == nullptr ? AF_UNSPEC : socket->sa_family;
  return std::string(family == AF_INET    ? bytes_of(reinterpret_cast<const sockaddr_in*>(socket)->sin_addr.s_addr)
                     : family == AF_INET6 ? bytes_of(reinterpret_cast<const sockaddr_in6*>(socket)->sin6_addr.s6_addr)
                                          : "");
}

std::vector<Block> blocks_of(std::initializer_list<std::string_view> texts) { return {texts.begin(), texts.end()}; }

// With IPv6, and at many universities, a local network has public addresses.
std::vector<Block> own_blocks() {
  std::vector<Block> blocks = blocks_of({"0.0.0.0/8", "10.0.0.0/8", "100.64.0.0/10", "127.0.0.0/8", "169.254.0.0/16",
                                         "172.16.0.0/12", "192.168.0.0/16", "::/127", "fc00::/7", "fe80::/9"});
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot list this machine's networks");
  }
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> interfaces(first, freeifaddrs);
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    size_t bits = 0;
    for (const unsigned char byte : address_in(entry->ifa_netmask)) {
      bits += std::popcount(byte);
    }
    if (bits > 0) {
      blocks.emplace_back(address_in(entry->ifa_addr), bits);
    }
  }
  return blocks;
}

enum class Network : uint8_t { own, internet, either };

Network network_of(std::string_view address) {
  static const std::vector<Block> kOwn = own_blocks();
  // Tunnels, translators and proxies give these to any host, and may have them as a subnet of this machine.
  static const std::vector<Block> kStandIns =
      blocks_of({"192.0.0.0/24", "198.18.0.0/15", "64:ff9b:1::/48", "2001::/32", "2002::/16"});
  static const std::vector<Block> kReserved = blocks_of({"224.0.0.0/3", "::/3", "4000::/2", "8000::/1"});
  // These only wrap an IPv4 address.
  if (Block("::ffff:0:0/96").contains(address) || Block("64:ff9b::/96").contains(address)) {
    address.remove_prefix(12);
  }
  const auto lies_in = [&](const std::vector<Block>& blocks) {
    return std::ranges::any_of(blocks, [&](const Block& block) { return block.contains(address); });
  };
  if (lies_in(kStandIns)) {
    return Network::either;
  }
  return lies_in(kOwn) ? Network::own : lies_in(kReserved) ? Network::either : Network::internet;
}

// Spreadsheets hold addresses as a browser shows them.
std::string escaped(std::string_view url) {
  const auto has_digit_at = [&](size_t place) {
    return place < url.size() && std::isxdigit(static_cast<unsigned char>(url[place])) != 0;
  };
  std::string text;
  for (size_t place = 0; place < url.size(); ++place) {
    const auto byte = static_cast<unsigned char>(url[place]);
    const bool is_plain = byte == '%' ? has_digit_at(place + 1) && has_digit_at(place + 2) : byte > ' ' && byte < 0x7f;
    text += is_plain ? std::string(1, url[place]) : percent_encode(url.substr(place, 1));
  }
  return text;
}

// With the host in ASCII. Empty if the URL is malformed.
std::string part_of(std::string_view url, CURLUPart part, unsigned flags = 0) {
  const std::unique_ptr<CURLU, void (*)(CURLU*)> parsed(LIBCURL(curl_url)(), LIBCURL(curl_url_cleanup));
  if (LIBCURL(curl_url_set)(parsed.get(), CURLUPART_URL, escaped(url).c_str(), 0) != CURLUE_OK) {
    return "";
  }
  // libcurl takes the encoding of a host's name from the locale.
  static const auto kUtf8 = newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  char* text = nullptr;
  const auto former = uselocale(kUtf8);
  LIBCURL(curl_url_get)(parsed.get(), part, &text, flags | CURLU_PUNYCODE);
  uselocale(former);
  const std::unique_ptr<char, void (*)(void*)> owned(text, LIBCURL(curl_free));
  return owned ? owned.get() : "";
}

}  // namespace

bool Destination::has_host(std::string_view name) const {
  return host == lower_case(name) || host == lower_case(part_of(fmt::format("http://{}", name), CURLUPART_HOST));
}

bool Destination::is_loopback() const {
  return !addresses.empty() && std::ranges::all_of(addresses, [](const std::string& address) {
    return address.starts_with("127.") || address == "[::1]";
  });
}

Destination Destination::of(std::string_view url) {
  Destination destination{.url = part_of(url, CURLUPART_URL)};
  const std::string host = lower_case(part_of(destination.url, CURLUPART_HOST));
  if (host.empty()) {
    throw Rejected("bad_request", "its address has no clear host and port");
  }
  destination.host = host.starts_with('[') ? host.substr(1, host.size() - 2) : host;
  destination.port = part_of(destination.url, CURLUPART_PORT, CURLU_DEFAULT_PORT);

  const addrinfo wanted{.ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  if (getaddrinfo(destination.host.c_str(), nullptr, &wanted, &first) != 0) {
    return destination;
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> found(first, freeaddrinfo);
  for (const addrinfo* entry = first; entry != nullptr; entry = entry->ai_next) {
    const std::string address = address_in(entry->ai_addr);
    std::array<char, INET6_ADDRSTRLEN> text{};
    inet_ntop(entry->ai_family, address.data(), text.data(), text.size());
    destination.addresses.push_back(entry->ai_family == AF_INET ? text.data() : fmt::format("[{}]", text.data()));
    const Network network = network_of(address);
    destination.private_addresses += network != Network::internet ? 1 : 0;
    destination.own_addresses += network == Network::own ? 1 : 0;
  }
  return destination;
}

}  // namespace mosaic::app::client
