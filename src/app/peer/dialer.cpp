#include "app/peer/dialer.h"

#include "app/peer/addresses.h"
#include "runtime/real/datagram_stream.h"
#include "runtime/real/plain_socket.h"

namespace mosaic::app {

namespace {

namespace ip = boost::asio::ip;

// A lone datagram may be a receipt, which nobody answers.
constexpr size_t kSendsThatDrawAReply = 2;
constexpr Duration kSilenceForIpv6 = 1s;
constexpr Duration kSilenceForTcp = 1500ms;
constexpr Duration kGapBetweenBetterTries = 30s;
// A client hears from its relay every second. Until then a stream that has failed is not opened again.
constexpr Duration kStreamIsStaleAfter = 4s;
constexpr size_t kMostStreams = 8;
// Then all are forgotten, and noted again at the next sends.
constexpr size_t kMostCalledOverIpv6 = 1024;

}  // namespace

Dialer::Dialer(Clock& clock, boost::asio::io_context& io, Network& port, Ipv6Lookup ipv6_host_of)
    : clock_(clock), io_(io), port_(port), ipv6_host_of_(std::move(ipv6_host_of)) {
  port.set_receiver(std::bind_front(&Dialer::receive, this, Way::udp));
}

Dialer::~Dialer() { port_.set_receiver({}); }

Duration Dialer::silence() const { return unanswered_ >= kSendsThatDrawAReply ? clock_.now() - silent_since_ : 0s; }

// A peer takes a datagram once, and answers the way that it came first.
void Dialer::send(Address to, std::string_view datagrams) {
  if (is_local(to)) {
    port_.send(to, datagrams);
    return;
  }
  if (++unanswered_ == kSendsThatDrawAReply) {
    silent_since_ = clock_.now();
  }
  const bool tries_better = way_ != Way::udp && clock_.now() >= better_ways_due_;
  if (tries_better) {
    better_ways_due_ = clock_.now() + kGapBetweenBetterTries;
  }
  const bool tries_all = tries_better || silence() >= kSilenceForIpv6;
  // A firewall may drop only the replies, and then the copy that goes by UDP spoils the others.
  const bool spares_udp = silence() >= kSilenceForTcp && unanswered_ % 3 == 0;
  if ((way_ == Way::udp || tries_all) && !spares_udp) {
    port_.send(to, datagrams);
  }
  if (way_ == Way::ipv6 || tries_all) {
    send_over_ipv6(to, datagrams);
  }
  if (way_ == Way::tcp || silence() >= kSilenceForTcp) {
    send_over_tcp(to, datagrams);
  }
}

void Dialer::send_over_ipv6(Address to, std::string_view datagrams) {
  const std::optional<Ipv6Host> host = ipv6_host_of_(to);
  if (!host) {
    return;
  }
  const auto on_datagram = [this](const ip::udp::endpoint& from, std::string_view datagram) {
    if (const auto called = called_over_ipv6_.find({from.address().to_v6().to_bytes(), from.port()});
        called != called_over_ipv6_.end()) {
      receive(Way::ipv6, called->second, datagram);
    }
  };
  try {
    if (!ipv6_socket_) {
      ipv6_socket_ = std::make_unique<real::PlainSocket>(io_, ip::udp::endpoint(ip::udp::v6(), 0), on_datagram);
    }
  } catch (const boost::system::system_error&) {
    return;  // The kernel has no IPv6.
  }
  if (called_over_ipv6_.size() == kMostCalledOverIpv6) {
    called_over_ipv6_.clear();
  }
  called_over_ipv6_[{*host, to.port}] = to;
  ipv6_socket_->send({ip::address_v6(*host), to.port}, datagrams);
}

void Dialer::send_over_tcp(Address to, std::string_view datagrams) {
  if (!streams_.contains(to) && streams_.size() < kMostStreams) {
    const auto on_datagram = [this, to](std::string_view datagram) {
      streams_.at(to).fresh_at = clock_.now();
      receive(Way::tcp, to, datagram);
    };
    const ip::tcp::endpoint endpoint(ip::address_v4(to.host), to.port);
    Stream& stream = streams_[to];
    stream.connection = std::make_unique<real::DatagramStream>(io_, endpoint, on_datagram);
    stream.fresh_at = clock_.now();
    close_stale_streams();
  }
  if (const auto stream = streams_.find(to); stream != streams_.end()) {
    stream->second.connection->send(datagrams);
  }
}

void Dialer::close_stale_streams() {
  const Time now = clock_.now();
  std::erase_if(streams_, [now](const auto& entry) { return now >= entry.second.fresh_at + kStreamIsStaleAfter; });
  if (!streams_.empty() && !tidying_.pending()) {
    tidying_.set(now + (kStreamIsStaleAfter / 4), [this] { close_stale_streams(); });
  }
}

void Dialer::receive(Way way, Address from, std::string_view datagram) {
  if (!is_local(from) && (way <= way_ || silence() >= kSilenceForIpv6)) {
    if (std::exchange(way_, way) < way) {
      better_ways_due_ = clock_.now() + kGapBetweenBetterTries;
    }
    unanswered_ = 0;
  }
  arriving_by_ = way;
  if (receiver_) {
    receiver_(from, datagram);
  }
}

}  // namespace mosaic::app
