#pragma once

#include <gtest/gtest.h>

#include <algorithm>

#include "runtime/simulated/world.h"
#include "transport/rpc.h"

namespace mosaic::transport {

inline constexpr NetworkSecret kSecret = {1, 2, 3};
inline constexpr Method kEcho{.id = 1, .priority = Priority::write};

// A client, and a server that echoes.
class Pair : public ::testing::Test {
 protected:
  Pair() { start_server(); }

  void start_server() {
    server.emplace(server_host.runtime(), kSecret, server_host.address());
    server->serve(kEcho, [this](Request request) {
      ++handled;
      request.reply(std::move(request.body));
    });
  }

  void restart_server() {
    server_host.crash([&] { server.reset(); });
    start_server();
  }

  std::optional<std::string> call(Method method, std::string body, CallOptions options = {}) {
    const Time start = world.now();
    const std::optional<Reply> reply = world.run(client.call(server->self(), method, std::move(body), options));
    took = world.now() - start;
    return reply ? std::optional(reply->body) : std::nullopt;
  }

  std::string noise(size_t size) {
    std::string bytes(size, '\0');
    std::ranges::generate(bytes, [this] { return static_cast<char>(world.random()()); });
    return bytes;
  }

  simulated::World world{1};
  simulated::Host& client_host = world.add_host();
  simulated::Host& server_host = world.add_host();
  Rpc client{client_host.runtime(), kSecret, client_host.address()};
  std::optional<Rpc> server;
  int handled = 0;
  Duration took{};
};

}  // namespace mosaic::transport
