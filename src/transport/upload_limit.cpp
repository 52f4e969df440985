#include "transport/upload_limit.h"

namespace mosaic::transport {
namespace {

// How much unused allowance can be saved up.
constexpr Duration kBurstTime = 20ms;
constexpr size_t kMaxWaitingDatagrams = 1024;
// By then its call has probably given up, and sending it would only delay those that have not.
constexpr Duration kLongestWait = 5s;
// Enough to make its call look late.
constexpr Duration kLongWait = 200ms;

}  // namespace

void UploadLimit::add(Contact to, const Frame& frame, std::string_view payload) {
  if (auto& queue = waiting_[index_of(frame.priority)]; queue.size() < kMaxWaitingDatagrams) {
    queue.push_back({.to = to, .frame = frame, .payload = std::string(payload), .since = clock_.now()});
  }
  release_due();
}

Duration UploadLimit::backlog(Priority priority) const {
  const std::deque<Waiting>& queue = waiting_[index_of(priority)];
  return queue.empty() ? 0us : clock_.now() - queue.front().since;
}

void UploadLimit::pause_from(std::optional<Priority> first) {
  // Through the timer, since a datagram may be on its way out just now.
  if (const std::optional<Priority> before = std::exchange(paused_from_, first); before && before != first) {
    timer_.set(clock_.now(), [this] { release_due(); });
  }
}

void UploadLimit::note_exempt(size_t payload_bytes) {
  // The debt is bounded, or a storm of votes would hold all else back long after it.
  if (line_rate_ != 0 && line_rate_ == rate() && paid_at_ < clock_.now() + kLongWait) {
    pay_for(payload_bytes);
  }
}

void UploadLimit::pay_for(size_t payload_bytes) {
  const uint64_t bytes = kIpAndUdpHeaderBytes + kMaxDatagramBytes - kFragmentBytes + payload_bytes;
  paid_at_ = std::max<decltype(paid_at_)>(paid_at_, clock_.now() - kBurstTime) +
             std::chrono::nanoseconds(rate() != 0 ? bytes * std::nano::den / rate() : 0);
}

void UploadLimit::release_due() {
  const Time now = clock_.now();
  for (auto& queue : waiting_) {
    for (; !queue.empty() && !is_paused(queue.front().frame.priority); queue.pop_front()) {
      if (paid_at_ > now) {
        timer_.set(std::chrono::ceil<Duration>(paid_at_), [this] { release_due(); });
        return;
      }
      if (queue.front().frame.priority <= Priority::write && now - queue.front().since > kLongWait) {
        held_back_at_ = now;
      }
      if (now - queue.front().since < kLongestWait) {
        pay_for(queue.front().payload.size());
        release_(queue.front());
      }
    }
  }
}

}  // namespace mosaic::transport
