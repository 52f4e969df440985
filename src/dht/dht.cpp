#include "dht/dht.h"

#include <algorithm>
#include <ranges>

#include "dht/consensus/acceptor.h"
#include "dht/consensus/leases.h"
#include "dht/directory/doubts.h"
#include "dht/gossip/gossip.h"
#include "dht/liveness/own_absences.h"
#include "dht/placement/balancer.h"
#include "dht/placement/founding.h"
#include "dht/placement/homecoming.h"
#include "dht/placement/leaving.h"
#include "dht/placement/makeup_finder.h"
#include "dht/placement/self_check.h"
#include "dht/reads/reads.h"
#include "dht/recovery/forced_recovery.h"
#include "dht/recovery/leftovers.h"
#include "dht/recovery/rescue.h"
#include "dht/regions/area_finder.h"
#include "dht/regions/first_areas.h"
#include "dht/replication/cross_checks.h"
#include "dht/replication/filler.h"
#include "dht/replication/hubs.h"
#include "dht/replication/inquests.h"
#include "dht/replication/replicator.h"
#include "dht/replication/trials.h"
#include "dht/upgrade/gate.h"
#include "runtime/hash.h"

namespace mosaic::dht {
namespace {

constexpr std::string_view kIdNote = "peer-id";
// By then the seats of whoever had the address before have been taken over or given away.
constexpr Duration kNewFor = 10min;
constexpr Duration kPoll = 100ms;

// One note holds both, or damage could leave a new folder its id and make it look established.
struct Identity {
  static Identity of(const Store& store) {
    ByteReader note(store.notes().find(kIdNote)->second);
    return {note.read<PeerId>(), std::string(note.rest())};
  }
  void save(Store& store) const { store.put_note(kIdNote, std::string(bytes_of(id)) + new_at); }
  bool is_established() const { return new_at.empty(); }

  PeerId id;
  // The address at which the folder is new.
  std::string new_at;
};

PeerInfo identify(Runtime& runtime, transport::Rpc& rpc, Store& store, const Options& options) {
  const std::string address = rpc.self().address.text();
  if (!store.notes().contains(kIdNote)) {
    Identity{PeerId{runtime.random()}, address}.save(store);
  }
  Identity identity = Identity::of(store);
  // Earlier versions noted no address. But a folder that has nothing beside its id has never had a seat.
  const bool is_new = !identity.is_established() || store.notes().size() == 1;
  if (is_new && identity.new_at != address) {
    identity.new_at = Replicas::are_any_in(store) ? "" : address;
    identity.save(store);
  }
  const auto label = static_cast<uint32_t>(hash64(options.region));
  return {identity.id,
          rpc.self().incarnation,
          rpc.self().address,
          static_cast<uint32_t>(hash64(options.machine)),
          options.region.empty() && options.provider != 0 ? options.provider : label,
          AreaFinder::last_found(store, label),
          identity.is_established(),
          options.is_part_time()};
}

std::string role_name(const Member& member) {
  if (member.holds()) {
    return member.role == Role::serving ? "serving" : "filling";
  }
  return member.suspended ? "suspended" : "witness";
}

void add_trouble(std::vector<Trouble>& troubles, const Trouble& trouble) {
  const auto known = std::ranges::find_if(
      troubles, [&](const Trouble& other) { return other.peer == trouble.peer && other.kind == trouble.kind; });
  Trouble& listed = known == troubles.end() ? troubles.emplace_back(trouble) : *known;
  listed.lasted = std::max(listed.lasted, trouble.lasted);
}

}  // namespace

struct Dht::Parts {
  Parts(Runtime& runtime, transport::Rpc& rpc, Store& store, Options given, Gate::Leave leave)
      : options(std::move(given)),
        level(runtime, rpc, store, options.release),
        gossip(runtime, rpc, options.client_only),
        directory(runtime, rpc, gossip, identify(runtime, rpc, store, options), options.contacts, options.client_only,
                  options.release.highest),
        doubts(runtime, rpc, gossip, directory),
        gate(runtime, directory, level, options.client_only ? nullptr : std::move(leave)),
        context{runtime, rpc, store, directory, options, directory.self()},
        replicas(context,
                 [this](Replica& replica, const std::optional<Config>& earlier) { epoch_changed(replica, earlier); }),
        admission(runtime, rpc),
        reads(runtime, rpc, directory, replicas),
        loads(context, replicas),
        inquests(context, replicas, [this] { reconfigurer.review_soon(); }),
        probes(context, [this](Incarnation late) { inquests.open_in_turn(late); }),
        leases(context, replicas, probes,
               {[this] { return loads.own(); },
                [this](Address from, const wire::Load& load) { loads.heard(from, load); }}),
        acceptor(context, replicas),
        surveyor(context, replicas),
        self_check(context, replicas, surveyor),
        makeup_finder(context, replicas),
        roll_call(context, replicas),
        recovery(context, replicas, surveyor, reads.hearings()),
        leftovers(context, replicas, loads),
        reconfigurer(context, replicas, probes, loads, surveyor),
        balancer(context, replicas, loads, reconfigurer),
        homecoming(context, replicas, loads, reconfigurer),
        filler(context, replicas, [this] { reconfigurer.review_soon(); }),
        rescue(context, replicas, surveyor, loads, filler),
        detours(context,
                [this](Incarnation late, bool is_silent) {
                  context.neighbours.note_demand(context.now());
                  inquests.open(late, is_silent);
                }),
        replicator(context, replicas, detours),
        writer(context, detours),
        hubs(context, writer, admission) {
    admission.heed([this] { return directory.grades().own_lag(); });
    level.consult(directory);
    context.self.is_part_time = is_part_time();
    context.neighbours.on_demand([this] { reconfigurer.review_soon(); });
    tasks.spawn(tick_forever());
    tasks.spawn(found_network(context, replicas, level));
    tasks.spawn(become_established());
  }

