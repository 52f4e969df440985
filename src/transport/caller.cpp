#include "transport/caller.h"

namespace mosaic::transport {
namespace {

// Added to the route's patience: about what a healthy handler of each class takes, a write's sync included.
constexpr std::array<Duration, kPriorities> kHandlingTime = {20ms, 5ms, 25ms, 50ms};
constexpr Duration kLongestPatience = 1s;
// Even a short call gets a few tries.
constexpr int kLeastTries = 4;
// A round trip leaves out the callee's part, by the callee's clock. If that part is long, drift can make the path look
// shorter than it is, and then every later round trip would look like a queue.
constexpr Duration kLongestExactHold = 100ms;
// A control call that gets no word for this long may have gone to a peer of another version.
constexpr Duration kSuspectSilence = 500ms;

// The callee's clock may run fast, so it can be below zero.
Duration round_trip_of(const Frame& frame, Time arrived) {
  return Duration(static_cast<int32_t>(stamp_of(arrived) - frame.stamp));
}

}  // namespace

uint32_t Caller::start(Contact to, Method method, std::string body, CallOptions options, ReplyHandler on_reply) {
  const bool fits = channel_.admits(body.size(), method.id);
  const bool local = is_local(to);
  const uint32_t id = ++last_id_;
  std::string unsent = local || !fits ? std::exchange(body, {}) : std::string();
  Call& call = calls_.try_emplace(id, runtime_.clock, std::move(body)).first->second;
  call.id = id;
  call.to = {.address = to.address, .incarnation = channel_.routes().incarnation_at(to)};
  call.method = method;
  call.options = options;
  call.deadline = runtime_.clock.now() + options.timeout;
  call.on_reply = std::move(on_reply);
  if (!fits) {
    call.timer.set(runtime_.clock.now(), [this, id] { finish(id, std::nullopt); });
    return id;
  }
  if (local) {
    call_self(call, std::move(unsent));
    return id;
  }
  ++channel_.counters().sent[index_of(method.priority)].messages;
  call.patience = first_patience(call);
  send_due(call);
  return id;
}

void Caller::call_self(Call& call, std::string body) {
  auto reply = [this, id = call.id](std::string answer) {
    if (const auto open = calls_.find(id);
        open != calls_.end() && channel_.admits(answer.size(), open->second.method.id)) {
      Reply local{.from = channel_.self().incarnation, .body = std::move(answer), .queue_delay = meter_.own_wait()};
      open->second.timer.set(runtime_.clock.now(),
                             [this, id, local = std::move(local)]() mutable { finish(id, std::move(local)); });
    }
  };
  queue_.add(call.method.priority, {.method = call.method.id,
                                    .request = {.from = channel_.self(), .body = std::move(body), .reply = reply},
                                    .arrived = runtime_.clock.now(),
                                    .deadline = call.deadline});
  call.timer.set(call.deadline, [this, id = call.id] { finish(id, std::nullopt); });
}

void Caller::abandon(uint32_t id) {
  // The callback may own other calls, so it is destroyed only once the table is in order.
  const auto abandoned = calls_.extract(id);
}

void Caller::let_go(uint32_t id) {
  if (const auto found = calls_.find(id); found != calls_.end() && !is_local(found->second.to)) {
    found->second.is_let_go = true;
  }
}

bool Caller::was_heard(uint32_t id) const {
  const auto call = calls_.find(id);
  return call == calls_.end() || call->second.heard || is_local(call->second.to);
}

std::optional<std::string_view> Caller::request(uint32_t id) const {
  const auto call = calls_.find(id);
  const bool is_kept = call != calls_.end() && call->second.request.bursts_sent() > 0;
  return is_kept ? std::optional(call->second.request.body()) : std::nullopt;
}

void Caller::finish(uint32_t id, std::optional<Reply> reply) {
  if (const auto call = calls_.find(id); call != calls_.end()) {
    const ReplyHandler on_reply = std::move(call->second.on_reply);
    calls_.erase(call);
    on_reply(std::move(reply));
  }
}

Duration Caller::first_patience(const Call& call) const {
  // A request of several bursts gets receipts, and the loss of one of those should be noticed quickly.
  const Duration hold = call.request.bursts_sent() <= 1 ? call.options.expected_hold : 0s;
  const Duration usual = channel_.routes().patience(call.to.address) + kHandlingTime[index_of(call.method.priority)];
  const Duration for_queues = std::max(2 * meter_.congestion(), meter_.pressure().stretched(usual) - usual);
  return hold + usual + std::min(for_queues, call.options.timeout / kLeastTries);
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
  if (call.is_let_go) {
    call.timer.set(call.deadline, [this, &call] { on_silence(call); });
    return;
  }
  Frame frame = frame_for(call, FrameKind::request);
  frame.patient = call.options.patient && !call.asked_again && call.request.bytes() <= kFragmentBytes ? 1 : 0;
  call.request.send_burst(channel_, call.to, frame);
  wait(call);
}

void Caller::wait(Call& call) {
  const Time now = runtime_.clock.now();
  Time until = call.deadline;
  if (call.request.has_due()) {
    until = std::min(until, now + kBurstGap);
  } else if (call.is_pursued() && (call.options.resend || !call.awaits_rescue)) {
    const Duration longest = std::min(kLongestPatience, call.options.timeout / kLeastTries);
    const Duration patience = channel_.routes().is_silent(call.to.address) ? call.options.timeout : call.patience;
    until = std::min(until, now + std::min(patience, std::max(longest, first_patience(call))));
  }
  call.timer.set(until, [this, &call] { on_silence(call); });
}

void Caller::on_silence(Call& call) {
  const Time now = runtime_.clock.now();
  if (!call.heard && call.method.priority == Priority::control &&
      now - (call.deadline - call.options.timeout) >= kSuspectSilence) {
    channel_.ask_for_version(call.to.address);
  }
  if (now >= call.deadline) {
    ++channel_.counters().timeouts;
    finish(call.id, std::nullopt);
    return;
  }
  if (!call.request.has_due() && !call.is_let_go) {
    // The queues may have grown since the wait began.
    if (const Duration due = first_patience(call);
        meter_.pressure().on_publishes() > 0 && due > call.patience * 5 / 4) {
      call.timer.set(std::min(call.deadline, now + due - std::exchange(call.patience, due)),
                     [this, &call] { on_silence(call); });
      return;
    }
    call.patience = std::min(call.patience * 2, call.options.timeout);
    const bool is_long_shot = call.is_kept_waiting || channel_.routes().is_silent(call.to.address);
    if (!retries_.spend(is_long_shot ? RetryAccount::Odds::poor : RetryAccount::Odds::good)) {
      wait(call);
      return;
    }
    call.asked_again = true;
    call.awaits_rescue = !call.is_kept_waiting;
    call.resent_at = now;
    channel_.routes().note_resend(call.to.address);
    if (call.reply.started()) {
      send_receipt(call, kEveryBurst);
    } else {
      call.request.probe();
    }
  }
  send_due(call);
}

void Caller::note_progress(Call& call, bool was_only_late) {
  const bool was_resent = std::exchange(call.awaits_rescue, false);
  if (was_resent && !was_only_late && channel_.rider() != nullptr) {
    channel_.rider()->note_loss(call.to.address);
  }
  if (was_resent && !meter_.is_congested()) {
    // Lateness must never earn more resends than it has cost.
    was_only_late ? retries_.earn(1) : retries_.note_rescue();
  }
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
    const Time arrived = runtime_.clock.now() - runtime_.network.waited();
    const Duration round_trip = round_trip_of(frame, arrived);
    channel_.routes().add_round_trip(call.to.address, round_trip);
    const Duration held = arrived - (call.deadline - call.options.timeout) - round_trip;
    // Later classes wait for an upload limit on purpose.
    if (call.method.priority <= Priority::search && held < kLongestExactHold) {
      meter_.add_round_trip(call.to.address, round_trip, call.method.priority == Priority::control);
    }
    if (channel_.rider() != nullptr && call.method.priority == Priority::control) {
      channel_.rider()->note_round_trip(call.to.address, round_trip);
    }
  }
  if (frame.kind == FrameKind::reply) {
    on_reply_fragment(call, frame, payload);
  } else if (frame.kind == FrameKind::busy) {
    on_busy(call, frame);
  } else {
    on_receipt(call, frame, payload);
  }
}

