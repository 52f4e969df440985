#include "app/cluster/hosts.h"

#include <fmt/core.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <fstream>
#include <set>
#include <sstream>
#include <stdexcept>

#include "app/client/http_loop.h"

namespace mosaic::app {
namespace {

bool can_bind(int type, Address address) {
  const int descriptor = socket(AF_INET, type, 0);
  if (descriptor < 0) {
    return false;
  }
  // Connections that linger from an earlier run do not stop a listener.
  const int reuse = type == SOCK_STREAM ? 1 : 0;
  setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &reuse, sizeof reuse);
  const sockaddr_in local{.sin_family = AF_INET, .sin_port = htons(address.port), .sin_addr = {htonl(address.host)}};
  const bool bound = bind(descriptor, reinterpret_cast<const sockaddr*>(&local), sizeof local) == 0;
  close(descriptor);
  return bound;
}

}  // namespace

std::vector<Host> read_hosts(const std::filesystem::path& file, uint16_t default_base_port) {
  std::ifstream input(file);
  std::vector<Host> hosts;
  std::set<Address> seen;
  for (std::string line; std::getline(input, line);) {
    std::istringstream words(line.substr(0, line.find('#')));
    std::string name;
    std::string region;
    if (words >> name) {
      if (std::string extra; words >> region >> extra) {
        throw std::runtime_error(
            fmt::format("{}: \"{}\" follows the region of {}; write one HOST[:BASE_PORT] [REGION] "
                        "a line, and a region as one word",
                        file.string(), extra, name));
      }
      hosts.push_back({resolve(name, default_base_port), region});
      if (!seen.insert(hosts.back().address).second) {
        throw std::runtime_error(fmt::format("{} lists {} twice", file.string(), name));
      }
    }
  }
  if (hosts.empty()) {
    throw std::runtime_error(
        fmt::format("{} lists no hosts; write one HOST[:BASE_PORT] [REGION] a line", file.string()));
  }
  return hosts;
}

size_t index_of_this_machine(const std::vector<Host>& hosts) {
  std::vector<size_t> local;
  for (size_t index = 0; index < hosts.size(); ++index) {
    if (can_bind(SOCK_DGRAM, {hosts[index].address.host, 0})) {
      local.push_back(index);
    }
  }
  if (local.size() != 1) {
    throw std::runtime_error(fmt::format(
        "{} of the hosts have an address of this machine; say which it is with --host-index", local.size()));
  }
  return local.front();
}

bool port_pair_is_free(uint16_t port) {
  return can_bind(SOCK_DGRAM, {INADDR_ANY, port}) &&
         can_bind(SOCK_STREAM, {INADDR_ANY, static_cast<uint16_t>(port + 1)});
}

}  // namespace mosaic::app
