#include "dht/replication/detours.h"

#include <algorithm>
#include <span>
#include <utility>

#include "dht/common_wire.h"
#include "dht/wire_time.h"

namespace mosaic::dht {
namespace {

using Odds = transport::RetryAccount::Odds;

// By then the transport has usually asked again, and a holder that is only slow has said so.
constexpr Duration kSilence = 200ms;
// A holder that says so for this long may be losing its lead.
constexpr Duration kSlowness = 1s;
constexpr Duration kWatchInterval = 100ms;
// The next holder is asked after this long. An inquiry stays open for longer than a new epoch takes.
constexpr Duration kInquiryGap = 500ms;
constexpr Duration kInquiryTime = 6s;
constexpr Duration kLongestQueueAwaited = 1500ms;
constexpr size_t kMaxKeysInInquiry = 16;
constexpr size_t kMaxSilences = 1024;
constexpr size_t kMaxAsked = 1024;

bool has_other_first_holder(const Directory& directory, Key key, const PeerInfo& holder) {
  const std::optional<Route> route = directory.route(key);
  return route && !route->holders.empty() && route->holders.front().incarnation != holder.incarnation;
}

// Asking again within a queue that is known would only lengthen it. A parcel also waits for the other holders.
Duration known_queue(const Directory& directory, const Detours::Errand& errand) {
  const Grades& grades = directory.grades();
  Duration lag = grades.lag_of(errand.holder);
  if (!errand.led_keys.empty() && grades.count_machines(kSilence) > 0) {
    for (const PeerInfo& holder : directory.route(errand.key).value_or(Route{}).holders) {
      lag = std::max(lag, grades.lag_of(holder));
    }
  }
  return grades.do_many_machines_lag(kLagOfStalls) ? std::min(lag, kLongestQueueAwaited) : 0s;
}

// Such a first holder has often been suspended already, and would be the last to say so.
bool has_queue(const Directory& directory, const PeerInfo& holder) {
  return directory.grades().lag_of(holder) >= kLagOfAQueue;
}

}  // namespace

// One call under way.
struct Detours::Trip {
  Errand errand;
  Time began;
  Promise<std::optional<transport::Reply>> outcome;
  Timer timer;
  transport::Rpc::Call direct;
  std::optional<PeerInfo> go_between;
  transport::Rpc::Call relayed;
  std::vector<transport::Rpc::Call> inquiries;

