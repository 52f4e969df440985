#include "transport/callee.h"

namespace mosaic::transport {
namespace {

// Sweeps ride on arriving frames, so an idle peer is not woken for them.
constexpr Duration kSweepInterval = 1s;
// A caller that is still there is heard well within this.
constexpr Duration kLongestSilenceInAssembly = 3s;

}  // namespace

void Callee::receive(Contact from, const Frame& frame, std::string_view payload) {
  const Time now = runtime_.clock.now();
  if (now >= next_sweep_) {
    forget_expired(now);
  }
  const auto known = exchanges_.find({.caller = from.incarnation, .call = frame.call});
  Exchange* exchange = known == exchanges_.end() ? nullptr : &known->second;
  if (exchange == nullptr && frame.kind == FrameKind::request) {
    exchange = open(from, frame);
  } else if (exchange == nullptr && frame.wait > 0) {
    // The reply is no longer kept. An empty receipt asks for the whole request again.
    Frame forgotten = frame;
    forgotten.burst = kEveryBurst;
    respond(from, forgotten, FrameKind::request_receipt, Incoming().receipt());
  }
  if (exchange == nullptr) {
    return;
  }
  const Time arrived = now - runtime_.network.waited();
  // A client may have changed its relay, or its router its port.
  exchange->caller = from.address;
  exchange->patient = frame.patient != 0;
  exchange->stamp_offset = frame.stamp - stamp_of(arrived);
  if (frame.kind == FrameKind::request) {
    on_request_fragment(*exchange, frame, payload, arrived);
  } else {
    on_receipt(*exchange, frame, payload);
  }
}

Duration Callee::queue_delay() const {
  return std::max(meter_.own_wait(), queue_.backlog(Priority::search)) +
         channel_.upload_limit().backlog(Priority::search);
}

Callee::Exchange* Callee::open(Contact from, const Frame& frame) {
  size_t& open_fragments = open_fragments_[index_of(frame.priority)];
  // A request that would spend half of its time in queues is better taken elsewhere.
  const Duration backlog = queue_.backlog(frame.priority) + channel_.upload_limit().backlog(frame.priority);
  if (!queue_.serves(frame.method) || 2 * backlog > Duration(frame.wait) ||
      open_fragments + frame.fragments > kMaxOpenFragments) {
    if (frame.ends_burst != 0) {
      ++channel_.counters().requests_dropped[index_of(frame.priority)];
      respond(from, frame, FrameKind::busy);
    }
    return nullptr;
  }
  open_fragments += frame.fragments;
  const ExchangeId id{.caller = from.incarnation, .call = frame.call};
  Exchange& exchange = exchanges_.try_emplace(id, runtime_.clock).first->second;
  exchange.id = id;
  exchange.caller = from.address;
  exchange.priority = frame.priority;
  exchange.method = frame.method;
  exchange.open_fragments = frame.fragments;
  return &exchange;
}

void Callee::on_request_fragment(Exchange& exchange, const Frame& frame, std::string_view payload, Time arrived) {
  if (!exchange.request.complete()) {
    exchange.request.add(frame, payload);
    if (exchange.request.complete()) {
      dispatch(exchange, frame, arrived);
      return;
    }
    exchange.expires = arrived + std::min(Duration(frame.wait), kLongestSilenceInAssembly);
  }
  if (frame.ends_burst != 0 && exchange.reply) {
    exchange.reply->probe();
    send_due(exchange);
  } else if (frame.ends_burst != 0) {
    respond(exchange.contact(), frame, FrameKind::request_receipt, exchange.request.receipt());
  }
}

void Callee::on_receipt(Exchange& exchange, const Frame& receipt, std::string_view arrived) {
  if (receipt.wait == 0) {
    forget(exchange.id);
  } else if (exchange.reply) {
    if (receipt.edition == exchange.edition) {
      exchange.reply->take_receipt(receipt, arrived);
    } else {
      exchange.reply->probe();
    }
    send_due(exchange);
  }
}

void Callee::dispatch(Exchange& exchange, const Frame& frame, Time arrived) {
  ++channel_.counters().received[index_of(exchange.priority)].messages;
  exchange.expires = arrived + Duration(frame.wait);
  if (Rider* rider = channel_.rider(); rider != nullptr && frame.patient == 0) {
    rider->note_wait(runtime_.network.waited() + queue_.backlog(Priority::search) +
                     channel_.upload_limit().backlog(Priority::search));
  }
  const ExchangeId id = exchange.id;
  RequestQueue::Item item{.method = frame.method,
                          .request = {.from = exchange.contact(),
                                      .body = exchange.request.take(),
                                      .reply = [this, id](std::string body) { reply(id, std::move(body)); }},
                          .arrived = arrived,
                          .deadline = exchange.expires};
  if (!channel_.lets_pass(id.caller, item.method, item.request.body)) {
    ++channel_.counters().datagrams_rejected;
    forget(id);
  } else if (exchange.priority == Priority::control) {
    queue_.handle_now(Priority::control, std::move(item));
  } else {
    queue_.add(exchange.priority, std::move(item));
  }
}

void Callee::reply(ExchangeId id, std::string body) {
  const auto found = exchanges_.find(id);
  if (found == exchanges_.end() || found->second.reply || !found->second.request.complete() ||
      !channel_.admits(body.size(), found->second.method)) {
    return;
  }
  Outgoing message(std::move(body));
  Exchange& exchange = found->second;
  ++channel_.counters().sent[index_of(exchange.priority)].messages;
  // A search turns to another holder if such a reply is lost, and a read is cheap to repeat anyway.
  if (exchange.priority == Priority::search && message.bytes() <= kFragmentBytes) {
    message.send_burst(channel_, exchange.contact(), reply_frame(exchange, ++last_edition_));
    forget(id);
    return;
  }
  open_fragments_[index_of(exchange.priority)] -= std::exchange(exchange.open_fragments, 0);
  reply_bytes_ += message.bytes();
  exchange.reply = std::move(message);
  exchange.edition = ++last_edition_;
  replies_.push_back(id);
  send_due(exchange);
  for (; replies_.size() > kMaxKeptReplies || reply_bytes_ > kMaxKeptReplyBytes; replies_.pop_front()) {
    forget(replies_.front());
  }
}

Frame Callee::reply_frame(const Exchange& exchange, uint16_t edition) const {
  return {.call = exchange.id.call,
          .kind = FrameKind::reply,
          .priority = exchange.priority,
          .method = exchange.method,
          .edition = edition,
          .stamp = stamp_of(runtime_.clock.now()) + exchange.stamp_offset,
          .wait = wait_of(queue_delay())};
}

void Callee::send_due(Exchange& exchange) {
  Frame frame = reply_frame(exchange, exchange.edition);
  frame.patient = exchange.patient && exchange.reply->bytes() <= kFragmentBytes ? 1 : 0;
  exchange.reply->send_burst(channel_, exchange.contact(), frame);
  const Time now = runtime_.clock.now();
  if (exchange.reply->has_due() && now < exchange.expires) {
    exchange.next_burst.set(now + kBurstGap, [this, &exchange] { send_due(exchange); });
  } else {
    exchange.next_burst.cancel();
  }
}

void Callee::respond(Contact to, const Frame& answered, FrameKind kind, std::string_view payload) {
  channel_.send(to,
                {.call = answered.call,
                 .kind = kind,
                 .priority = answered.priority,
                 .method = answered.method,
                 .ends_burst = 1,
                 .burst = answered.burst,
                 .stamp = answered.stamp + wait_of(runtime_.network.waited()),
                 .wait = wait_of(queue_delay())},
                payload);
}

void Callee::forget(ExchangeId id) {
  if (const auto forgotten = exchanges_.extract(id)) {
    const Exchange& exchange = forgotten.mapped();
    reply_bytes_ -= exchange.reply ? exchange.reply->bytes() : 0;
    open_fragments_[index_of(exchange.priority)] -= exchange.open_fragments;
  }
}

void Callee::forget_expired(Time now) {
  next_sweep_ = now + kSweepInterval;
  for (auto entry = exchanges_.begin(); entry != exchanges_.end();) {
    if (const Exchange& exchange = (entry++)->second; exchange.expires < now) {
      forget(exchange.id);
    }
  }
}

}  // namespace mosaic::transport
