#pragma once

#include <unordered_map>

#include "transport/congestion_meter.h"
#include "transport/fragments.h"
#include "transport/request_queue.h"
#include "transport/retry_account.h"

namespace mosaic::transport {

// This peer's calls. Only callers keep timers for losses: a callee just answers what it is sent.
class Caller {
 public:
  Caller(Runtime& runtime, Channel& channel, RequestQueue& queue, CongestionMeter& meter, RetryAccount& retries)
      : runtime_(runtime), channel_(channel), queue_(queue), meter_(meter), retries_(retries) {}

  uint32_t start(Contact to, Method method, std::string body, CallOptions options, ReplyHandler on_reply);
  // Does nothing if the call has ended.
  void abandon(uint32_t id);
  void let_go(uint32_t id);
  bool was_heard(uint32_t id) const;
  std::optional<std::string_view> request(uint32_t id) const;

  // Takes replies, request receipts, hellos and refusals.
  void receive(Contact from, const Frame& frame, std::string_view payload);

 private:
  struct Call {
    Call(Clock& clock, std::string body) : request(std::move(body)), timer(clock) {}

    // See CallOptions::resend.
    bool is_pursued() const { return options.resend || request.bytes() > kFragmentBytes || reply.is_long(); }

    uint32_t id = 0;
    Contact to;
    Method method{};
    CallOptions options;
    Time deadline;
    ReplyHandler on_reply;
    Outgoing request;
    Incoming reply;
    // How long the next silence may last.
    Duration patience{};
    // Hellos that answer these bursts have been acted on.
    uint16_t bursts_before_hello = 0;
    // The other peer has refused it or is at work on it, so that silence is no sign of loss.
    bool is_kept_waiting = false;
    bool heard = false;
    bool is_let_go = false;
    bool asked_again = false;
    // It has got no further since a resend that assumed a loss.
    bool awaits_rescue = false;
    Time resent_at{};
    Timer timer;
  };

  bool is_local(Contact to) const { return to.address == channel_.self().address; }
  void call_self(Call& call, std::string body);
  void send_due(Call& call);
  void wait(Call& call);
  void on_silence(Call& call);
  void note_progress(Call& call, bool was_only_late);
  void on_busy(Call& call, const Frame& busy);
  void on_hello(Call& call, Contact from, const Frame& hello);
  void on_receipt(Call& call, const Frame& receipt, std::string_view arrived);
  void on_reply_fragment(Call& call, const Frame& frame, std::string_view payload);
  void send_receipt(const Call& call, uint16_t burst);
  void finish(uint32_t id, std::optional<Reply> reply);
  Frame frame_for(const Call& call, FrameKind kind) const;
  Duration first_patience(const Call& call) const;

  Runtime& runtime_;
  Channel& channel_;
  RequestQueue& queue_;
  CongestionMeter& meter_;
  RetryAccount& retries_;
  std::unordered_map<uint32_t, Call> calls_;
  uint32_t last_id_ = 0;
};

}  // namespace mosaic::transport
