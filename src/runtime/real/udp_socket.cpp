#include "runtime/real/udp_socket.h"

#include <fmt/format.h>
#include <linux/filter.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "runtime/relayed.h"

namespace mosaic::real {
namespace {

using boost::asio::ip::udp;

constexpr size_t kMaxPacketBytes = size_t{64} << 10;
constexpr size_t kMaxDatagramsInPacket = 46;
// The first packets of a wide fan-out should not wait long for the last to be sealed.
constexpr size_t kMaxPacketsInSend = 16;
// Waking a helper costs about as much as one packet.
constexpr size_t kLeastPacketsForHelper = 3;
constexpr size_t kMaxHeldBytes = size_t{64} << 10;
constexpr size_t kPacketsInBatch = 8;
// So that a flood cannot keep the thread from its timers.
constexpr size_t kMaxPacketsInTurn = 256;
// Then all are forgotten, and learned again from the next packets.
constexpr size_t kMaxSources = 100'000;

udp::endpoint endpoint_of(Address address) { return {boost::asio::ip::address_v4(address.host), address.port}; }

template <typename T>
bool set_option(udp::socket& socket, int level, int name, const T& value) {
  return setsockopt(socket.native_handle(), level, name, &value, sizeof value) == 0;
}

boost::system::error_code bind_for_receiving(udp::socket& socket, Address listen) {
  fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
  if (boost::system::error_code error; socket.bind(endpoint_of(listen), error)) {
    return error;
  }
  socket.set_option(udp::socket::receive_buffer_size(UdpSocket::kBufferBytes));
  set_option(socket, SOL_UDP, UDP_GRO, 1);
  set_option(socket, SOL_SOCKET, SO_TIMESTAMP, 1);
  if (listen.host == INADDR_ANY) {
    set_option(socket, SOL_IP, IP_PKTINFO, 1);
  }
  return {};
}

// Linux before 4.18 ignores a packet's request to be cut, and sends it as one datagram.
bool can_cut_packets(udp::socket& socket) {
  int segment = 0;
  socklen_t size = sizeof segment;
  return getsockopt(socket.native_handle(), SOL_UDP, UDP_SEGMENT, &segment, &size) == 0;
}

template <typename T>
T control_value(cmsghdr* message) {
  T value;
  std::memcpy(&value, CMSG_DATA(message), sizeof value);
  return value;
}

// What the header of a packet on its way out points to.
class Outbound {
 public:
  msghdr describe(uint32_t source, Address to, std::string_view datagrams) {
    destination_ = {.sin_family = AF_INET, .sin_port = htons(to.port), .sin_addr = {htonl(to.host)}};
    bytes_ = {.iov_base = const_cast<char*>(datagrams.data()), .iov_len = datagrams.size()};
    msghdr packet{.msg_name = &destination_, .msg_namelen = sizeof destination_, .msg_iov = &bytes_, .msg_iovlen = 1};
    if (const uint16_t segment = piece_bytes_of(datagrams); datagrams.size() > segment) {
      add_control(packet, SOL_UDP, UDP_SEGMENT, segment);
    }
    if (source != 0) {
      add_control(packet, SOL_IP, IP_PKTINFO, in_pktinfo{.ipi_spec_dst = {source}});
    }
    return packet;
  }

  std::string_view bytes() const { return {static_cast<const char*>(bytes_.iov_base), bytes_.iov_len}; }

 private:
  template <typename T>
  void add_control(msghdr& packet, int level, int type, const T& value) {
    auto* message = reinterpret_cast<cmsghdr*>(&control_[packet.msg_controllen]);
    std::memset(message, 0, CMSG_SPACE(sizeof value));
    message->cmsg_len = CMSG_LEN(sizeof value);
    message->cmsg_level = level;
    message->cmsg_type = type;
    std::memcpy(CMSG_DATA(message), &value, sizeof value);
    packet.msg_control = control_.data();
    packet.msg_controllen += CMSG_SPACE(sizeof value);
  }

  sockaddr_in destination_;
  iovec bytes_;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(uint16_t)) + CMSG_SPACE(sizeof(in_pktinfo))> control_;
};

}  // namespace

UdpSocket::UdpSocket(Clock& clock, boost::asio::io_context& io, Address listen, Helper helper)
    : clock_(clock),
      socket_(io, udp::v4()),
      patient_socket_(io, udp::v4()),
      datagrams_in_packet_(can_cut_packets(socket_) ? kMaxDatagramsInPacket : 1),
      doze_timer_(clock),
      helper_(std::move(helper)),
      buffers_(std::make_unique_for_overwrite<char[]>(kPacketsInBatch * kMaxPacketBytes)) {
  if (const boost::system::error_code error = bind_for_receiving(socket_, listen)) {
    throw std::runtime_error(fmt::format("cannot listen on {} (UDP): {}", listen.text(), error.message()));
  }
  socket_.set_option(udp::socket::send_buffer_size(kBufferBytes));
  // On a narrower path, routers may cut a datagram apart. Their word that it is too large often gets lost.
  set_option(socket_, SOL_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT);
  open_patient_socket();
  await_datagrams();
  await_patient_datagrams();
}

