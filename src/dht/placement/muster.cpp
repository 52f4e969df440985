#include "dht/placement/muster.h"

#include <algorithm>
#include <ranges>

#include "dht/common_wire.h"
#include "dht/gather.h"

namespace mosaic::dht {
namespace {

constexpr Duration kTimeout = 3s;
// So a promise that outlasts a call in vain was given after that call began.
static_assert(kTrustedLease < kTimeout);
// Enough for a restart.
constexpr Duration kTimeoutOnceHeard = 15s;
static_assert(kTimeoutOnceHeard < Lineage::kInvitationsLast);
// A peer that restarts just after its reply keeps the invitation for so long, and for the root to reach it.
constexpr Duration kInvitationsFresh = Lineage::kTimeToMeetKin - 2s;
// Where every round is slow, a recovery must still be possible.
constexpr int kMostInvitations = 4;
constexpr size_t kAskedAtOnce = 512;
// In a large network somebody has always just joined.
constexpr int kMostPasses = 4;
// It leaves room for millions of recoveries that each outbid the last.
constexpr uint64_t kRootsToDrawFrom = uint64_t{1} << 40;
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

template <typename Peers>
std::vector<transport::Contact> contacts_of(const Peers& peers) {
  std::vector<transport::Contact> contacts;
  std::ranges::transform(peers, std::back_inserter(contacts), &PeerInfo::contact);
  return contacts;
}

std::map<PeerId, PeerInfo> promising_voters(const Replicas& replicas, Time now) {
  std::map<PeerId, PeerInfo> voters;
  for (const Replica& replica : replicas.all() | std::views::values) {
    for (size_t place = 0; place < replica.config().members.size(); ++place) {
      if (const std::optional<Time> granted = replica.granted_at(place); granted && now < *granted + kTrustedLease) {
        const PeerInfo& voter = replica.config().members[place].peer;
        voters[voter.id] = voter;
      }
    }
  }
  return voters;
}

}  // namespace

struct Muster::Round {
  wire::Muster question;
  Duration timeout = kTimeout;
  std::set<Address> asked;
  std::map<PeerId, PeerInfo> present;
  std::set<PeerId> finished;
  uint64_t highest_root = 0;
  std::set<Range> served;
  std::map<Range, Known> known;
  std::map<Range, Copies> copies;
  std::map<PeerId, Unreached> heard;
};

Muster::Copies Muster::Findings::copies_of(Range range) const {
  Copies found;
  for (uint8_t depth = 0; depth <= range.depth; ++depth) {
    if (const auto around = copies.find(Range::around(range.first, depth)); around != copies.end()) {
      found.insert(around->second.begin(), around->second.end());
    }
  }
  return found;
}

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
  replicas_.lineage().uphold();
  if (question.invitation() != 0) {
    replicas_.lineage().accept_invitation(question.invitation());
  }
  context_.network_clock.hear(question.network_clock());
  wire::MusterReply reply;
  reply.set_network_clock(context_.network_clock.seconds());
  reply.set_highest_root(replicas_.lineage().highest_recovery_root());
  *reply.mutable_peer() = to_wire(context_.self);
  if (!question.ranges().empty() && question.from() == 0) {
    for (const auto& [id, voter] : promising_voters(replicas_, context_.now())) {
      *reply.add_heard() = to_wire(voter);
    }
  }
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
    if (is_asked && context_.store.bytes_in(config.range) > 0) {
      wire::MusterReply::Copy& copy = *reply.add_copies();
      *copy.mutable_range() = to_wire(config.range);
      copy.set_stale(replica.is_stale(reply.network_clock()));
    }
    // A lease proves a majority, which is no quorum where all must agree.
    if (question.ranges().empty() && replica.leads() && replicas_.can_answer(first) && !config.unanimous) {
      *reply.add_served() = to_wire(config.range);
    }
  }
  return reply;
}

std::vector<transport::Contact> Muster::not_yet_asked(const Round& round) const {
  std::map<Address, transport::Contact> contacts;
  const auto add = [&](const PeerInfo& peer) {
    if (!round.asked.contains(peer.address)) {
      contacts.try_emplace(peer.address, peer.contact());
    }
  };
  const auto add_named = [&](const Config& config) {
    std::ranges::for_each(config.members, add, &Member::peer);
    for (const DiskSet& set : config.history) {
      std::ranges::for_each(set, add);
    }
  };
  add(context_.self);
  context_.directory.peers().rows().ascend({}, [&](const PeerRow& row) {
    add(row.info);
    return true;
  });
  std::ranges::for_each(replicas_.all() | std::views::values, add_named, &Replica::config);
  std::ranges::for_each(round.known | std::views::values, add_named, &Known::config);
  std::ranges::for_each(round.heard | std::views::values, add, &Unreached::peer);
  std::vector<transport::Contact> found;
  std::ranges::copy(contacts | std::views::values, std::back_inserter(found));
  return found;
}

