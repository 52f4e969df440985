#include "tests/simulator/censor.h"

#include "dht/replication/detours.h"
#include "runtime/bytes.h"
#include "transport/frame.h"

namespace mosaic::simulator {

Censor::Censor(simulated::Fabric& fabric, const transport::NetworkSecret& secret) : cipher_(secret) {
  fabric.set_filter([this](Address from, Address to, std::string_view datagram) { return allows(from, to, datagram); });
}

bool Censor::allows(Address from, Address to, std::string_view datagram) {
  std::optional<transport::Frame> frame;
  return std::ranges::none_of(rules_, [&](const Rule& rule) {
    const bool is_direct = rule.from.value_or(from) == from && rule.to.value_or(to) == to;
    const bool may_be_detour =
        rule.from == from && std::ranges::count(dht::Detours::kMethods, rule.method.id, &transport::Method::id) > 0;
    if (!is_direct && !may_be_detour) {
      return false;
    }
    if (!frame) {
      frame = ByteReader(cipher_.open(datagram).value().text).read<transport::Frame>();
    }
    return frame->kind == transport::FrameKind::request && ((is_direct && frame->method == rule.method.id) ||
                                                            (may_be_detour && frame->method == dht::method::kRelay.id));
  });
}

}  // namespace mosaic::simulator
