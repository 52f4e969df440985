#include "dht/epochs/seats.h"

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

bool keeps_admission(const Seat& seat, const std::optional<Seat>& earlier) {
  return earlier && earlier->holds() && seat.holds() && earlier->me()->admitted == seat.me()->admitted;
}

}  // namespace

Seats::Seats(Context& context, std::function<void(Seat&, const std::optional<Config>&)> on_change)
    : context_(context), on_change_(std::move(on_change)) {
  load_notes();
  context_.rpc.serve(method::kLearn, [this](transport::Request request) { tasks_.spawn(learn(std::move(request))); });
  context_.store.on_loss([this](Range lost) {
    context_.store_lost_data = true;
    for (auto& [first, seat] : seats_) {
      seat.holding.damaged |= seat.holds() && seat.config.range.overlaps(lost);
    }
  });
}

void Seats::load_notes() {
  std::vector<wire::SeatNote> notes;
  for (const auto& [name, value] : context_.store.notes()) {
    if (wire::SeatNote note; name.starts_with(kNotePrefix) && note.ParseFromString(value)) {
      notes.push_back(std::move(note));
    }
  }
  // A power cut in the middle of a split can leave notes that overlap. The newer and narrower ones win.
  std::ranges::sort(notes, {}, [](const wire::SeatNote& note) {
    return std::tuple(note.config().epoch(), note.config().range().depth(), note.config().range().first());
  });
  for (const wire::SeatNote& note : notes) {
    Config config = from_wire(note.config());
    carve(config.range);
    Seat& seat = install(std::move(config), std::nullopt);
    seat.outdated = note.outdated();
    seat.consented = note.consented();
    if (note.copy_current_at() != 0) {
      seat.copy_current_at = std::chrono::sys_seconds(std::chrono::seconds(note.copy_current_at()));
    }
    seat.promised = from_wire(note.promised());
    seat.accepted_ballot = from_wire(note.accepted_ballot());
    if (note.has_accepted()) {
      seat.accepted = note.accepted();
    }
    save(seat);
  }
  for (const auto& [first, seat] : seats_) {
    if (!seat.outdated) {
      publish_route(seat);
      drop_unneeded_data(seat);
    }
  }
}

const Seat* Seats::containing(Key key) const {
  auto found = seats_.upper_bound(key);
  if (found == seats_.begin()) {
    return nullptr;
  }
  --found;
  return found->second.config.range.contains(key) ? &found->second : nullptr;
}

Seat* Seats::containing(Key key) { return const_cast<Seat*>(std::as_const(*this).containing(key)); }

Seat* Seats::at(Range range, Epoch epoch) {
  Seat* seat = containing(range.first);
  return seat != nullptr && !seat->outdated && seat->config.range == range && seat->config.epoch == epoch ? seat
                                                                                                          : nullptr;
}

std::vector<const Seat*> Seats::overlapping(Range range) const {
  std::vector<const Seat*> found;
  if (const Seat* seat = containing(range.first)) {
    found.push_back(seat);
  }
  for (auto next = seats_.upper_bound(range.first); next != seats_.end() && next->first <= range.last(); ++next) {
    found.push_back(&next->second);
  }
  return found;
}

void Seats::adopt(const wire::Configs& configs) {
  for (const wire::Config& config : configs.configs()) {
    adopt(from_wire(config));
  }
}

Task<> Seats::learn(transport::Request request) {
  wire::Configs configs;
  if (!configs.ParseFromString(request.body)) {
    co_return;
  }
  adopt(configs);
  if (co_await context_.store.sync()) {
    request.reply({});
  }
}

void Seats::adopt(const Config& config) {
  if (std::ranges::any_of(overlapping(config.range),
                          [&](const Seat* seat) { return seat->config.epoch >= config.epoch; })) {
    return;
  }
  const std::optional<Seat> earlier = carve(config.range);
  Seat& seat = install(config, earlier);
  if (seat.holds() && !keeps_admission(seat, earlier)) {
    drop_stale_copy(seat);
  }
  save(seat);
  publish_route(seat);
  drop_unneeded_data(seat);
  on_change_(seat, earlier ? std::optional(earlier->config) : std::nullopt);
}

std::optional<Seat> Seats::carve(Range range) {
  std::optional<Seat> earlier;
  for (const Seat* seat : overlapping(range)) {
    const Key first = seat->config.range.first;
    earlier = std::move(seats_.extract(first).mapped());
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
    Seat part = *earlier;
    part.config.range = in_lower ? rest.upper_half() : rest.lower_half();
    part.outdated = true;
    part.accepted.reset();
    save(part);
    seats_.emplace(part.config.range.first, std::move(part));
    rest = in_lower ? rest.lower_half() : rest.upper_half();
  }
  return earlier;
}

