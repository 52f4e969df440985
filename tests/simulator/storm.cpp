#include "tests/simulator/storm.h"

#include <fmt/format.h>

#include <algorithm>

#include "dht/context.h"

namespace mosaic::simulator {
namespace {

constexpr size_t kSmallestNetwork = 3;
constexpr size_t kMostDepartures = 2;
constexpr size_t kMostMoves = 2;
constexpr double kMostDrift = 0.02;
constexpr Duration kTimeToNoticeSlowness = 10s;
constexpr Duration kTimeToPublish = 5s;

std::vector<Address> addresses_of(const std::vector<Peer*>& peers) {
  std::vector<Address> addresses;
  std::ranges::transform(peers, std::back_inserter(addresses), [](const Peer* peer) { return peer->host.address(); });
  return addresses;
}

}  // namespace

Storm::Storm(Simulation& simulation, Kind kind, Backups& backups)
    : simulation_(simulation),
      cluster_(simulation.cluster),
      fabric_(simulation.world.fabric()),
      random_(simulation.world.random()),
      kind_(kind),
      backups_(backups),
      focus_(random_.chance(0.3) ? index::kFirstWord : dht::Key{random_()}),
      peers_at_start_(cluster_.members().size()) {
  std::vector<Strike> allowed = {&Storm::spoil_links, &Storm::partition, &Storm::cut_off_one, &Storm::pause,
                                 &Storm::skew_clock,  &Storm::slow_disk, &Storm::join,        &Storm::leave,
                                 &Storm::censor,      &Storm::censor,    &Storm::slow_down,   &Storm::slow_down};
  if (kind != Kind::deaths) {
    allowed.insert(allowed.end(), {&Storm::restart, &Storm::restart_several, &Storm::cut_power_everywhere,
                                   &Storm::restart_on_old_disk, &Storm::restart_on_empty_disk, &Storm::damage_disk,
                                   &Storm::restart_at_new_address, &Storm::fill_disk, &Storm::fail_syncs});
  }
  if (kind != Kind::deaths && cluster_.is_uneven()) {
    allowed.insert(allowed.end(), 2, &Storm::switch_off_machines);
  }
  simulation_.checker.set_calm(false);
  // Each storm leaves out about half of the faults, so that the others get the chance to pile up.
  strikes_ = {&Storm::heal, &Storm::back_up, kind == Kind::restarts ? &Storm::restart : &Storm::kill};
  for (const Strike strike : allowed) {
    if (random_.chance(0.5)) {
      strikes_.insert(strikes_.end(), 1 + random_.below(2), strike);
    }
  }
}

void Storm::rage(Duration length) {
  if (kind_ == Kind::slowness) {
    return require_service_despite_slowness(length);
  }
  const Time end = simulation_.world.now() + length;
  while (simulation_.world.now() < end && !simulation_.failed()) {
    await_moment();
    (this->*strikes_[random_.below(strikes_.size())])();
  }
}

// Random times rarely fall inside the short steps that matter, so some faults wait for one.
void Storm::await_moment() {
  suspect_ = nullptr;
  const auto await_peer = [this](const auto& is_busy) {
    for (int polls = 0; polls < 100 && suspect_ == nullptr; ++polls) {
      simulation_.run_for(20ms);
      const std::vector<Peer*> running = cluster_.running();
      const auto found = std::ranges::find_if(running, is_busy);
      suspect_ = found != running.end() ? *found : nullptr;
    }
    simulation_.run_for(random_.between({}, random_.chance(0.5) ? 5ms : 100ms));
  };
  switch (random_.below(6)) {
    case 0: {
      const uint64_t before = simulation_.users.writes().complete;
      simulation_.run_until([&] { return simulation_.users.writes().complete > before; }, 2s);
      return;
    }
    case 1:
      return await_peer([](Peer* peer) { return peer->node->index().status().in_progress > 0; });
    case 2:
      return await_peer([](Peer* peer) { return peer->node->dht().status().repairs_in_progress > 0; });
    case 3:
      return simulation_.run_for(random_.between({}, 20ms));
    default:
      return simulation_.run_for(random_.between({}, 5s));
  }
}

Peer& Storm::victim() {
  if (suspect_ != nullptr && !suspect_->gone && random_.chance(0.5)) {
    return *suspect_;
  }
  std::vector<Peer*> choice = random_.chance(0.6) ? cluster_.holders_of(focus_) : std::vector<Peer*>();
  std::erase_if(choice, [](const Peer* peer) { return peer->gone; });
  choice = choice.empty() ? cluster_.members() : choice;
  return *choice[random_.below(choice.size())];
}

std::vector<Peer*> Storm::some_members() {
  std::vector<Peer*> chosen = cluster_.members();
  std::erase_if(chosen, [this](const Peer*) { return random_.chance(0.5); });
  return chosen;
}

void Storm::later(Duration longest, std::function<void()> action) {
  const Duration wait = random_.between({}, random_.chance(0.3) ? longest / 20 : longest);
  timers_.emplace_back(simulation_.world.clock()).set(simulation_.world.now() + wait, std::move(action));
}

void Storm::note(const Peer& peer, std::string_view what) const {
  cluster_.note(fmt::format("{} {}", peer.name(), what));
}

void Storm::stop(Peer& peer) {
  if (peer.up() && random_.chance(0.4)) {
    count(Fault::clean_stop);
    cluster_.terminate({&peer});
    backups_[peer.number].push_back(peer.host.disk().snapshot());
    return;
  }
  const bool keeps_power = random_.chance(0.5);
  if (peer.up()) {
    count(keeps_power ? Fault::crash : Fault::power_cut);
  }
  keeps_power ? cluster_.crash(peer) : cluster_.cut_power(peer);
}

void Storm::start_soon(Peer& peer) {
  later(10s, [this, &peer] {
    if (!peer.up() && !peer.gone) {
      cluster_.start(peer);
    }
  });
}

bool Storm::may_forget(const Peer& peer) {
  const size_t most = peers_at_start_ - departing_.size() > kSmallestNetwork ? 2 : 1;
  // A peer that lost both its disk and its address would be a death.
  if (moved_.contains(peer.number) || (!forgetful_.contains(peer.number) && forgetful_.size() >= most)) {
    return false;
  }
  forgetful_.insert(peer.number);
  return true;
}

void Storm::spoil_links() {
  const auto sometimes = [this](double most) { return random_.chance(0.6) ? most * random_.below(101) / 100 : 0; };
  const simulated::Link link{.delay = random_.between(50us, random_.chance(0.3) ? 100ms : 2ms),
                             .jitter = random_.between({}, 5ms),
                             .loss = sometimes(0.25),
                             .duplication = sometimes(0.1),
                             .stragglers = sometimes(0.1),
                             .straggler_delay = random_.between(1ms, random_.chance(0.5) ? 12s : 50ms)};
  cluster_.note(fmt::format("links: {} us, loss {:.2f}, duplication {:.2f}, {:.2f} late by up to {} ms",
                            link.delay.count(), link.loss, link.duplication, link.stragglers,
                            link.straggler_delay / 1ms));
  cluster_.set_links(link);
}

void Storm::partition() {
  const std::vector<Address> side = addresses_of(some_members());
  const bool one_way = random_.chance(0.3);
  if (!side.empty() && side.size() < cluster_.members().size()) {
    count(one_way ? Fault::one_way_partition : Fault::partition);
  }
  for (const Address other : addresses_of(cluster_.members())) {
    if (std::ranges::count(side, other) > 0) {
      cluster_.note(fmt::format("{} is on the {} side of a partition", other.text(), one_way ? "mute" : "far"));
      continue;
    }
    for (const Address one : side) {
      one_way ? fabric_.block(one, other) : fabric_.partition({one}, {other});
    }
  }
  later(20s, [this] { heal(); });
}

void Storm::cut_off_one() {
  const Peer& peer = victim();
  const bool mute = random_.chance(0.6);
  const bool deaf = !mute || random_.chance(0.5);
  const bool from_all = random_.chance(0.7);
  count(mute && deaf ? Fault::partition : Fault::one_way_partition);
  note(peer, fmt::format("is {}{}to {} peers", mute ? "mute " : "", deaf ? "deaf " : "", from_all ? "all" : "some"));
  for (const Address other : addresses_of(from_all ? cluster_.members() : some_members())) {
    if (mute) {
      fabric_.block(peer.host.address(), other);
    }
    if (deaf) {
      fabric_.block(other, peer.host.address());
    }
  }
  later(20s, [this] { heal(); });
}

void Storm::censor() {
  using namespace dht::method;
  constexpr std::array kMethods = {kLearn,    kLearn,   kHeartbeat,       kHeartbeat,  kPropose,
                                   kSurvey,   kForward, kBackgroundWrite, kDifference, kDifference,
                                   kRollCall, kOffer,   kInquiry,         kHubWrite};
  const Peer& peer = victim();
  const bool incoming = random_.chance(0.5);
  const bool everyone = random_.chance(0.2);
  const std::optional<Address> address = everyone ? std::nullopt : std::optional(peer.host.address());
  for (size_t left = 1 + random_.below(3); left > 0; --left) {
    count(Fault::lost_method);
    const transport::Method method = kMethods[random_.below(kMethods.size())];
    cluster_.note(fmt::format("requests of method {} {} {} are lost", method.id, incoming ? "to" : "from",
                              everyone ? "anyone" : peer.name()));
    simulation_.censor.forbid(
        {.method = method, .from = incoming ? std::nullopt : address, .to = incoming ? address : std::nullopt});
  }
  later(20s, [this] { heal(); });
}

void Storm::heal() {
  cluster_.note("partitions heal");
  simulation_.censor.allow_all();
  fabric_.heal();
}

void Storm::pause() {
  Peer& peer = victim();
  if (!peer.up()) {
    return;
  }
  count(Fault::pause);
  note(peer, "is paused");
  peer.host.clock().pause();
  later(12s, [this, &peer] {
    note(peer, "resumes");
    peer.host.clock().resume();
  });
}

void Storm::skew_clock() {
  for (Peer* peer : cluster_.members()) {
    peer->host.clock().set_drift(random_.chance(0.5) ? kMostDrift : -kMostDrift);
  }
  Peer& peer = victim();
  count(Fault::drift);
  note(peer, "has a wrong calendar, and all clocks drift");
  peer.host.clock().set_calendar_error(std::chrono::seconds(random_.below(200'000)) - 100'000s);
}

void Storm::slow_disk() {
  Peer& peer = victim();
  count(Fault::slow_disk);
  note(peer, "has a slow disk");
  peer.host.disk().set_latency(1ms, random_.between(10ms, 2s));
}

Slowness Storm::draw_slowness(const Peer& peer) {
  Slowness slowness;
  switch (random_.below(5)) {
    case 0:
      count(Fault::thin_line);
      slowness.line.bytes_per_second_up = static_cast<double>(1000 << random_.below(7));
      slowness.line.bytes_per_second_down = random_.chance(0.5) ? slowness.line.bytes_per_second_up : 0;
      slowness.line.longest_queue = random_.between(50ms, 3s);
      note(peer, fmt::format("can send {} bytes a second, and receive {}", slowness.line.bytes_per_second_up,
                             slowness.line.bytes_per_second_down));
      break;
    case 1:
      count(Fault::lossy_line);
      slowness.line.loss = static_cast<double>(20 + random_.below(31)) / 100;
      slowness.line.delay = random_.between({}, 150ms);
      note(peer, fmt::format("loses {} of its datagrams", slowness.line.loss));
      break;
    case 2:
      count(Fault::narrow_line);
      slowness.line.mtu = 300 + random_.below(1100);
      note(peer, fmt::format("loses packets of over {} bytes", slowness.line.mtu));
      break;
    case 3:
      count(Fault::stutter);
      slowness.period = random_.between(200ms, 6s);
      slowness.stopped = random_.between(slowness.period / 20, slowness.period * 19 / 20);
      note(peer, fmt::format("stops for {} ms of every {}", slowness.stopped / 1ms, slowness.period / 1ms));
      break;
    default:
      count(Fault::slow_disk);
      slowness.sync_time = random_.between(200ms, 4s);
      slowness.syncs_per_second = 1s / std::chrono::duration<double>(slowness.sync_time / 4);
      note(peer, fmt::format("takes up to {} ms to sync", slowness.sync_time / 1ms));
  }
  return slowness;
}

std::vector<Peer*> Storm::begin_slow_spell(Peer& peer) {
  Slowness slowness = draw_slowness(peer);
  std::vector<Peer*> victims = {&peer};
  if (random_.chance(0.3)) {
    count(Fault::slow_machine);
    note(peer, "shares that with its machine");
    slowness.whole_machines = true;
    victims = cluster_.members();
    std::erase_if(victims, [&](Peer* other) { return &other->host.machine() != &peer.host.machine(); });
  }
  slow_spells_.emplace_back(std::in_place, simulation_.world, victims, slowness);
  return victims;
}

void Storm::slow_down() {
  Peer& peer = victim();
  begin_slow_spell(peer);
  later(30s, [this, &peer, &spell = slow_spells_.back()] {
    note(peer, "is quick again");
    spell.reset();
  });
}

void Storm::require_service_despite_slowness(Duration length) {
  const std::vector<Peer*> victims = begin_slow_spell(victim());
  std::vector<Peer*> healthy = cluster_.members();
  std::erase_if(healthy, [&](Peer* peer) { return std::ranges::count(victims, peer) > 0; });
  // With fewer machines, the slow one may have too many of a range's copies or votes to do without.
  std::set<size_t> machines;
  for (const Peer* peer : healthy) {
    machines.insert(cluster_.machine_of(peer->number));
  }
  const bool dispensable =
      victims.size() == 1 ? healthy.size() >= kSmallestNetwork : machines.size() >= kSmallestNetwork;
  simulation_.run_for(kTimeToNoticeSlowness);
  for (const Time end = simulation_.world.now() + length; simulation_.world.now() < end && !simulation_.failed();) {
    if (dispensable) {
      Users& users = simulation_.users;
      Image& image = users.new_image();
      const auto any_healthy = [&]() -> Peer& { return *healthy[random_.below(healthy.size())]; };
      if (simulation_.world.run(users.publish(any_healthy(), image, "a", kTimeToPublish)) != Answer::complete) {
        simulation_.checker.report("progress", "a slow peer keeps a publish from being acknowledged");
      } else if (simulation_.world.run(users.search_for_copy(any_healthy(), image)) != Answer::complete) {
        simulation_.checker.report("progress", "a slow peer keeps a search from being complete");
      }
    }
    simulation_.run_for(random_.between({}, 2s));
  }
}

void Storm::back_up() {
  for (Peer* peer : cluster_.members()) {
    backups_[peer->number].push_back(peer->host.disk().snapshot());
  }
}

void Storm::join() {
  count(Fault::join);
  cluster_.join();
}

void Storm::leave() {
  const size_t must_stay = kSmallestNetwork + (forgetful_.size() > 1 ? 1 : 0);
  if (Peer& peer = victim(); peer.up() && departing_.size() < kMostDepartures &&
                             peers_at_start_ - departing_.size() > must_stay && departing_.insert(peer.number).second) {
    count(Fault::leave);
    cluster_.begin_leaving(peer);
  }
}

void Storm::kill() {
  const bool tolerated = departing_.size() < kMostDepartures && peers_at_start_ - departing_.size() > kSmallestNetwork;
  if (Peer& peer = victim(); tolerated || (kind_ == Kind::ruin && cluster_.members().size() > 2)) {
    departing_.insert(peer.number);
    count(Fault::death);
    cluster_.kill_for_good(peer);
  }
}

void Storm::restart() {
  Peer& peer = victim();
  stop(peer);
  start_soon(peer);
}

void Storm::restart_several() {
  for (Peer* peer : some_members()) {
    stop(*peer);
    start_soon(*peer);
  }
}

void Storm::switch_off_machines() {
  count(Fault::machine_outage);
  const bool spares_one = random_.chance(0.5);
  const size_t machine = spares_one ? 0 : cluster_.machine_of(victim().number);
  const bool until_the_end = random_.chance(0.5);
  for (Peer* peer : cluster_.members()) {
    if ((cluster_.machine_of(peer->number) == machine) != spares_one) {
      cluster_.cut_power(*peer);
      if (!until_the_end) {
        start_soon(*peer);
      }
    }
  }
}

void Storm::cut_power_everywhere() {
  count(Fault::power_cut_everywhere);
  for (Peer* peer : cluster_.members()) {
    cluster_.cut_power(*peer);
    start_soon(*peer);
  }
}

void Storm::restart_on_old_disk() {
  Peer& peer = victim();
  const std::vector<simulated::MemoryDisk::Snapshot>& backups = backups_[peer.number];
  if (backups.empty() || !may_forget(peer)) {
    return;
  }
  stop(peer);
  const size_t backup = random_.chance(0.5) ? backups.size() - 1 : random_.below(backups.size());
  note(peer, fmt::format("gets backup {} of {} as its disk", backup + 1, backups.size()));
  count(Fault::old_disk);
  peer.host.disk().restore(backups[backup]);
  start_soon(peer);
}

void Storm::restart_on_empty_disk() {
  if (Peer& peer = victim(); may_forget(peer)) {
    stop(peer);
    note(peer, "is wiped");
    count(Fault::empty_disk);
    peer.host.disk().wipe();
    start_soon(peer);
  }
}

void Storm::restart_at_new_address() {
  Peer& peer = victim();
  if (forgetful_.contains(peer.number) || moved_.size() >= kMostMoves) {
    return;
  }
  moved_.insert(peer.number);
  stop(peer);
  const Address address = simulation_.world.new_address();
  note(peer, "moves to " + address.text());
  count(Fault::new_address);
  peer.host.move_to(address);
  start_soon(peer);
}

void Storm::damage_disk() {
  if (Peer& peer = victim(); may_forget(peer)) {
    note(peer, "has damage in " + peer.host.disk().damage_any().value_or("no file"));
    peer.harmed_at = simulation_.world.now();
    count(Fault::damaged_disk);
    peer.may_hide_damage = true;
    failed_disks_.insert(peer.number);
  }
}

void Storm::fill_disk() {
  Peer& peer = victim();
  count(Fault::full_disk);
  note(peer, "has a full disk");
  simulated::MemoryDisk& disk = peer.host.disk();
  disk.set_capacity(disk.used_bytes() + random_.below(8000));
  later(20s, [this, &peer] {
    note(peer, "has room again");
    peer.host.disk().set_capacity(simulated::MemoryDisk::kDefaultCapacity);
  });
}

void Storm::fail_syncs() {
  Peer& peer = victim();
  count(Fault::failing_syncs);
  note(peer, "fails its syncs");
  peer.host.disk().set_failing(true);
  failed_disks_.insert(peer.number);
  later(5s, [&peer] { peer.host.disk().set_failing(false); });
}

void Storm::clear() {
  cluster_.note("the storm ends");
  timers_.clear();
  slow_spells_.clear();
  heal();
  cluster_.set_links({});
  simulation_.checker.set_calm(true);
  for (Peer* peer : cluster_.members()) {
    simulated::MemoryDisk& disk = peer->host.disk();
    disk.set_failing(false);
    disk.set_capacity(simulated::MemoryDisk::kDefaultCapacity);
    disk.set_latency(simulated::MemoryDisk::kUsualLeastLatency, simulated::MemoryDisk::kUsualMostLatency);
    peer->host.clock().resume();
    // A store takes no more writes after a failed sync, and finds damage in its log only when it opens.
    if (failed_disks_.contains(peer->number)) {
      cluster_.crash(*peer);
    }
    if (!peer->up()) {
      cluster_.start(*peer);
    }
    // Damage that stayed hidden would add to the next storm's.
    if (forgetful_.contains(peer->number)) {
      peer->node->store().scan({}, {}, dht::Range{}.last(), [](const dht::Entry&) { return true; });
    }
  }
  cluster_.make_up_two_machines();
}

}  // namespace mosaic::simulator
