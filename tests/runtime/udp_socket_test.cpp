// What the socket does where a kernel joins packets, or lacks a feature.
#include "runtime/real/udp_socket.h"

#include <netinet/udp.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <boost/asio/ip/udp.hpp>
#include <deque>
#include <thread>

#include "tests/runtime/real_process.h"

namespace {

// A kernel that has never heard of UDP_SEGMENT, and one that ignores SO_REUSEPORT.
bool lacks_segments = false;
bool lacks_shared_ports = false;

}  // namespace

// These stand before the C library's.
extern "C" int getsockopt(int fd, int level, int optname, void* optval, socklen_t* optlen) {
  if (lacks_segments && level == SOL_UDP) {
    errno = ENOPROTOOPT;
    return -1;
  }
  return static_cast<int>(syscall(SYS_getsockopt, fd, level, optname, optval, optlen));
}

extern "C" int setsockopt(int fd, int level, int optname, const void* optval, socklen_t optlen) {
  return lacks_shared_ports && level == SOL_SOCKET && optname == SO_REUSEPORT
             ? 0
             : static_cast<int>(syscall(SYS_setsockopt, fd, level, optname, optval, optlen));
}

extern "C" int sendmmsg(int fd, mmsghdr* vmessages, unsigned int vlen, int flags) {
  for (mmsghdr& message : std::span(vmessages, lacks_segments ? vlen : 0)) {
    message.msg_hdr.msg_controllen = 0;
  }
  return static_cast<int>(syscall(SYS_sendmmsg, fd, vmessages, vlen, flags));
}

namespace mosaic::real {
namespace {

class Socket : public RealProcess {
 protected:
  ~Socket() override { lacks_segments = lacks_shared_ports = false; }

  void restart() { process.emplace(Options{.data = folder / "data", .listen = kAnyLoopbackPort}); }

  std::vector<std::string> receive(size_t count) {
    std::vector<std::string> received;
    runtime().network.set_receiver([&](Address /*from*/, std::string_view datagram) {
      received.emplace_back(datagram);
      if (received.size() == count) {
        process->stop();
      }
    });
    Timer limit(runtime().clock);
    limit.set(runtime().clock.now() + 10s, [this] { process->stop(); });
    process->run();
    return received;
  }
};

TEST_F(Socket, CutsABurstItselfOnAKernelThatWouldNot) {
  lacks_segments = true;
  restart();
  const std::vector<std::string> sent = {std::string(kMaxDatagramBytes, 'a'), std::string(kMaxDatagramBytes, 'b'), "c"};
  runtime().network.send(process->address(), sent[0] + sent[1] + sent[2]);
  EXPECT_TRUE(receive(3) == sent);
}

TEST_F(Socket, HandsOverOnlyAWideFanOutAndSendsWhatTheHelperDeclines) {
  std::vector<std::function<void()>> jobs;
  UdpSocket socket(runtime().clock, process->io(), kAnyLoopbackPort,
                   [&jobs](const std::function<void()>& job) { return jobs.size() < 2 && jobs.emplace_back(job); });
  using boost::asio::ip::udp;
  std::deque<udp::socket> receivers;
  const auto send_together = [&](size_t count) {
    const SendTogether together(socket);
    while (count-- > 0) {
      const uint16_t port =
          receivers.emplace_back(process->io(), udp::endpoint(boost::asio::ip::address_v4::loopback(), 0))
              .local_endpoint()
              .port();
      socket.send({kAnyLoopbackPort.host, port}, std::to_string(port));
    }
  };
  send_together(10);
  EXPECT_TRUE(jobs.empty());
  send_together(70);
  EXPECT_EQ(jobs.size(), 2);
  for (const std::function<void()>& job : jobs) {
    std::thread(job).join();
  }
  for (udp::socket& receiver : receivers) {
    std::string received(10, 0);
    received.resize(receiver.receive(boost::asio::buffer(received)));
    EXPECT_EQ(received, std::to_string(receiver.local_endpoint().port()));
    EXPECT_EQ(receiver.available(), 0);
  }
}

TEST_F(Socket, TakesPatientDatagramsOnAKernelThatSharesNoPort) {
  lacks_shared_ports = true;
  restart();
  const std::string patient(1, static_cast<char>(patient_mark(1)));
  runtime().network.send(process->address(), patient);
  EXPECT_EQ(receive(1), std::vector{patient});
}

TEST_F(Socket, DoesNotLetAnUrgentDatagramWaitInOnePacketWithAPatientOne) {
  constexpr int kBytes = 100;
  const std::string patient(kBytes, static_cast<char>(patient_mark(kBytes)));
  const std::string urgent(kBytes, 'u');
  // So many make the patient socket doze.
  for (int i = 0; i < 8; ++i) {
    runtime().network.send(process->address(), patient);
  }
  receive(8);

  // Loopback hands on an uncut packet just as a network card would hand on joined ones.
  using boost::asio::ip::udp;
  udp::socket sender(process->io(), udp::v4());
  ASSERT_EQ(setsockopt(sender.native_handle(), SOL_UDP, UDP_SEGMENT, &kBytes, sizeof kBytes), 0);
  sender.send_to(boost::asio::buffer(patient + urgent),
                 {boost::asio::ip::address_v4::loopback(), process->address().port});
  runtime().network.send(process->address(), "later");
  EXPECT_TRUE(receive(3) == (std::vector<std::string>{patient, urgent, "later"}));
}

}  // namespace
}  // namespace mosaic::real
