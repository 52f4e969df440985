#pragma once

#include <boost/asio/ip/udp.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "runtime/network.h"

struct msghdr;

namespace mosaic::real {

// A burst crosses the kernel as one packet in each direction, where the kernel can do that (GSO and GRO).
// A socket that listens on all of a machine's addresses sends to each peer from the one that the peer last sent to,
// since a router on the way lets no other through.
class UdpSocket final : public Network {
 public:
  // Throws std::runtime_error if the address cannot be bound.
  UdpSocket(boost::asio::io_context& io, Address listen);

  void send(Address to, std::string_view datagrams) override;
  void set_receiver(Receiver receiver) override { receiver_ = std::move(receiver); }
  Duration waited() const override { return waited_; }
  void hold_sends() override { ++holds_; }
  void release_sends() override;

  Address address() const;

 private:
  // Datagrams to one address, which the kernel cuts apart.
  struct Packet {
    Address to;
    size_t bytes;
  };

  void send_held();
  // The packets' bytes follow each other in `bytes`.
  void send_packets(std::span<const Packet> packets, std::string_view bytes);
  // Zero if the kernel is to choose.
  uint32_t source_for(Address to) const;
  void await_datagrams();
  // Returns whether more may be waiting.
  bool receive_batch();
  void deliver(msghdr& packet, size_t bytes);

  boost::asio::ip::udp::socket socket_;
  Receiver receiver_;
  Duration waited_{};
  // By packed address, in network byte order.
  boost::unordered_flat_map<uint64_t, uint32_t> sources_;
  int holds_ = 0;
  std::vector<Packet> held_;
  std::string held_bytes_;
  // Left uninitialized, so that only the pages that packets reach take memory.
  std::unique_ptr<char[]> buffers_;
};

}  // namespace mosaic::real
