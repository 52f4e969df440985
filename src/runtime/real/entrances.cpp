#include "runtime/real/entrances.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "runtime/bytes.h"
#include "runtime/hash.h"

namespace mosaic::real {
namespace {

namespace ip = boost::asio::ip;

constexpr uint32_t kAliasBlock = 0xf000'0000;
// A household has all the IPv6 addresses that share these.
constexpr size_t kBytesOfPrefix = 8;
// As for want of descriptors.
constexpr Duration kPauseAfterError = 100ms;

bool is_alias(Address address) { return (address.host & kAliasBlock) == kAliasBlock; }

Address alias_of(std::string_view host, std::string_view rest, uint16_t port, uint64_t seed) {
  return {kAliasBlock | static_cast<uint32_t>(hash64(host, seed)), static_cast<uint16_t>(hash64(rest, seed) + port)};
}

}  // namespace

Entrances::Entrances(Runtime& runtime, boost::asio::io_context& io, Address own, std::optional<Ipv6Host> ipv6_host)
    : clock_(runtime.clock), port_(runtime.network), seed_(runtime.random()) {
  port_.set_receiver([this](Address from, std::string_view datagram) {
    if (!is_alias(from)) {
      deliver(from, datagram, /*is_from_port=*/true);
    }
  });
  const auto try_to_open = [&](std::string_view way, const auto& open) {
    try {
      open();
    } catch (const boost::system::system_error& error) {
      runtime.log.warn(
          fmt::format("clients cannot call over {} at port {}: {}", way, own.port, error.code().message()));
    }
  };
  try_to_open("TCP", [&] {
    acceptor_ = std::make_shared<ip::tcp::acceptor>(io, ip::tcp::endpoint(ip::address_v4(own.host), own.port));
    fcntl(acceptor_->native_handle(), F_SETFD, FD_CLOEXEC);
    await_connection();
  });
  if (ipv6_host) {
    try_to_open("IPv6", [&] {
      ipv6_socket_.emplace(io, PlainSocket::Endpoint(ip::address_v6(*ipv6_host), own.port),
                           std::bind_front(&Entrances::receive_over_ipv6, this));
      ipv6_host_ = ipv6_host;
    });
  }
}

void Entrances::await_connection() {
  acceptor_->async_accept(
      [this, life = std::weak_ptr(acceptor_)](boost::system::error_code error, ip::tcp::socket connection) {
        if (life.expired()) {
          return;
        }
        if (error) {
          pause_.set(clock_.now() + kPauseAfterError, [this] { await_connection(); });
          return;
        }
        admit(std::move(connection));
        await_connection();
      });
}

void Entrances::admit(ip::tcp::socket connection) {
  boost::system::error_code error;
  const ip::tcp::endpoint from = connection.remote_endpoint(error);
  if (error) {
    return;
  }
  const Address alias = alias_of(bytes_of(from.address().to_v4().to_uint()), {}, from.port(), seed_);
  add_caller(alias).stream = std::make_unique<DatagramStream>(
      std::move(connection), [this, alias](std::string_view one) { deliver(alias, one, /*is_from_port=*/false); });
}

void Entrances::receive_over_ipv6(const PlainSocket::Endpoint& from, std::string_view datagram) {
  const Ipv6Host host = from.address().to_v6().to_bytes();
  const Address alias = alias_of(bytes_of(host).substr(0, kBytesOfPrefix), bytes_of(host), from.port(), seed_);
  if (const auto known = callers_.find(alias); known == callers_.end() || known->second.endpoint != from) {
    add_caller(alias).endpoint = from;
  }
  deliver(alias, datagram, /*is_from_port=*/false);
}

Entrances::Caller& Entrances::add_caller(Address alias) {
  std::erase_if(callers_, [alias](const auto& entry) {
    return entry.first == alias || (entry.second.stream && entry.second.stream->is_closed());
  });
  const auto first = callers_.lower_bound({alias.host, 0});
  const auto last = callers_.upper_bound({alias.host, UINT16_MAX});
  const auto claim = [](const auto& entry) { return std::pair(entry.second.answered_at, entry.second.came_at); };
  if (std::cmp_greater_equal(std::distance(first, last), kMostCallersOfOneHost)) {
    callers_.erase(std::ranges::min_element(first, last, {}, claim));
  } else if (callers_.size() >= kMostCallers) {
    callers_.erase(std::ranges::min_element(callers_, {}, claim));
  }
  return callers_[alias] = {.came_at = clock_.now()};
}

void Entrances::deliver(Address from, std::string_view datagram, bool is_from_port) {
  is_from_port_ = is_from_port;
  if (receiver_) {
    receiver_(from, datagram);
  }
}

void Entrances::send(Address to, std::string_view datagrams) {
  if (!is_alias(to)) {
    port_.send(to, datagrams);
  } else if (const auto found = callers_.find(to); found != callers_.end()) {
    Caller& caller = found->second;
    caller.answered_at = clock_.now();
    caller.stream ? caller.stream->send(datagrams) : ipv6_socket_->send(caller.endpoint, datagrams);
  }
}

}  // namespace mosaic::real
