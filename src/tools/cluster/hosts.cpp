#include "tools/cluster/hosts.h"

#include <fmt/core.h>

#include <fstream>
#include <set>
#include <sstream>
#include <stdexcept>

#include "app/peer/addresses.h"

namespace mosaic::tools::cluster {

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
      hosts.push_back(
          {app::resolve_peer_address(file.string() + ":", app::with_port(name, default_base_port)), region});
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

size_t index_of_this_machine(const std::vector<Host>& hosts, std::optional<size_t> given) {
  if (given) {
    if (*given >= hosts.size()) {
      throw std::runtime_error(fmt::format("--host-index counts from 0, and there are {} hosts", hosts.size()));
    }
    return *given;
  }
  std::vector<size_t> local;
  for (size_t index = 0; index < hosts.size(); ++index) {
    if (app::is_this_machine(hosts[index].address)) {
      local.push_back(index);
    }
  }
  if (local.size() != 1) {
    throw std::runtime_error(fmt::format(
        "{} of the hosts have an address of this machine; say which it is with --host-index", local.size()));
  }
  return local.front();
}

}  // namespace mosaic::tools::cluster
