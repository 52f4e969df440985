#include "transport/caller.h"

#include "runtime/check.h"

namespace mosaic::transport {
namespace {

// Added to the route's patience: about what a healthy handler of each class takes, a write's sync included.
constexpr std::array<Duration, kPriorities> kHandlingTime = {20ms, 5ms, 25ms, 50ms};
constexpr Duration kLongestPatience = 1s;
// Even a short call gets a few tries.
constexpr int kLeastTries = 4;

}  // namespace

uint32_t Caller::start(Contact to, Method method, std::string body, CallOptions options, ReplyHandler on_reply) {
  check(body.size() <= kMaxMessageBytes, "a request has at most kMaxMessageBytes");
  const bool local = is_local(to);
  const uint32_t id = ++last_id_;
  std::string local_body = local ? std::exchange(body, {}) : std::string();
  Call& call = calls_.try_emplace(id, runtime_.clock, std::move(body)).first->second;
  call.id = id;
  call.to = {.address = to.address, .incarnation = channel_.routes().incarnation_at(to)};
  call.method = method;
  call.options = options;
  call.deadline = runtime_.clock.now() + options.timeout;
  call.on_reply = std::move(on_reply);
  if (local) {
    call_self(call, std::move(local_body));
    return id;
  }
  // Urgent calls never wait, and one that is not resent could hold its place long after it has arrived.
  call.in_window = method.priority >= Priority::write && options.resend;
  if (call.in_window && !windows_.enter(call.window(), id, call.request.bytes())) {
    call.timer.set(call.deadline, [this, &call] { on_silence(call); });
  } else {
    send_first(call);
  }
  return id;
}

void Caller::send_first(Call& call) {
  ++channel_.counters().sent[index_of(call.method.priority)].messages;
  call.patience = first_patience(call);
  send_due(call);
}

void Caller::leave_window(Call& call, bool arrived) {
  if (!std::exchange(call.in_window, false)) {
    return;
  }
  windows_.leave(call.window(), call.id, arrived);
  while (const std::optional<uint32_t> next = windows_.next_to_send(call.window())) {
    send_first(calls_.at(*next));
  }
}

void Caller::call_self(Call& call, std::string body) {
  auto reply = [this, id = call.id](std::string answer) {
    check(answer.size() <= kMaxMessageBytes, "a reply has at most kMaxMessageBytes");
    Reply local{.from = channel_.self().incarnation, .body = std::move(answer), .queue_delay = queue_.delay()};
    runtime_.clock.post([alive = std::weak_ptr(alive_), id, local = std::move(local)]() mutable {
      if (const auto caller = alive.lock()) {
        (*caller)->finish(id, std::move(local));
      }
    });
  };
  queue_.add(call.method.priority, {.method = call.method.id,
                                    .request = {.from = channel_.self(), .body = std::move(body), .reply = reply},
                                    .arrived = runtime_.clock.now(),
                                    .deadline = call.deadline});
  call.timer.set(call.deadline, [this, id = call.id] { finish(id, std::nullopt); });
}

void Caller::abandon(uint32_t id) {
  // The callback may own other calls, so it is destroyed only once the table is in order.
  if (const auto abandoned = calls_.extract(id)) {
    leave_window(abandoned.mapped(), false);
  }
}

bool Caller::goes_unheard(uint32_t id) const {
  const auto call = calls_.find(id);
  return call != calls_.end() && call->second.asked_again && !call->second.heard;
}

bool Caller::was_heard(uint32_t id) const {
  const auto call = calls_.find(id);
  return call == calls_.end() || call->second.heard || is_local(call->second.to);
}

std::optional<std::string_view> Caller::request(uint32_t id) const {
  const auto call = calls_.find(id);
  const bool is_kept = call != calls_.end() && !is_local(call->second.to);
  return is_kept ? std::optional(call->second.request.body()) : std::nullopt;
}

void Caller::finish(uint32_t id, std::optional<Reply> reply) {
  if (const auto call = calls_.find(id); call != calls_.end()) {
    leave_window(call->second, reply.has_value());
    const ReplyHandler on_reply = std::move(call->second.on_reply);
    calls_.erase(call);
    on_reply(std::move(reply));
  }
}

Duration Caller::first_patience(const Call& call) const {
  // A request of several bursts gets receipts, and the loss of one of those should be noticed quickly.
  const Duration hold = call.request.bursts_sent() <= 1 ? call.options.expected_hold : 0s;
  return channel_.routes().patience(call.to.address) + kHandlingTime[index_of(call.method.priority)] + hold;
}

Frame Caller::frame_for(const Call& call, FrameKind kind) const {
  const Time now = runtime_.clock.now();
  return {.call = call.id,
          .kind = kind,
          .priority = call.method.priority,
          .method = call.method.id,
          .stamp = stamp_of(now),
          .wait = wait_of(call.deadline - now)};
}

void Caller::send_due(Call& call) {
  call.request.send_burst(channel_, call.to, frame_for(call, FrameKind::request));
  wait(call);
}

void Caller::wait(Call& call) {
  const Time now = runtime_.clock.now();
  Time until = call.deadline;
  if (call.request.has_due()) {
    until = std::min(until, now + kBurstGap);
  } else if (call.options.resend) {
    const Duration span = std::min(call.options.timeout, call.options.resend_for);
    const Duration longest = std::min(kLongestPatience, span / kLeastTries);
    const Time resend_at = now + std::min(call.patience, std::max(longest, first_patience(call)));
    if (resend_at < call.deadline - call.options.timeout + span) {
      until = resend_at;
    }
  }
  call.timer.set(until, [this, &call] { on_silence(call); });
}

void Caller::on_silence(Call& call) {
  if (runtime_.clock.now() >= call.deadline) {
    ++channel_.counters().timeouts;
    finish(call.id, std::nullopt);
    return;
  }
  if (!call.request.has_due()) {
    // Until it has been asked again, a silent peer may only be waiting for its disk.
    if (call.in_window && call.asked_again) {
      windows_.narrow_for(call.window(), call.id);
    }
    call.patience = std::min(call.patience * 2, call.options.timeout);
    if (!resends_[index_of(call.method.priority)].take(runtime_.clock.now())) {
      wait(call);
      return;
    }
    call.asked_again = true;
    if (call.reply.started()) {
      send_receipt(call, kEveryBurst);
    } else {
      call.request.probe();
    }
  }
  send_due(call);
}

void Caller::receive(Contact from, const Frame& frame, std::string_view payload) {
  const auto found = calls_.find(frame.call);
  if (found == calls_.end()) {
    return;
  }
  Call& call = found->second;
  call.heard = true;
  if (frame.kind == FrameKind::hello) {
    on_hello(call, from, frame);
    return;
  }
  if (from.incarnation != call.to.incarnation) {
    return;
  }
  if (frame.ends_burst != 0) {
    const Duration waited = runtime_.network.waited();
    // The callee's clock may run fast, so the difference can be below zero.
    const auto elapsed = static_cast<int32_t>(stamp_of(runtime_.clock.now() - waited) - frame.stamp);
    channel_.routes().add_round_trip(call.to.address, Duration(elapsed));
    if (call.method.priority == Priority::search) {
      queue_.add_delay(waited);
    }
  }
  if (frame.kind == FrameKind::reply) {
    on_reply_fragment(call, frame, payload);
  } else {
    on_receipt(call, frame, payload);
  }
}

void Caller::on_hello(Call& call, Contact from, const Frame& hello) {
  const bool answers_receipt = hello.burst == kEveryBurst;
  if (answers_receipt ? !call.reply.started() : hello.burst <= call.bursts_before_hello) {
    return;
  }
  call.to.incarnation = from.incarnation;
  channel_.routes().heard_from(call.to);
  call.bursts_before_hello = call.request.bursts_sent();
  call.request.start_again();
  call.reply = {};
  send_due(call);
}

void Caller::on_receipt(Call& call, const Frame& receipt, std::string_view arrived) {
  if (call.request.take_receipt(receipt, arrived)) {
    call.reply = {};
    call.patience = first_patience(call);
  } else if (!call.request.has_due()) {
    // The handler is at work, so only the reply can still be lost.
    leave_window(call, true);
    call.patience = std::min(call.patience * 2, call.options.timeout);
  }
  send_due(call);
}

void Caller::on_reply_fragment(Call& call, const Frame& frame, std::string_view payload) {
  const bool first = !call.reply.started();
  call.reply.add(frame, payload);
  if (call.reply.complete()) {
    if (frame.fragments > kBurstFragments) {
      send_receipt(call, kEveryBurst);  // Lets the callee free a large reply.
    }
    ++channel_.counters().received[index_of(call.method.priority)].messages;
    retries_.earn(RetryAccount::kForEachReply * frame.fragments);
    resends_[index_of(call.method.priority)].earn(ResendBudget::kForEachReply * frame.fragments);
    finish(call.id, Reply{.from = call.to.incarnation, .body = call.reply.take(), .queue_delay = Duration(frame.wait)});
    return;
  }
  if (frame.ends_burst != 0) {
    send_receipt(call, frame.burst);
  }
  if (first || frame.ends_burst != 0) {
    call.patience = first_patience(call) + kBurstGap;
    wait(call);
  }
}

void Caller::send_receipt(const Call& call, uint16_t burst) {
  Frame receipt = frame_for(call, FrameKind::reply_receipt);
  receipt.ends_burst = 1;
  receipt.burst = burst;
  receipt.edition = call.reply.edition();
  if (call.reply.complete()) {
    receipt.wait = 0;
  }
  channel_.send(call.to, receipt, call.reply.receipt());
}

}  // namespace mosaic::transport