Task<> Muster::ask(transport::Contact contact, Round* round) {
  wire::Muster question = round->question;
  question.set_network_clock(context_.network_clock.seconds());
  const Duration timeout = round->timeout;
  while (const auto reply = co_await context_.rpc.ask<wire::MusterReply>(contact, method::kMuster, question, timeout)) {
    const PeerInfo peer = from_wire(reply->peer());
    round->present[peer.id] = peer;
    context_.network_clock.hear(reply->network_clock());
    round->highest_root = std::max(round->highest_root, reply->highest_root());
    for (const wire::Range& range : reply->served()) {
      round->served.insert(from_wire(range));
    }
    keep_newest(reply->decided(), false, round->known);
    keep_newest(reply->outdated(), true, round->known);
    for (const wire::MusterReply::Copy& copy : reply->copies()) {
      round->copies[from_wire(copy.range())][peer.id] = copy.stale();
    }
    for (const wire::Peer& heard : reply->heard()) {
      const PeerInfo voter = from_wire(heard);
      round->heard[voter.id] = {.peer = voter, .heard_by = peer.address};
    }
    if (reply->resume() == 0) {
      round->finished.insert(peer.id);
      break;
    }
    question.set_from(reply->resume());
  }
}

Task<> Muster::ask_all(std::vector<transport::Contact> contacts, Round* round) {
  co_await in_turns(context_.clock(), contacts.size(), kAskedAtOnce, [&](size_t i) { return ask(contacts[i], round); });
}

Task<std::optional<Address>> Muster::ask_again(std::vector<PeerInfo> peers, Round* round) {
  round->timeout = kTimeoutOnceHeard;
  round->finished.clear();
  co_await ask_all(contacts_of(peers), round);
  const auto silent =
      std::ranges::find_if(peers, [&](const PeerInfo& peer) { return !round->finished.contains(peer.id); });
  co_return silent == peers.end() ? std::nullopt : std::optional(silent->address);
}

Task<std::optional<Address>> Muster::recall(std::vector<PeerInfo> peers, uint64_t invitation) {
  Round round;
  round.question.set_invitation(invitation);
  co_return co_await ask_again(std::move(peers), &round);
}

Task<std::optional<Address>> Muster::invite(std::vector<PeerInfo> peers, uint64_t root) {
  for (int round = 1;; ++round) {
    const Time began = context_.now();
    const std::optional<Address> silent = co_await recall(peers, root);
    if (silent || root == 0 || context_.now() - began < kInvitationsFresh || round == kMostInvitations) {
      co_return silent;
    }
  }
}

Task<Muster::Findings> Muster::ask_for_unserved(Round* round) {
  Findings findings;
  add_unserved(Range{}, round->served, findings.unserved);
  if (findings.unserved.empty()) {
    co_return findings;
  }
  for (const Range part : findings.unserved) {
    add_routes(context_.directory, part, findings.routes);
  }
  for (const Range range : findings.unserved.size() <= kMaxRangesInMessage ? findings.unserved : std::vector{Range{}}) {
    *round->question.add_ranges() = to_wire(range);
  }
  std::ranges::copy(round->present | std::views::values, std::back_inserter(findings.present));
  round->heard.clear();
  findings.silent = co_await ask_again(findings.present, round);
  // As the runs that they are now.
  for (PeerInfo& peer : findings.present) {
    peer = round->present.at(peer.id);
  }
  findings.root = round->highest_root + 1 + context_.runtime.random.below(kRootsToDrawFrom);
  findings.known = round->known;
  findings.copies = round->copies;
  std::ranges::copy_if(round->heard | std::views::values, std::back_inserter(findings.unreached),
                       [&](const Unreached& one) { return !round->present.contains(one.peer.id); });
  co_return findings;
}

// A peer that has just started knows only the peers of its last run, and hears of the others meanwhile.
Task<Muster::Findings> Muster::call() {
  Round round;
  Findings findings;
  for (int pass = 0; pass < kMostPasses && !findings.silent; ++pass) {
    std::vector<transport::Contact> contacts = not_yet_asked(round);
    if (contacts.empty()) {
      break;
    }
    std::ranges::transform(contacts, std::inserter(round.asked, round.asked.end()), &transport::Contact::address);
    round.question.Clear();
    round.timeout = kTimeout;
    const Time began = context_.now();
    co_await ask_all(std::move(contacts), &round);
    // The first answers may have rested on promises of the peers that have kept it waiting.
    if (context_.now() - began >= kTrustedLease && !round.served.empty()) {
      round.served.clear();
      co_await ask_all(contacts_of(round.present | std::views::values), &round);
    }
    findings = co_await ask_for_unserved(&round);
  }
  co_return findings;
}

}  // namespace mosaic::dht
