#include "runtime/real/impaired_network.h"

#include <random>

#include "runtime/relayed.h"

namespace mosaic::real {

void ImpairedNetwork::send(Address to, std::string_view datagrams) {
  if (to.host == impairment_.spared_host) {
    inner_.send(to, datagrams);
    return;
  }
  std::string surviving;
  for_each_datagram(datagrams, [&](std::string_view datagram) {
    if (!std::bernoulli_distribution(impairment_.loss)(random_)) {
      surviving.append(datagram);
    }
  });
  if (impairment_.delay == Duration()) {
    inner_.send(to, surviving);
    return;
  }
  clock_.schedule(clock_.now() + impairment_.delay,
                  [this, to, surviving = std::move(surviving)] { inner_.send(to, surviving); });
}

}  // namespace mosaic::real
