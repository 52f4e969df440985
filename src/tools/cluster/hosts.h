// The machines of a network, and the ports of this one. Failures throw std::runtime_error.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "runtime/network.h"

namespace mosaic::tools::cluster {

struct Host {
  // Of its first peer.
  Address address;
  std::string region;
};

// One machine a line: "HOST[:BASE_PORT] [REGION]". Blank lines, and anything after a '#', are left out.
std::vector<Host> read_hosts(const std::filesystem::path& file, uint16_t default_base_port);
// The given one, or else the one host whose address belongs to this machine.
size_t index_of_this_machine(const std::vector<Host>& hosts, std::optional<size_t> given);

}  // namespace mosaic::tools::cluster