  // Whether this folder is an old disk of the member that is now at its address, from before a wipe. That member has
  // taken its seat at this very address, or has moved here since and the folder has no seat of its own left.
  bool was_displaced(const Config& earlier, const Config& later) const {
    const auto sits_here = [this](const Config& config, bool under_own_id) {
      return std::ranges::any_of(config.members, [&](const Member& member) {
        return member.peer.address == context.self.address && (member.peer.id == context.self.id) == under_own_id;
      });
    };
    const auto has_seat = [this](const Replica& one) { return !one.outdated() && one.config().seat_of(context.self); };
    return sits_here(later, false) && !sits_here(later, true) &&
           (sits_here(earlier, true) ||
            (earlier.seat_of(context.self) && std::ranges::none_of(replicas.all() | std::views::values, has_seat)));
  }

  // It counts from the next start.
  Task<> become_established() {
    const auto stands_in = [this](const Replica& replica) {
      const std::optional<size_t> seat = replica.config().seat_of(context.self);
      return seat && replica.config().members[*seat].peer.id != context.self.id;
    };
    while (!Identity::of(context.store).is_established()) {
      co_await Sleep(context.clock(), kNewFor, kSlackOfChores);
      if (replicas.lineage().is_confirmed() && std::ranges::none_of(replicas.all() | std::views::values, stands_in)) {
        Identity{context.self.id, {}}.save(context.store);
      }
    }
  }

  void epoch_changed(Replica& replica, const std::optional<Config>& earlier) {
    if (earlier && was_displaced(*earlier, replica.config())) {
      context.self.is_established = false;
      Identity{context.self.id, context.self.address.text()}.save(context.store);
    }
    // Without waiting for a write, so that the next epoch need not list them.
    for (const Drop& drop : replica.leads() ? replica.config().times.drops : std::vector<Drop>()) {
      std::ignore = context.drops.name(drop);
    }
    loads.epoch_changed(replica, earlier);
    replicator.epoch_changed(replica.config().range);
    detours.epoch_changed();
    filler.epoch_changed(replica, earlier);
    leases.hurry();
    reconfigurer.review_soon();
  }

  bool is_part_time() const { return options.is_part_time() || (options.counts_absences && absences.are_frequent()); }

