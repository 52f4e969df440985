#include "dht/consensus/replicas.h"

#include <fmt/core.h>

#include <algorithm>

#include "dht/common_wire.h"

namespace mosaic::dht {
namespace {

constexpr std::string_view kNotePrefix = "seat/";
// Whoever misses the news gets it with its next heartbeat.
constexpr Duration kLearnTimeout = 2s;
constexpr Duration kCopyDatingInterval = kDeletionsKeptFor / 4;

std::string note_name(Key first) { return fmt::format("{}{:016x}", kNotePrefix, static_cast<uint64_t>(first)); }

bool keeps_admission(const Replica& replica, const std::optional<Replica>& earlier) {
  return earlier && earlier->holds() && replica.holds() && earlier->me()->admitted == replica.me()->admitted;
}

}  // namespace

Replicas::Replicas(Context& context, std::function<void(Replica&, const std::optional<Config>&)> on_change)
    : context_(context), on_change_(std::move(on_change)) {
  load_notes();
  context_.rpc.serve(method::kLearn, [this](transport::Request request) { tasks_.spawn(learn(std::move(request))); });
  context_.store.on_loss([this](Range lost) {
    context_.store_lost_data = true;
    for (auto& [first, replica] : replicas_) {
      replica.holding.damaged |= replica.holds() && replica.config.range.overlaps(lost);
    }
  });
}

void Replicas::load_notes() {
  std::vector<wire::ReplicaNote> notes;
  for (const auto& [name, value] : context_.store.notes()) {
    if (wire::ReplicaNote note; name.starts_with(kNotePrefix) && note.ParseFromString(value)) {
      notes.push_back(std::move(note));
    }
  }
  // A power cut in the middle of a split can leave notes that overlap. The newer and narrower ones win.
  std::ranges::sort(notes, {}, [](const wire::ReplicaNote& note) {
    return std::tuple(note.config().epoch(), note.config().range().depth(), note.config().range().first());
  });
  for (const wire::ReplicaNote& note : notes) {
    Config config = from_wire(note.config());
    carve(config.range);
    Replica& replica = install(std::move(config), std::nullopt);
    replica.outdated = note.outdated();
    replica.consented = note.consented();
    if (note.copy_current_at() != 0) {
      replica.copy_current_at = std::chrono::sys_seconds(std::chrono::seconds(note.copy_current_at()));
    }
    replica.promised = from_wire(note.promised());
    replica.accepted_ballot = from_wire(note.accepted_ballot());
    if (note.has_accepted()) {
      replica.accepted = note.accepted();
    }
    save(replica);
  }
  for (const auto& [first, replica] : replicas_) {
    if (!replica.outdated) {
      publish_route(replica);
      drop_unneeded_data(replica);
    }
  }
}

const Replica* Replicas::containing(Key key) const {
  auto found = replicas_.upper_bound(key);
  if (found == replicas_.begin()) {
    return nullptr;
  }
  --found;
  return found->second.config.range.contains(key) ? &found->second : nullptr;
}

Replica* Replicas::containing(Key key) { return const_cast<Replica*>(std::as_const(*this).containing(key)); }

Replica* Replicas::at(Range range, Epoch epoch) {
  Replica* replica = containing(range.first);
  return replica != nullptr && !replica->outdated && replica->config.range == range && replica->config.epoch == epoch
             ? replica
             : nullptr;
}

std::vector<const Replica*> Replicas::overlapping(Range range) const {
  std::vector<const Replica*> found;
  if (const Replica* replica = containing(range.first)) {
    found.push_back(replica);
  }
  for (auto next = replicas_.upper_bound(range.first); next != replicas_.end() && next->first <= range.last(); ++next) {
    found.push_back(&next->second);
  }
  return found;
}

void Replicas::adopt(const wire::Configs& configs) {
  for (const wire::Config& config : configs.configs()) {
    adopt(from_wire(config));
  }
}

Task<> Replicas::learn(transport::Request request) {
  wire::Configs configs;
  if (!configs.ParseFromString(request.body)) {
    co_return;
  }
  adopt(configs);
  if (co_await context_.store.sync()) {
    request.reply({});
  }
}

void Replicas::adopt(const Config& config) {
  if (std::ranges::any_of(overlapping(config.range),
                          [&](const Replica* replica) { return replica->config.epoch >= config.epoch; })) {
    return;
  }
  const std::optional<Replica> earlier = carve(config.range);
  Replica& replica = install(config, earlier);
  if (replica.holds() && !keeps_admission(replica, earlier)) {
    drop_stale_copy(replica);
  }
  save(replica);
  publish_route(replica);
  drop_unneeded_data(replica);
  on_change_(replica, earlier ? std::optional(earlier->config) : std::nullopt);
}

std::optional<Replica> Replicas::carve(Range range) {
  std::optional<Replica> earlier;
  for (const Replica* replica : overlapping(range)) {
    const Key first = replica->config.range.first;
    earlier = std::move(replicas_.extract(first).mapped());
    if (first != range.first && range.contains(first)) {
      context_.store.put_note(note_name(first), {});
    }
  }
  if (!earlier) {
    return earlier;
  }
  for (Range rest = earlier->config.range; rest.depth < range.depth;) {
    const bool in_lower = rest.lower_half().contains(range.first);
    earlier->holding.reads_per_second /= 2;
    Replica part = *earlier;
    part.config.range = in_lower ? rest.upper_half() : rest.lower_half();
    part.outdated = true;
    part.accepted.reset();
    save(part);
    replicas_.emplace(part.config.range.first, std::move(part));
    rest = in_lower ? rest.lower_half() : rest.upper_half();
  }
  return earlier;
}

Replica& Replicas::install(Config config, const std::optional<Replica>& earlier) {
  const Time now = context_.now();
  Replica replica{.config = std::move(config), .last_contact = now};
  replica.place = replica.config.place_of(context_.self.incarnation);
  for (const Member& member : replica.config.members) {
    // Starting up, or learning of an epoch, counts as a fresh promise: a lease from before may still be running.
    Tie tie{.known_since = now, .promised_until = now + kLease};
    const std::optional<size_t> before = earlier ? earlier->config.place_of(member.peer.incarnation) : std::nullopt;
    if (before && replica.holds() == earlier->holds() && member.holds() == earlier->config.members[*before].holds()) {
      tie.known_since = earlier->ties[*before].known_since;
    }
    replica.ties.push_back(tie);
  }
  replica.copy_current_at = earlier ? earlier->copy_current_at : std::nullopt;
  if (keeps_admission(replica, earlier)) {
    replica.holding = earlier->holding;
  }
  const Key first = replica.config.range.first;
  return replicas_.emplace(first, std::move(replica)).first->second;
}

void Replicas::save(const Replica& replica) {
  wire::ReplicaNote note;
  *note.mutable_config() = to_wire(replica.config);
  note.set_outdated(replica.outdated);
  note.set_consented(replica.consented);
  note.set_copy_current_at(replica.copy_current_at.value_or(std::chrono::sys_seconds()).time_since_epoch().count());
  *note.mutable_promised() = to_wire(replica.promised);
  *note.mutable_accepted_ballot() = to_wire(replica.accepted_ballot);
  if (replica.accepted) {
    *note.mutable_accepted() = *replica.accepted;
  }
  context_.store.put_note(note_name(replica.config.range.first), note.SerializeAsString());
}

void Replicas::tick() {
  const std::chrono::sys_seconds calendar = context_.clock().calendar_time();
  for (auto& [first, replica] : replicas_) {
    if (replica.holds() && context_.now() < replica.holding.lease_until &&
        (!replica.copy_current_at || abs(calendar - *replica.copy_current_at) >= kCopyDatingInterval)) {
      replica.copy_current_at = calendar;
      save(replica);
    }
    replica.holding.unfit &= context_.store_is_failing();
    // Gossip may since have brought the route of an epoch in between, which would outrank the one published before it.
    if (replica.leads()) {
      publish_route(replica);
    }
  }
}

void Replicas::publish_route(const Replica& replica) {
  const Route route = replica.config.route();
  // Epochs that change only fillers or witnesses are no news to readers, and gossip reaches every peer.
  const std::optional<Route> known = context_.directory.route(route.range.first);
  const bool is_news = !known || known->range != route.range ||
                       !std::ranges::equal(known->holders, route.holders, {}, &PeerInfo::id, &PeerInfo::id);
  if (is_news && !route.holders.empty()) {
    context_.directory.learn(route);
  }
}

void Replicas::drop_unneeded_data(const Replica& replica) {
  const Config& config = replica.config;
  const std::optional<size_t> mine = config.seat_of(context_.self);
  // A witness of a range that is short of holders is likely to be made one again.
  const bool may_hold = mine && (config.members[*mine].holds() || config.members[*mine].suspended ||
                                 config.count(Role::serving) < kHolders);
  if (!may_hold && !config.lists(context_.self) && context_.store.bytes_in(config.range) > 0) {
    context_.store.drop(config.range);
  }
}

void Replicas::drop_stale_copy(const Replica& replica) {
  // A wrong calendar costs a longer fill or some dead postings, and nothing that recovery needs.
  if (replica.copy_current_at && context_.clock().calendar_time() - *replica.copy_current_at >= kDeletionsKeptFor &&
      !replica.config.lists(context_.self) && context_.store.bytes_in(replica.config.range) > 0) {
    context_.store.drop(replica.config.range);
  }
}

wire::Verdict Replicas::answer_mismatch(Range range, Epoch epoch, wire::Configs& newer) const {
  wire::Verdict verdict = wire::BEHIND;
  for (const Replica* replica : overlapping(range)) {
    if (replica->config.epoch >= epoch) {
      verdict = wire::REFUSED;
    }
    if (replica->config.epoch > epoch && !replica->outdated) {
      *newer.add_configs() = to_wire(replica->config);
    }
  }
  return verdict;
}

void Replicas::announce(const wire::Configs& configs, std::vector<PeerInfo> others) {
  for (const wire::Config& config : configs.configs()) {
    for (const wire::Member& member : config.members()) {
      others.push_back(from_wire(member.peer()));
    }
  }
  adopt(configs);
  const std::string body = configs.SerializeAsString();
  for (const transport::Contact& contact : contacts(others)) {
    tasks_.spawn(tell(contact, body));
  }
}

void Replicas::teach(transport::Contact contact, const Replica& replica) {
  wire::Configs configs;
  *configs.add_configs() = to_wire(replica.config);
  tasks_.spawn(tell(contact, configs.SerializeAsString()));
}

Task<> Replicas::tell(transport::Contact contact, std::string configs) {
  co_await context_.rpc.call(contact, method::kLearn, std::move(configs), {.timeout = kLearnTimeout});
}

std::vector<transport::Contact> Replicas::contacts(const std::vector<PeerInfo>& peers) const {
  std::vector<transport::Contact> found;
  const auto add = [&](const PeerInfo& peer) {
    if (std::ranges::count(found, peer.address, &transport::Contact::address) == 0) {
      found.push_back(peer.contact());
    }
  };
  for (const PeerInfo& peer : peers) {
    add(peer.id == context_.self.id ? context_.self : context_.directory.peer(peer.id).value_or(peer));
    add(peer);
  }
  return found;
}

std::vector<transport::Contact> Replicas::contacts(const Config& config) const {
  std::vector<PeerInfo> peers;
  std::ranges::transform(config.members, std::back_inserter(peers), &Member::peer);
  return contacts(peers);
}

bool Replicas::can_answer(Key key) const {
  const Replica* replica = containing(key);
  return replica != nullptr && replica->is_whole() && context_.now() < replica->holding.lease_until;
}

void Replicas::count_read(Key key) {
  if (Replica* replica = containing(key)) {
    ++replica->holding.reads_since_tick;
  }
}

}  // namespace mosaic::dht
