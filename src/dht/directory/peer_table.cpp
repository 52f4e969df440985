#include "dht/directory/peer_table.h"

#include <algorithm>
#include <numeric>
#include <tuple>
#include <utility>

#include "runtime/bytes.h"
#include "runtime/hash.h"

namespace mosaic::dht {
namespace {

// A few gone peers cost little to keep, and their addresses are what heals a long partition.
constexpr size_t kFewGone = 256;
constexpr std::chrono::seconds kKeepFewGone = 24h * 7;
constexpr std::chrono::seconds kKeepManyGone = 1h;
constexpr size_t kMostForgottenInASecond = 64;
constexpr uint64_t kOrdinaryStampStep = 4096;
constexpr Duration kPauseBetweenDebts = 10min;

enum Flag : uint8_t {
  kGone = 1,
  kSlow = 2,
  kFull = 4,
  kStalled = 8,
  kLeaving = 16,
  kUnreachable = 32,
  kMending = 64,
  kOwesRecords = 128
};

// In the first byte of the tail.
constexpr char kPartTime = 1;
constexpr char kRefilling = 2;
constexpr char kTakesWritesThoughFull = 4;
constexpr char kRelays = 8;
constexpr char kIpv6HostFollows = 16;

char tail_flags(const PeerRow& row) { return row.tail ? row.tail->bytes.front() : char{0}; }

boost::intrusive_ptr<const FactTail> own_tail(char flags, std::optional<Ipv6Host> ipv6_host = std::nullopt) {
  std::string tail(1, static_cast<char>(ipv6_host ? flags | kIpv6HostFollows : flags & ~kIpv6HostFollows));
  if (ipv6_host) {
    append(tail, *ipv6_host);
  }
  return tail.front() != 0 ? new FactTail(tail) : nullptr;
}

uint8_t flags_of(const PeerRow& row) {
  const Condition& is = row.condition;
  return (row.gone() ? kGone : 0) | (is.slow ? kSlow : 0) | (is.full ? kFull : 0) | (is.stalled ? kStalled : 0) |
         (is.leaving ? kLeaving : 0) | (is.unreachable ? kUnreachable : 0) | (is.mending ? kMending : 0) |
         (is.owes_records ? kOwesRecords : 0);
}

void set_flags(PeerRow& row, uint8_t flags, uint32_t age_seconds) {
  const auto has = [flags](Flag flag) { return (flags & flag) != 0; };
  row.gone_at = has(kGone) ? age_seconds + 1 : 0;
  row.condition = {has(kSlow),        has(kFull),    has(kStalled),    has(kLeaving),
                   has(kUnreachable), has(kMending), has(kOwesRecords)};
}

// In the order of a fact, before its flags.
auto fields_of(auto& row) {
  auto& peer = row.info;
  return std::tie(peer.id, peer.incarnation, peer.address.host, peer.address.port, peer.machine, peer.region, peer.area,
                  row.stamp);
}

std::string_view tail_of(const PeerRow& row) { return row.tail ? row.tail->bytes : std::string_view(); }

auto rank(const PeerRow& row) {
  return std::tuple(row.stamp, row.info.incarnation, row.info.address, row.info.machine, row.info.region, row.info.area,
                    row.gone(), flags_of(row), row.level, tail_of(row));
}

Key place_of(const PeerRow& row) { return Key{static_cast<uint64_t>(row.info.id)}; }

std::string amended(PeerRow row, uint32_t stamp, uint8_t flags) {
  row.stamp = stamp;
  set_flags(row, flags, 0);
  return row.fact();
}

// The hash tells whether the right row was amended.
uint32_t check_of(std::string_view fact) { return static_cast<uint32_t>(hash64(fact)); }

Kinship kinship_of(const PeerRow& row, const PeerRow* old) {
  const bool amends = old != nullptr && old->stamp != 0 && row.stamp <= UINT16_MAX &&
                      amended(*old, row.stamp, flags_of(row)) == row.fact();
  return amends ? Kinship::amendment : row.gone() ? Kinship::none : Kinship::basis;
}

}  // namespace

std::optional<PeerRow> PeerRow::parse(std::string_view fact, uint32_t age_seconds) {
  ByteReader reader(fact);
  PeerRow row;
  std::apply([&]<typename... Field>(Field&... field) { ((field = reader.read<Field>()), ...); }, fields_of(row));
  set_flags(row, reader.read<uint8_t>(), age_seconds);
  row.level = reader.read<Level>();
  if (!reader.ok() || reader.rest().size() > FactTail::kMaxBytes) {
    return std::nullopt;
  }
  if (!reader.done()) {
    row.tail = new FactTail(reader.rest());
  }
  return row;
}

bool PeerRow::is_part_time() const { return (tail_flags(*this) & kPartTime) != 0; }

bool PeerRow::is_refilling() const { return (tail_flags(*this) & kRefilling) != 0; }

bool PeerRow::refuses_writes() const { return condition.full && (tail_flags(*this) & kTakesWritesThoughFull) == 0; }

bool PeerRow::relays() const { return (tail_flags(*this) & kRelays) != 0; }

std::optional<Ipv6Host> PeerRow::ipv6_host() const {
  ByteReader reader(tail_of(*this));
  const bool follows = (reader.read<char>() & kIpv6HostFollows) != 0;
  const auto host = reader.read<Ipv6Host>();
  return follows && reader.ok() ? std::optional(host) : std::nullopt;
}

std::string PeerRow::fact() const {
  std::string out;
  out.reserve(sizeof(PeerRow));
  std::apply([&](const auto&... field) { (append(out, field), ...); }, fields_of(*this));
  append(out, flags_of(*this));
  append(out, level);
  out += tail_of(*this);
  return out;
}

PeerTable::PeerTable(Runtime& runtime, Gossip& gossip, const PeerInfo& self, Level level, bool client_only,
                     std::function<void()> on_change)
    : runtime_(runtime),
      gossip_(gossip),
      self_(self),
      level_(level),
      client_only_(client_only),
      started_(runtime.clock.now()) {
  gossip.add_topic(TopicId::peers, *this);
  if (!client_only) {
    store({.info = self, .level = level, .stamp = 1, .tail = own_tail(self.is_part_time ? kPartTime : char{0})});
  }
  on_change_ = std::move(on_change);
}

uint32_t PeerTable::age_seconds() const { return static_cast<uint32_t>((runtime_.clock.now() - started_) / 1s); }

void PeerTable::merge(std::string_view fact) {
  if (const std::optional<PeerRow> claim = PeerRow::parse(fact, age_seconds())) {
    consider(*claim);
  }
}

std::string PeerTable::abridge(std::string_view fact) const {
  const PeerRow row = *PeerRow::parse(fact, 0);
  std::string out;
  append(out, static_cast<uint32_t>(static_cast<uint64_t>(row.info.id) >> 32));
  append(out, static_cast<uint16_t>(row.stamp));
  append(out, flags_of(row));
  append(out, check_of(fact));
  return out;
}

std::optional<std::string> PeerTable::restore(std::string_view abridged) const {
  ByteReader reader(abridged);
  const Range ids{Key{uint64_t{reader.read<uint32_t>()} << 32}, 32};
  const auto stamp = reader.read<uint16_t>();
  const auto flags = reader.read<uint8_t>();
  const auto check = reader.read<uint32_t>();
  std::optional<std::string> restored;
  rows_.ascend({static_cast<uint64_t>(ids.first), 0}, [&](const PeerRow& row) {
    if (!reader.ok() || !ids.contains(place_of(row))) {
      return false;
    }
    if (std::string fact = amended(row, stamp, flags); check_of(fact) == check) {
      restored = std::move(fact);
      return false;
    }
    restored = row.stamp > stamp ? row.fact() : restored;
    return true;
  });
  return restored;
}

std::optional<Surprise> PeerTable::surprise_in(std::string_view fact) const {
  const std::optional<PeerRow> claim = PeerRow::parse(fact, 0);
  if (!claim || claim->stamp <= kOrdinaryStampStep) {
    return std::nullopt;
  }
  const PeerRow* known = find(claim->info.id);
  if (known != nullptr ? claim->stamp <= known->stamp + kOrdinaryStampStep : claim->gone()) {
    return std::nullopt;
  }
  return Surprise{place_of(*claim), std::string(fact), {claim->info.id}, known == nullptr};
}

Stance PeerTable::stance_on(std::string_view gist, Address /*teller*/) const {
  const std::optional<PeerRow> claim = PeerRow::parse(gist, 0);
  const PeerRow* known = claim ? find(claim->info.id) : nullptr;
  if (known == nullptr) {
    return Stance::none;
  }
  return known->stamp >= claim->stamp ? Stance::confirms : Stance::denies;
}

void PeerTable::consider(PeerRow claim) {
  if (claim.info.id == self_.id && claim.info.incarnation != self_.incarnation && claim.alive()) {
    other_run_ = {claim.info, other_run_.claims + 1};
  }
  const PeerRow* known = find(claim.info.id);
  if (client_only_ && known != nullptr && claim.alive() && claim.info.incarnation != known->info.incarnation &&
      rank(claim) < rank(*known)) {
    disputes_ ? dispute(claim.info.id) : store(claim);
    return;
  }
  // Refusing tombstones of strangers is what lets each peer forget them in its own time.
  if (known != nullptr ? rank(claim) <= rank(*known) : claim.gone()) {
    return;
  }
  if (known != nullptr && claim.info.id == self_.id && !client_only_) {
    PeerRow own = *known;
    own.stamp = claim.stamp + 1;
    store(own);
    return;
  }
  // An earlier run on this peer's folder or at its address has surely ended.
  if (client_only_ ? claim.info.id == self_.id : claim.info.address == self_.address) {
    claim.gone_at = age_seconds() + 1;
  }
  store(claim);
}

// Not during the merge, whose news is never passed back to its source.
void PeerTable::dispute(PeerId id) {
  disputed_.insert(id);
  dispute_timer_.set(runtime_.clock.now(), [this] {
    for (const PeerId disputed : std::exchange(disputed_, {})) {
      if (const PeerRow* row = find(disputed)) {
        gossip_.announce(TopicId::peers, place_of(*row), row->fact());
      }
    }
  });
}

void PeerTable::store(const PeerRow& row) {
  const Kinship kinship = kinship_of(row, find(row.info.id));
  if (const PeerRow* old = find(row.info.id); old != nullptr && old->alive()) {
    --alive_at_level_[old->level];
    gossip_.removed(TopicId::peers, place_of(*old), old->fact());
    count_out(*old);
    if (owing_records_.erase(row.info.id) > 0) {
      debts_.at(row.info.id).last_stated = runtime_.clock.now();
    }
    if (row.gone() && !row.condition.leaving) {
      losses_.add(row.info.id);
    }
  }
  if (row.gone()) {
    gossip_.announce(TopicId::peers, place_of(row), row.fact(), kinship);
  } else if (row.alive()) {
    ++alive_at_level_[row.level];
    gossip_.added(TopicId::peers, place_of(row), row.fact(), kinship);
    count_in(row);
    if (row.condition.owes_records) {
      const Time now = runtime_.clock.now();
      std::erase_if(debts_, [&](const auto& debt) {
        return !owing_records_.contains(debt.first) && now >= debt.second.last_stated + kPauseBetweenDebts;
      });
      debts_.try_emplace(row.info.id, Debt{now, now});
      owing_records_.insert(row.info.id);
    }
    if (const PeerRow* old = find(row.info.id); old != nullptr && old->gone()) {
      losses_.note_return(row.info.id);
    }
  }
  if (!row.alive() && row.info.id != self_.id) {
    missing_.put({row.info.id, row.gone_at});
  } else if (missing_.find(row.order()) != nullptr) {
    missing_.erase(row.order());
  }
  rows_.put(row);
  if (watcher_ != nullptr) {
    watcher_->peer_changed(row.info.id);
  }
  if (on_change_) {
    on_change_();
  }
}

bool PeerTable::has_new_debtor(Duration patience) const {
  return std::ranges::any_of(owing_records_,
                             [&](PeerId id) { return runtime_.clock.now() < debts_.at(id).since + patience; });
}

size_t PeerTable::count_from(Level level) const {
  return std::accumulate(alive_at_level_.lower_bound(level), alive_at_level_.end(), size_t{0},
                         [](size_t sum, const auto& entry) { return sum + entry.second; });
}

void PeerTable::count_in(const PeerRow& row) {
  const PeerInfo& peer = row.info;
  ++alive_;
  alive_by_address_.add(peer.address.packed(), peer.id);
  alive_by_machine_.add(peer.machine, peer.id);
  regions_.add(peer.region);
  areas_.add(peer.area);
  landscape_for_outage_.reset();
  const Mates::value_type rank{peer.address, peer.id};
  Machine& machine = machines_[peer.machine];
  if (!row.is_part_time() && machine.steady++ == 0) {
    ++steady_machines_;
  }
  if (machine.alive++ == 0 || (machine.first && rank < *machine.first)) {
    machine.first = rank;
  }
  if (peer.machine == self_.machine) {
    mates_.insert(rank);
  }
}

void PeerTable::count_out(const PeerRow& row) {
  const PeerInfo& peer = row.info;
  --alive_;
  alive_by_address_.remove(peer.address.packed(), peer.id);
  alive_by_machine_.remove(peer.machine, peer.id);
  regions_.remove(peer.region);
  areas_.remove(peer.area);
  landscape_for_outage_.reset();
  const Mates::value_type rank{peer.address, peer.id};
  Machine& machine = machines_.at(peer.machine);
  if (!row.is_part_time() && --machine.steady == 0) {
    --steady_machines_;
  }
  if (--machine.alive == 0) {
    machines_.erase(peer.machine);
  } else if (machine.first == rank) {
    machine.first.reset();
  }
  mates_.erase(rank);
}

const Landscape& PeerTable::landscape() const {
  if (const bool is_outage = has_mass_outage(); std::exchange(landscape_for_outage_, is_outage) != is_outage) {
    landscape_.update(machine_count(), regions_, areas_, !is_outage);
  }
  return landscape_;
}

PeerInfo PeerTable::located(PeerInfo peer) const {
  if (const PeerRow* row = find(peer.id); row != nullptr && row->stamp != 0) {
    peer.area = row->info.area;
  }
  return peer;
}

const PeerRow* PeerTable::first_on(uint32_t machine) {
  const auto known = machines_.find(machine);
  if (known == machines_.end()) {
    return nullptr;
  }
  std::optional<Mates::value_type>& first = known->second.first;
  if (!first) {
    for (const PeerId id : alive_by_machine_.find(machine)) {
      const PeerInfo& peer = find(id)->info;
      if (const Mates::value_type rank{peer.address, id}; peer.machine == machine && (!first || rank < *first)) {
        first = rank;
      }
    }
  }
  return first ? find(first->second) : nullptr;
}

void PeerTable::recall(Key place, const Visitor& visit) const {
  if (const PeerRow* row = find(PeerId{static_cast<uint64_t>(place)})) {
    // A tombstone counts only with those who have heard of the peer.
    if (row->gone()) {
      visit(PeerRow{.info = row->info, .stamp = row->stamp}.fact());
    }
    visit(row->fact());
  }
}

void PeerTable::scan(Range places, const Visitor& visit) const {
  rows_.ascend({static_cast<uint64_t>(places.first), 0}, [&](const PeerRow& row) {
    const bool inside = places.contains(place_of(row));
    if (inside && (row.alive() || row.gone())) {
      visit(row.fact());
    }
    return inside;
  });
}

void PeerTable::mention(const PeerInfo& peer) {
  if (find(peer.id) == nullptr) {
    consider({.info = peer});
  }
}

void PeerTable::report_gone(const PeerInfo& peer) {
  if (const PeerRow* row = find(peer.id); row != nullptr && !row->gone() && row->info.incarnation == peer.incarnation) {
    const bool is_self = peer.id == self_.id;
    store({row->info,
           {.leaving = is_self, .unreachable = is_self && row->condition.unreachable},
           row->level,
           row->stamp,
           age_seconds() + 1,
           row->tail});
  }
}

void PeerTable::report_staying() {
  if (const PeerRow* row = find(self_.id); !client_only_ && row->gone()) {
    store({.info = self_,
           .condition = {.unreachable = row->condition.unreachable},
           .level = level_,
           .stamp = row->stamp + 1,
           .tail = row->tail});
  }
}

void PeerTable::declare(Condition condition) {
  change_own_condition([&](Condition& own) {
    condition.unreachable = own.unreachable;
    condition.mending = own.mending;
    condition.owes_records = own.owes_records;
    own = own.leaving ? own : condition;
  });
}

void PeerTable::declare_unreachable(bool is_unreachable) {
  change_own_condition([=](Condition& own) { own.unreachable = is_unreachable; });
}

void PeerTable::declare_mending(bool is_mending) {
  change_own_condition([=](Condition& own) { own.mending = is_mending; });
}

void PeerTable::declare_owing_records(bool owes) {
  change_own_condition([=](Condition& own) { own.owes_records = owes; });
}

void PeerTable::declare_part_time(bool is_part_time) { declare_in_tail(kPartTime, is_part_time); }

void PeerTable::declare_refilling(bool is_refilling) { declare_in_tail(kRefilling, is_refilling); }

void PeerTable::declare_taking_writes_though_full(bool does) { declare_in_tail(kTakesWritesThoughFull, does); }

void PeerTable::declare_area(uint32_t area) {
  if (std::exchange(self_.area, area) != area && !client_only_) {
    PeerRow own = *find(self_.id);
    own.info.area = area;
    ++own.stamp;
    store(own);
  }
}

void PeerTable::declare_relaying(std::optional<Ipv6Host> ipv6_host) {
  if (!client_only_) {
    declare_tail(static_cast<char>(tail_flags(*find(self_.id)) | kRelays), ipv6_host);
  }
}

void PeerTable::declare_in_tail(char flag, bool is_set) {
  if (const PeerRow* own = find(self_.id); !client_only_ && ((tail_flags(*own) & flag) != 0) != is_set) {
    declare_tail(static_cast<char>(tail_flags(*own) ^ flag), own->ipv6_host());
  }
}

void PeerTable::declare_tail(char flags, std::optional<Ipv6Host> ipv6_host) {
  PeerRow own = *find(self_.id);
  own.tail = own_tail(flags, ipv6_host);
  ++own.stamp;
  store(own);
}

void PeerTable::change_own_condition(const std::function<void(Condition&)>& change) {
  if (client_only_) {
    return;
  }
  PeerRow own = *find(self_.id);
  const Condition before = own.condition;
  change(own.condition);
  if (own.condition != before) {
    ++own.stamp;
    store(own);
  }
}

void PeerTable::forget_long_gone() {
  const std::chrono::seconds keep = rows_.size() - alive_ > kFewGone ? kKeepManyGone : kKeepFewGone;
  forget_gone_before(age_seconds() - keep.count());
}

void PeerTable::forget_gone_before(int64_t cutoff) {
  std::vector<RingOrder> forgotten;
  missing_.ascend({}, [&](const Missing& peer) {
    if (peer.gone_at != 0 && peer.gone_at < cutoff) {
      forgotten.push_back(peer.order());
    }
    return forgotten.size() < kMostForgottenInASecond;
  });
  if (forgotten.size() == kMostForgottenInASecond) {
    forget_timer_.set(runtime_.clock.now() + 1s, [this, cutoff] { forget_gone_before(cutoff); });
  }
  for (const RingOrder& order : forgotten) {
    rows_.erase(order);
    missing_.erase(order);
    losses_.forget(PeerId{order.first});
    if (watcher_ != nullptr) {
      watcher_->peer_changed(PeerId{order.first});
    }
  }
}

void PeerTable::walk(Key key, const std::function<bool(const PeerRow&)>& goes_on) const {
  size_t left = alive_;
  const auto visit = [&](const PeerRow& row) { return left > 0 && (!row.alive() || (goes_on(row) && --left > 0)); };
  if (rows_.ascend({static_cast<uint64_t>(key), 0}, visit)) {
    rows_.ascend({}, visit);
  }
}

std::vector<PeerInfo> PeerTable::near(Key key, size_t count) const {
  std::vector<PeerInfo> peers;
  walk(key, [&](const PeerRow& row) {
    if (peers.size() < count) {
      peers.push_back(row.info);
    }
    return peers.size() < count;
  });
  return peers;
}

std::vector<PeerInfo> PeerTable::sample(size_t count) const {
  std::vector<PeerInfo> peers;
  if (2 * std::min(count, alive_) >= alive_) {
    peers = near(Key{}, alive_);
    std::shuffle(peers.begin(), peers.end(), runtime_.random);
    peers.resize(std::min(count, alive_));
    return peers;
  }
  while (peers.size() < count) {
    const PeerRow& row = rows_.at(runtime_.random.below(rows_.size()));
    if (row.alive() && std::ranges::find(peers, row.info) == peers.end()) {
      peers.push_back(row.info);
    }
  }
  return peers;
}

std::vector<PeerInfo> PeerTable::sample_steady_machines(size_t count) const {
  std::vector<PeerInfo> peers;
  walk(Key{runtime_.random()}, [&](const PeerRow& row) {
    if (!row.is_part_time() && std::ranges::count(peers, row.info.machine, &PeerInfo::machine) == 0) {
      peers.push_back(row.info);
    }
    return peers.size() < std::min(count, steady_machines_);
  });
  return peers;
}

std::optional<PeerInfo> PeerTable::at_address(Address address) const {
  for (const PeerId id : alive_by_address_.find(address.packed())) {
    if (const PeerInfo& peer = find(id)->info; peer.address == address) {
      return peer;
    }
  }
  return std::nullopt;
}

std::optional<PeerInfo> PeerTable::sample_missing() const {
  if (missing_.size() == 0) {
    return std::nullopt;
  }
  const Missing& one = missing_.at(runtime_.random.below(missing_.size()));
  const Missing& other = missing_.at(runtime_.random.below(missing_.size()));
  return find((one.gone_at > other.gone_at ? one : other).peer)->info;
}

}  // namespace mosaic::dht
