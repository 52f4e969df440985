#include "runtime/simulated/machine.h"

namespace mosaic::simulated {
namespace {

constexpr size_t kHeaderBytes = 28;

}  // namespace

Duration Server::serve(size_t units, Duration after) {
  units_served_ += units;
  if (rate_ == 0) {
    return std::max(after, backlog());
  }
  free_at_ = std::max(free_at_, timeline_.now() + after) +
             std::chrono::ceil<Duration>(1s * static_cast<double>(units) / rate_);
  return backlog();
}

void Line::set_quality(const Quality& quality) {
  quality_ = quality;
  queues_.at(static_cast<size_t>(Way::up)).set_rate(quality.bytes_per_second_up);
  queues_.at(static_cast<size_t>(Way::down)).set_rate(quality.bytes_per_second_down);
}

std::optional<Duration> Line::carry(Way way, size_t datagram_bytes, Duration after, SeededRandom& random) {
  Server& queue = queues_.at(static_cast<size_t>(way));
  const size_t bytes = datagram_bytes + kHeaderBytes;
  if (bytes > quality_.mtu || queue.backlog() - after > quality_.longest_queue || random.chance(quality_.loss)) {
    return std::nullopt;
  }
  return queue.serve(std::max(bytes, quality_.least_bytes), after) + quality_.delay;
}

}  // namespace mosaic::simulated
