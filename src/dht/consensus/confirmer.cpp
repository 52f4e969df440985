#include "dht/consensus/confirmer.h"

#include <algorithm>
#include <utility>

#include "dht/common_wire.h"
#include "dht/consensus/replicas.h"

namespace mosaic::dht {
namespace {

constexpr Duration kLeastPatience = 3ms;
constexpr int kPatienceGrowsBy = 3;
// About as long as a reader keeps its call.
constexpr Duration kGiveUpAfter = 1s;
constexpr Duration kUnknownRoundTrip = 50ms;
// Holders share many ranges, so one message to each serves them all.
constexpr Duration kWitnessHandicap = 2ms;
// A voter that has not answered is asked last for this long.
constexpr Duration kSilenceRemembered = 3s;

}  // namespace

Confirmer::Confirmer(Context& context, Replicas& replicas) : context_(context), replicas_(replicas) {
  context_.rpc.serve(method::kConfirm, [this](const transport::Request& request) {
    if (wire::Confirmation question; question.ParseFromString(request.body)) {
      request.reply(answer(request.from.incarnation, question).SerializeAsString());
    }
  });
}

wire::ConfirmationReply Confirmer::answer(Incarnation holder, const wire::Confirmation& question) {
  wire::ConfirmationReply reply;
  for (const wire::RangeEpoch& claim : question.claims()) {
    const Range range = from_wire(claim.range());
    if (const Replica* replica = replicas_.at(range, claim.epoch())) {
      reply.add_verdicts(replica->stands_by(holder) ? wire::GRANTED : wire::REFUSED);
    } else {
      reply.add_verdicts(replicas_.answer_mismatch(range, claim.epoch(), *reply.mutable_newer()));
    }
  }
  return reply;
}

Future<std::vector<Key>> Confirmer::confirm(std::vector<Key> keys) {
  const Promise<std::vector<Key>> result(context_.clock());
  next_.push_back({std::move(keys), {}, result});
  if (next_.size() == 1) {
    rounds_.spawn(run_round());
  }
  return result.future();
}

Task<> Confirmer::run_round() {
  // The questions that are waiting in the socket join it.
  co_await Sleep(context_.clock(), 0s);
  const Time now = context_.now();
  std::erase_if(unanswered_since_, [&](const auto& entry) { return now - entry.second > kSilenceRemembered; });
  const auto place = under_way_.emplace(under_way_.end(), std::exchange(next_, {}), context_.clock());
  Round& round = *place;
  const Duration patience = ask(round, false);
  round.give_up_at = now + kGiveUpAfter + (2 * patience);
  ask_again_after(round, patience);
  release_waiters(round, false);
  co_await round.over.future();
  under_way_.erase(place);
}

void Confirmer::epoch_changed(Range range) {
  const auto waits_for_it = [&](const Waiter& waiter) {
    return std::ranges::any_of(waiter.open, [&](Key key) { return range.contains(key); });
  };
  for (Round& round : under_way_) {
    if (std::ranges::any_of(round.waiters, waits_for_it)) {
      round.again.set(context_.now(), [this, &round] {
        release_waiters(round, context_.now() >= round.give_up_at);
        ask_again_after(round, ask(round, false));
      });
    }
  }
}

void Confirmer::ask_again_after(Round& round, Duration wait) {
  round.again.set(std::min(context_.now() + wait, round.give_up_at), [this, &round, wait] {
    release_waiters(round, context_.now() >= round.give_up_at);
    if (!round.waiters.empty()) {
      ask_again_after(round, std::max(ask(round, true), kPatienceGrowsBy * wait));
    }
  });
}

std::vector<const Member*> Confirmer::quickest_first(const Config& config, const std::set<Incarnation>& vouched) const {
  std::vector<std::pair<Duration, const Member*>> ranked;
  for (const Member& member : config.members) {
    const Incarnation run = member.peer.incarnation;
    if (!member.votes || run == context_.self.incarnation || vouched.contains(run)) {
      continue;
    }
    const auto silent = unanswered_since_.find(run);
    const Duration expected = std::max(context_.rpc.round_trip(member.peer.address).value_or(kUnknownRoundTrip),
                                       silent == unanswered_since_.end() ? 0s : context_.now() - silent->second);
    const bool is_doubtful = member.suspended || context_.directory.is_gone(member.peer.id);
    ranked.emplace_back(is_doubtful ? Duration::max() : expected + (member.holds() ? 0s : kWitnessHandicap), &member);
  }
  std::ranges::sort(ranked);
  std::vector<const Member*> voters;
  std::ranges::transform(ranked, std::back_inserter(voters), [](const auto& entry) { return entry.second; });
  return voters;
}

Duration Confirmer::ask(Round& round, bool is_repeat) {
  std::map<Key, const Replica*> open;
  for (const Waiter& waiter : round.waiters) {
    for (const Key key : waiter.open) {
      // While this peer has accepted a successor that rules it out, so have the others, and only the news of it helps.
      if (const Replica* replica = replicas_.containing(key);
          replicas_.can_answer(key) && replica->stands_by(context_.self.incarnation)) {
        open.emplace(replica->config().range.first, replica);
      }
    }
  }
  struct Message {
    transport::Contact to;
    wire::Confirmation question{};
    std::vector<EpochOfRange> claims{};
  };
  std::map<Incarnation, Message> messages;
  for (const auto& [first, replica] : open) {
    const Config& config = replica->config();
    std::vector<const Member*> voters = quickest_first(config, round.vouched[{config.range, config.epoch}]);
    const size_t heard = round.vouched[{config.range, config.epoch}].size() + (replica->me()->votes ? 1 : 0);
    // Those that are late have dropped in the ranking.
    const size_t spare = context_.rpc.is_congested() ? 1 : voters.size();
    voters.resize(
        std::min(voters.size(), config.majority() - std::min(heard, config.majority()) + (is_repeat ? spare : 0)));
    for (const Member* voter : voters) {
      Message& message = messages.try_emplace(voter->peer.incarnation, voter->peer.contact()).first->second;
      *message.question.add_claims() = range_epoch(config);
      message.claims.emplace_back(config.range, config.epoch);
    }
  }
  Duration longest{};
  for (auto& [run, message] : messages) {
    if (is_repeat && !context_.rpc.retries().spend(transport::RetryAccount::Odds::best)) {
      break;
    }
    unanswered_since_.try_emplace(run, context_.now());
    longest = std::max(longest, context_.rpc.round_trip(message.to.address).value_or(0s));
    const auto on_reply = [this, &round, voter = message.to,
                           claims = std::move(message.claims)](const std::optional<transport::Reply>& reply) {
      if (reply) {
        hear(round, voter, claims, *reply);
      }
    };
    round.calls.push_back(context_.rpc.start(message.to, method::kConfirm, message.question.SerializeAsString(),
                                             {.timeout = kLease, .resend = false}, on_reply));
  }
  return kLeastPatience + (longest * 5 / 4) + (2 * context_.rpc.congestion());
}

void Confirmer::hear(Round& round, transport::Contact voter, const std::vector<EpochOfRange>& claims,
                     const transport::Reply& reply) {
  wire::ConfirmationReply answered;
  if (!answered.ParseFromString(reply.body) || std::cmp_not_equal(answered.verdicts_size(), claims.size())) {
    return;
  }
  unanswered_since_.erase(reply.from);
  replicas_.hear({voter.address, reply.from}, answered.newer());
  // The voter was asked after the questions of all earlier rounds had come. So under load a lost message costs no
  // repeat.
  std::vector<Round*> served;
  for (auto earlier = under_way_.begin(); served.empty() || served.back() != &round; ++earlier) {
    served.push_back(&*earlier);
  }
  for (int i = 0; i < answered.verdicts_size(); ++i) {
    const Replica* replica = replicas_.at(claims[i].first, claims[i].second);
    if (answered.verdicts(i) == wire::GRANTED && reply.from == voter.incarnation) {
      for (Round* one : served) {
        one->vouched[claims[i]].insert(reply.from);
      }
    } else if (answered.verdicts(i) == wire::BEHIND && replica != nullptr) {
      replicas_.teach(voter, *replica);
    }
  }
  for (Round* one : served) {
    release_waiters(*one, false);
  }
}

void Confirmer::release_waiters(Round& round, bool give_up) {
  const auto is_confirmed = [&](const Replica& replica) {
    const Config& config = replica.config();
    const size_t own = replica.stands_by(context_.self.incarnation) && replica.me()->votes ? 1 : 0;
    return round.vouched[{config.range, config.epoch}].size() + own >= config.majority();
  };
  for (Waiter& waiter : round.waiters) {
    std::vector<Key> still_open;
    for (const Key key : waiter.open) {
      if (replicas_.can_answer(key)) {
        (is_confirmed(*replicas_.containing(key)) ? waiter.confirmed : still_open).push_back(key);
      }
    }
    waiter.open = give_up ? std::vector<Key>() : std::move(still_open);
    if (waiter.open.empty()) {
      std::ranges::sort(waiter.confirmed);
      waiter.result.set(std::move(waiter.confirmed));
    }
  }
  std::erase_if(round.waiters, [](const Waiter& waiter) { return waiter.open.empty(); });
  if (round.waiters.empty()) {
    round.over.set();
  }
}

}  // namespace mosaic::dht