Seat& Seats::install(Config config, const std::optional<Seat>& earlier) {
  const Time now = context_.now();
  Seat seat{.config = std::move(config), .last_contact = now};
  seat.place = seat.config.place_of(context_.self.incarnation);
  for (const Member& member : seat.config.members) {
    // Starting up, or learning of an epoch, counts as a fresh promise: a lease from before may still be running.
    Tie tie{.known_since = now, .promised_until = now + kLease};
    const std::optional<size_t> before = earlier ? earlier->config.place_of(member.peer.incarnation) : std::nullopt;
    if (before && seat.holds() == earlier->holds() && member.holds() == earlier->config.members[*before].holds()) {
      tie.known_since = earlier->ties[*before].known_since;
    }
    seat.ties.push_back(tie);
  }
  seat.copy_current_at = earlier ? earlier->copy_current_at : std::nullopt;
  if (keeps_admission(seat, earlier)) {
    seat.holding = earlier->holding;
  }
  const Key first = seat.config.range.first;
  return seats_.emplace(first, std::move(seat)).first->second;
}

void Seats::save(const Seat& seat) {
  wire::SeatNote note;
  *note.mutable_config() = to_wire(seat.config);
  note.set_outdated(seat.outdated);
  note.set_consented(seat.consented);
  note.set_copy_current_at(seat.copy_current_at.value_or(std::chrono::sys_seconds()).time_since_epoch().count());
  *note.mutable_promised() = to_wire(seat.promised);
  *note.mutable_accepted_ballot() = to_wire(seat.accepted_ballot);
  if (seat.accepted) {
    *note.mutable_accepted() = *seat.accepted;
  }
  context_.store.put_note(note_name(seat.config.range.first), note.SerializeAsString());
}

void Seats::tick() {
  const std::chrono::sys_seconds calendar = context_.clock().calendar_time();
  for (auto& [first, seat] : seats_) {
    if (seat.holds() && context_.now() < seat.holding.lease_until &&
        (!seat.copy_current_at || abs(calendar - *seat.copy_current_at) >= kCopyDatingInterval)) {
      seat.copy_current_at = calendar;
      save(seat);
    }
    seat.holding.unfit &= context_.store_is_failing();
    // Gossip may since have brought the route of an epoch in between, which would outrank the one published before it.
    if (seat.leads()) {
      publish_route(seat);
    }
  }
}

void Seats::publish_route(const Seat& seat) {
  const Route route = seat.config.route();
  // Epochs that change only fillers or witnesses are no news to readers, and gossip reaches every peer.
  const std::optional<Route> known = context_.directory.route(route.range.first);
  const bool is_news = !known || known->range != route.range ||
                       !std::ranges::equal(known->holders, route.holders, {}, &PeerInfo::id, &PeerInfo::id);
  if (is_news && !route.holders.empty()) {
    context_.directory.learn(route);
  }
}

void Seats::drop_unneeded_data(const Seat& seat) {
  const Config& config = seat.config;
  const std::optional<size_t> mine = config.seat_of(context_.self);
  // A witness of a range that is short of holders is likely to be made one again.
  const bool may_hold = mine && (config.members[*mine].holds() || config.count(Role::serving) < kHolders);
  if (!may_hold && !config.lists(context_.self) && context_.store.bytes_in(config.range) > 0) {
    context_.store.drop(config.range);
  }
}

void Seats::drop_stale_copy(const Seat& seat) {
  // A wrong calendar costs a longer fill or some dead postings, and nothing that recovery needs.
  if (seat.copy_current_at && context_.clock().calendar_time() - *seat.copy_current_at >= kDeletionsKeptFor &&
      !seat.config.lists(context_.self) && context_.store.bytes_in(seat.config.range) > 0) {
    context_.store.drop(seat.config.range);
  }
}

wire::Verdict Seats::answer_mismatch(Range range, Epoch epoch, wire::Configs& newer) const {
  wire::Verdict verdict = wire::BEHIND;
  for (const Seat* seat : overlapping(range)) {
    if (seat->config.epoch >= epoch) {
      verdict = wire::REFUSED;
    }
    if (seat->config.epoch > epoch && !seat->outdated) {
      *newer.add_configs() = to_wire(seat->config);
    }
  }
  return verdict;
}

void Seats::announce(const wire::Configs& configs, std::vector<PeerInfo> others) {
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

void Seats::teach(transport::Contact contact, const Seat& seat) {
  wire::Configs configs;
  *configs.add_configs() = to_wire(seat.config);
  tasks_.spawn(tell(contact, configs.SerializeAsString()));
}

Task<> Seats::tell(transport::Contact contact, std::string configs) {
  co_await context_.rpc.call(contact, method::kLearn, std::move(configs), {.timeout = kLearnTimeout});
}

std::vector<transport::Contact> Seats::contacts(const std::vector<PeerInfo>& peers) const {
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

std::vector<transport::Contact> Seats::contacts(const Config& config) const {
  std::vector<PeerInfo> peers;
  std::ranges::transform(config.members, std::back_inserter(peers), &Member::peer);
  return contacts(peers);
}

bool Seats::can_answer(Key key) const {
  const Seat* seat = containing(key);
  return seat != nullptr && seat->is_whole() && context_.now() < seat->holding.lease_until;
}

void Seats::count_read(Key key) {
  if (Seat* seat = containing(key)) {
    ++seat->holding.reads_since_tick;
  }
}

}  // namespace mosaic::dht
