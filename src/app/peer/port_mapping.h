// Asks a home router to forward a UDP port. These calls block, and parse what any device at home sends, so a peer
// leaves them to a child. journal/joining-from-home.md
#pragma once

#include <chrono>
#include <memory>
#include <optional>

#include "runtime/network.h"

namespace mosaic::app {

struct PortMapping {
  uint16_t public_port = 0;
  std::chrono::seconds lifetime{};
};

// For one private address of this machine, with its port.
class MappingProtocol {
 public:
  virtual ~MappingProtocol() = default;

  // Makes or renews the mapping. It gets another public port if that one is taken.
  virtual std::optional<PortMapping> map(uint16_t public_port) = 0;
  // REQUIRES: `map` has given that port.
  virtual void unmap(uint16_t public_port) = 0;
};

std::unique_ptr<MappingProtocol> nat_pmp(Address inside);
std::unique_ptr<MappingProtocol> upnp(Address inside);

}  // namespace mosaic::app