  // By a redirect or a detour, so the inquiries have done their job.
  void end(std::optional<transport::Reply> reply, transport::RetryAccount& account) {
    account.earn(static_cast<double>(std::exchange(inquiries, {}).size()));
    outcome.set(std::move(reply));
  }
  Duration lateness(Time now) const { return now - began - errand.usual_hold; }
  bool is_unheard() const { return !direct.was_heard() && !(go_between && relayed.was_heard()); }
};

Detours::Detours(Context& context, OnOverdue on_overdue) : context_(context), on_overdue_(std::move(on_overdue)) {
  context_.rpc.serve(method::kInquiry, [this](transport::Request request) {
    if (wire::Inquiry inquiry; inquiry.ParseFromString(request.body)) {
      // One that asks about another holder is the first, and judges for itself. A known queue is asked about at once.
      const PeerInfo holder = from_wire(inquiry.about());
      if (!inquiry.led_keys().empty() && (inquiry.unheard() || !has_queue(context_.directory, holder))) {
        on_overdue_(holder.incarnation, inquiry.unheard());
      }
      tasks_.spawn(take_inquiry({std::move(inquiry), context_.now() + kInquiryTime, std::move(request.reply)}));
    }
  });
  context_.rpc.serve(method::kRelay, [this](transport::Request request) {
    if (wire::Relay relay; relay.ParseFromString(request.body)) {
      tasks_.spawn(pass_on(std::move(relay), std::move(request.reply)));
    }
  });
}

Task<std::optional<transport::Reply>> Detours::call(Errand errand, std::string body) {
  const Incarnation holder = errand.holder.incarnation;
  errand.usual_hold += 2 * known_queue(context_.directory, errand);
  const transport::CallOptions options{
      .timeout = errand.timeout, .expected_hold = errand.usual_hold, .patient = errand.patient};
  Trip trip{.errand = std::move(errand),
            .began = context_.now(),
            .outcome = Promise<std::optional<transport::Reply>>(context_.clock()),
            .timer = Timer(context_.clock())};
  trip.direct = context_.rpc.start(trip.errand.holder.contact(), trip.errand.method, std::move(body), options,
                                   [this, &trip, holder](std::optional<transport::Reply> reply) {
                                     silences_.erase(holder);
                                     if (reply && trip.lateness(context_.now()) < kSilence) {
                                       last_timely_reply_ = context_.now();
                                     }
                                     trip.outcome.set(std::move(reply));
                                   });
  const bool asks_at_once = !trip.errand.led_keys.empty() && has_queue(context_.directory, trip.errand.holder);
  const Duration patience = silences_.contains(holder) || asks_at_once ? 0s : options.expected_hold + kSilence;
  trip.timer.set(trip.began + patience, [this, &trip] { watch(trip); });
  co_return co_await trip.outcome.future();
}

std::optional<PeerInfo> Detours::go_between(Incarnation holder, Key key, transport::Method method) const {
  const auto silence = silences_.find(holder);
  if (silence == silences_.end() || silence->second.go_betweens.empty()) {
    return std::nullopt;
  }
  const std::vector<PeerInfo>& known = silence->second.go_betweens;
  const auto found = method.id == method::kForward.id
                         ? std::ranges::find_first_of(known, context_.directory.route(key).value_or(Route{}).holders)
                         : known.begin();
  return found == known.end() ? std::nullopt : std::optional(*found);
}

void Detours::watch(Trip& trip) {
  const Errand& errand = trip.errand;
  const Time now = context_.now();
  if (std::ranges::any_of(errand.led_keys,
                          [&](Key key) { return has_other_first_holder(context_.directory, key, errand.holder); })) {
    trip.end(std::nullopt, context_.rpc.retries());
    return;
  }
  // All trips share one wake-up.
  const Time next = now + context_.rpc.pressure().stretched(kWatchInterval);
  trip.timer.set(next - (next.time_since_epoch() % kWatchInterval), [this, &trip] { watch(trip); });
  if (silences_.size() >= kMaxSilences) {
    silences_.clear();
  }
  Silence& silence = silences_[errand.holder.incarnation];
  // A parcel also waits for the first holder's own calls, and for any fence.
  const bool is_parcel = !errand.led_keys.empty();
  const Duration patience = trip.is_unheard() ? kSilence : (is_parcel ? kSlowness : kLateAfter);
  const bool is_overdue = now >= trip.began + context_.rpc.pressure().stretched(errand.usual_hold + patience);
  if (is_overdue) {
    on_overdue_(errand.holder.incarnation, trip.is_unheard());
  }
  const bool has_question = is_overdue
                                ? is_parcel || trip.is_unheard()
                                : is_parcel && trip.inquiries.empty() && has_queue(context_.directory, errand.holder);
  const std::optional<PeerInfo> way = go_between(errand.holder.incarnation, errand.key, errand.method);
  if (trip.is_unheard() && way && way != trip.go_between) {
    take_detour(trip, *way);
  } else if (has_question && now >= silence.next_inquiry) {
    inquire(trip, silence, is_overdue && trip.is_unheard());
  }
}

void Detours::inquire(Trip& trip, Silence& silence, bool is_silent) {
  const Errand& errand = trip.errand;
  std::vector<PeerInfo> others = context_.directory.route(errand.key).value_or(Route{}).holders;
  std::erase_if(others, [&](const PeerInfo& other) { return other.id == errand.holder.id || other == context_.self; });
  // If everyone is late, this holder is not to blame.
  const bool stands_out = is_silent && last_timely_reply_ > trip.began && silence.inquiries < others.size();
  if (trip.inquiries.size() >= others.size() || !context_.rpc.retries().spend(stands_out ? Odds::best : Odds::poor)) {
    return;
  }
  silence.next_inquiry = context_.now() + kInquiryGap;
  wire::Inquiry inquiry;
  *inquiry.mutable_about() = to_wire(errand.holder);
  inquiry.set_unheard(is_silent);
  for (const Key key : std::span(errand.led_keys).first(std::min(errand.led_keys.size(), kMaxKeysInInquiry))) {
    inquiry.add_led_keys(static_cast<uint64_t>(key));
  }
  const size_t turn = silence.inquiries++ % others.size();
  const PeerInfo other = others[turn];
  const auto on_reply = [this, &trip, other, turn](const std::optional<transport::Reply>& reply) {
    if (wire::InquiryReply news; reply && news.ParseFromString(reply->body)) {
      std::ranges::for_each(news.routes(), [this](const std::string& route) { context_.directory.absorb(route); });
      Silence& known = silences_[trip.errand.holder.incarnation];
      if (news.reachable() && trip.is_unheard()) {
        std::erase(known.go_betweens, other);
        known.go_betweens.insert(known.go_betweens.begin(), other);
        known.next_inquiry = context_.now() + trip.errand.usual_hold + kInquiryGap;
      } else if (!news.routes().empty()) {
        // The holder's other ranges are about to move too, and the same peer will know first.
        known = {.inquiries = turn};
      }
      trip.timer.set(context_.now(), [this, &trip] { watch(trip); });
    }
  };
  trip.inquiries.push_back(context_.rpc.start(other.contact(), method::kInquiry, inquiry.SerializeAsString(),
                                              {.timeout = kInquiryTime, .resend = false}, on_reply));
}

void Detours::take_detour(Trip& trip, const PeerInfo& go_between) {
  const Errand& errand = trip.errand;
  const std::optional<std::string_view> body = trip.direct.request();
  const transport::CallOptions options{.timeout = trip.began + errand.timeout - context_.now(),
                                       .expected_hold = errand.usual_hold};
  // A queue on the line looks like a broken path, and a second copy would only lengthen it.
  const bool is_queued =
      context_.rpc.is_congested() || context_.directory.grades().lag_of(errand.holder) >= kSilence / 2;
  if (!body || options.timeout <= 0s || is_queued || !context_.rpc.retries().spend(Odds::best)) {
    return;
  }
  wire::Relay relay;
  *relay.mutable_to() = to_wire(errand.holder);
  relay.set_method(errand.method.id);
  relay.set_body(body->data(), body->size());
  relay.set_timeout_ms(to_wire_ms(options.timeout));
  relay.set_expected_hold_ms(to_wire_ms(options.expected_hold));
  const auto on_reply = [this, &trip](std::optional<transport::Reply> reply) {
    if (reply) {
      context_.rpc.retries().earn(1);
      reply->from = trip.errand.holder.incarnation;
      trip.end(std::move(reply), context_.rpc.retries());
    }
  };
  trip.go_between = go_between;
  trip.relayed = context_.rpc.start(go_between.contact(), method::kRelay, relay.SerializeAsString(), options, on_reply);
}

Task<> Detours::take_inquiry(Asked asked) {
  if (answer(asked, Incarnation::unknown)) {
    co_return;
  }
  const PeerInfo holder = from_wire(asked.inquiry.about());
  const bool is_unheard = asked.inquiry.unheard();
  while (!asked_.empty() && (asked_.size() >= kMaxAsked || asked_.front().until < context_.now())) {
    asked_.pop_front();
  }
  asked_.push_back(std::move(asked));
  // Every writer asks about a holder that is swamped, and all of them together must not add much to its queue.
  if (is_unheard && probed_.insert(holder.incarnation).second) {
    // Any peer answers an empty write at once.
    const std::optional<transport::Reply> reply =
        co_await context_.rpc.call(holder.contact(), method::kWrite, {}, {.timeout = kInquiryGap, .resend = false});
    probed_.erase(holder.incarnation);
    answer_inquiries(reply ? reply->from : Incarnation::unknown);
  }
}

bool Detours::answer(const Asked& asked, Incarnation reached) const {
  const PeerInfo holder = from_wire(asked.inquiry.about());
  wire::InquiryReply news;
  news.set_reachable(asked.inquiry.unheard() && holder.incarnation == reached);
  for (const uint64_t key : asked.inquiry.led_keys()) {
    if (has_other_first_holder(context_.directory, Key{key}, holder)) {
      news.add_routes(context_.directory.describe_route(Key{key}));
    }
  }
  const bool has_news = news.reachable() || !news.routes().empty();
  if (has_news) {
    asked.reply(news.SerializeAsString());
  }
  return has_news;
}

void Detours::answer_inquiries(Incarnation reached) {
  std::erase_if(asked_, [&](const Asked& asked) { return asked.until < context_.now() || answer(asked, reached); });
}

Task<> Detours::pass_on(wire::Relay relay, std::function<void(std::string)> reply) {
  const auto method = std::ranges::find(kMethods, relay.method(), &transport::Method::id);
  if (method == kMethods.end()) {
    co_return;
  }
  const PeerInfo holder = from_wire(relay.to());
  std::optional<transport::Reply> answer = co_await context_.rpc.call(
      holder.contact(), *method, std::move(*relay.mutable_body()),
      {.timeout = relay.timeout_ms() * 1ms, .expected_hold = relay.expected_hold_ms() * 1ms});
  // The asker takes the reply for that very run's. A later run at its address may have lost what this one synced.
  if (answer && answer->from == holder.incarnation) {
    reply(std::move(answer->body));
  }
}

}  // namespace mosaic::dht