void Caller::on_busy(Call& call, const Frame& busy) {
  if (call.options.tell_busy) {
    finish(call.id, Reply{.from = call.to.incarnation, .body = {}, .queue_delay = Duration(busy.wait), .busy = true});
  } else {
    call.is_kept_waiting = true;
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
  const bool is_news = call.request.take_receipt(receipt, arrived);
  if (is_news) {
    // A fragment that completes the request gets no receipt.
    note_progress(call, !call.request.has_due());
  }
  call.is_kept_waiting = !call.request.has_due();
  if (call.is_kept_waiting) {
    // The handler is at work, so only the reply can still be lost.
    call.patience = std::min(call.patience * 2, call.options.timeout);
  } else {
    call.reply = {};
    call.patience = is_news ? first_patience(call) : call.patience;
  }
  send_due(call);
}

void Caller::on_reply_fragment(Call& call, const Frame& frame, std::string_view payload) {
  const bool first = !call.reply.started();
  const bool is_news = call.reply.add(frame, payload);
  if (is_news) {
    // It left before the resend arrived.
    note_progress(call, round_trip_of(frame, call.resent_at) > 0us);
  }
  call.is_kept_waiting = false;
  if (call.reply.complete()) {
    if (frame.fragments > kBurstFragments) {
      send_receipt(call, kEveryBurst);  // Lets the callee free a large reply.
    }
    ++channel_.counters().received[index_of(call.method.priority)].messages;
    retries_.earn(RetryAccount::kForEachReply * frame.fragments);
    finish(call.id, Reply{call.to.incarnation, call.reply.take(), Duration(frame.wait),
                          round_trip_of(frame, runtime_.clock.now() - runtime_.network.waited())});
    return;
  }
  if (frame.ends_burst != 0 && !call.is_let_go) {
    send_receipt(call, frame.burst);
  }
  if (is_news && (first || frame.ends_burst != 0 || call.asked_again)) {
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
