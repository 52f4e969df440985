#include "runtime/real/impaired_network.h"

#include <random>

namespace mosaic::real {

void ImpairedNetwork::send(Address to, std::string_view datagrams) {
  if (to.host == impairment_.spared_host) {
    inner_.send(to, datagrams);
    return;
  }
  std::string surviving;
  for (size_t offset = 0; offset < datagrams.size(); offset += kMaxDatagramBytes) {
    if (!std::bernoulli_distribution(impairment_.loss)(random_)) {
      surviving.append(datagrams.substr(offset, kMaxDatagramBytes));
    }
  }
  if (impairment_.delay == Duration()) {
    inner_.send(to, surviving);
    return;
  }
  clock_.schedule(clock_.now() + impairment_.delay,
                  [this, to, surviving = std::move(surviving)] { inner_.send(to, surviving); });
}

}  // namespace mosaic::real
