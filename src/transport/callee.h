#pragma once

#include <deque>
#include <unordered_map>

#include "transport/congestion_meter.h"
#include "transport/fragments.h"
#include "transport/request_queue.h"

namespace mosaic::transport {

// Other peers' calls to this one: it assembles requests, hides repeats from handlers, and keeps recent replies in case
// they were lost. An exchange is forgotten once its caller has stopped waiting.
class Callee {
 public:
  // For each priority, of the requests that are being assembled, wait or are not yet answered. About 4.5 MiB.
  static constexpr size_t kMaxOpenFragments = 4096;
  // The oldest replies make room. Their requests, if repeated, are handled again.
  static constexpr size_t kMaxKeptReplies = 1024;
  static constexpr size_t kMaxKeptReplyBytes = size_t{2} << 20;

  Callee(Runtime& runtime, Channel& channel, RequestQueue& queue, const CongestionMeter& meter)
      : runtime_(runtime), channel_(channel), queue_(queue), meter_(meter) {}

  // Takes requests and reply receipts.
  void receive(Contact from, const Frame& frame, std::string_view payload);
  // What replies carry: how long a search waits here now, for this peer's thread and for its upload limit.
  Duration queue_delay() const;

 private:
  struct ExchangeId {
    Incarnation caller;
    uint32_t call;

    bool operator==(const ExchangeId&) const = default;
  };
  struct HashId {
    size_t operator()(const ExchangeId& id) const noexcept { return static_cast<uint64_t>(id.caller) + id.call; }
  };
  struct Exchange {
    explicit Exchange(Clock& clock) : next_burst(clock) {}

    Contact contact() const { return {.address = caller, .incarnation = id.caller}; }

    ExchangeId id{};
    Address caller;
    Priority priority{};
    uint8_t method = 0;
    // Whether the caller's latest frame was.
    bool patient = false;
    Time expires;
    // The caller's clock minus ours, as of its latest frame and but for the time that took to arrive.
    uint32_t stamp_offset = 0;
    Incoming request;
    size_t open_fragments = 0;
    std::optional<Outgoing> reply;
    uint16_t edition = 0;
    Timer next_burst;
  };

  Exchange* open(Contact from, const Frame& frame);
  void on_request_fragment(Exchange& exchange, const Frame& frame, std::string_view payload, Time arrived);
  void on_receipt(Exchange& exchange, const Frame& receipt, std::string_view arrived);
  void dispatch(Exchange& exchange, const Frame& frame, Time arrived);
  void reply(ExchangeId id, std::string body);
  Frame reply_frame(const Exchange& exchange, uint16_t edition) const;
  void send_due(Exchange& exchange);
  void respond(Contact to, const Frame& answered, FrameKind kind, std::string_view payload = {});
  void forget(ExchangeId id);
  void forget_expired(Time now);

  Runtime& runtime_;
  Channel& channel_;
  RequestQueue& queue_;
  const CongestionMeter& meter_;
  std::unordered_map<ExchangeId, Exchange, HashId> exchanges_;
  std::array<size_t, kPriorities> open_fragments_{};
  // The latest that were kept, oldest first. Some may have been forgotten since.
  std::deque<ExchangeId> replies_;
  size_t reply_bytes_ = 0;
  uint16_t last_edition_ = 0;
  Time next_sweep_;
};

}  // namespace mosaic::transport
