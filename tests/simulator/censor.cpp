#include "tests/simulator/censor.h"

#include "runtime/bytes.h"
#include "transport/frame.h"

namespace mosaic::simulator {

Censor::Censor(simulated::Fabric& fabric, const transport::NetworkSecret& secret) : cipher_(secret) {
  fabric.set_filter([this](Address from, Address to, std::string_view datagram) { return allows(from, to, datagram); });
}

bool Censor::allows(Address from, Address to, std::string_view datagram) {
  std::optional<transport::Frame> frame;
  return std::ranges::none_of(rules_, [&](const Rule& rule) {
    if (rule.from.value_or(from) != from || rule.to.value_or(to) != to) {
      return false;
    }
    if (!frame) {
      frame = ByteReader(cipher_.open(datagram).value().text).read<transport::Frame>();
    }
    return frame->kind == transport::FrameKind::request && frame->method == rule.method.id;
  });
}

}  // namespace mosaic::simulator
