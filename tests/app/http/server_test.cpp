// The server's bounds, over real sockets. tests/http has the rest of its behaviour.
#include "app/http/server.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <thread>

#include "app/peer/addresses.h"
#include "runtime/real/process.h"

namespace mosaic::app {
namespace {

namespace asio = boost::asio;

constexpr size_t kMiB = size_t{1} << 20;

class Server : public testing::Test, private HttpService {
 protected:
  explicit Server(Duration stall_time = 10min) : stall_time_(stall_time) {
    serving_.spawn(server_.serve(this));
    thread_ = std::thread([this] { process_.run(); });
  }
  ~Server() override {
    stop_serving();
    std::filesystem::remove_all(folder_);
  }

  void stop_serving() {
    if (thread_.joinable()) {
      process_.stop();
      thread_.join();
      serving_.cancel_all();
    }
  }

  asio::ip::tcp::socket& connect() {
    asio::ip::tcp::socket& socket = clients.emplace_back(client_io_);
    socket.connect({asio::ip::address_v4::loopback(), port_});
    return socket;
  }

  // Sends on a new connection that stays open, and returns the status that the server first sends.
  std::string status_for(const std::string& request) {
    asio::ip::tcp::socket& socket = connect();
    asio::write(socket, asio::buffer(request));
    return next_status(socket);
  }

  std::string announce(size_t bytes, const std::string& headers = "") {
    return status_for("POST / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: " + std::to_string(bytes) + "\r\n" +
                      headers + "\r\n");
  }

  static std::string next_status(asio::ip::tcp::socket& socket) {
    std::string text;
    asio::read_until(socket, asio::dynamic_buffer(text), "\r\n\r\n");
    return text.substr(9, 3);
  }

 private:
  Outcome<BodyLimit> screen(HttpRequest& request) override {
    request.has_token = !request.authorization.empty();
    return BodyLimit{.bytes = 8 * kMiB};
  }
  Task<HttpResponse> answer(HttpRequest request) override {
    if (request.path == "/slow") {
      longest_wait = std::max(longest_wait.load(), request.waited);
      co_await Sleep(process_.runtime().clock, 500ms);
    }
    if (request.path == "/shared") {
      static const auto kFile = std::make_shared<const std::string>(32 * kMiB, 'x');
      co_return HttpResponse{.shared_body = kFile};
    }
    co_return HttpResponse{.body = std::string(request.path == "/large" ? 32 * kMiB : 0, 'x')};
  }

  Duration stall_time_;
  std::filesystem::path folder_ = testing::TempDir() + "mosaic-server-" + std::to_string(getpid());
  real::Process process_{{.data = folder_, .listen = {kLoopbackHost, 0}}};
  HttpServer server_{process_.io(),
                     process_.runtime().clock,
                     {kLoopbackHost, 0},
                     {.connections = 4, .body_bytes = 8 * kMiB, .answer_bytes = 48 * kMiB, .stall_time = stall_time_}};
  uint16_t port_ = server_.address().port;
  TaskScope serving_;
  std::thread thread_;
  asio::io_context client_io_;

