// The child of a Router. It writes the public port to its socket whenever the router grants it. A packet there makes it
// ask again at once, and the socket's end makes it give the port back.
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "app/peer/addresses.h"
#include "app/peer/commands.h"
#include "app/peer/confine_to_sockets.h"
#include "app/peer/port_mapping.h"

namespace mosaic::app {

namespace {

using namespace std::chrono_literals;

// A device that answers a byte at a time could hold the libraries for good. The peer starts another child.
constexpr unsigned kSecondsToAnswer = 60;
constexpr std::chrono::seconds kPauseAfterRefusal = 1min;

// False once the peer has ended, however it did.
bool wait_to_renew(std::chrono::seconds pause) {
  alarm(0);
  pollfd peer{.fd = STDIN_FILENO, .events = POLLIN};
  char packet = 0;
  const bool goes_on = poll(&peer, 1, std::clamp(pause, 1s, 1800s) / 1ms) <= 0 || recv(STDIN_FILENO, &packet, 1, 0) > 0;
  alarm(kSecondsToAnswer);
  return goes_on;
}

// False if the router never grants it.
bool keep_mapped(MappingProtocol& protocol, uint16_t public_port) {
  std::optional<PortMapping> mapping = protocol.map(public_port);
  if (!mapping) {
    return false;
  }
  for (;; mapping = protocol.map(public_port)) {
    if (mapping) {
      public_port = mapping->public_port;
      send(STDIN_FILENO, &public_port, sizeof public_port, MSG_DONTWAIT);
    }
    if (!wait_to_renew(mapping ? mapping->lifetime / 2 : kPauseAfterRefusal)) {
      protocol.unmap(public_port);
      return true;
    }
  }
}

}  // namespace

void add_map_port_command(CLI::App& program) {
  CLI::App* command = program.add_subcommand(kMapPortCommand, "Keep a port forwarded, for `mosaic peer`")->group("");
  const CLI::Option* inside = command->add_option("inside")->required();
  const CLI::Option* public_port = command->add_option("public-port")->required();
  command->callback([=] {
    if (isfdtype(STDIN_FILENO, S_IFSOCK) != 1) {
      throw std::runtime_error("only `mosaic peer` runs this command");
    }
    // A terminal and systemd signal it together with the peer.
    for (const int signal : {SIGINT, SIGTERM, SIGHUP}) {
      std::signal(signal, SIG_IGN);
    }
    alarm(kSecondsToAnswer);
    const Address address = resolve_address("inside", inside->as<std::string>());
    const std::unique_ptr<MappingProtocol> first_choice = nat_pmp(address);
    confine_to_sockets();
    if (!keep_mapped(*first_choice, public_port->as<uint16_t>())) {
      keep_mapped(*upnp(address), public_port->as<uint16_t>());
    }
  });
}

}  // namespace mosaic::app
