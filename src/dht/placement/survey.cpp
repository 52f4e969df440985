#include "dht/placement/survey.h"

#include <algorithm>
#include <set>

#include "dht/common_wire.h"
#include "dht/gather.h"

namespace mosaic::dht {
namespace {

constexpr Duration kSurveyTimeout = 3s;

}  // namespace

std::vector<PeerInfo> Survey::answered() const {
  std::vector<PeerInfo> peers;
  for (const std::optional<wire::SurveyReply>& reply : replies) {
    if (reply) {
      peers.push_back(from_wire(reply->peer()));
    }
  }
  return peers;
}

int64_t Survey::latest_reading() const {
  int64_t latest = 0;
  for (const std::optional<wire::SurveyReply>& reply : replies) {
    latest = std::max(latest, reply ? reply->network_clock() : 0);
  }
  return latest;
}

bool Survey::is_quorum(const Config& config) const {
  std::vector<Assent> assents;
  for (const std::optional<wire::SurveyReply>& reply : replies) {
    if (reply) {
      assents.push_back({.voter = from_wire(reply->peer()), .heir_of = Incarnation{reply->closed_by()}});
    }
  }
  return config.is_settled_by(assents);
}

Survey Survey::without_hesitant() const {
  Survey firm = *this;
  for (std::optional<wire::SurveyReply>& reply : firm.replies) {
    if (reply && reply->hesitates()) {
      reply.reset();
    }
  }
  return firm;
}

bool Survey::finds_dead(const Config& config, size_t holder) const {
  const auto run = static_cast<uint64_t>(config.members[holder].peer.incarnation);
  size_t not_hearing = 0;
  for (size_t voter = 0; voter < replies.size(); ++voter) {
    if (config.members[voter].votes && replies[voter] && std::ranges::count(replies[voter]->unheard(), run) > 0) {
      ++not_hearing;
    }
  }
  return not_hearing >= config.majority();
}

Surveyor::Surveyor(Context& context, Replicas& replicas) : context_(context), replicas_(replicas) {
  context_.rpc.answer<wire::Config>(
      method::kSurvey, tasks_,
      [this](transport::Contact from, const wire::Config& config) { return take_survey(from, from_wire(config)); });
}

Task<wire::SurveyReply> Surveyor::take_survey(transport::Contact from, Config config) {
  co_await replicas_.settle(from, config);
  co_return answer(config);
}

wire::SurveyReply Surveyor::answer(const Config& config) {
  wire::SurveyReply reply;
  *reply.mutable_peer() = to_wire(context_.self);
  reply.set_unsynced_seconds(context_.unsynced_for() / 1s);
  reply.set_leaving(context_.leaving || context_.options.client_only);
  reply.set_allows_one_machine(allows_one_machine_);
  reply.set_network_clock(context_.network_clock.seconds());
  if (config.predates_floor) {
    for (const PeerInfo& peer : context_.directory.remembered_peers()) {
      *reply.add_remembered() = to_wire(peer);
    }
  }
  const Replica* replica = replicas_.at(config);
  if (replica == nullptr) {
    replicas_.answer_mismatch(config.range, config.epoch, *reply.mutable_newer());
    return reply;
  }
  reply.set_hesitates(!replica->place() && (seeks_later_epoch(config) || context_.now() < joins_from(*replica)));
  reply.set_closed_by(replica->place() ? 0 : context_.store.closed_by());
  reply.set_intact(replica->intact());
  reply.set_copy_left_by(static_cast<uint64_t>(replica->copy_left_by()));
  const RangeVerdict verdict = replica->verdict(context_.evidence());
  for (size_t member = 0; member < config.holder_count(); ++member) {
    if (verdict.members[member].unheard >= kLease + verdict.slack) {
      reply.add_unheard(static_cast<uint64_t>(config.members[member].peer.incarnation));
    }
  }
  reply.set_serves(replicas_.can_answer(config.range.first));
  reply.set_filled(replica->filled());
  reply.set_damaged(replica->damaged());
  return reply;
}

void Surveyor::stop_allowing_one_machine() {
  if (std::exchange(allows_one_machine_, false)) {
    context_.runtime.log.info("three machines that stay up are running, so --allow-one-machine no longer applies");
  }
}

Time Surveyor::joins_from(const Replica& replica) const {
  if (replicas_.lineage().is_invited()) {
    return context_.now() + kHeartbeatInterval;
  }
  const std::optional<size_t> seat = replica.place() ? std::nullopt : replica.config().seat_of(context_.self);
  const Member* former = seat ? &replica.config().members[*seat] : nullptr;
  const bool must_wait = former != nullptr && (former->holds() || former->suspended) &&
                         former->peer.incarnation != Incarnation{context_.store.closed_by()};
  return must_wait ? context_.started_at + kLease : Time::min();
}

bool Surveyor::seeks_later_epoch(const Config& config) {
  const std::optional<Route> route = context_.directory.route(config.range.first);
  if (!route || route->epoch <= config.epoch) {
    return false;
  }
  std::erase_if(sought_,
                [this](const auto& entry) { return replicas_.at(entry.first.first, entry.first.second) == nullptr; });
  const auto [entry, is_new] = sought_.try_emplace({config.range, config.epoch}, false);
  const bool is_over = entry->second;
  if (is_new) {
    tasks_.spawn(ask_holders(config, route->holders));
  }
  return !is_over;
}

Task<> Surveyor::ask_holders(Config config, std::vector<PeerInfo> holders) {
  const auto knows_more = [](const std::vector<wire::SurveyReply>& so_far) {
    return so_far.back().newer().configs_size() > 0;
  };
  for (const wire::SurveyReply& reply : co_await gather<wire::SurveyReply>(
           context_, replicas_.contacts(holders), method::kSurvey, to_wire(config).SerializeAsString(),
           context_.neighbours.stretch(kSurveyTimeout), knows_more)) {
    replicas_.hear(reply.peer(), reply.newer());
  }
  sought_[{config.range, config.epoch}] = true;
}

Task<Survey> Surveyor::survey(Config config, std::optional<Duration> grace) {
  const Replica& replica = *replicas_.at(config);
  const RangeVerdict verdict = replica.verdict(context_.evidence());
  const bool has_slow_holder = std::ranges::any_of(verdict.members, &Standing::is_slow);
  std::set<uint32_t> prompt_machines;
  for (size_t holder = 0; holder < config.holder_count(); ++holder) {
    if (!verdict.members[holder].is_slow) {
      prompt_machines.insert(config.members[holder].peer.machine);
    }
  }
  std::vector<bool> awaited;
  for (size_t place = 0; place < config.members.size(); ++place) {
    const Member& member = config.members[place];
    const Standing& standing = verdict.members[place];
    const bool late = replica.holds() && (member.holds() || member.suspended) &&
                      (standing.unheard > kMissedBeat || standing.is_slow ||
                       (member.suspended && standing.on_time < kProbations.front()));
    // Writes are waiting for a slow holder, and any witness may be as slow without anyone knowing. But a distant one
    // may be all that can replace it.
    const bool may_be_needed = prompt_machines.size() == 1 && !prompt_machines.contains(member.peer.machine);
    const bool is_spare = has_slow_holder && !member.holds() && !member.suspended && !may_be_needed;
    // Only its former run is late, and the reply of the new one may spare the range a copy.
    const bool has_restarted =
        member.holds() && context_.directory.peer(member.peer.id).value_or(member.peer) != member.peer;
    // A leaver is listed as gone, and acts on its own reply.
    // It may also need a suspended member to take its place.
    awaited.push_back(!grace || member.peer.id == context_.self.id || (context_.leaving && member.suspended) ||
                      !((late && !has_restarted) || is_spare || context_.directory.is_gone(member.peer.id)));
  }

  const Time began = context_.now();
  Survey survey;
  survey.replies.resize(config.members.size());
  const auto is_enough = [&](const std::vector<wire::SurveyReply>& so_far) {
    const PeerInfo peer = from_wire(so_far.back().peer());
    // A member at a new address outranks whoever has taken its old one.
    if (const auto member = config.seat_of(peer);
        member && (!survey.replies[*member] || config.members[*member].peer.id == peer.id)) {
      survey.replies[*member] = so_far.back();
      awaited[*member] = false;
    }
    return so_far.back().has_newer() ||
           (std::ranges::none_of(awaited, std::identity()) && survey.without_hesitant().is_quorum(config));
  };
  const std::vector<wire::SurveyReply> replies = co_await gather<wire::SurveyReply>(
      context_, replicas_.contacts(config), method::kSurvey, to_wire(config).SerializeAsString(),
      context_.neighbours.stretch(kSurveyTimeout), is_enough, grace);
  for (const wire::SurveyReply& reply : replies) {
    context_.network_clock.hear(from_wire(reply.peer()).contact(), reply.network_clock());
    replicas_.hear(reply.peer(), reply.newer());
  }
  if (replicas_.at(config) != nullptr) {
    replicas_.lineage().note_survey(config, survey.answered(), began);
  }
  co_return survey;
}

}  // namespace mosaic::dht