UdpSocket::~UdpSocket() {
  if (dozing_handle_ >= 0) {
    close(dozing_handle_);
  }
}

void UdpSocket::open_patient_socket() {
  // Only after the first is bound, so that binding it fails if another peer has the port. Linux allows that order
  // without promising it.
  set_option(socket_, SOL_SOCKET, SO_REUSEPORT, 1);
  set_option(patient_socket_, SOL_SOCKET, SO_REUSEPORT, 1);
  // Gives the socket's place among those of the port: 1 for a packet that is no longer than its `patient_mark` says.
  std::array<sock_filter, 8> steps = {{
      BPF_STMT(BPF_LDX | BPF_W | BPF_LEN, 0),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, kPatientBit, 0, 4),
      BPF_STMT(BPF_ALU | BPF_SUB | BPF_K, kPatientBit),
      BPF_STMT(BPF_ALU | BPF_MUL | BPF_K, kPatientLengthUnit),
      BPF_JUMP(BPF_JMP | BPF_JGE | BPF_X, 0, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, 1),
      BPF_STMT(BPF_RET | BPF_K, 0),
  }};
  if (bind_for_receiving(patient_socket_, address()) ||
      !set_option(socket_, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, sock_fprog{steps.size(), steps.data()})) {
    // Without steering it would get half of everything.
    patient_socket_.close();
  }
}

Address UdpSocket::address() const {
  const udp::endpoint bound = socket_.local_endpoint();
  return {.host = bound.address().to_v4().to_uint(), .port = bound.port()};
}

size_t UdpSocket::receive_buffer_bytes() const {
  udp::socket::receive_buffer_size granted;
  socket_.get_option(granted);
  return granted.value();
}

void UdpSocket::send(Address to, std::string_view datagrams) {
  if (is_patient(datagrams)) {
    doze_.count(clock_.now(), 1);
    if (doze_timer_.pending()) {
      doze();
    }
  }
  for_each_datagram(datagrams, [this](std::string_view one) { ++datagrams_sent_[static_cast<uint8_t>(one.front())]; });
  const size_t packet_bytes = datagrams_in_packet_ * piece_bytes_of(datagrams);
  for (size_t start = 0; start < datagrams.size(); start += packet_bytes) {
    const std::string_view bytes = datagrams.substr(start, packet_bytes);
    const Packet packet{to, source_for(to), bytes.size()};
    if (holds_ == 0) {
      send_now({&packet, 1}, bytes);
      continue;
    }
    if (held_.size() == kMaxPacketsInSend || held_bytes_.size() + bytes.size() > kMaxHeldBytes) {
      is_fanning_out_ |= held_.size() == kMaxPacketsInSend;
      send_held();
    }
    held_.push_back(packet);
    held_bytes_ += bytes;
  }
}

void UdpSocket::release_sends() {
  if (--holds_ == 0) {
    send_held();
    is_fanning_out_ = false;
  }
}

void UdpSocket::send_held() {
  if (!hand_over_held()) {
    send_now(held_, held_bytes_);
  }
  held_.clear();
  held_bytes_.clear();
}

bool UdpSocket::hand_over_held() {
  // Many packets to one receiver wake it only once, and had better stay in order.
  const auto shares_receiver = [this](const Packet& one) { return std::ranges::count(held_, one.to, &Packet::to) > 1; };
  if (!helper_ || !is_fanning_out_ || held_.size() < kLeastPacketsForHelper ||
      std::ranges::any_of(held_, shares_receiver)) {
    return false;
  }
  const auto batch = std::make_shared<std::pair<std::vector<Packet>, std::string>>(held_, held_bytes_);
  return helper_([handle = socket_.native_handle(), batch] { send_packets(handle, batch->first, batch->second); });
}

void UdpSocket::send_now(std::span<const Packet> packets, std::string_view bytes) {
  for (const Address to : send_packets(socket_.native_handle(), packets, bytes)) {
    sources_.erase(to.packed());
  }
}

std::vector<Address> UdpSocket::send_packets(int handle, std::span<const Packet> packets, std::string_view bytes) {
  std::array<Outbound, kMaxPacketsInSend> outbound;
  std::array<mmsghdr, kMaxPacketsInSend> headers;
  for (size_t i = 0; i < packets.size(); bytes.remove_prefix(packets[i++].bytes)) {
    headers[i].msg_hdr = outbound[i].describe(packets[i].source, packets[i].to, bytes.substr(0, packets[i].bytes));
  }
  std::vector<Address> without_source;
  for (size_t next = 0; next < packets.size();) {
    const int sent = sendmmsg(handle, &headers[next], packets.size() - next, MSG_DONTWAIT);
    if (sent < 0 && errno == ENETUNREACH) {
      without_source.push_back(packets[next].to);
    }
    // Some devices and narrow paths refuse a packet that is still to be cut.
    if (sent < 0 && errno != EAGAIN && packets[next].bytes > piece_bytes_of(outbound[next].bytes())) {
      for_each_datagram(outbound[next].bytes(), [&](std::string_view datagram) {
        const msghdr single = outbound[next].describe(packets[next].source, packets[next].to, datagram);
        sendmsg(handle, &single, MSG_DONTWAIT);
      });
    }
    next += std::max(sent, 1);
  }
  return without_source;
}

