#pragma once

#include <optional>
#include <vector>

#include "runtime/simulated/fabric.h"
#include "transport/cipher.h"

namespace mosaic::simulator {

// Opens datagrams and loses the requests of chosen methods. That leaves a peer behind in one respect only, which blind
// loss hardly ever does.
class Censor {
 public:
  // What is left out matches anything. A sender that could take a detour with the method loses its relays too.
  struct Rule {
    transport::Method method;
    std::optional<Address> from;
    std::optional<Address> to;
  };

  Censor(simulated::Fabric& fabric, const transport::NetworkSecret& secret);

  void forbid(Rule rule) { rules_.push_back(rule); }
  void allow_all() { rules_.clear(); }

 private:
  bool allows(Address from, Address to, std::string_view datagram);

  transport::Cipher cipher_;
  std::vector<Rule> rules_;
};

}  // namespace mosaic::simulator
