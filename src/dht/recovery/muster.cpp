#include "dht/recovery/muster.h"

#include <algorithm>
#include <ranges>

#include "dht/common_wire.h"
#include "dht/gather.h"
#include "dht/placement/neighbourhood.h"
#include "dht/placement/shape.h"

namespace mosaic::dht {
namespace {

constexpr Duration kTimeout = 3s;
// So a promise that outlasts a call in vain was given after that call began.
static_assert(kTrustedLease < kTimeout);
constexpr Duration kGapBetweenCalls = 1s;
// After a large loss the dead stay listed as live too, so most recoveries wait this long.
constexpr Duration kSilenceOfTheLive = 12s;
// Enough for a restart.
constexpr Duration kTimeoutOnceHeard = 15s;
static_assert(kTimeoutOnceHeard < Lineage::kInvitationsLast);
// A peer that restarts just after its reply keeps the invitation for so long, and for the root to reach it.
constexpr Duration kInvitationsFresh = Lineage::kTimeToMeetKin - 2s;
constexpr Duration kAnswerCountsFor = 2min;
// Where every round is slow, a recovery must still be possible.
constexpr int kMostInvitations = 4;
// On a side with half of the peers, seven eighths of such a sample answer once in billions of tries.
constexpr size_t kSampled = 64;
// In a large network somebody has always just joined.
constexpr int kMostPasses = 4;
// It leaves room for millions of recoveries that each outbid the last.
constexpr uint64_t kRootsToDrawFrom = uint64_t{1} << 40;
constexpr size_t kTaughtAtOnce = 32;
constexpr int kMaxRangesInMessage = 4096;
constexpr std::string_view kEraNote = "highest-era";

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

uint64_t rebuild_of(Range range, const wire::MusterReply& reply) {
  for (const wire::Configs* configs : {&reply.decided(), &reply.outdated()}) {
    for (const wire::Config& config : configs->configs()) {
      if (from_wire(config.range()) == range) {
        return config.rebuild();
      }
    }
  }
  return 0;
}

// REQUIRES: the parts are disjoint, and in order.
bool overlaps_any(Range range, const std::vector<Range>& parts) {
  const auto part = std::ranges::lower_bound(parts, range.first, {}, &Range::last);
  return part != parts.end() && part->overlaps(range);
}

// REQUIRES: the same, of both.
std::vector<Range> common_parts(const std::vector<Range>& some, const std::vector<Range>& others) {
  std::vector<Range> common;
  for (const Range one : some) {
    for (auto other = std::ranges::lower_bound(others, one.first, {}, &Range::last);
         other != others.end() && other->overlaps(one); ++other) {
      common.push_back(other->depth > one.depth ? *other : one);
    }
  }
  return common;
}

template <typename Messages, typename Value>
void add_from_wire(const Messages& messages, std::vector<Value>& values) {
  for (const auto& message : messages) {
    values.push_back(from_wire(message));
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

// Calls to the dead use up the account that pays for resends. So this starts further calls, which it need not pay for.
template <typename Answer>
Task<std::optional<Answer>> keep_calling(Context* context, transport::Contact contact, transport::Method method,
                                         std::string question, Duration timeout) {
  const Time until = context->now() + timeout;
  const Promise<std::optional<transport::Reply>> ended(context->clock());
  std::vector<transport::Rpc::Call> calls;
  Timer next_call(context->clock());
  const std::function<void()> call = [&] {
    const transport::CallOptions options{.timeout = std::max(until - context->now(), Duration()),
                                         .resend = calls.empty() && timeout > kGapBetweenCalls};
    calls.push_back(
        context->rpc.start(contact, method, question, options,
                           [ended](std::optional<transport::Reply> reply) { ended.set(std::move(reply)); }));
    if (options.timeout > kGapBetweenCalls) {
      next_call.set(context->now() + kGapBetweenCalls, call);
    }
  };
  call();
  const std::optional<transport::Reply> reply = co_await ended.future();
  if (Answer answer; reply && answer.ParseFromString(reply->body)) {
    co_return answer;
  }
  co_return std::nullopt;
}

// After a restart of all, gossip may take minutes to hit on the few of these that are alive.
std::vector<Address> addresses_to_knock_at(const Context& context) {
  std::vector<Address> addresses = context.options.contacts;
  std::ranges::transform(context.directory.remembered_peers(), std::back_inserter(addresses), &PeerInfo::address);
  return addresses;
}

}  // namespace

struct Muster::Round {
  // What one peer has last said of itself.
  struct Report {
    std::vector<Range> served;
    std::vector<Range> known;
    std::vector<PeerInfo> heard;
  };

  bool hears_an_absent_peer(PeerId peer) {
    return std::ranges::any_of(reports[peer].heard, [this](const PeerInfo& one) {
      return !present.contains(one.id) && (suspects.empty() || asked.contains(one.address));
    });
  }

  void pose_first_question(Duration patience) {
    question.Clear();
    question.set_wants_addresses(suspects.empty());
    timeout = patience;
  }

  Time began;
  std::vector<Range> suspects;
  std::vector<PeerInfo> sample;
  wire::Muster question;
  Duration timeout = kTimeout;
  std::set<Address> asked;
  // Those of `asked` that have never answered.
  std::map<Address, transport::Contact> absent;
  // For those that were listed as live when they were first asked.
  std::map<Address, Time> awaited_until;
  std::set<Address> remembered;
  std::map<PeerId, PeerInfo> present;
  std::set<PeerId> finished;
  uint64_t highest_root = 0;
  Era highest_era = 0;
  Duration horizon{};
  // Of the NetworkClock. One survivor may have outlasted all others, so its word counts for this muster.
  int64_t latest_reading = 0;
  std::map<PeerId, Report> reports;
  std::map<Range, Known> known;
  std::map<Range, std::map<uint64_t, Copies>> copies;
};

Muster::Copies Muster::Findings::copies_of(const Config& config) const {
  Copies own;
  Copies others;
  for (uint8_t depth = 0; depth <= config.range.depth; ++depth) {
    if (const auto around = copies.find(Range::around(config.range.first, depth)); around != copies.end()) {
      for (const auto& [rebuild, found] : around->second) {
        (rebuild == config.rebuild ? own : others).insert(found.begin(), found.end());
      }
    }
  }
  return own.empty() ? others : own;
}

Muster::Muster(Context& context, Replicas& replicas) : context_(context), replicas_(replicas) {
  if (const auto note = context.store.notes().find(kEraNote); note != context.store.notes().end()) {
    highest_era_ = ByteReader(note->second).read<Era>();
  }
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

void Muster::note_highest_era() {
  if (const Era heard = context_.directory.routes().highest_era(); heard > highest_era_) {
    highest_era_ = heard;
    context_.store.put_note(kEraNote, bytes_of(highest_era_));
    // A spare has no other cause to sync.
    std::ignore = context_.store.sync();
  }
}

Task<> Muster::reply_once_durable(transport::Request request, std::string reply) {
  if (co_await context_.store.sync()) {
    request.reply(std::move(reply));
  }
}

wire::MusterReply Muster::answer(const wire::Muster& question) {
  replicas_.lineage().uphold();
  context_.mustered_until = context_.now() + kAnswerCountsFor;
  if (question.invitation() != 0) {
    replicas_.lineage().accept_invitation(question.invitation());
  }
  wire::MusterReply reply;
  reply.set_network_clock(std::max(context_.network_clock.seconds(), question.network_clock()));
  reply.set_highest_root(replicas_.lineage().highest_recovery_root());
  *reply.mutable_peer() = to_wire(context_.self);
  note_highest_era();
  reply.set_highest_era(highest_era_);
  reply.set_horizon(std::max(replicas_.horizon().noted(), context_.rpc.shared_clock().now()).count());
  if (question.from() == 0 && question.wants_addresses()) {
    for (const Address address : addresses_to_knock_at(context_)) {
      reply.add_addresses(address.packed());
    }
  }
  if (question.from() == 0) {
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
    if (reply.known_size() == kMaxRangesInMessage || (is_asked && !add_to_page(config, page))) {
      reply.set_resume(static_cast<uint64_t>(first));
      break;
    }
    if (is_asked && context_.store.bytes_in(config.range) > 0 && !replicas_.overruled().overlap(config.range)) {
      wire::MusterReply::Copy& copy = *reply.add_copies();
      *copy.mutable_range() = to_wire(config.range);
      copy.set_stale(replica.is_stale(reply.network_clock()));
    }
    if (question.ranges().empty()) {
      *reply.add_known() = to_wire(config.range);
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
  // It may have moved since.
  const auto add_then_and_now = [&](const PeerInfo& peer) {
    add(context_.directory.peer(peer.id).value_or(peer));
    add(peer);
  };
  const auto add_named = [&](const Config& config) {
    std::ranges::for_each(config.members, add_then_and_now, &Member::peer);
    for (const DiskSet& set : config.history) {
      std::ranges::for_each(set, add_then_and_now);
    }
  };
  add(context_.self);
  std::ranges::for_each(round.sample, add);
  for (const Range range : round.suspects) {
    std::ranges::for_each(context_.directory.route(range.first).value_or(Route{}).holders, add);
    std::ranges::for_each(context_.directory.peers_near(range.first, kNeighbourhood), add);
  }
  if (round.suspects.empty()) {
    context_.directory.peers().rows().ascend({}, [&](const PeerRow& row) {
      add(row.info);
      return true;
    });
    std::ranges::for_each(replicas_.all() | std::views::values, add_named, &Replica::config);
    for (const Round::Report& report : round.reports | std::views::values) {
      std::ranges::for_each(report.heard, add);
    }
    for (const Address address : round.remembered) {
      add({.address = address});
    }
  }
  std::ranges::for_each(round.known | std::views::values, add_named, &Known::config);
  std::vector<transport::Contact> found;
  std::ranges::copy(contacts | std::views::values, std::back_inserter(found));
  return found;
}

Task<> Muster::ask(transport::Contact contact, Round* round) {
  wire::Muster question = round->question;
  question.set_network_clock(std::max(context_.network_clock.seconds(), round->latest_reading));
  const Duration timeout = round->timeout;
  if (round->asked.insert(contact.address).second) {
    round->absent[contact.address] = contact;
    if (const std::optional<PeerInfo> live = context_.directory.peers().at_address(contact.address)) {
      const Duration silence = context_.neighbours.unanswered_for(live->incarnation, context_.now());
      round->awaited_until[contact.address] = round->began + kSilenceOfTheLive - silence;
    }
  }
  while (const auto reply = co_await keep_calling<wire::MusterReply>(&context_, contact, method::kMuster,
                                                                     question.SerializeAsString(), timeout)) {
    const PeerInfo peer = from_wire(reply->peer());
    round->present[peer.id] = peer;
    round->absent.erase(contact.address);
    round->awaited_until.erase(contact.address);
    std::ranges::transform(reply->addresses(), std::inserter(round->remembered, round->remembered.end()),
                           &Address::unpack);
    round->highest_era = std::max(round->highest_era, static_cast<Era>(reply->highest_era()));
    round->horizon = std::max(round->horizon, Duration(reply->horizon()));
    round->latest_reading = std::max(round->latest_reading, reply->network_clock());
    round->highest_root = std::max(round->highest_root, reply->highest_root());
    Round::Report& report = round->reports[peer.id];
    if (question.from() == 0) {
      report.heard.clear();
    }
    add_from_wire(reply->served(), report.served);
    add_from_wire(reply->known(), report.known);
    add_from_wire(reply->heard(), report.heard);
    keep_newest(reply->decided(), false, round->known);
    keep_newest(reply->outdated(), true, round->known);
    for (const wire::MusterReply::Copy& copy : reply->copies()) {
      const Range range = from_wire(copy.range());
      round->copies[range][rebuild_of(range, *reply)][peer.id] = copy.stale();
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

Task<std::optional<Address>> Muster::teach(std::vector<Config> rebuilt) {
  std::optional<Address> silent;
  co_await in_turns(context_.clock(), rebuilt.size(), kTaughtAtOnce,
                    [&](size_t i) { return teach_members(std::move(rebuilt[i]), &silent); });
  co_return silent;
}

Task<> Muster::teach_members(Config config, std::optional<Address>* silent) {
  wire::Configs lesson;
  *lesson.add_configs() = to_wire(config);
  for (const Member& member : config.members) {
    if (!*silent && !co_await keep_calling<wire::LearnReply>(&context_, member.peer.contact(), method::kLearn,
                                                             lesson.SerializeAsString(), kTimeoutOnceHeard)) {
      *silent = member.peer.address;
    }
  }
}

Task<Muster::Findings> Muster::ask_for_unserved(Round* round) {
  Findings findings;
  std::set<Range> served;
  for (const Round::Report& report : round->reports | std::views::values) {
    served.insert(report.served.begin(), report.served.end());
  }
  add_unserved(Range{}, served, findings.unserved);
  if (!round->suspects.empty()) {
    findings.unserved = common_parts(round->suspects, findings.unserved);
    const size_t answered =
        std::ranges::count_if(round->sample, [&](const PeerInfo& peer) { return round->present.contains(peer.id); });
    findings.reaches_most = answered >= kSampled * 7 / 8;
  }
  if (findings.unserved.empty()) {
    co_return findings;
  }
  round->question.Clear();
  double share = 0;
  for (const Range part : findings.unserved) {
    share += share_of_ring(part);
    add_routes(context_.directory, part, findings.routes);
  }
  for (const Range range : findings.unserved.size() <= kMaxRangesInMessage ? findings.unserved : std::vector{Range{}}) {
    *round->question.add_ranges() = to_wire(range);
  }
  const auto is_unserved = [&](Range range) { return overlaps_any(range, findings.unserved); };
  for (const auto& [id, peer] : round->present) {
    if (share >= kShareForANewRoot || std::ranges::any_of(round->reports[id].known, is_unserved) ||
        round->hears_an_absent_peer(id)) {
      findings.concerned.push_back(peer);
    }
  }
  findings.silent = co_await ask_again(findings.concerned, round);
  for (const auto& [id, peer] : round->present) {
    findings.present.push_back(peer);
    for (const PeerInfo& heard : round->reports[id].heard) {
      if (!round->present.contains(heard.id)) {
        findings.unreached.push_back({.peer = heard, .heard_by = peer.address});
      }
    }
  }
  findings.root = round->highest_root + 1 + context_.runtime.random.below(kRootsToDrawFrom);
  std::ranges::copy(round->absent | std::views::keys, std::back_inserter(findings.absent));
  findings.highest_era = round->highest_era;
  findings.horizon = round->horizon;
  findings.known = round->known;
  findings.copies = round->copies;
  co_return findings;
}

Task<Muster::Findings> Muster::call(std::vector<Range> suspects) {
  auto round = std::make_shared<Round>();
  round->began = context_.now();
  round->suspects = std::move(suspects);
  if (!round->suspects.empty()) {
    round->sample = context_.directory.random_peers(kSampled);
  }
  std::ranges::copy(addresses_to_knock_at(context_), std::inserter(round->remembered, round->remembered.end()));
  return resume(std::move(round));
}

// A peer that has just started knows only the peers of its last run, and hears of the others meanwhile.
Task<Muster::Findings> Muster::resume(std::shared_ptr<Round> round) {
  Findings findings;
  for (int pass = 0; pass < kMostPasses && !findings.silent; ++pass) {
    std::vector<transport::Contact> contacts = not_yet_asked(*round);
    if (contacts.empty() && pass > 0) {
      break;
    }
    round->pose_first_question(kTimeout);
    const Time began = context_.now();
    co_await ask_all(std::move(contacts), round.get());
    // The first answers may have rested on promises of the peers that have kept it waiting.
    std::vector<transport::Contact> in_doubt;
    for (const auto& [id, peer] : round->present) {
      if (context_.now() - began >= kTrustedLease && round->hears_an_absent_peer(id)) {
        round->reports[id].served.clear();
        in_doubt.push_back(peer.contact());
      }
    }
    co_await ask_all(std::move(in_doubt), round.get());
    findings = co_await ask_for_unserved(round.get());
  }
  findings.round = std::move(round);
  co_return findings;
}

Task<bool> Muster::call_absent_while(Round* round, std::function<bool()> goes_on) {
  const size_t present_before = round->present.size();
  round->pose_first_question(kGapBetweenCalls);
  while (goes_on()) {
    std::vector<transport::Contact> contacts = not_yet_asked(*round);
    std::ranges::copy(round->absent | std::views::values, std::back_inserter(contacts));
    if (contacts.empty()) {
      break;
    }
    co_await ask_all(std::move(contacts), round);
  }
  co_return round->present.size() > present_before;
}

Task<bool> Muster::call_absent(std::shared_ptr<Round> round) {
  const Time until = context_.now() + kTimeout;
  co_return co_await call_absent_while(round.get(), [&] { return context_.now() < until; });
}

Task<bool> Muster::wait_for_the_live(std::shared_ptr<Round> round) {
  const auto is_ahead = [this](Time time) { return context_.now() < time; };
  co_return co_await call_absent_while(
      round.get(), [&] { return std::ranges::any_of(round->awaited_until | std::views::values, is_ahead); });
}

}  // namespace mosaic::dht
