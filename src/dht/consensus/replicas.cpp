#include "dht/consensus/replicas.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "dht/common_wire.h"
#include "dht/consensus/edit.h"
#include "dht/consensus/lone_copies.h"
#include "dht/directory/peer_table.h"
#include "dht/era.h"

namespace mosaic::dht {
namespace {

constexpr std::string_view kNotePrefix = "seat/";
// Whoever misses the news gets it with its next heartbeat.
constexpr Duration kLearnTimeout = 2s;
// A witness gets no removals, and its old copy may be what keeps it too full to be made a holder again.
constexpr Duration kWitnessKeepsCopyFor = 60s;
// Publishes are waiting for that room. But a peer that only just fails to fit must not be filled again without a pause.
constexpr Duration kWitnessKeepsCopyAmongFullFor = 5s;
// A disk that is full only for a moment is not worth a copy.
constexpr Duration kFillsWithoutSyncFor = 5s;

std::string note_name(Key first) { return fmt::format("{}{:016x}", kNotePrefix, static_cast<uint64_t>(first)); }

}  // namespace

Replicas::Replicas(Context& context, std::function<void(Replica&, const std::optional<Config>&)> on_change)
    : context_(context), on_change_(std::move(on_change)) {
  load_notes();
  context_.rpc.serve(method::kLearn, [this](transport::Request request) { tasks_.spawn(learn(std::move(request))); });
  context_.rpc.serve(method::kLearnEdit, [this](const transport::Request& request) {
    if (wire::DecidedEdit decided; decided.ParseFromString(request.body)) {
      hear(request.from, decided);
      request.reply({});
    }
  });
  context_.store.on_loss([this](Range lost) {
    for (auto& [first, replica] : replicas_) {
      if (replica.config().range.overlaps(lost)) {
        replica.note_damage();
      }
    }
  });
}

bool Replicas::are_any_in(const Store& store) {
  const auto first = store.notes().lower_bound(kNotePrefix);
  return first != store.notes().end() && first->first.starts_with(kNotePrefix);
}

void Replicas::load_notes() {
  std::vector<wire::ReplicaNote> notes;
  for (const auto& [name, value] : context_.store.notes()) {
    if (wire::ReplicaNote note; name.starts_with(kNotePrefix) && note.ParseFromString(value)) {
      notes.push_back(migrated(std::move(note)));
    }
  }
  // A power cut in the middle of a split can leave notes that overlap. The newer and narrower ones win.
  std::ranges::sort(notes, {}, [](const wire::ReplicaNote& note) {
    return std::tuple(note.config().epoch(), note.config().range().depth(), note.config().range().first());
  });
  for (const wire::ReplicaNote& note : notes) {
    carve(from_wire(note.config().range()));
    save(install(Replica(note, context_.self.incarnation, context_.now(), Incarnation{context_.store.closed_by()})));
  }
  for (auto& [first, replica] : replicas_) {
    set_leftover(replica, false);
    if (!replica.outdated()) {
      publish_route(replica);
      drop_unneeded_data(replica);
    } else if (!replica.binds(context_.self)) {
      give_up_copy(replica);
    }
  }
}

const Replica* Replicas::containing(Key key) const {
  auto found = replicas_.upper_bound(key);
  if (found == replicas_.begin()) {
    return nullptr;
  }
  --found;
  return found->second.config().range.contains(key) ? &found->second : nullptr;
}

Replica* Replicas::containing(Key key) { return const_cast<Replica*>(std::as_const(*this).containing(key)); }

Replica* Replicas::at(Range range, Epoch epoch) {
  Replica* replica = containing(range.first);
  return replica != nullptr && !replica->outdated() && replica->config().range == range &&
                 replica->config().epoch == epoch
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

void Replicas::hear(transport::Contact from, const wire::Configs& configs) {
  for (const wire::Config& config : configs.configs()) {
    hear(from, from_wire(config));
  }
}

void Replicas::hear(const wire::Peer& from, const wire::Configs& configs) { hear(from_wire(from).contact(), configs); }

Task<> Replicas::settle(transport::Contact from, wire::Configs configs) {
  for (const wire::Config& config : configs.configs()) {
    co_await settle(from, from_wire(config));
  }
}

void Replicas::hear(transport::Contact from, const wire::DecidedEdit& decided) {
  for (const wire::RangeEpoch& ended : decided.edit().ranges()) {
    const Replica* replica = at(from_wire(ended.range()), ended.epoch());
    if (std::optional<Config> next = replica != nullptr ? edited(replica->config(), decided.edit()) : std::nullopt) {
      next->times = from_wire(decided.times());
      hear(from, *next);
    }
  }
}

Task<> Replicas::learn(transport::Request request) {
  wire::Configs configs;
  if (!configs.ParseFromString(request.body)) {
    co_return;
  }
  co_await settle(request.from, configs);
  wire::LearnReply reply;
  *reply.mutable_peer() = to_wire(context_.self);
  bool knows_all = true;
  for (const wire::Config& config : configs.configs()) {
    knows_all &= answer_mismatch(from_wire(config.range()), config.epoch(), *reply.mutable_newer()) != wire::BEHIND;
  }
  if (knows_all && co_await context_.store.sync()) {
    request.reply(reply.SerializeAsString());
  }
}

void Replicas::adopt(const Config& config) {
  // Adopting one half ends the vote on the whole, after which nothing else could bring the other half to life.
  const std::optional<Config> sibling = config.sibling();
  adopt_if_newer(config);
  if (sibling) {
    adopt_if_newer(*sibling);
  }
}

void Replicas::adopt_if_newer(const Config& config) {
  if (std::ranges::any_of(overlapping(config.range),
                          [&](const Replica* replica) { return replica->config().epoch >= config.epoch; })) {
    return;
  }
  note_copies_overruled_by(config);
  std::optional<Replica> earlier = carve(config.range);
  const std::optional<Config> before = earlier ? std::optional(earlier->config()) : std::nullopt;
  const bool has_handed_over = context_.leaving || (earlier && earlier->resigned());
  Replica& replica = install(Replica(config, context_.self.incarnation, context_.now(), std::move(earlier)));
  if (overruled_.overlap(config.range)) {
    make_leftover(replica);
  }
  admissions_ += replica.is_newly_admitted() ? 1 : 0;
  // A plain fill only adds, so it would leave in an old copy whatever the other holders have deleted and forgotten.
  if (replica.is_newly_admitted() && replica.is_stale(context_.network_clock.seconds())) {
    give_up_copy(replica);
  }
  const bool fills_on_top = replica.holds() && replica.is_young(context_.network_clock.seconds());
  // Writes may come at once.
  if (replica.holds() && config.first_holder() != nullptr && !fills_on_top) {
    drop_leftover(replica);
  } else if (fills_on_top || config.lists(context_.self)) {
    set_leftover(replica, false);
  }
  // It names this run, so it was decided after the last restart of all.
  if (config.range.contains(Lineage::kAnchor) && replica.place() && !config.is_rebuilt()) {
    lineage_.confirm();
  }
  save(replica);
  horizon_.keep_ahead();
  publish_route(replica);
  drop_unneeded_data(replica);
  if (has_handed_over) {
    drop_leftover(replica);
  }
  confirmer_.epoch_changed(config.range);
  on_change_(replica, before);
}

void Replicas::note_copies_overruled_by(const Config& config) {
  // Not by its address, at which another folder may have stood in for this one.
  const bool is_read = std::ranges::count(config.history | std::views::join, context_.self.id, &PeerInfo::id) > 0;
  for (const Replica* replica : overlapping(config.range)) {
    if (const Config& own = replica->config(); own.rebuild != config.rebuild && !is_read) {
      overruled_.add(own.range.depth > config.range.depth ? own.range : config.range);
    }
  }
}

void Replicas::ask_if_rebuilt(const Replica& replica) {
  const Config& config = replica.config();
  const RouteRow* row = context_.directory.routes().find(config.range.first);
  if (row == nullptr || row->epoch <= std::max(config.epoch, kEpochLeap) || replica.outdated() ||
      (!replica.holds() && context_.store.bytes_in(config.range) == 0)) {
    return;
  }
  if (const std::vector<PeerInfo> holders = context_.directory.route(config.range.first).value_or(Route{}).holders;
      !holders.empty()) {
    tasks_.spawn(learn_from(holders[context_.runtime.random.below(holders.size())].contact(), config));
  }
}

Task<> Replicas::learn_from(transport::Contact contact, Config known) {
  const wire::Config question = to_wire(known);
  if (const auto reply =
          co_await context_.rpc.ask<wire::SurveyReply>(contact, method::kSurvey, question, kLearnTimeout)) {
    hear(contact, reply->newer());
  }
}

std::optional<Replica> Replicas::carve(Range range) {
  std::optional<Replica> earlier;
  for (const Replica* replica : overlapping(range)) {
    const Key first = replica->config().range.first;
    earlier = std::move(replicas_.extract(first).mapped());
    if (first != range.first && range.contains(first)) {
      context_.store.put_note(note_name(first), {});
    }
  }
  while (earlier && earlier->config().range.depth < range.depth) {
    const Range rest = earlier->config().range;
    save(install(earlier->split_off(rest.lower_half().contains(range.first) ? rest.upper_half() : rest.lower_half())));
  }
  return earlier;
}

Replica& Replicas::install(Replica replica) {
  context_.network_clock.advance_to(replica.copy_dated_at());
  // One member may be all that has run for so long, and it dates its copies by that.
  if (const int64_t decided = replica.config().planned_at; decided <= NetworkClock::kHighestCredible) {
    context_.network_clock.advance_to(decided);
  }
  const Config::Times& times = replica.config().times;
  context_.rpc.shared_clock().hear(std::max(times.told, times.promised_until - kLease));
  const Key first = replica.config().range.first;
  return replicas_.emplace(first, std::move(replica)).first->second;
}

void Replicas::save(const Replica& replica) {
  context_.store.put_note(note_name(replica.config().range.first), replica.note().SerializeAsString());
}

bool Replicas::store(Replica& replica, const Batch& entries) {
  if (is_closed_ || overruled_.overlap(replica.config().range)) {
    return false;
  }
  // The reserve is for keeping up with what others have stored, and not for new writes.
  const bool is_needed = replica.holds() && !replica.leads() && replica.config().cannot_spare(*replica.me());
  const bool is_stored =
      entries.empty() || (is_needed ? context_.store.apply_from_reserve(entries) : context_.store.apply(entries));
  // A stall says nothing of the disk once it is over, and until then the peer's silence keeps ranges away.
  if (!is_stored && !context_.runtime.disk.has_stalled()) {
    (context_.store.bytes_until_full() == 0 ? context_.store_was_full_at : context_.store_failed_at) = context_.now();
    replica.set_unfit(true);
  }
  return is_stored;
}

Task<> Replicas::close_store() {
  is_closed_ = true;
  horizon_.stop();
  // A decided epoch that this peer has not heard of may list it in any range that binds it.
  const auto has_lost_data = [this](const auto& entry) {
    return !entry.second.intact() && entry.second.binds(context_.self);
  };
  if (std::ranges::none_of(replicas_, has_lost_data)) {
    co_await context_.store.close(static_cast<uint64_t>(context_.self.incarnation));
  }
}

void Replicas::tick() {
  if (!replicas_.empty()) {
    context_.network_clock.save_if_due();
    horizon_.keep_ahead();
  } else if (lineage_.digest() == 0) {
    // Or a founder that has waited for the others would be ahead of them.
    context_.network_clock.restart();
  }
  for (auto& [first, replica] : replicas_) {
    if (replica.tick(context_.now(), context_.network_clock.seconds(), context_.store.keeps_deletions_for())) {
      save(replica);
    }
    // Such a fill never ends. A write would show that too, but first holders send few to a full peer.
    const bool fills_in_vain =
        replica.holds() && replica.me()->role == Role::filling &&
        (context_.unsynced_for() >= kFillsWithoutSyncFor || overruled_.overlap(replica.config().range));
    replica.set_unfit(fills_in_vain || (replica.unfit() && context_.store_is_failing()));
    if (!replica.holds() && !replica.outdated() && (replica.place() || has_lone_copy(context_, replica.config()))) {
      drop_unneeded_data(replica);
    }
    ask_if_rebuilt(replica);
    // Gossip may since have brought the route of an epoch in between, which would outrank the one published before it.
    if (replica.place() && !replica.outdated() && (replica.holds() || replica.me()->suspended)) {
      publish_route(replica);
    }
  }
}

void Replicas::publish_route(Replica& replica) {
  std::vector<PeerId> expected_back;
  for (const Member& member : replica.config().members) {
    if (member.suspended || member.role == Role::filling) {
      expected_back.push_back(member.peer.id);
    }
  }
  const Route route = replica.config().route();
  context_.directory.publish(route, expected_back);
  replica.set_must_outbid(replica.leads() && context_.directory.can_outbid(route));
}

Duration Replicas::time_to_keep_copy(const Config& config) const {
  const auto is_full = [this](const PeerInfo& peer) {
    const PeerRow* row = context_.directory.peers().find(peer.id);
    return row != nullptr && row->condition.full;
  };
  return is_full(context_.self) && std::ranges::any_of(config.peers(Role::serving), is_full)
             ? kWitnessKeepsCopyAmongFullFor
             : kWitnessKeepsCopyFor;
}

void Replicas::drop_unneeded_data(Replica& replica) {
  const Config& config = replica.config();
  const std::optional<size_t> mine = config.seat_of(context_.self);
  const size_t serving = config.count(Role::serving);
  // A witness of a range that is short of holders is likely to be made one again soon.
  const bool may_hold =
      mine && (config.members[*mine].holds() || config.members[*mine].suspended || serving < kMinCopies ||
               (serving < kHolders && context_.now() - replica.known_since(*mine) < time_to_keep_copy(config)));
  if (!may_hold) {
    give_up_copy(replica);
  }
}

void Replicas::give_up_copy(Replica& replica) {
  if (replica.config().lists(context_.self) || must_keep_lone_copy(context_, replica)) {
    set_leftover(replica, false);
    return;
  }
  make_leftover(replica);
}

void Replicas::make_leftover(Replica& replica) {
  replica.note_deletion();
  set_leftover(replica, context_.store.bytes_in(replica.config().range) > 0);
}

void Replicas::set_leftover(Replica& replica, bool is_leftover) const {
  replica.set_leftover(is_leftover || overruled_.overlap(replica.config().range));
}

Task<bool> Replicas::drop_overruled(Range range) {
  context_.store.drop(range);
  // Entries that a power cut brought back must not pass for the range's own.
  if (!co_await context_.store.sync()) {
    co_return false;
  }
  overruled_.erase(range);
  for (auto& [first, replica] : replicas_) {
    if (replica.config().range.overlaps(range)) {
      set_leftover(replica, false);
    }
  }
  co_return true;
}

void Replicas::drop_leftover(Replica& replica) {
  if (replica.is_leftover() && !overruled_.overlap(replica.config().range)) {
    set_leftover(replica, false);
    context_.store.drop(replica.config().range);
  }
}

wire::Verdict Replicas::answer_mismatch(Range range, Epoch epoch, wire::Configs& newer) const {
  wire::Verdict verdict = wire::BEHIND;
  for (const Replica* replica : overlapping(range)) {
    if (replica->config().epoch >= epoch) {
      verdict = wire::REFUSED;
    }
    // A message may name one range hundreds of times.
    const auto is_told = [&](const wire::Config& told) { return from_wire(told.range()) == replica->config().range; };
    if (replica->config().epoch > epoch && !replica->outdated() && std::ranges::none_of(newer.configs(), is_told)) {
      add_to_page(replica->config(), newer);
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
  for (const wire::Config& config : configs.configs()) {
    adopt(from_wire(config));
  }
  const std::string body = configs.SerializeAsString();
  for (const transport::Contact& contact : contacts(others)) {
    tasks_.spawn(tell(contact, method::kLearn, body));
  }
}

void Replicas::announce(const wire::DecidedEdit& decided, const std::vector<PeerInfo>& members) {
  for (const transport::Contact& contact : contacts(members)) {
    tasks_.spawn(tell(contact, method::kLearnEdit, decided.SerializeAsString()));
  }
  hear(context_.self.contact(), decided);
}

void Replicas::teach(transport::Contact contact, const Replica& replica) {
  wire::Configs configs;
  *configs.add_configs() = to_wire(replica.config());
  tasks_.spawn(tell(contact, method::kLearn, configs.SerializeAsString()));
}

Task<> Replicas::tell(transport::Contact contact, transport::Method method, std::string news) {
  co_await context_.rpc.call(contact, method, std::move(news), {.timeout = kLearnTimeout});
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

bool Replicas::is_member(transport::Contact peer, const Config& config) const {
  return config.place_of(peer.incarnation) ||
         std::ranges::count(contacts(config), peer.address, &transport::Contact::address) > 0;
}

bool Replicas::can_answer(Key key) const {
  const Replica* replica = containing(key);
  return !is_closed_ && replica != nullptr && replica->is_whole() && context_.now() < replica->lease_until();
}

bool Replicas::is_long_unable(Key key) const {
  const Replica* replica = containing(key);
  return replica != nullptr && !replica->outdated() && replica->config().seat_of(context_.self) &&
         replica->without_lease_for(context_.now()) > kLease;
}

std::optional<Duration> Replicas::lease_end(Key key) const {
  const Replica* replica = containing(key);
  const bool has_one = can_answer(key) || (!is_closed_ && replica != nullptr && clearance_.covers(*replica));
  return has_one ? std::optional(replica->lease_end()) : std::nullopt;
}

Duration Replicas::end_of_promise(Time heard, Duration length) {
  if (!replicas_.empty()) {
    horizon_.keep_ahead();
  }
  return std::min(context_.rpc.shared_clock().at(heard) + std::min(length, kLease), horizon_.synced());
}

// A peer without a seat is no juror, and its folder must stay as new as it is.
Task<bool> Replicas::remember(Duration time) { co_return replicas_.empty() || co_await horizon_.reach(time); }

std::optional<JurySeats::Seat> Replicas::seat_at(Key key) const {
  const Replica* replica = containing(key);
  if (replica == nullptr || replica->outdated()) {
    return std::nullopt;
  }
  const Config& config = replica->config();
  Seat seat{config.range, config.epoch, config.rebuild, config.times.told, replica->seated_at(), {}};
  for (const Member& member : config.members) {
    seat.voters.insert(seat.voters.end(), member.votes ? 1 : 0, {member.peer.id, member.peer.contact()});
  }
  seat.may_be_heard = !is_closed_ && replica->may_be_heard() && replica->me()->votes;
  seat.may_be_told = seat.may_be_heard && replica->dates_promises();
  return seat;
}

void Replicas::count_read(Key key) {
  if (Replica* replica = containing(key)) {
    replica->count_read();
  }
}

}  // namespace mosaic::dht