  // All routine work shares one wake-up.
  Task<> tick_forever() {
    co_await context.store.sync();
    reconfigurer.review_soon();
    // Peers that start together should not beat together.
    co_await Sleep(context.clock(), context.runtime.random.jitter(kHeartbeatInterval) / 2);
    while (true) {
      absences.tick();
      context.self.is_part_time = is_part_time();
      context.directory.declare_part_time(context.self.is_part_time);
      replicas.tick();
      loads.tick();
      context.neighbours.tick(context.now(), context.rpc.is_congested() || context.rpc.are_several_machines_swamped(),
                              context.scale());
      gossip.excuse_lateness(context.neighbours.excuse());
      self_check.tick();
      makeup_finder.tick();
      area_finder.tick();
      recovery.tick();
      leftovers.tick();
      leases.beat();
      send_trials(context, replicas, probes);
      inquests.look_for_queues();
      filler.tick();
      rescue.tick();
      homecoming.tick();
      balancer.tick();
      reconfigurer.review_soon();
      co_await leases.next_beat();
    }
  }

  Task<WriteResult> write(Batch batch, WriteOptions how) {
    return how.through_hubs ? hubs.write(std::move(batch), std::move(how))
                            : writer.write(std::move(batch), std::move(how), {});
  }

  // What others save for it under the present root would be missing under the next.
  Task<WriteResult> write_once_not_invited(Batch batch, WriteOptions how) {
    while (replicas.lineage().is_invited()) {
      if (context.now() >= how.deadline) {
        co_return WriteResult{};
      }
      co_await Sleep(context.clock(), std::min<Duration>(kPoll, how.deadline - context.now()));
    }
    co_return co_await write(std::move(batch), std::move(how));
  }

  // Returns why something still is.
  Task<std::optional<std::string>> wait_until_nothing_is_owed(Time deadline) const {
    while (owes_data()) {
      if (context.now() >= deadline) {
        co_return "this peer has set records aside that the network has yet to take; it stays until they are handed in";
      }
      co_await Sleep(context.clock(), kPoll);
    }
    co_return obstacle_to_leaving();
  }

  bool has_caught_up(const Replica& replica) const {
    if (!replica.config().seat_of(context.self)) {
      return true;
    }
    const bool is_needed =
        replica.holds() && (replica.is_whole() || replica.config().count(Role::serving) < kMinCopies);
    return replica.place() && !replica.outdated() && (!is_needed || replicas.can_answer(replica.config().range.first));
  }

  void add_troubles(std::vector<Trouble>& troubles, const Replica& replica) const {
    const Time now = context.now();
    for (size_t place = 0; place < replica.config().members.size() && !replica.outdated(); ++place) {
      const Member& member = replica.config().members[place];
      if (member.suspended) {
        add_trouble(troubles, {member.peer, Trouble::Kind::suspended, now - replica.known_since(place)});
      }
      if (!replica.holds() || !(member.holds() || member.suspended)) {
        continue;
      }
      if (const Duration silence = context.neighbours.unanswered_for(member.peer.incarnation, now);
          silence > kLease && (member.suspended ? replica.leads() : member.votes)) {
        add_trouble(troubles, {member.peer, Trouble::Kind::silent, silence});
      } else if (const std::optional<Time> since = context.neighbours[member].full_since) {
        add_trouble(troubles, {member.peer, Trouble::Kind::full, now - *since});
      }
    }
  }

