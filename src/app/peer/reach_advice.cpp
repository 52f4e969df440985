#include "app/peer/reach_advice.h"

#include <fmt/format.h>

#include "app/peer/addresses.h"

namespace mosaic::app {

namespace {

std::string remedy_for(const Obstacle& obstacle) {
  const uint16_t port = obstacle.listen.port;
  if (is_loopback(obstacle.listen)) {
    return fmt::format("give --listen 0.0.0.0:{}", port);
  }
  if (obstacle.is_taken) {
    return "stop the other peer that answers there";
  }
  if (!obstacle.router) {
    return fmt::format("open UDP port {} in the firewall and check any --advertise", port);
  }
  if (obstacle.router_has_agreed) {
    return fmt::format(
        "your router forwards the port, so open UDP port {} in this machine's firewall and forward {} at "
        "any router beyond yours",
        port, obstacle.advertise.port);
  }
  return fmt::format("at your router, {}forward that UDP port to {}", obstacle.may_ask_router ? "turn on UPnP or " : "",
                     Address{obstacle.router->inside, port}.text());
}

}  // namespace

std::string advice_on(const Obstacle& obstacle, std::string_view effect) {
  const Address tried{obstacle.router ? obstacle.router->outside : obstacle.advertise.host, obstacle.advertise.port};
  std::string advice =
      fmt::format("Strangers cannot reach this peer at {}, {}: {}, or else run this peer with --client-only.",
                  tried.text(), effect, remedy_for(obstacle));
  if (obstacle.router && !obstacle.is_taken) {
    advice += fmt::format(
        " If your router shows another Internet address than {}, no forwarding there helps: that is "
        "carrier NAT, unless a second router is yours, so ask your provider for a public IPv4 address.",
        host_text(tried.host));
  }
  return advice;
}

}  // namespace mosaic::app