uint32_t UdpSocket::source_for(Address to) const {
  const auto found = sources_.find(to.packed());
  return found == sources_.end() ? 0 : found->second;
}

void UdpSocket::await_datagrams() {
  socket_.async_wait(udp::socket::wait_read, [this, life = std::weak_ptr(life_)](boost::system::error_code /*error*/) {
    if (life.expired()) {
      return;
    }
    receive_all(socket_.native_handle());
    await_datagrams();
  });
}

void UdpSocket::await_patient_datagrams() {
  patient_socket_.async_wait(udp::socket::wait_read,
                             [this, life = std::weak_ptr(life_)](boost::system::error_code error) {
                               if (!error && !life.expired()) {
                                 read_patient_datagrams();
                               }
                             });
}

void UdpSocket::read_patient_datagrams() {
  const bool was_dozing = dozing_handle_ >= 0;
  doze_began_ = clock_.now();
  doze_.count(doze_began_, receive_all(was_dozing ? dozing_handle_ : patient_socket_.native_handle()));
  if (doze_.pays()) {
    dozing_handle_ = was_dozing ? dozing_handle_ : patient_socket_.release();
    doze();
    return;
  }
  if (was_dozing) {
    patient_socket_.assign(udp::v4(), std::exchange(dozing_handle_, -1));
  }
  await_patient_datagrams();
}

void UdpSocket::doze() {
  const Duration half = doze_.length() / 2;
  doze_timer_.set_loosely(doze_began_ + half, half, [this] { read_patient_datagrams(); });
}

size_t UdpSocket::receive_all(int handle) {
  size_t packets = 0;
  for (size_t batch = kPacketsInBatch; batch == kPacketsInBatch && packets < kMaxPacketsInTurn; packets += batch) {
    batch = receive_batch(handle);
  }
  return packets;
}

size_t UdpSocket::receive_batch(int handle) {
  struct Slot {
    sockaddr_in source;
    iovec buffer;
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timeval)) +
                                          CMSG_SPACE(sizeof(in_pktinfo))> control;
  };
  std::array<Slot, kPacketsInBatch> slots{};
  std::array<mmsghdr, kPacketsInBatch> packets{};
  for (size_t i = 0; i < kPacketsInBatch; ++i) {
    slots[i].buffer = {.iov_base = &buffers_[i * kMaxPacketBytes], .iov_len = kMaxPacketBytes};
    packets[i].msg_hdr = {.msg_name = &slots[i].source,
                          .msg_namelen = sizeof(sockaddr_in),
                          .msg_iov = &slots[i].buffer,
                          .msg_iovlen = 1,
                          .msg_control = slots[i].control.data(),
                          .msg_controllen = slots[i].control.size()};
  }
  const int received = recvmmsg(handle, packets.data(), packets.size(), MSG_DONTWAIT, nullptr);
  for (int i = 0; i < received; ++i) {
    deliver(packets[i].msg_hdr, packets[i].msg_len);
  }
  return std::max(received, 0);
}

void UdpSocket::deliver(msghdr& packet, size_t bytes) {
  const auto* source = static_cast<const sockaddr_in*>(packet.msg_name);
  const Address from{.host = ntohl(source->sin_addr.s_addr), .port = ntohs(source->sin_port)};
  size_t segment = bytes;
  waited_ = {};
  for (cmsghdr* message = CMSG_FIRSTHDR(&packet); message != nullptr; message = CMSG_NXTHDR(&packet, message)) {
    if (message->cmsg_level == SOL_UDP && message->cmsg_type == UDP_GRO) {
      segment = control_value<int>(message);
    } else if (message->cmsg_level == SOL_IP && message->cmsg_type == IP_PKTINFO) {
      if (sources_.size() == kMaxSources) {
        sources_.clear();
      }
      sources_[from.packed()] = control_value<in_pktinfo>(message).ipi_spec_dst.s_addr;
    } else if (message->cmsg_level == SOL_SOCKET && message->cmsg_type == SCM_TIMESTAMP) {
      const auto arrived = control_value<timeval>(message);
      const auto now = std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch());
      waited_ = std::max(now - std::chrono::seconds(arrived.tv_sec) - Duration(arrived.tv_usec), Duration());
    }
  }
  const std::string_view datagrams(static_cast<const char*>(packet.msg_iov->iov_base), bytes);
  for (size_t offset = 0; offset < bytes && receiver_; offset += segment) {
    receiver_(from, datagrams.substr(offset, segment));
  }
}

}  // namespace mosaic::real