  Options options;
  OpenLevel level;
  Gossip gossip;
  Directory directory;
  Doubts doubts;
  Gate gate;
  Context context;
  Replicas replicas;
  OwnAbsences absences{context.network_clock, context.store};
  Admission admission;
  Reads reads;
  Loads loads;
  Inquests inquests;
  Probes probes;
  Leases leases;
  Acceptor acceptor;
  Surveyor surveyor;
  SelfCheck self_check;
  MakeupFinder makeup_finder;
  AreaFinder area_finder{context};
  Pivot pivot{context};
  RollCall roll_call;
  ForcedRecovery recovery;
  Leftovers leftovers;
  Reconfigurer reconfigurer;
  Balancer balancer;
  Homecoming homecoming;
  Filler filler;
  Rescue rescue;
  Detours detours;
  Replicator replicator;
  Writer writer;
  Hubs hubs;
  CrossChecks cross_checks{context, replicas, [this](Range keys) { filler.compare_soon(keys); }};
  bool was_ready = false;
  std::function<bool()> owes_data = [] { return false; };
  std::function<std::optional<std::string>()> obstacle_to_leaving = [] { return std::nullopt; };
  TaskScope tasks;
};

Dht::Dht(Runtime& runtime, transport::Rpc& rpc, Store& store, Options options)
    : parts_(std::make_unique<Parts>(runtime, rpc, store, std::move(options), std::bind_front(&Dht::leave, this))) {}

Dht::~Dht() = default;

Task<WriteResult> Dht::write(Batch batch, WriteOptions options) {
  return lineage().is_invited() ? parts_->write_once_not_invited(std::move(batch), std::move(options))
                                : parts_->write(std::move(batch), std::move(options));
}

Task<std::optional<Version>> Dht::take_version(Key key, Time deadline) {
  Batch batch;
  batch.add({.key = key});
  const WriteResult result = co_await parts_->writer.write(
      std::move(batch), {.deadline = deadline, .past_guards = true}, {.wants_version = true});
  co_return result.version != Version::none ? std::optional(result.version) : std::nullopt;
}

Task<WriteResult> Dht::take_version_unless_refused(Batch probe, Time deadline) {
  return parts_->writer.write(std::move(probe), {.deadline = deadline}, {.wants_version = true});
}

Reads& Dht::reads() { return parts_->reads; }

Admission& Dht::admission() { return parts_->admission; }

void Dht::add_write_guard(WriteGuard guard) { parts_->replicator.add_write_guard(std::move(guard)); }

void Dht::set_guest_guard(GuestGuard guard) { parts_->replicator.set_guest_guard(std::move(guard)); }

void Dht::let_past_guards(std::function<bool(const Batch&)> is_self_evident) {
  parts_->replicator.let_past_guards(std::move(is_self_evident));
}

void Dht::set_write_reporter(WriteReporter reporter) { parts_->replicator.set_write_reporter(std::move(reporter)); }

void Dht::add_foreground_write_guard(WriteGuard guard) {
  parts_->replicator.add_foreground_write_guard(std::move(guard));
}

std::optional<Epoch> Dht::leads(Key key) const {
  const Replica* replica = parts_->replicas.containing(key);
  return replica != nullptr && replica->leads() ? std::optional(replica->config().epoch) : std::nullopt;
}

std::optional<Holding> Dht::holding(Key key) const {
  const Replica* replica = parts_->replicas.containing(key);
  if (replica == nullptr) {
    return std::nullopt;
  }
  return Holding{replica->config().range, replica->config().epoch, replica->config().rebuild};
}

bool Dht::is_current(Key key) const { return parts_->replicas.can_answer(key); }

Task<bool> Dht::confirm(Key key) {
  Future<std::vector<Key>> confirmed = parts_->replicas.confirm({key});
  co_return !(co_await confirmed).empty();
}

size_t Dht::holder_count(Key key) const {
  const Replica* replica = parts_->replicas.containing(key);
  return replica != nullptr ? replica->config().holder_count() : 0;
}

Version Dht::next_version(Key key) {
  check(leads(key).has_value(), "only the first holder hands out versions");
  return parts_->replicas.containing(key)->next_version();
}

Future<bool> Dht::write_as_first_holder(const Batch& batch) {
  return parts_->replicator.write_as_first_holder(*parts_->replicas.containing((*batch.begin()).key), batch);
}

const PeerInfo& Dht::self() const { return parts_->context.self; }

Directory& Dht::directory() { return parts_->directory; }

Gossip& Dht::gossip() { return parts_->gossip; }

Lineage& Dht::lineage() { return parts_->replicas.lineage(); }

Level Dht::level() const { return parts_->level.get(); }

Gate& Dht::gate() { return parts_->gate; }
bool Dht::has_teams() { return parts_->context.has_teams(); }

Load Dht::mean_load() const { return parts_->loads.mean(); }

double Dht::holders_reads_per_second(Key key) const {
  const Replica* replica = parts_->replicas.containing(key);
  return replica != nullptr && replica->holds() ? parts_->loads.reads_of_holders(replica->config()) : 0;
}

Task<> Dht::refresh_mean_load() { return parts_->loads.resample(); }

Status Dht::status() const {
  Status status{.epochs_decided = parts_->reconfigurer.epochs_decided(),
                .tellings = parts_->context.fences.teller().tellings(),
                .told = parts_->context.fences.teller().told(),
                .repair_bytes_received = parts_->filler.bytes_received(),
                .stalled = parts_->self_check.is_stalled(),
                .awaited = parts_->self_check.awaited(),
                .behind_broken_paths = parts_->self_check.behind_broken_paths()};
  status.makeup = parts_->makeup_finder.makeup();
  bool caught_up = true;
  const size_t possible_holders = std::min(kHolders, parts_->directory.peer_count());
  for (const auto& [first, replica] : parts_->replicas.all()) {
    const Config& config = replica.config();
    const std::optional<size_t> mine = config.seat_of(self());
    caught_up &= parts_->has_caught_up(replica);
    status.recent_write_bytes += replica.recent_writes().bytes();
    status.repairs_in_progress += parts_->leftovers.may_be_taken_back(replica) ? 1 : 0;
    if (!mine) {
      continue;
    }
    const bool short_of_copies = config.count(Role::serving) < possible_holders || config.count(Role::filling) > 0;
    const bool short_of_voters =
        replica.leads() && config.voter_count() > kMinCopies && parts_->reconfigurer.has_silent_voter(replica);
    status.repairs_in_progress += short_of_copies || short_of_voters || !replica.place() || replica.damaged() ? 1 : 0;
    parts_->add_troubles(status.troubles, replica);
    std::vector<PeerInfo> suspended;
    for (const Member& member : config.members | std::views::filter(&Member::suspended)) {
      suspended.push_back(member.peer);
    }
    status.ranges.push_back({config.range, config.epoch, replica.place() ? role_name(*replica.me()) : "restarted",
                             config.peers(Role::serving), config.peers(Role::filling), config.peers(Role::witness),
                             suspended, parts_->loads.of(replica), parts_->replicas.can_answer(first),
                             replica.outdated(), config.unanimous, replica.lease_end(), config.times.fence});
  }
  parts_->was_ready |= caught_up && parts_->directory.covers_ring() && parts_->replicas.lineage().is_confirmed();
  status.ready = parts_->was_ready;
  return status;
}

const HubCounters& Dht::hub_counters() const { return parts_->hubs.counters(); }

Task<std::optional<std::string>> Dht::leave(Time deadline) {
  std::optional<std::string> refusal = co_await parts_->wait_until_nothing_is_owed(deadline);
  // No holder would answer a guest that asked for its seats.
  const bool may_have_seats = !parts_->context.options.client_only || !parts_->replicas.all().empty();
  if (!refusal && may_have_seats) {
    refusal = co_await dht::leave(parts_->context, parts_->replicas, parts_->roll_call, parts_->reconfigurer, deadline);
  }
  if (refusal) {
    co_return refusal;
  }
  // Handing over may have shown that a recovery has overruled a copy.
  refusal = co_await parts_->wait_until_nothing_is_owed(deadline);
  if (refusal) {
    parts_->context.leaving = false;
    parts_->directory.report_staying();
  }
  co_return refusal;
}

Task<> Dht::stop() { return parts_->replicas.close_store(); }

void Dht::stay_while(std::function<bool()> owes, std::function<std::optional<std::string>()> obstacle) {
  parts_->owes_data = std::move(owes);
  parts_->obstacle_to_leaving = std::move(obstacle);
}

Task<Recovery> Dht::force_recovery() { return parts_->recovery.run(); }

OverruledCopies& Dht::overruled_copies() { return parts_->replicas.overruled(); }

Task<bool> Dht::drop_overruled(Range range) { return parts_->replicas.drop_overruled(range); }

}  // namespace mosaic::dht
