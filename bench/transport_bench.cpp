// CPU time of one call between two real peers on loopback, both ends counted. Usage: transport_bench [SECONDS]
#include <fmt/format.h>

#include <ctime>
#include <thread>

#include "runtime/real/process.h"
#include "transport/rpc.h"

namespace mosaic::transport {
namespace {

constexpr Method kEcho{.id = 1, .priority = Priority::search};

struct Peer {
  explicit Peer(const std::filesystem::path& folder)
      : process({.data = folder, .listen = *Address::parse("127.0.0.1:0")}),
        rpc(process.runtime(), NetworkSecret{}, process.address()) {}

  real::Process process;
  Rpc rpc;
};

Task<> call_until(Peer* client, Contact server, size_t bytes, Time end, uint64_t* calls) {
  while (client->process.runtime().clock.now() < end) {
    *calls += co_await client->rpc.call(server, kEcho, std::string(bytes, 'x'), {}) ? 1 : 0;
  }
  client->process.stop();
}

void measure(Peer& client, Contact server, size_t bytes, size_t at_once, Duration length) {
  uint64_t calls = 0;
  TaskScope scope;
  const uint64_t resent_before = client.rpc.counters().datagrams_resent;
  const std::clock_t start = std::clock();
  for (size_t i = 0; i < at_once; ++i) {
    scope.spawn(call_until(&client, server, bytes, client.process.runtime().clock.now() + length, &calls));
  }
  client.process.run();
  const double microseconds = 1e6 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
  fmt::print("{:7} bytes each way, {:2} at once: {:7.1f} us of CPU a call, {} calls, {} datagrams resent\n", bytes,
             at_once, microseconds / static_cast<double>(calls), calls,
             client.rpc.counters().datagrams_resent - resent_before);
}

void run(const std::filesystem::path& folder, Duration length) {
  Peer client(folder / "client");
  Peer server(folder / "server");
  server.rpc.serve(kEcho, [](Request request) { request.reply(std::move(request.body)); });
  const std::jthread serving([&] { server.process.run(); });
  for (const size_t bytes : {size_t{200}, size_t{1300}, size_t{5000}, size_t{60'000}, kMaxMessageBytes}) {
    for (const size_t at_once : {1, 8}) {
      measure(client, server.rpc.self(), bytes, at_once, length);
    }
  }
  server.process.stop();
}

}  // namespace
}  // namespace mosaic::transport

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  std::string folder = std::filesystem::temp_directory_path() / "mosaic-bench-XXXXXX";
  mosaic::transport::run(mkdtemp(folder.data()), std::chrono::seconds(argc > 1 ? std::stoi(argv[1]) : 1));
  std::filesystem::remove_all(folder);
}
