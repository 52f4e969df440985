#include "dht/placement/muster.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "dht/common_wire.h"
#include "dht/gather.h"

namespace mosaic::dht {
namespace {

constexpr Duration kTimeout = 3s;
// Enough for a restart, and well within the life of the others' invitations.
constexpr Duration kInvitationTimeout = 15s;
constexpr size_t kAskedAtOnce = 512;
// It leaves room for thousands of recoveries that each outbid the last.
constexpr uint64_t kRootsToDrawFrom = uint64_t{1} << 52;
constexpr int kMaxRangesInMessage = 4096;

void add_unserved(Range part, const std::set<Range>& served, std::vector<Range>& unserved) {
  const auto inside = served.lower_bound(part);
  if (inside == served.end() || !part.contains(inside->first)) {
    unserved.push_back(part);
  } else if (*inside != part) {
    add_unserved(part.lower_half(), served, unserved);
    add_unserved(part.upper_half(), served, unserved);
  }
}

void add_routes(const Directory& directory, Range part, std::map<Key, Route>& routes) {
  Route route = directory.route(part.first).value_or(Route{});
  if (route.range.depth > part.depth) {
    add_routes(directory, part.lower_half(), routes);
    add_routes(directory, part.upper_half(), routes);
  } else {
    routes[part.first] = std::move(route);
  }
}

void keep_newest(const wire::Configs& configs, bool outdated, std::map<Range, Muster::Known>& known) {
  for (const wire::Config& told : configs.configs()) {
    if (Muster::Known& kept = known[from_wire(told.range())];
        kept.config.members.empty() || told.epoch() > kept.config.epoch) {
      kept = {.config = from_wire(told), .outdated = outdated};
    }
  }
}

}  // namespace

struct Muster::Round {
  wire::Muster question;
  std::map<PeerId, PeerInfo> present;
  std::set<PeerId> invited;
  uint64_t highest_invitation = 0;
  std::set<Range> served;
  std::map<Range, Known> known;
};

Muster::Muster(Context& context, Replicas& replicas) : context_(context), replicas_(replicas) {
  context_.rpc.serve(method::kMuster, [this](const transport::Request& request) {
    if (wire::Muster question; !context_.options.client_only && question.ParseFromString(request.body)) {
      std::string reply = answer(question).SerializeAsString();
      if (question.invitation() == 0) {
        request.reply(std::move(reply));
      } else {
        tasks_.spawn(reply_once_durable(request, std::move(reply)));
      }
    }
  });
}

Task<> Muster::reply_once_durable(transport::Request request, std::string reply) {
  if (co_await context_.store.sync()) {
    request.reply(std::move(reply));
  }
}

wire::MusterReply Muster::answer(const wire::Muster& question) {
  if (question.invitation() != 0) {
    replicas_.lineage().accept_invitation(question.invitation());
  }
  wire::MusterReply reply;
  reply.set_highest_invitation(replicas_.lineage().highest_invitation());
  *reply.mutable_peer() = to_wire(context_.self);
  for (const auto& [first, replica] :
       std::ranges::subrange(replicas_.all().lower_bound(Key{question.from()}), replicas_.all().end())) {
    const Config& config = replica.config();
    const bool is_asked = std::ranges::any_of(
        question.ranges(), [&](const wire::Range& asked) { return from_wire(asked).overlaps(config.range); });
    wire::Configs& page = replica.outdated() ? *reply.mutable_outdated() : *reply.mutable_decided();
    if (reply.served_size() == kMaxRangesInMessage || (is_asked && !add_to_page(config, page))) {
      reply.set_resume(static_cast<uint64_t>(first));
      break;
    }
    // A lease proves a majority, which is no quorum where all must agree.
    if (question.ranges().empty() && replica.leads() && replicas_.can_answer(first) && !config.unanimous) {
      *reply.add_served() = to_wire(config.range);
    }
  }
  return reply;
}

std::vector<transport::Contact> Muster::everybody() const {
  std::map<Address, transport::Contact> contacts;
  const auto add = [&](const PeerInfo& peer) { contacts.try_emplace(peer.address, peer.contact()); };
  add(context_.self);
  context_.directory.peers().rows().ascend({}, [&](const PeerRow& row) {
    add(row.info);
    return true;
  });
  for (const Replica& replica : replicas_.all() | std::views::values) {
    std::ranges::for_each(replica.config().members, add, &Member::peer);
    for (const DiskSet& set : replica.config().history) {
      std::ranges::for_each(set, add);
    }
  }
  std::vector<transport::Contact> found;
  std::ranges::copy(contacts | std::views::values, std::back_inserter(found));
  return found;
}

Task<> Muster::ask(transport::Contact contact, Round* round) {
  wire::Muster question = round->question;
  const bool invites = question.invitation() != 0;
  const Duration timeout = invites ? kInvitationTimeout : kTimeout;
  while (const auto reply = co_await context_.rpc.ask<wire::MusterReply>(contact, method::kMuster, question, timeout)) {
    const PeerInfo peer = from_wire(reply->peer());
    round->present[peer.id] = peer;
    round->highest_invitation = std::max(round->highest_invitation, reply->highest_invitation());
    for (const wire::Range& range : reply->served()) {
      round->served.insert(from_wire(range));
    }
    keep_newest(reply->decided(), false, round->known);
    keep_newest(reply->outdated(), true, round->known);
    if (reply->resume() == 0) {
      if (invites) {
        round->invited.insert(peer.id);
      }
      break;
    }
    question.set_from(reply->resume());
  }
}

Task<> Muster::ask_all(std::vector<transport::Contact> contacts, Round* round) {
  co_await in_turns(context_.clock(), contacts.size(), kAskedAtOnce, [&](size_t i) { return ask(contacts[i], round); });
}

Task<std::optional<Muster::Findings>> Muster::call() {
  Round round;
  co_await ask_all(everybody(), &round);

  Findings findings;
  add_unserved(Range{}, round.served, findings.unserved);
  if (findings.unserved.empty()) {
    co_return findings;
  }
  for (const Range part : findings.unserved) {
    add_routes(context_.directory, part, findings.routes);
  }
  for (const Range range : findings.unserved.size() <= kMaxRangesInMessage ? findings.unserved : std::vector{Range{}}) {
    *round.question.add_ranges() = to_wire(range);
  }
  findings.root = round.highest_invitation + 1 + context_.runtime.random.below(kRootsToDrawFrom);
  round.question.set_invitation(findings.root);
  std::vector<transport::Contact> answering;
  std::ranges::transform(round.present | std::views::values, std::back_inserter(answering), &PeerInfo::contact);
  co_await ask_all(std::move(answering), &round);
  for (const PeerInfo& peer : round.present | std::views::values) {
    if (!round.invited.contains(peer.id)) {
      context_.runtime.log.warn(fmt::format(
          "recover rebuilds nothing: {} answered at first, and then fell silent or could not write to its disk",
          peer.address.text()));
      co_return std::nullopt;
    }
    findings.present.push_back(peer);
  }
  findings.known = std::move(round.known);
  co_return findings;
}

}  // namespace mosaic::dht
