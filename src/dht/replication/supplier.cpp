#include "dht/replication/supplier.h"

#include <algorithm>

#include "dht/common_wire.h"
#include "dht/entry_wire.h"
#include "dht/replication/stretch.h"

namespace mosaic::dht {
namespace {

// They fit a message, whatever their names.
constexpr size_t kMostOutlined = 512;
// The asker waits for a few seconds only.
constexpr uint64_t kMostReadForAnOutline = uint64_t{16} << 20;
constexpr Duration kQueueWorthSparing = 100us;

}  // namespace

// A peer that is leaving has reported itself gone.
bool is_only_moving(const Config& config, const Directory& directory) {
  const size_t staying = std::ranges::count_if(config.members, [&](const Member& member) {
    return member.role == Role::serving && !directory.is_gone(member.peer.id);
  });
  return staying >= kHolders;
}

Supplier::Supplier(Context& context, const Replicas& replicas) : context_(context), replicas_(replicas) {
  context_.rpc.answer<wire::DifferenceRequest>(
      method::kDifference, tasks_,
      [this](transport::Contact /*from*/, wire::DifferenceRequest request) { return answer(std::move(request)); });
  context_.rpc.serve(method::kRecent, [this](const transport::Request& request) {
    if (wire::RecentRequest asked; asked.ParseFromString(request.body)) {
      request.reply(answer(asked).SerializeAsString());
    }
  });
}

wire::RecentReply Supplier::answer(const wire::RecentRequest& request) const {
  wire::RecentReply reply;
  const Range range = from_wire(request.at().range());
  const Replica* replica = replicas_.containing(range.first);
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
    if (!page.empty() && page.bytes().size() + write.batch.bytes().size() > kMaxPageBytes) {
      reply.set_resume(write.number);
      break;
    }
    for (const Entry& entry : write.batch) {
      if (range.contains(entry.key)) {
        page.add(entry);
      }
    }
  }
  reply.set_entries(to_wire(page));
  reply.set_verdict(replica->holds() && replica->config().range == range ? wire::GRANTED : wire::REFUSED);
  reply.set_complete(replica->recent_writes().has_all_after(request.since()));
  reply.set_uneven(replica->recent_writes().overflowed());
  return reply;
}

wire::Verdict Supplier::may_supply(const wire::DifferenceRequest& request) const {
  const Range range = from_wire(request.at().range());
  const Replica* replica = replicas_.containing(range.first);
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

Task<wire::DifferenceReply> Supplier::answer(wire::DifferenceRequest request) {
  wire::DifferenceReply reply;
  *reply.mutable_source() = to_wire(context_.self);
  reply.set_verdict(may_supply(request));
  if (reply.verdict() != wire::GRANTED) {
    co_return reply;
  }
  Stretch rest = stretch_of(request, from_wire(request.at().range()));
  if (request.stretches() == 0) {
    find_missing(context_.store, rest, request, reply);
  }
  const size_t stretches = std::min<size_t>(request.stretches(), kMostOutlined);
  for (uint64_t read = 0; std::cmp_less(reply.outline_size(), stretches) && read < kMostReadForAnOutline;) {
    const Digest digest = outline_first(context_.store, rest, request.stretch_bytes());
    *reply.add_outline() = to_wire(digest);
    if (!digest.next) {
      break;
    }
    rest.from = *digest.next;
    read += digest.bytes_read;
    co_await Sleep(context_.clock(), 0s);
  }
  // Asked again, because the scan may have found damage, or the range may have been given up meanwhile.
  reply.set_verdict(may_supply(request));
  const Replica* replica = replicas_.containing(from_wire(request.at().range()).first);
  reply.set_intact(replica->intact());

  // A leaver's ranges keep all their copies meanwhile, so they hurry only for as long as searches do not queue here.
  const bool gently =
      is_only_moving(replica->config(), context_.directory) ||
      (replica->config().count(Role::serving) >= kHolders && context_.rpc.queue_delay() > kQueueWorthSparing);
  const size_t cost = reply.entries().size() * (gently ? kCostOfMoving : 1);
  const Time now = context_.now();
  const Time send_at = std::max(paid_until_, now);
  paid_until_ = send_at + (Duration(1s) * cost / context_.options.repair_bytes_per_second);
  co_await Sleep(context_.clock(), send_at - now);
  co_return reply;
}

}  // namespace mosaic::dht
