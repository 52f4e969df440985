#include "dht/replication/difference.h"

#include <algorithm>
#include <numeric>

#include "dht/common_wire.h"
#include "runtime/hash.h"

namespace mosaic::dht {
namespace {

// Each bounds how long one step keeps a peer's thread from searches.
constexpr size_t kStretchEntries = 1024;
constexpr size_t kStretchBytes = size_t{512} * 1024;
constexpr size_t kPageBytes = size_t{64} * 1024;
constexpr int kMaxBatchesNamed = 2048;
constexpr size_t kMaxStretches = 64;
// Nothing waits for a comparison between serving holders, so it reads in short bursts.
constexpr size_t kStretchesOfAComparison = 2;
constexpr size_t kBytesBetweenSyncs = size_t{4} << 20;
constexpr size_t kCostOfMoving = 4;
constexpr Duration kQueueWorthSparing = 100us;
constexpr Duration kPageTimeout = 4s;

uint64_t hash_of(const Entry& entry) {
  return hash64(entry.name, hash64(bytes_of(entry.version), static_cast<uint64_t>(entry.key)));
}

template <typename Place>
wire::Position position_of(const Place& place) {
  wire::Position position;
  position.set_key(static_cast<uint64_t>(place.key));
  position.set_name(std::string(place.name));
  return position;
}

Difference::Cursor cursor_at(const wire::Position& position) { return {Key{position.key()}, position.name()}; }

std::optional<Difference::Cursor> end_of(const wire::DifferenceRequest& request) {
  return request.has_until() ? std::optional(cursor_at(request.until())) : std::nullopt;
}

bool is_before(const Entry& entry, const std::optional<Difference::Cursor>& end) {
  return !end || std::tuple(entry.key, entry.name) < std::tuple(end->key, std::string_view(end->name));
}

// A range that keeps all its copies is only being moved for balance, and searches should not notice that. A peer that
// is leaving has reported itself gone.
bool can_wait(const Config& config, const Directory& directory) {
  const size_t staying = std::ranges::count_if(config.members, [&](const Member& member) {
    return member.role == Role::serving && !directory.is_gone(member.peer.id);
  });
  return staying >= kHolders;
}

}  // namespace

Difference::Difference(Context& context, Replicas& replicas) : context_(context), replicas_(replicas) {
  context_.rpc.answer<wire::DifferenceRequest>(
      method::kDifference, tasks_,
      [this](transport::Contact /*from*/, wire::DifferenceRequest request) { return answer(std::move(request)); });
  context_.rpc.serve(method::kRecent, [this](const transport::Request& request) {
    if (wire::RecentRequest asked; asked.ParseFromString(request.body)) {
      request.reply(answer(asked).SerializeAsString());
    }
  });
}

Difference::Stretch Difference::read_stretch(Range range, const Cursor& from, const std::optional<Cursor>& until) {
  Stretch stretch;
  context_.store.scan(from.key, from.name, range.last(), [&](const Entry& entry) {
    if (!is_before(entry, until)) {
      return false;
    }
    if (stretch.hashes.size() == kStretchEntries || stretch.bytes >= kStretchBytes) {
      stretch.next = {entry.key, std::string(entry.name)};
      return false;
    }
    stretch.hashes.push_back(hash_of(entry));
    stretch.bytes += entry.name.size() + entry.value.size();
    return true;
  });
  return stretch;
}

Task<Difference::Digest> Difference::digest(Range range, Cursor from, std::optional<Cursor> until, size_t stretches) {
  Digest digest{.next = std::move(from)};
  for (size_t done = 0; done < stretches && digest.next; ++done) {
    if (done > 0) {
      co_await Sleep(context_.clock(), 0s);
    }
    Stretch stretch = read_stretch(range, *digest.next, until);
    digest = {std::reduce(stretch.hashes.begin(), stretch.hashes.end(), digest.sum), std::move(stretch.next),
              digest.bytes + stretch.bytes};
  }
  co_return digest;
}

Task<Difference::Digest> Difference::describe(Range range, Cursor cursor, size_t stretches,
                                              wire::DifferenceRequest& request) {
  Digest held;
  if (stretches == 0) {
    Stretch stretch = read_stretch(range, cursor, std::nullopt);
    request.set_hashes(std::string(bytes_of_all<uint64_t>(stretch.hashes)));
    held = {.next = std::move(stretch.next), .bytes = stretch.bytes};
  } else {
    held = co_await digest(range, cursor, std::nullopt, stretches);
    request.set_digest(held.sum);
  }
  request.set_stretches(stretches);
  *request.mutable_from() = position_of(cursor);
  request.clear_until();
  if (held.next) {
    *request.mutable_until() = position_of(*held.next);
  }
  co_return held;
}

Duration Difference::rest_after_reading(const Replica& replica, size_t bytes) {
  if (!replica.is_whole() && replica.config().count(Role::serving) < kMinCopies) {
    return 0s;
  }
  const Time now = context_.now();
  const size_t cost = bytes * (replica.is_whole() ? kCostOfMoving : 1);
  read_until_ = std::max(read_until_, now) + (Duration(1s) * cost / context_.options.repair_bytes_per_second);
  return bytes > 0 ? read_until_ - now : 0s;
}

Replica* Difference::still_pulling(const Config& config, transport::Contact from, wire::Verdict verdict) {
  const Epoch admitted = config.members[*config.place_of(context_.self.incarnation)].admitted;
  Replica* replica = replicas_.containing(config.range.first);
  if (replica->config().range != config.range || !replica->holds() || replica->me()->admitted != admitted) {
    return nullptr;
  }
  if (verdict == wire::BEHIND && !replica->outdated()) {
    replicas_.teach(from, *replica);
  }
  return verdict == wire::GRANTED ? replica : nullptr;
}

bool Difference::store(Replica& replica, const Batch& entries) {
  if (!entries.empty() && !context_.store.apply(entries)) {
    context_.store_failed_at = context_.now();
    replica.set_unfit(true);
    return false;
  }
  bytes_received_ += entries.bytes().size();
  return true;
}

Task<std::optional<Difference::Recent>> Difference::pull_recent(Config config, transport::Contact from, Epoch since) {
  wire::RecentRequest request;
  *request.mutable_at() = range_epoch(config);
  request.set_since(since);
  for (const RecentWrites::Write& write : replicas_.containing(config.range.first)->recent_writes().all()) {
    if (write.epoch >= since && write.epoch < config.epoch && request.held_size() < kMaxBatchesNamed) {
      request.add_held(write.hash());
    }
  }
  std::ranges::sort(*request.mutable_held());
  while (auto reply = co_await context_.rpc.ask<wire::RecentReply>(from, method::kRecent, request, kPageTimeout)) {
    Replica* replica = still_pulling(config, from, reply->verdict());
    const std::optional<Batch> entries = Batch::parse(std::move(*reply->mutable_entries()));
    if (replica == nullptr || !entries || !store(*replica, *entries)) {
      break;
    }
    // A source that has restarted, or has forgotten a batch since the first page, says on the last that it lacks some.
    if (reply->resume() == 0) {
      co_return Recent{reply->complete(), reply->uneven()};
    }
    request.set_from(reply->resume());
  }
  co_return std::nullopt;
}

wire::RecentReply Difference::answer(const wire::RecentRequest& request) const {
  wire::RecentReply reply;
  const Range range = from_wire(request.at().range());
  const Replica* replica = std::as_const(replicas_).containing(range.first);
  // As in `may_supply`.
  if (replica == nullptr || request.at().epoch() > replica->config().epoch) {
    reply.set_verdict(wire::BEHIND);
    return reply;
  }
  Batch page;
  for (const RecentWrites::Write& write : replica->recent_writes().all()) {
    if (write.number < request.from() || write.epoch < request.since() || write.epoch >= request.at().epoch() ||
        std::ranges::binary_search(request.held(), write.hash())) {
      continue;
    }
    // One batch can nearly fill a message.
    if (!page.empty() && page.bytes().size() + write.batch.bytes().size() > kPageBytes) {
      reply.set_resume(write.number);
      break;
    }
    for (const Entry& entry : write.batch) {
      if (range.contains(entry.key)) {
        page.add(entry);
      }
    }
  }
  reply.set_entries(page.bytes());
  reply.set_verdict(replica->holds() && replica->config().range == range ? wire::GRANTED : wire::REFUSED);
  reply.set_complete(replica->recent_writes().has_all_after(request.since()));
  reply.set_uneven(replica->may_be_uneven());
  return reply;
}

Task<std::optional<DiskRead>> Difference::pull(Config config, std::vector<transport::Contact> from, Source source,
                                               Cursor& cursor) {
  wire::DifferenceRequest request;
  *request.mutable_at() = range_epoch(config);
  request.set_history_since(source == Source::listed_disk ? config.history_since : 0);
  std::optional<PeerInfo> supplier;
  // For the next digest to cover. With none, hashes are sent instead.
  size_t stretches = 0;
  size_t unsynced_bytes = 0;
  while (true) {
    const Digest held = co_await describe(config.range, cursor, stretches, request);
    const std::optional<Cursor>& until = held.next;
    auto reply =
        co_await context_.rpc.ask<wire::DifferenceReply>(from.front(), method::kDifference, request, kPageTimeout);
    Replica* replica = reply ? still_pulling(config, from.front(), reply->verdict()) : nullptr;
    if (replica == nullptr) {
      co_return std::nullopt;
    }
    const std::optional<Batch> entries = Batch::parse(std::move(*reply->mutable_entries()));
    const PeerInfo answering = from_wire(reply->source());
    if (!entries || supplier.value_or(answering) != answering || !store(*replica, *entries)) {
      co_return std::nullopt;
    }
    supplier = answering;
    if (from.size() > 1 && !can_wait(replica->config(), context_.directory)) {
      std::ranges::rotate(from, from.begin() + 1);
      supplier.reset();
    }
    unsynced_bytes += entries->bytes().size();
    const bool agreed = !reply->differs() && entries->empty();
    stretches =
        agreed ? std::clamp<size_t>(2 * stretches, 1, replica->is_whole() ? kStretchesOfAComparison : kMaxStretches)
               : 0;
    // The source paces a full page, and the rest of the stretch is then described again.
    const Duration rest = rest_after_reading(*replica, reply->has_resume() ? 0 : held.bytes);

    if (reply->has_resume()) {
      cursor = cursor_at(reply->resume());
    } else if (!reply->differs() && until) {
      cursor = *until;
    } else if (!reply->differs()) {
      co_return DiskRead{answering, reply->intact()};
    }
    if (rest > 0s) {
      co_await Sleep(context_.clock(), rest);
    }
    // Syncing as we go keeps the store's memory, and the next writer's sync, small.
    if (unsynced_bytes >= kBytesBetweenSyncs) {
      unsynced_bytes = 0;
      co_await context_.store.sync();
    }
  }
}

wire::Verdict Difference::may_supply(const wire::DifferenceRequest& request) const {
  const Range range = from_wire(request.at().range());
  const Replica* replica = std::as_const(replicas_).containing(range.first);
  // Until it knows the asker's epoch, this peer could still acknowledge a write that the asker never gets.
  if (replica == nullptr || replica->config().epoch < request.at().epoch()) {
    return wire::BEHIND;
  }
  // A disk that a newer history leaves out may have been emptied.
  const bool has_data = request.history_since() == 0 ? replica->is_whole()
                                                     : replica->config().history_since == request.history_since() &&
                                                           replica->config().lists(context_.self);
  return has_data && replica->config().range == range ? wire::GRANTED : wire::REFUSED;
}

void Difference::find_missing(const wire::DifferenceRequest& request, wire::DifferenceReply& reply) {
  std::vector<uint64_t> held;
  for (ByteReader reader(request.hashes()); !reader.done();) {
    held.push_back(reader.read<uint64_t>());
  }
  std::ranges::sort(held);

  Batch missing;
  const std::optional<Cursor> until = end_of(request);
  size_t entries = 0;
  size_t bytes = 0;
  const Key last = from_wire(request.at().range()).last();
  context_.store.scan(Key{request.from().key()}, request.from().name(), last, [&](const Entry& entry) {
    if (!is_before(entry, until)) {
      return false;
    }
    if (entries == 2 * kStretchEntries || bytes >= 2 * kStretchBytes || missing.bytes().size() >= kPageBytes) {
      *reply.mutable_resume() = position_of(entry);
      return false;
    }
    ++entries;
    bytes += entry.value.size();
    if (!std::ranges::binary_search(held, hash_of(entry))) {
      missing.add(entry);
    }
    return true;
  });
  reply.set_entries(missing.bytes());
}

Task<wire::DifferenceReply> Difference::answer(wire::DifferenceRequest request) {
  wire::DifferenceReply reply;
  *reply.mutable_source() = to_wire(context_.self);
  reply.set_verdict(may_supply(request));
  if (reply.verdict() != wire::GRANTED) {
    co_return reply;
  }
  if (request.has_hashes()) {
    find_missing(request, reply);
  } else {
    const Digest held = co_await digest(from_wire(request.at().range()), cursor_at(request.from()), end_of(request),
                                        std::min<size_t>(request.stretches(), kMaxStretches));
    reply.set_differs(held.next || held.sum != request.digest());
  }
  // Asked again, because the scan may have found damage, or the range may have been given up meanwhile.
  reply.set_verdict(may_supply(request));
  const Replica* replica = replicas_.containing(from_wire(request.at().range()).first);
  reply.set_intact(replica->intact());

  // A leaver's ranges keep all their copies meanwhile, so they hurry only for as long as searches do not queue here.
  const bool gently =
      can_wait(replica->config(), context_.directory) ||
      (replica->config().count(Role::serving) >= kHolders && context_.rpc.queue_delay() > kQueueWorthSparing);
  const size_t cost = reply.entries().size() * (gently ? kCostOfMoving : 1);
  const Time now = context_.now();
  const Time send_at = std::max(paid_until_, now);
  paid_until_ = send_at + (Duration(1s) * cost / context_.options.repair_bytes_per_second);
  co_await Sleep(context_.clock(), send_at - now);
  co_return reply;
}

}  // namespace mosaic::dht
