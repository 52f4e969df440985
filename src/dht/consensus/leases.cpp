#include "dht/consensus/leases.h"

#include <algorithm>

#include "dht/common_wire.h"

namespace mosaic::dht {
namespace {

// Co-holders normally make up the majority. Witnesses are asked when one of them is this late.
constexpr Duration kLate = 300ms;
constexpr Duration kFirstRetry = 20ms;
constexpr Duration kWitnessCheckInterval = 10s;
// A member that nobody has contacted for this long may have missed its own dismissal.
constexpr Duration kOrphanedAfter = 30s;
constexpr Duration kForgetNeighbourAfter = 60s;

}  // namespace

Leases::Leases(Context& context, Replicas& replicas, Lateness& lateness, LoadExchange loads)
    : context_(context),
      replicas_(replicas),
      lateness_(lateness),
      loads_(std::move(loads)),
      last_beat_(context.now()),
      awake_since_(context.now()),
      retry_after_(kFirstRetry),
      retry_(context.clock()),
      metronome_(context.clock()) {
  context_.rpc.serve(method::kHeartbeat, [this](const transport::Request& request) {
    if (wire::Heartbeat heartbeat; heartbeat.ParseFromString(request.body)) {
      request.reply(answer(request.from.incarnation, heartbeat).SerializeAsString());
    }
  });
}

Time Leases::last_heard(const Replica& replica, size_t member) const {
  const Time now = context_.now();
  if (member == replica.place() || now - last_beat_ > 2 * kHeartbeatInterval) {
    return now;
  }
  const auto found = neighbours_.find(replica.config().members[member].peer.incarnation);
  return std::max(
      {awake_since_, replica.known_since(member), found == neighbours_.end() ? Time{} : found->second.heard});
}

Duration Leases::unanswered_for(const Member& member) const {
  const auto found = neighbours_.find(member.peer.incarnation);
  const Time now = context_.now();
  return found == neighbours_.end() ? 0s : now - std::max(awake_since_, found->second.unanswered_since.value_or(now));
}

std::optional<Time> Leases::full_since(const Member& member) const {
  const auto found = neighbours_.find(member.peer.incarnation);
  return found == neighbours_.end() ? std::nullopt : found->second.full_since;
}

void Leases::beat() {
  const Time now = context_.now();
  if (now - last_beat_ > 2 * kHeartbeatInterval) {
    awake_since_ = now;
  }
  last_beat_ = now;
  std::erase_if(neighbours_, [&](const auto& entry) { return now - entry.second.last_used > kForgetNeighbourAfter; });

  Round round;
  for (auto& [first, replica] : replicas_.all()) {
    add_routine_claims(round, replica);
  }
  send(std::move(round));
  if (!retry_.pending()) {
    retry_.set(now + lateness_.stretch(kLate), [this] { renew_short_leases(); });
  }
}

void Leases::add_routine_claims(Round& round, Replica& replica) {
  const Config& config = replica.config();
  const Time now = context_.now();
  if (replica.holds() && !replica.outdated()) {
    for (size_t i = 0; i < config.members.size(); ++i) {
      const Member& member = config.members[i];
      const bool needs_check =
          member.suspended || unanswered_for(member) > 0s || now - last_heard(replica, i) > kWitnessCheckInterval;
      if (member.holds() ? member.votes : replica.leads() && needs_check) {
        claim(round, replica, member.peer.contact());
      }
      // Batches try the lines of all the other holders.
      if (!replica.leads() && &member == config.first_holder() && unanswered_for(member) < kLease) {
        lateness_.probe(member);
      }
    }
    add_witness_claims(round, replica);
    if (now - replica.last_contact() < kOrphanedAfter) {
      return;
    }
  }
  const bool unsure = config.seat_of(context_.self) ? replica.outdated() || !replica.place() : context_.leaving;
  if (replica.binds(context_.self) && now - replica.last_contact() >= (unsure ? kLease : kOrphanedAfter)) {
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

void Leases::add_witness_claims(Round& round, const Replica& replica) {
  size_t asked = 0;
  for (const Member& member : replica.config().members) {
    if (member.votes && !member.suspended && unanswered_for(member) < kHeartbeatInterval * 3 / 2 &&
        ++asked <= replica.config().majority()) {
      claim(round, replica, member.peer.contact());
    }
  }
}

void Leases::claim(Round& round, const Replica& replica, transport::Contact to) {
  Message& message = round.try_emplace(to.address, Message{to, {}}).first->second;
  if (message.claims.empty() || message.claims.back().range != replica.config().range) {
    message.claims.push_back({replica.config().range, replica.config().epoch});
  }
}

bool Leases::is_short(const Replica& replica) const {
  return replica.holds() && !replica.outdated() && !replica.resigned() &&
         replica.lease_until() <
             std::max(last_beat_, context_.now() - kHeartbeatInterval) + kTrustedLease - (kHeartbeatInterval / 2);
}

void Leases::hurry() {
  retry_after_ = kFirstRetry;
  retry_.set(std::max(context_.now(), last_hurried_ + kFirstRetry), [this] { renew_short_leases(); });
}

void Leases::renew_short_leases() {
  Round round;
  for (auto& [first, replica] : replicas_.all()) {
    for (const Member& member : replica.config().members) {
      if (member.votes && is_short(replica)) {
        claim(round, replica, member.peer.contact());
      }
    }
  }
  if (round.empty()) {
    return;
  }
  last_hurried_ = context_.now();
  retry_after_ = std::min<Duration>(retry_after_ * 2, kHeartbeatInterval);
  retry_.set(last_hurried_ + lateness_.stretch(retry_after_), [this] { renew_short_leases(); });
  // Asking a slow voter again would only make it slower.
  std::erase_if(round, [this](const auto& entry) {
    const auto voter = neighbours_.find(entry.second.to.incarnation);
    return voter != neighbours_.end() && last_hurried_ < voter->second.awaited_until;
  });
  send(std::move(round));
}

void Leases::send(Round round) {
  for (auto& [address, message] : round) {
    tasks_.spawn(exchange(std::move(message)));
  }
}

Task<> Leases::exchange(Message message) {
  const Time asked_at = context_.now();
  Neighbour& neighbour = neighbours_[message.to.incarnation];
  neighbour.last_used = asked_at;
  neighbour.awaited_until = asked_at + lateness_.stretch(kLate);
  neighbour.unanswered_since = neighbour.unanswered_since.value_or(asked_at);
  wire::Heartbeat heartbeat;
  heartbeat.set_deaf(asked_at - std::max(awake_since_, *neighbour.unanswered_since) > kLease);
  *heartbeat.mutable_strikes() = lateness_.own_strikes();
  for (const Claim& claimed : message.claims) {
    wire::RangeEpoch& added = *heartbeat.add_claims();
    *added.mutable_range() = to_wire(claimed.range);
    added.set_epoch(claimed.epoch);
  }

  const std::optional<transport::Reply> reply =
      co_await lateness_.timed_call(message.to, method::kHeartbeat, heartbeat.SerializeAsString());
  wire::HeartbeatReply answered;
  if (!reply || !answered.ParseFromString(reply->body) ||
      std::cmp_not_equal(answered.verdicts_size(), message.claims.size())) {
    co_return;
  }
  Neighbour& replier = neighbours_[reply->from];
  replier.heard = replier.last_used = context_.now();
  replier.unanswered_since.reset();
  replier.awaited_until = {};
  replier.full_since = answered.load().full() ? std::optional(replier.full_since.value_or(asked_at)) : std::nullopt;
  lateness_.hear(reply->from, answered.strikes());
  loads_.heard(message.to.address, answered.load());
  replicas_.adopt(answered.newer());
  for (size_t i = 0; i < message.claims.size(); ++i) {
    Replica* replica = replicas_.at(message.claims[i].range, message.claims[i].epoch);
    const wire::Verdict verdict = answered.verdicts(static_cast<int>(i));
    if (replica != nullptr && verdict == wire::GRANTED) {
      replica->count_grant(reply->from, asked_at);
    } else if (replica != nullptr && verdict == wire::BEHIND) {
      replicas_.teach(message.to, *replica);
    }
  }
  // An idle peer whose leases are all renewed has no reason to wake again before the next beat.
  if (std::ranges::none_of(replicas_.all(), [this](const auto& entry) { return is_short(entry.second); })) {
    retry_.cancel();
  }
}

bool Leases::leads_team(Incarnation neighbour) {
  const auto held = std::ranges::find_if(replicas_.all(), [](const auto& entry) { return entry.second.holds(); });
  const Member* first = held == replicas_.all().end() ? nullptr : held->second.config().first_holder();
  return context_.has_teams() && first != nullptr && first->peer.incarnation == neighbour &&
         neighbour != context_.self.incarnation;
}

wire::HeartbeatReply Leases::answer(Incarnation from, const wire::Heartbeat& heartbeat) {
  const Time now = context_.now();
  // A holder that can send but not receive stalls writes like a dead one, so it must count as silent.
  if (!heartbeat.deaf()) {
    Neighbour& neighbour = neighbours_[from];
    neighbour.heard = neighbour.last_used = now;
  }
  if (leads_team(from)) {
    metronome_.hear_leader();
  }
  lateness_.hear(from, heartbeat.strikes());
  wire::HeartbeatReply reply;
  *reply.mutable_strikes() = lateness_.own_strikes();
  for (const wire::RangeEpoch& claimed : heartbeat.claims()) {
    const Range range = from_wire(claimed.range());
    Replica* replica = replicas_.at(range, claimed.epoch());
    if (replica == nullptr) {
      reply.add_verdicts(replicas_.answer_mismatch(range, claimed.epoch(), *reply.mutable_newer()));
      continue;
    }
    const bool granted = !heartbeat.deaf() && replica->promise(from, now);
    if (granted && from != context_.self.incarnation) {
      replica->note_contact(now);
    }
    reply.add_verdicts(granted ? wire::GRANTED : wire::REFUSED);
  }
  *reply.mutable_load() = loads_.own();
  return reply;
}

}  // namespace mosaic::dht
