#include "dht/consensus/leases.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "dht/common_wire.h"
#include "dht/consensus/lone_copies.h"
#include "dht/wire_time.h"

namespace mosaic::dht {
namespace {

using Need = ControlAccount::Need;

constexpr Duration kFirstRetry = 20ms;
// A claim takes up to 22 bytes.
constexpr int kMaxClaimsInMessage = 4096;
// With each beat.
constexpr int kDelaysFadeBy = 16;

Duration end_of(const auto& message, int promise) {
  return Duration(promise < message.dated_size() && message.dated(promise) ? message.lease_end() : 0);
}

}  // namespace

Leases::Leases(Context& context, Replicas& replicas, Probes& probes, LoadExchange loads)
    : context_(context),
      replicas_(replicas),
      probes_(probes),
      loads_(std::move(loads)),
      retry_after_(kFirstRetry),
      retry_(context.clock()),
      metronome_(context.clock()) {
  context_.rpc.serve(method::kHeartbeat, [this](const transport::Request& request) {
    if (wire::Heartbeat heartbeat; heartbeat.ParseFromString(request.body)) {
      request.reply(answer(request.from, heartbeat).SerializeAsString());
    }
  });
}

void Leases::beat() {
  const Time now = context_.now();
  hear(context_.self.contact(), context_.strain_for(context_.self.incarnation), loads_.own());
  choose_margin();

  Round round;
  Round extras;
  caller_.reset();
  std::set<PeerId> holders;
  for (auto& [first, replica] : replicas_.all()) {
    add_routine_claims(round, extras, replica);
    for (const Member& member : replica.config().members) {
      if (replica.holds() && member.holds()) {
        holders.insert(member.peer.id);
      }
    }
  }
  // A peer that is in no team has more neighbours to be late.
  context_.account.tick(context_.scale() * kHolders / static_cast<double>(std::max(holders.size(), kHolders)),
                        neighbours_.has_queues());
  context_.rpc.set_peer_count(context_.directory.peer_count());
  send(std::move(round), std::move(extras), Need::evidence);
  if (!caller_ && next_retry_ < now) {
    next_retry_ = now + neighbours_.stretch(kAskWitnessesAfter);
  }
  watch_leases();
  replicas_.clearance().renew(replicas_.all());
}

void Leases::add_routine_claims(Round& round, Round& extras, Replica& replica) {
  const Config& config = replica.config();
  const Time now = context_.now();
  if (replica.holds() && !replica.outdated()) {
    size_t promising = 0;
    for (size_t i = 0; i < config.members.size(); ++i) {
      const Member& member = config.members[i];
      const Duration unanswered = unanswered_for(member);
      const bool makes_majority = member.votes && !member.suspended &&
                                  neighbours_.lateness(member.peer.incarnation, now) < kMissedBeat &&
                                  ++promising <= config.majority();
      const auto needs_check = [&] {
        return member.suspended || unanswered > 0s ||
               std::min(neighbours_.unheard_for(member, now), now - replica.known_since(i)) > kWitnessCheckInterval;
      };
      if (can_listen_to(replica, i)) {
        caller_ = std::min(caller_.value_or(member.peer.incarnation), member.peer.incarnation);
      } else if (makes_majority || (member.holds() ? member.votes : replica.leads() && needs_check())) {
        const bool is_routine = makes_majority || now >= neighbours_[member].called_at + kLongestCallGap;
        claim(is_routine ? round : extras, replica, member.peer.contact());
      }
    }
    if (now - replica.last_contact() < kOrphanedAfter) {
      return;
    }
  }
  const bool unsure = replica.is_leftover() ||
                      (config.seat_of(context_.self) ? replica.outdated() || !replica.place() : context_.leaving);
  if (now - replica.last_contact() >= (unsure ? kLease : kOrphanedAfter) &&
      (replica.binds(context_.self) || replica.is_leftover() || has_lone_copy(context_, config))) {
    replica.note_contact(now);
    for (const transport::Contact& contact : replicas_.contacts(config)) {
      claim(round, replica, contact);
    }
    // All the members that this peer remembers may be gone.
    for (const PeerInfo& holder : context_.directory.route(config.range.first).value_or(Route{}).holders) {
      claim(round, replica, holder.contact());
    }
  }
}

void Leases::choose_margin() {
  const Duration overslept = context_.now() - std::exchange(last_beat_, context_.now()) - kHeartbeatInterval;
  for_delays_ = std::min(std::max(for_delays_ - (for_delays_ / kDelaysFadeBy), 2 * overslept), kLease);
  Duration round_trip{};
  for (const auto& [run, known] : neighbours_.all()) {
    round_trip = std::max(round_trip, known.heard > last_beat_ - kListenFor ? known.round_trip : 0s);
  }
  const bool has_queues = neighbours_.has_queues() || neighbours_.is_busy(last_beat_);
  const Duration needed = has_queues ? kLease : std::min(kLeastMargin + (2 * round_trip) + for_delays_, kLease);
  margin_ = is_passed_over() ? kLeastMargin : needed;
}

// Readers avoid such a holder, so its lease is worth little. It is the likeliest to be suspended, and every publish
// then waits for that lease to end. Neither holds in an overload.
bool Leases::is_passed_over() const {
  const Grades& grades = context_.directory.grades();
  return grades.lag_of(context_.self) > 0us && grades.can_spare_machines(kLagOfAQueue);
}

// The end of an unasked promise lies a beat further from the holder's last sign of life. A majority's is the earliest
// of the four, so in a team each holder calls somebody: the lowest calls all, and the others call in a ring.
bool Leases::calls(const Config& config, Incarnation other) {
  const Incarnation self = context_.self.incarnation;
  const auto rank = [&](Incarnation run) {
    return std::ranges::count_if(
        config.members, [run](const Member& member) { return member.holds() && member.peer.incarnation < run; });
  };
  const bool closes_ring = config.holder_count() == kHolders && context_.has_teams() &&
                           rank(std::min(self, other)) == 1 && rank(std::max(self, other)) == kHolders - 1;
  return (self < other) != closes_ring;
}

// With a smaller majority the lease would not miss a silent holder, and so nothing else would.
bool Leases::can_listen_to(const Replica& replica, size_t member) const {
  const Member& voter = replica.config().members[member];
  const Neighbour& caller = neighbours_[voter];
  return caller.promised_from && voter.holds() && !caller.unanswered_since &&
         neighbours_.last_beat() < *caller.promised_from + kListenFor &&
         replica.granted_at(member) >= caller.promised_from && replica.config().majority() >= kHolders &&
         neighbours_.stretch(kListenFor) < kTrustedLease;
}

void Leases::claim(Round& round, Replica& replica, transport::Contact to) {
  const Config& config = replica.config();
  const Incarnation self = context_.self.incarnation;
  if (to.incarnation == self) {
    const Duration end = replicas_.end_of_promise(context_.now(), kHeartbeatInterval + margin_);
    if (!replica.outdated() && replica.promise(self, end)) {
      replica.count_grant(self, context_.now(), replica.dates_promises() ? end : 0s);
    }
    return;
  }
  const auto [place, is_new] = round.try_emplace({to.address, to.incarnation}, to);
  auto& [listener, heartbeat] = place->second;
  if (!is_new && from_wire(heartbeat.claims().rbegin()->range()) == config.range) {
    return;
  }
  if (heartbeat.claims_size() == kMaxClaimsInMessage) {
    tasks_.spawn(exchange({listener, std::exchange(heartbeat, {})}));
  }
  *heartbeat.add_claims() = range_epoch(config);
  // The promise runs from the reply that asked for it, so a holder that has died since is waited for no longer.
  const Neighbour& asker = neighbours_[listener.incarnation];
  heartbeat.set_listener(static_cast<uint64_t>(listener.incarnation));
  heartbeat.set_stamp(asker.stamp);
  const bool offers = asker.replied_at && !replica.outdated() && calls(config, listener.incarnation);
  if (offers && heartbeat.lease_end() == 0) {
    heartbeat.set_lease_end(
        replicas_.end_of_promise(*asker.replied_at, (2 * kHeartbeatInterval) + asker.margin).count());
  }
  heartbeat.add_promises(offers && replica.promise(listener.incarnation, Duration(heartbeat.lease_end())));
  heartbeat.add_dated(replica.dates_promises());
}

Time Leases::short_from(const Replica& replica) const {
  if (!replica.holds() || replica.outdated() || replica.resigned()) {
    return Time::max();
  }
  const Duration usual_age = caller_ ? kListenFor : neighbours_.stretch(kHeartbeatInterval + kAskWitnessesAfter);
  const Time old_from = replica.lease_until() - kTrustedLease + std::min(usual_age, kListenFor);
  // Once the end has passed, the next beat is soon enough.
  const Duration left = replica.lease_end() - context_.rpc.shared_clock().now();
  return left > 0s && replica.dates_promises() && margin_ < kLease && !is_passed_over()
             ? std::min(old_from, context_.now() + left - neighbours_.stretch(kRenewBeforeEnd))
             : old_from;
}

// The next heartbeats put the timer off again, so it wakes nobody while all is well.
void Leases::watch_leases() {
  Time due = Time::max();
  for (const auto& [first, replica] : replicas_.all()) {
    due = std::min(due, short_from(replica));
  }
  due == Time::max() ? retry_.cancel() : retry_.set(std::max(due, next_retry_), [this] { renew_short_leases(); });
}

void Leases::hurry() {
  retry_after_ = kFirstRetry;
  next_retry_ = std::max(context_.now(), last_retry_ + kFirstRetry);
  watch_leases();
}

void Leases::renew_short_leases() {
  last_retry_ = context_.now();
  retry_after_ = std::min<Duration>(retry_after_ * 2, kHeartbeatInterval);
  next_retry_ = last_retry_ + neighbours_.stretch(retry_after_);
  Round round;
  for (auto& [first, replica] : replicas_.all()) {
    const bool is_short = short_from(replica) <= last_retry_;
    for (size_t place = 0; is_short && place < replica.config().members.size(); ++place) {
      const Member& member = replica.config().members[place];
      const bool has_just_promised = replica.granted_at(place) > last_retry_ - kAskWitnessesAfter;
      // Asking a slow voter again would only make it slower.
      if (member.votes && !has_just_promised && last_retry_ >= neighbours_[member].awaited_until) {
        claim(round, replica, member.peer.contact());
      }
    }
  }
  for_delays_ += round.empty() ? 0s : kRenewBeforeEnd / 2;
  send({}, std::move(round), Need::lease);
  watch_leases();
}

void Leases::send(Round round, Round extras, Need need) {
  std::multimap<Duration, Round::iterator> by_lateness;
  for (auto extra = extras.begin(); extra != extras.end(); ++extra) {
    by_lateness.emplace(neighbours_.lateness(extra->second.to.incarnation, context_.now()), extra);
  }
  for (const Round::iterator extra : by_lateness | std::views::values) {
    auto& [contact, message] = *extra;
    if (const auto routine = round.find(contact); routine != round.end()) {
      routine->second.heartbeat.MergeFrom(message.heartbeat);
    } else if (context_.account.spend(need)) {
      round.emplace(contact, std::move(message));
    }
  }
  for (auto& [contact, message] : round) {
    tasks_.spawn(exchange(std::move(message)));
  }
}

Task<> Leases::exchange(Message message) {
  auto& [to, heartbeat] = message;
  const Time asked_at = context_.now();
  Neighbour& neighbour = neighbours_.edit(to.incarnation, asked_at);
  neighbour.unanswered_since = neighbour.unanswered_since.value_or(asked_at);
  neighbour.called_at = asked_at;
  heartbeat.set_deaf(neighbours_.unanswered_for(to.incarnation, asked_at) >
                     kLease + neighbours_.excuse(neighbour.stall));
  neighbour.awaited_until = asked_at + neighbours_.stretch(heartbeat.deaf() ? kHeartbeatInterval : kAskWitnessesAfter);
  // One from before a suspension would pass for a queue, and have this peer suspended again.
  heartbeat.set_round_trip(std::max(neighbour.recent_round_trip(asked_at), 0us) / 1us);
  heartbeat.set_margin_ms(to_wire_ms(margin_));
  *heartbeat.mutable_strain() = context_.strain_for(to.incarnation);
  *heartbeat.mutable_load() = loads_.own();
  heartbeat.set_network_clock(context_.network_clock.seconds());

  const std::optional<transport::Reply> reply =
      co_await probes_.timed_call(to, method::kHeartbeat, heartbeat.SerializeAsString());
  wire::HeartbeatReply answered;
  if (!reply || !answered.ParseFromString(reply->body) || answered.verdicts_size() != heartbeat.claims_size()) {
    co_return;
  }
  Neighbour& replier = neighbours_.edit(reply->from, context_.now());
  replier.replied_at = replier.heard = context_.now();
  replier.stamp = answered.stamp();
  replier.margin = answered.margin_ms() * 1ms;
  replier.round_trip = reply->round_trip;
  replier.unanswered_since.reset();
  replier.awaited_until = {};
  hear({to.address, reply->from}, answered.strain(), answered.load());
  context_.network_clock.hear({to.address, reply->from}, answered.network_clock());
  replicas_.hear({to.address, reply->from}, answered.newer());
  for (int i = 0; i < heartbeat.claims_size(); ++i) {
    Replica* replica = replicas_.at(from_wire(heartbeat.claims(i).range()), heartbeat.claims(i).epoch());
    if (replica != nullptr && answered.verdicts(i) == wire::GRANTED) {
      replica->count_grant(reply->from, asked_at, end_of(answered, i));
      replica->note_contact(replier.heard);
    } else if (replica != nullptr && answered.verdicts(i) == wire::BEHIND) {
      replicas_.teach(to, *replica);
    }
  }
  watch_leases();
}

void Leases::hear(transport::Contact from, const wire::Strain& strain, const wire::Load& load) {
  const Time now = context_.now();
  Neighbour& neighbour = neighbours_.edit(from.incarnation, now);
  neighbour.full_since = load.full() ? std::optional(neighbour.full_since.value_or(now)) : std::nullopt;
  neighbour.said = strain;
  neighbour.said_at = now;
  if (strain.held_to() > 0) {
    probes_.suspect(from.incarnation);
  }
  loads_.heard(from.address, load);
}

wire::HeartbeatReply Leases::answer(transport::Contact from, const wire::Heartbeat& heartbeat) {
  const Time now = context_.now();
  hear(from, heartbeat.strain(), heartbeat.load());
  context_.network_clock.hear(from, heartbeat.network_clock());
  Neighbour& caller = neighbours_.edit(from.incarnation, now);
  // A holder that can send but not receive stalls writes like a dead one, so it must count as silent.
  caller.heard = heartbeat.deaf() ? caller.heard : now;
  // Another run's clock has nothing to do with this one's.
  const bool is_for_this_run = Incarnation{heartbeat.listener()} == context_.self.incarnation;
  const Time asked_at = std::min(Time(Duration(heartbeat.stamp())), now);
  const Duration end = replicas_.end_of_promise(now, kHeartbeatInterval + (heartbeat.margin_ms() * 1ms));
  wire::HeartbeatReply reply;
  for (int i = 0; i < heartbeat.claims_size(); ++i) {
    const Range range = from_wire(heartbeat.claims(i).range());
    Replica* replica = replicas_.at(range, heartbeat.claims(i).epoch());
    reply.add_dated(replica != nullptr && replica->dates_promises());
    if (replica == nullptr) {
      reply.add_verdicts(replicas_.answer_mismatch(range, heartbeat.claims(i).epoch(), *reply.mutable_newer()));
      continue;
    }
    if (is_for_this_run && i < heartbeat.promises_size() && heartbeat.promises(i)) {
      replica->count_grant(from.incarnation, asked_at, end_of(heartbeat, i));
      caller.promised_from = asked_at;
    }
    const bool granted = !heartbeat.deaf() && replica->promise(from.incarnation, end);
    if (granted) {
      replica->note_contact(now);
    }
    reply.add_verdicts(granted ? wire::GRANTED : wire::REFUSED);
  }
  caller.stated_round_trip = heartbeat.round_trip() * 1us;
  if (caller.promised_from == asked_at && caller_) {
    caller.round_trip = caller.stated_round_trip;
    caller.least_round_trip =
        std::min(caller.least_round_trip, caller.round_trip > 0us ? caller.round_trip : kLongestReply);
    context_.rpc.note_call_from(from.address, caller.round_trip);
  }
  if (from.incarnation == caller_ && context_.has_teams()) {
    metronome_.hear_leader();
  }
  watch_leases();
  reply.set_lease_end(end.count());
  reply.set_margin_ms(to_wire_ms(margin_));
  reply.set_stamp(now.time_since_epoch().count());
  *reply.mutable_strain() = context_.strain_for(from.incarnation);
  *reply.mutable_load() = loads_.own();
  reply.set_network_clock(context_.network_clock.seconds());
  return reply;
}

}  // namespace mosaic::dht
