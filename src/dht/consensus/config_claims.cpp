#include "dht/consensus/config_claims.h"

#include <algorithm>

#include "dht/common_wire.h"
#include "dht/consensus/replicas.h"
#include "dht/gather.h"

namespace mosaic::dht {
namespace {

using transport::Contact;

// A proposer or a recovery is waiting, for 2 s.
constexpr Duration kTimeout = 1s;
constexpr size_t kMostChecks = 256;

bool are_near(Epoch one, Epoch other) { return std::max(one, other) - std::min(one, other) <= kOrdinaryStep; }

bool is_ordinary_step(Range range, Epoch epoch, const Config& next) {
  return next.range.depth >= range.depth && are_near(epoch, next.epoch);
}

// So the range's data outlasts one false step.
bool is_ordinary_step(const Config& own, const Config& next) {
  const auto stays = [&](const Member& member) {
    const std::optional<size_t> seat = member.holds() ? next.seat_of(member.peer) : std::nullopt;
    return seat && (next.members[*seat].holds() || next.members[*seat].suspended);
  };
  return is_ordinary_step(own.range, own.epoch, next) && own.rebuild == next.rebuild &&
         2 * static_cast<size_t>(std::ranges::count_if(own.members, stays)) >= own.holder_count();
}

bool has_accepted(const Replica& replica, const Config& config) {
  const wire::Successors value = replica.accepted().value_or(wire::Successors());
  return std::ranges::any_of(value.configs(), [&](const wire::Config& one) { return from_wire(one) == config; });
}

}  // namespace

ConfigClaims::ConfigClaims(Context& context, Replicas& replicas) : context_(context), replicas_(replicas) {
  context_.rpc.serve(method::kNewest, [this](const transport::Request& request) {
    if (wire::Range range; range.ParseFromString(request.body)) {
      request.reply(testify(from_wire(range)).SerializeAsString());
    }
  });
}

wire::SurveyReply ConfigClaims::testify(Range range) const {
  wire::SurveyReply reply;
  replicas_.answer_mismatch(range, 0, *reply.mutable_newer());
  reply.set_serves(std::ranges::any_of(replicas_.overlapping(range), [this](const Replica* replica) {
    return replicas_.can_answer(replica->config().range.first) && !replica->accepted();
  }));
  return reply;
}

bool ConfigClaims::is_credible(Contact from, const Config& config) const {
  const std::vector<const Replica*> known = replicas_.overlapping(config.range);
  const auto is_as_new = [&](const Replica* replica) { return replica->config().epoch >= config.epoch; };
  // The other half of a split may still be news.
  if (from.incarnation == context_.self.incarnation ||
      (std::ranges::any_of(known, is_as_new) && (!config.sibling() || replicas_.at(config) != nullptr))) {
    return true;
  }
  // Where all must agree, a lease outlasts the quorum, so it does not disprove the need for a recovery.
  const auto is_unanimous = [](const Replica* replica) { return replica->config().unanimous; };
  if (config.rebuild != 0 && context_.now() < context_.mustered_until &&
      (!testify(config.range).serves() || std::ranges::all_of(known, is_unanimous))) {
    return true;
  }
  const std::optional<Route> route = context_.directory.route(config.range.first);
  const Epoch routed = route ? route->epoch : 0;
  // Any peer can nudge a route, so a member goes by one only once that shows a recovery.
  const auto is_authority = [&](const Replica* replica) {
    const Config& own = replica->config();
    return own.epoch >= routed || (own.seat_of(context_.self) && routed - own.epoch < kEpochLeap);
  };
  if (std::ranges::any_of(known, is_authority)) {
    return std::ranges::all_of(known, [&](const Replica* replica) {
      const Config& own = replica->config();
      return has_accepted(*replica, config) || (replicas_.is_member(from, own) && is_ordinary_step(own, config));
    });
  }
  if (!route) {
    return config.epoch <= kFirstEpoch + kOrdinaryStep;
  }
  return (is_ordinary_step(route->range, routed, config) &&
          std::ranges::count(route->holders, from.address, &PeerInfo::address) > 0) ||
         (routed == config.epoch && route->range == config.range && route->holders == config.route().holders);
}

std::vector<Contact> ConfigClaims::witnesses(Contact teller, Range range) const {
  std::vector<PeerInfo> peers = context_.directory.route(range.first).value_or(Route{}).holders;
  for (const Replica* replica : replicas_.overlapping(range)) {
    std::ranges::transform(replica->config().members, std::back_inserter(peers), &Member::peer);
  }
  std::vector<Contact> contacts = replicas_.contacts(peers);
  std::erase_if(contacts, [&](Contact one) { return !are_two_peers(one, teller); });
  return contacts;
}

void ConfigClaims::hear(Contact from, const Config& config) { checks_.spawn(settle(from, config)); }

Task<> ConfigClaims::settle(Contact from, Config config) {
  const Config::Times& times = config.times;
  if (!context_.rpc.shared_clock().is_credible(std::max({times.told, times.promised_until, times.fence}))) {
    co_return;
  }
  if (is_credible(from, config)) {
    replicas_.adopt(config);
    co_return;
  }
  const std::vector<Contact> asked = witnesses(from, config.range);
  // Whoever knows of the range will be heard of soon, and the teller will try again.
  if ((asked.empty() && !context_.directory.has_caught_up()) || being_checked_.size() == kMostChecks ||
      !being_checked_.emplace(config.range, config.epoch).second) {
    co_return;
  }
  const auto knows_as_much = [&](const std::vector<wire::SurveyReply>& so_far) {
    return std::ranges::any_of(so_far.back().newer().configs(),
                               [&](const wire::Config& known) { return known.epoch() >= config.epoch; });
  };
  const std::vector<wire::SurveyReply> replies =
      co_await gather<wire::SurveyReply>(context_, asked, method::kNewest, to_wire(config.range).SerializeAsString(),
                                         context_.neighbours.stretch(kTimeout), knows_as_much);
  being_checked_.erase({config.range, config.epoch});
  // The teller has seconded the epoch, and these are members' words.
  for (const wire::SurveyReply& reply : replies) {
    for (const wire::Config& known : reply.newer().configs()) {
      if (const Config told = from_wire(known);
          are_near(told.epoch, config.epoch) && told.range.overlaps(config.range)) {
        replicas_.adopt(told);
      }
    }
  }
  const auto serving = std::ranges::count_if(replies, &wire::SurveyReply::serves);
  const bool is_outdated = !replies.empty() && knows_as_much(replies);
  if (is_credible(from, config) || (serving == 0 && !is_outdated)) {
    replicas_.adopt(config);
  } else if (serving > 1 && !is_outdated && config.rebuild == 0) {
    context_.directory.false_words().note(from.address, "has claimed a change of holders that no voters decided");
  }
}

}  // namespace mosaic::dht
