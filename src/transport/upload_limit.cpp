#include "transport/upload_limit.h"

namespace mosaic::transport {
namespace {

// How much unused allowance can be saved up.
constexpr Duration kBurstTime = 20ms;
constexpr size_t kIpAndUdpHeaderBytes = 28;
constexpr size_t kMaxWaitingDatagrams = 1024;
// By then its call has probably given up, and sending it would only delay those that have not.
constexpr Duration kLongestWait = 5s;

}  // namespace

bool UploadLimit::admit(Contact to, const Frame& frame, std::string_view payload) {
  if (bytes_per_second_ == 0 || frame.priority == Priority::control || frame.kind == FrameKind::busy) {
    return true;
  }
  if (!timer_.pending() && paid_at_ <= clock_.now()) {
    charge(payload.size());
    return true;
  }
  if (auto& queue = waiting_[index_of(frame.priority)]; queue.size() < kMaxWaitingDatagrams) {
    queue.push_back({.to = to, .frame = frame, .payload = std::string(payload), .since = clock_.now()});
  }
  if (!timer_.pending()) {
    timer_.set(std::chrono::ceil<Duration>(paid_at_), [this] { release_due(); });
  }
  return false;
}

Duration UploadLimit::backlog(Priority priority) const {
  const std::deque<Waiting>& queue = waiting_[index_of(priority)];
  return queue.empty() ? 0us : clock_.now() - queue.front().since;
}

void UploadLimit::charge(size_t payload_bytes) {
  const uint64_t bytes = kIpAndUdpHeaderBytes + kMaxDatagramBytes - kFragmentBytes + payload_bytes;
  paid_at_ = std::max<decltype(paid_at_)>(paid_at_, clock_.now() - kBurstTime);
  if (bytes_per_second_ != 0) {
    paid_at_ += std::chrono::nanoseconds(bytes * std::nano::den / bytes_per_second_);
  }
}

void UploadLimit::release_due() {
  const Time now = clock_.now();
  for (auto& queue : waiting_) {
    for (; !queue.empty(); queue.pop_front()) {
      if (paid_at_ > now) {
        timer_.set(std::chrono::ceil<Duration>(paid_at_), [this] { release_due(); });
        return;
      }
      if (now - queue.front().since < kLongestWait) {
        charge(queue.front().payload.size());
        release_(queue.front());
      }
    }
  }
}

}  // namespace mosaic::transport