 protected:
  std::vector<asio::ip::tcp::socket> clients;
  std::atomic<Duration> longest_wait{};
};

class ImpatientServer : public Server {
 protected:
  ImpatientServer() : Server(1s) {}
};

TEST_F(Server, ConnectionsPastTheLimitAreBusy) {
  for (int i = 0; i < 4; ++i) {
    EXPECT_EQ(announce(0), "200");
  }
  EXPECT_EQ(announce(0), "503");
}

TEST_F(Server, IdleConnectionsGiveWayButNotThoseWithTheToken) {
  EXPECT_EQ(announce(0, "Authorization: token\r\n"), "200");
  for (int i = 0; i < 3; ++i) {
    EXPECT_EQ(announce(0), "200");
  }
  for (int i = 0; i < 100; ++i) {
    connect();
  }
  EXPECT_EQ(next_status(clients.back()), "503");
  std::this_thread::sleep_for(1100ms);
  EXPECT_EQ(announce(0), "200");
  asio::write(clients[0], asio::buffer(std::string("GET / HTTP/1.1\r\n\r\n")));
  EXPECT_EQ(next_status(clients[0]), "200");
}

TEST_F(Server, OneOfAProxysClientsCannotKeepAllRoomForBodies) {
  const std::string greedy = "X-Forwarded-For: 203.0.113.1\r\n";
  for (const size_t bytes : {3 * kMiB, 4 * kMiB, kMiB}) {
    EXPECT_EQ(announce(bytes, greedy), "100");
  }
  EXPECT_EQ(announce(2 * kMiB, "X-Forwarded-For: 203.0.113.2\r\n"), "100");
  EXPECT_EQ(announce(3 * kMiB, greedy), "503");
}

TEST_F(Server, SlowReadersOfOneFileCountOnceAndGiveWayToTheToken) {
  for (int i = 0; i < 3; ++i) {
    EXPECT_EQ(status_for("GET /shared HTTP/1.1\r\n\r\n"), "200");
  }
  EXPECT_EQ(status_for("GET /large HTTP/1.1\r\nAuthorization: token\r\n\r\n"), "200");
}

TEST_F(Server, LargeUploadsLeaveRoomForSmallOnesAndGiveTheirsBack) {
  EXPECT_EQ(announce(6 * kMiB), "100");
  EXPECT_EQ(announce(2 * kMiB), "503");
  EXPECT_EQ(announce(kMiB), "100");
  clients[0].shutdown(asio::socket_base::shutdown_send);
  EXPECT_EQ(next_status(clients[0]), "400");
  EXPECT_EQ(announce(2 * kMiB), "100");
}

TEST_F(Server, AnswersThatAreNotReadLeaveRoomForSmallOnes) {
  EXPECT_EQ(status_for("GET /large HTTP/1.1\r\n\r\n"), "200");
  EXPECT_EQ(status_for("GET /large HTTP/1.1\r\n\r\n"), "503");
  EXPECT_EQ(announce(0), "200");
}

TEST_F(ImpatientServer, AnUploadThatTricklesLosesItsRoom) {
  EXPECT_EQ(announce(6 * kMiB), "100");
  for (int bytes = 0; clients[0].available() == 0; ++bytes) {
    ASSERT_LT(bytes, 200);
    asio::write(clients[0], asio::buffer("x", 1));
    std::this_thread::sleep_for(50ms);
  }
  EXPECT_EQ(next_status(clients[0]), "400");
  EXPECT_EQ(announce(6 * kMiB), "100");
}

// Beast starts its count again whenever a read ends just after a line.
TEST_F(Server, HeadersAreBoundedHoweverTheyArrive) {
  EXPECT_EQ(announce(0), "200");
  clients[0].set_option(asio::ip::tcp::no_delay(true));
  asio::write(clients[0], asio::buffer(std::string("GET / HTTP/1.1\r\nN")));
  for (int line = 0; line < 50; ++line) {
    std::this_thread::sleep_for(5ms);
    asio::write(clients[0], asio::buffer("ote: " + std::string(1000, 'x') + "\r\nN"));
  }
  asio::write(clients[0], asio::buffer(std::string("ote: x\r\n\r\n")));
  EXPECT_EQ(next_status(clients[0]), "413");

  std::string lines;
  for (int line = 0; line < 300; ++line) {
    lines += "a:\r\n";
  }
  EXPECT_EQ(status_for("GET / HTTP/1.1\r\n" + lines + "\r\n"), "413");
}

TEST_F(Server, APipelinedRequestHasNotWaitedForThePeer) {
  const std::string request = "GET /slow HTTP/1.1\r\n\r\n";
  EXPECT_EQ(status_for(request + request), "200");
  EXPECT_EQ(next_status(clients[0]), "200");
  EXPECT_LT(longest_wait.load(), 400ms);
}

// A peer that stops may take long to close its store, and no upload should wait for that.
TEST_F(Server, NoConnectionIsTakenOnceItHasStoppedServing) {
  stop_serving();
  EXPECT_THROW(connect(), boost::system::system_error);
}

// Beast's own limits cover neither a chunk's first line nor the trailer.
TEST_F(Server, TheFramingOfAChunkedBodyIsBounded) {
  const std::string head = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  const std::string padding(kMiB, 'x');
  EXPECT_EQ(status_for(head + "1;note=x\r\na\r\n0\r\nNote: x\r\n\r\n"), "200");
  EXPECT_EQ(status_for(head + "1;note=" + padding + "\r\na\r\n0\r\n\r\n"), "400");
  EXPECT_EQ(status_for(head + "1\r\na\r\n0\r\nNote: " + padding + "\r\n\r\n"), "400");
  EXPECT_EQ(status_for(head + "800001\r\n"), "413");
}

// Beast stores a field's name and value with 16-bit lengths, and throws beyond them.
TEST_F(Server, ATrailerTooLongForBeastIsRefused) {
  const std::string head = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  EXPECT_EQ(status_for(head + "0\r\nNote: " + std::string(70'000, 'x') + "\r\n\r\n"), "400");
}

}  // namespace
}  // namespace mosaic::app
