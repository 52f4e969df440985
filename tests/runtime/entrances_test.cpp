#include "runtime/real/entrances.h"

#include <boost/asio/write.hpp>
#include <deque>

#include "runtime/relayed.h"
#include "tests/runtime/real_process.h"

namespace mosaic::real {
namespace {

using boost::asio::ip::tcp;

// They answer whoever says something other than "junk".
class OpenEntrances : public RealProcess {
 protected:
  void SetUp() override {
    // Another program may have the TCP port of that number.
    while (!is_free(endpoint())) {
      process.reset();
      process.emplace(Options{.data = folder / "data", .listen = kAnyLoopbackPort});
    }
    entrances.emplace(runtime(), process->io(), process->address(), std::nullopt);
    entrances->set_receiver([this](Address from, std::string_view datagram) {
      ++arrived;
      if (datagram != "junk") {
        entrances->send(from, datagram);
      }
    });
  }

  bool is_free(const tcp::endpoint& local) {
    boost::system::error_code error;
    return !tcp::acceptor(process->io(), tcp::v4()).bind(local, error);
  }

  tcp::endpoint endpoint() { return {boost::asio::ip::address_v4::loopback(), process->address().port}; }

  tcp::socket connect_from(uint8_t host) {
    tcp::socket socket(process->io(), {boost::asio::ip::address_v4({127, 0, 0, host}), 0});
    socket.connect(endpoint());
    return socket;
  }

  DatagramStream& call_from(uint8_t host) {
    return streams.emplace_back(connect_from(host), [this](std::string_view one) { answers.emplace_back(one); });
  }

  void run_until(const std::function<bool()>& is_done) {
    const Time deadline = runtime().clock.now() + 20s;
    while (!is_done()) {
      ASSERT_LT(runtime().clock.now(), deadline);
      runtime().clock.schedule(runtime().clock.now() + 1ms, [this] { process->stop(); });
      process->run();
    }
  }

  size_t open_streams() const { return streams.size() - std::ranges::count_if(streams, &DatagramStream::is_closed); }

  std::optional<Entrances> entrances;
  std::deque<DatagramStream> streams;
  size_t arrived = 0;
  std::vector<std::string> answers;
};

TEST_F(OpenEntrances, CarryABurstAsItsDatagrams) {
  const std::string largest(kMaxRelayedBytes, kRelayedMark);
  call_from(1).send(largest + largest + kRelayedMark);
  run_until([&] { return answers.size() == 3; });
  EXPECT_EQ(answers, (std::vector<std::string>{largest, largest, {kRelayedMark}}));
}

TEST_F(OpenEntrances, HangUpOnWhatIsNoDatagram) {
  for (const std::string& bytes : {std::string("GET / HTTP/1.1\r\n\r\n"), std::string(2, '\0')}) {
    tcp::socket socket = connect_from(1);
    boost::asio::write(socket, boost::asio::buffer(bytes));
    streams.emplace_back(std::move(socket), [](std::string_view /*datagram*/) { FAIL(); });
  }
  run_until([&] { return open_streams() == 0; });
  EXPECT_EQ(arrived, 0);
}

TEST_F(OpenEntrances, KeepThoseWhomTheyAnswerAmongAnyNumberOfStrangers) {
  DatagramStream& member = call_from(1);
  member.send("hello");
  run_until([&] { return answers.size() == 1; });
  const auto add_stranger = [&](uint8_t host) {
    call_from(host).send("junk");
    run_until([&, before = arrived] { return arrived > before; });
  };
  for (size_t count = 0; count < 2 * Entrances::kMostCallersOfOneHost; ++count) {
    add_stranger(1);
  }
  run_until([&] { return open_streams() == Entrances::kMostCallersOfOneHost; });
  for (uint8_t host = 2; host < 2 + Entrances::kMostCallers; ++host) {
    add_stranger(host);
  }
  run_until([&] { return open_streams() == Entrances::kMostCallers; });
  member.send("still here");
  run_until([&] { return answers.size() == 2; });
}

}  // namespace
}  // namespace mosaic::real
