#pragma once

#include <array>
#include <boost/asio/ip/udp.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "runtime/network.h"
#include "runtime/real/doze.h"

struct msghdr;

namespace mosaic::real {

// A burst crosses the kernel as one packet in each direction, where the kernel can do that (GSO and GRO).
// A socket that listens on all of a machine's addresses sends to each peer from the one that the peer last sent to,
// since a router on the way lets no other through.
// The kernel steers patient datagrams to a second socket on the same port, which is only read now and then.
class UdpSocket final : public Network {
 public:
  // What it asks for. The kernel lowers that to net.core.rmem_max and wmem_max.
  static constexpr int kBufferBytes = 4 << 20;

  // Has another thread run the job soon, or returns false.
  using Helper = std::function<bool(const std::function<void()>& job)>;

  // Throws std::runtime_error if the address cannot be bound. The helper sends wide fan-outs, since the kernel takes
  // several times as long for a packet as sealing it does. Its jobs must not outlive the socket.
  UdpSocket(Clock& clock, boost::asio::io_context& io, Address listen, Helper helper = nullptr);
  ~UdpSocket() override;

  void send(Address to, std::string_view datagrams) override;
  void set_receiver(Receiver receiver) override { receiver_ = std::move(receiver); }
  Duration waited() const override { return waited_; }
  void hold_sends() override { ++holds_; }
  void release_sends() override;

  Address address() const;
  size_t receive_buffer_bytes() const;
  // By their first byte, which tells the protocols of one port apart.
  const std::array<uint64_t, 256>& datagrams_sent() const { return datagrams_sent_; }

 private:
  // Datagrams to one address, which the kernel cuts apart.
  struct Packet {
    Address to;
    // Zero if the kernel is to choose.
    uint32_t source;
    size_t bytes;
  };

  void send_held();
  bool hand_over_held();
  void send_now(std::span<const Packet> packets, std::string_view bytes);
  // The packets' bytes follow each other in `bytes`. Returns the receivers whose source the machine no longer has.
  static std::vector<Address> send_packets(int handle, std::span<const Packet> packets, std::string_view bytes);
  uint32_t source_for(Address to) const;
  void await_datagrams();
  void open_patient_socket();
  void await_patient_datagrams();
  void read_patient_datagrams();
  void doze();
  // These two return the number of packets.
  size_t receive_all(int handle);
  size_t receive_batch(int handle);
  void deliver(msghdr& packet, size_t bytes);

  Clock& clock_;
  boost::asio::ip::udp::socket socket_;
  boost::asio::ip::udp::socket patient_socket_;
  const size_t datagrams_in_packet_;
  // A wait that has ended is not cancelled with its socket.
  const std::shared_ptr<bool> life_ = std::make_shared<bool>();
  // The loop is woken for any socket that it knows of, so during a doze the patient one is only this handle.
  int dozing_handle_ = -1;
  Doze doze_;
  Timer doze_timer_;
  Time doze_began_{};
  Receiver receiver_;
  Duration waited_{};
  // By packed address, in network byte order.
  boost::unordered_flat_map<uint64_t, uint32_t> sources_;
  const Helper helper_;
  std::array<uint64_t, 256> datagrams_sent_{};
  int holds_ = 0;
  // More has been sent under the present holds than one system call takes.
  bool is_fanning_out_ = false;
  std::vector<Packet> held_;
  std::string held_bytes_;
  // Left uninitialized, so that only the pages that packets reach take memory.
  std::unique_ptr<char[]> buffers_;
};

}  // namespace mosaic::real
