#include "dht/placement/survey.h"

#include <algorithm>

#include "dht/common_wire.h"
#include "dht/gather.h"

namespace mosaic::dht {
namespace {

constexpr Duration kSurveyTimeout = 500ms;
constexpr Duration kPatientTimeout = 3s;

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

Surveyor::Surveyor(Context& context, Replicas& replicas, Leases& leases)
    : context_(context), replicas_(replicas), leases_(leases) {
  context_.rpc.serve(method::kSurvey, [this](const transport::Request& request) {
    if (wire::Config config; config.ParseFromString(request.body)) {
      request.reply(answer(from_wire(config)).SerializeAsString());
    }
  });
}

wire::SurveyReply Surveyor::answer(const Config& config) {
  wire::SurveyReply reply;
  *reply.mutable_peer() = to_wire(context_.self);
  reply.set_leaving(context_.leaving || context_.options.client_only);
  reply.set_intact(context_.store_is_intact());
  replicas_.adopt(config);
  const Replica* replica = replicas_.at(config);
  if (replica == nullptr) {
    replicas_.answer_mismatch(config.range, config.epoch, *reply.mutable_newer());
    return reply;
  }
  for (size_t member = 0; member < config.members.size(); ++member) {
    if (config.members[member].holds() &&
        context_.now() - leases_.last_heard(*replica, member) >= kLease + context_.congestion.benefit_of_doubt()) {
      reply.add_unheard(static_cast<uint64_t>(config.members[member].peer.incarnation));
    }
  }
  reply.set_filled(replica->holding.filled);
  reply.set_damaged(replica->holding.damaged);
  return reply;
}

Task<Survey> Surveyor::survey(Config config, bool patient) {
  const Replica& replica = *replicas_.at(config);
  // Whoever has missed a heartbeat, or is reported gone, is not waited for while a quorum can be had without it.
  std::vector<bool> awaited;
  for (size_t member = 0; member < config.members.size(); ++member) {
    const bool late = replica.holds() && config.members[member].holds() &&
                      context_.now() - leases_.last_heard(replica, member) > kHeartbeatInterval * 3 / 2;
    awaited.push_back(patient || !(late || context_.directory.is_gone(config.members[member].peer.id)));
  }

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
           (std::ranges::none_of(awaited, std::identity()) && config.is_quorum(survey.answered()));
  };
  const std::vector<wire::SurveyReply> replies = co_await gather<wire::SurveyReply>(
      context_, replicas_.contacts(config), method::kSurvey, to_wire(config).SerializeAsString(),
      context_.congestion.timeout(patient ? kPatientTimeout : kSurveyTimeout), is_enough);
  for (const wire::SurveyReply& reply : replies) {
    replicas_.adopt(reply.newer());
  }
  co_return survey;
}

}  // namespace mosaic::dht
