#include "dht/replication/difference.h"

#include <algorithm>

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

// Stands for the entry where copies are compared. The value follows from the rest.
uint64_t hash_of(const Entry& entry) {
  return hash64(entry.name, hash64(bytes_of(entry.version), static_cast<uint64_t>(entry.key)));
}

// Visits the entries between `from` and the request's end, for at most that many stretches, and until `visit` returns
// false. Returns where it stopped, if that was before the end.
std::optional<wire::Position> walk(Store& store, const wire::DifferenceRequest& request, const wire::Position& from,
                                   size_t stretches, const Store::Visitor& visit) {
  const std::tuple end(Key{request.until().key()}, std::string_view(request.until().name()));
  std::optional<wire::Position> next;
  size_t entries = 0;
  size_t bytes = 0;
  store.scan(Key{from.key()}, from.name(), from_wire(request.at().range()).last(), [&](const Entry& entry) {
    if (request.has_until() && std::tuple(entry.key, entry.name) >= end) {
      return false;
    }
    if (entries++ == stretches * kStretchEntries || bytes >= stretches * kStretchBytes || !visit(entry)) {
      next.emplace().set_key(static_cast<uint64_t>(entry.key));
      next->set_name(std::string(entry.name));
    }
    bytes += entry.name.size() + entry.value.size();
    return !next;
  });
  return next;
}

void find_missing(Store& store, const wire::DifferenceRequest& request, wire::DifferenceReply& reply) {
  std::vector<uint64_t> held;
  for (ByteReader reader(request.hashes()); !reader.done();) {
    held.push_back(reader.read<uint64_t>());
  }
  std::ranges::sort(held);
  Batch missing;
  const std::optional<wire::Position> next = walk(store, request, request.from(), 2, [&](const Entry& entry) {
    const bool has_room = missing.bytes().size() < kPageBytes;
    if (has_room && !std::ranges::binary_search(held, hash_of(entry))) {
      missing.add(entry);
    }
    return has_room;
  });
  if (next) {
    *reply.mutable_resume() = *next;
  }
  reply.set_entries(missing.bytes());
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

Task<Difference::Span> Difference::read(wire::DifferenceRequest request) {
  Span span{.next = request.from()};
  for (size_t done = 0; done < std::clamp<size_t>(request.stretches(), 1, kMaxStretches) && span.next; ++done) {
    if (done > 0) {
      co_await Sleep(context_.clock(), 0s);
    }
    span.next = walk(context_.store, request, *span.next, 1, [&](const Entry& entry) {
      const uint64_t hash = hash_of(entry);
      span.digest += hash;
      span.bytes += entry.name.size() + entry.value.size();
      span.hashes += request.stretches() == 0 ? bytes_of(hash) : std::string_view();
      return true;
    });
  }
  co_return span;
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

Replica* Difference::take(const Config& config, transport::Contact from, wire::Verdict verdict, std::string entries) {
  const Epoch admitted = config.members[*config.place_of(context_.self.incarnation)].admitted;
  Replica* replica = replicas_.containing(config.range.first);
  if (replica->config().range != config.range || !replica->holds() || replica->me()->admitted != admitted) {
    return nullptr;
  }
  if (verdict == wire::BEHIND && !replica->outdated()) {
    replicas_.teach(from, *replica);
  }
  bytes_received_ += entries.size();
  const std::optional<Batch> batch = Batch::parse(std::move(entries));
  return verdict == wire::GRANTED && batch && replicas_.store(*replica, *batch) ? replica : nullptr;
}

Task<std::optional<wire::RecentReply>> Difference::pull_recent(Config config, transport::Contact from, Epoch since) {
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
    if (take(config, from, reply->verdict(), std::move(*reply->mutable_entries())) == nullptr) {
      break;
    }
    // A source that has restarted, or has forgotten a batch since the first page, says on the last that it lacks some.
    if (reply->resume() == 0) {
      co_return reply;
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
  reply.set_uneven(replica->recent_writes().overflowed());
  return reply;
}

Task<std::optional<DiskRead>> Difference::pull(Config config, std::vector<transport::Contact> from,
                                               wire::Position* cursor) {
  wire::Position start;
  wire::Position& at = cursor != nullptr ? *cursor : start;
  at.set_key(std::max(at.key(), static_cast<uint64_t>(config.range.first)));
  wire::DifferenceRequest request;
  *request.mutable_at() = range_epoch(config);
  request.set_history_since(config.first_holder() == nullptr ? config.history_since : 0);
  std::optional<PeerInfo> supplier;
  size_t unsynced_bytes = 0;
  while (true) {
    *request.mutable_from() = at;
    request.clear_until();
    request.clear_held();
    Span held = co_await read(request);
    request.stretches() == 0 ? request.set_hashes(std::move(held.hashes)) : request.set_digest(held.digest);
    if (held.next) {
      *request.mutable_until() = *held.next;
    }
    auto reply =
        co_await context_.rpc.ask<wire::DifferenceReply>(from.front(), method::kDifference, request, kPageTimeout);
    if (!reply) {
      co_return std::nullopt;
    }
    const PeerInfo answering = from_wire(reply->source());
    const size_t bytes = reply->entries().size();
    const Replica* replica = take(config, from.front(), reply->verdict(), std::move(*reply->mutable_entries()));
    if (replica == nullptr || std::exchange(supplier, answering).value_or(answering) != answering) {
      co_return std::nullopt;
    }
    if (from.size() > 1 && !can_wait(replica->config(), context_.directory)) {
      std::ranges::rotate(from, from.begin() + 1);
      supplier.reset();
    }
    unsynced_bytes += bytes;
    const size_t most = replica->is_whole() ? kStretchesOfAComparison : kMaxStretches;
    request.set_stretches(reply->differs() || bytes > 0 ? 0
                                                        : std::clamp(size_t{2} * request.stretches(), size_t{1}, most));
    // The source paces a full page, and the rest of the stretch is then described again.
    const Duration rest = rest_after_reading(*replica, reply->has_resume() ? 0 : held.bytes);

    if (reply->has_resume()) {
      at = reply->resume();
    } else if (!reply->differs() && held.next) {
      at = *held.next;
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
  return has_data && !replica->is_leftover() && replica->config().range == range ? wire::GRANTED : wire::REFUSED;
}

Task<wire::DifferenceReply> Difference::answer(wire::DifferenceRequest request) {
  wire::DifferenceReply reply;
  *reply.mutable_source() = to_wire(context_.self);
  reply.set_verdict(may_supply(request));
  if (reply.verdict() != wire::GRANTED) {
    co_return reply;
  }
  if (request.has_hashes()) {
    find_missing(context_.store, request, reply);
  } else {
    const Span held = co_await read(request);
    reply.set_differs(held.next || held.digest != request.digest());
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
