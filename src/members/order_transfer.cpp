#include "members/order_transfer.h"

namespace mosaic::members {
namespace {

constexpr Duration kTimeout = 2s;
// Their signatures take the receiver a few milliseconds.
constexpr int kOrdersInAReply = 32;
constexpr size_t kBytesInAReply = size_t{128} * 1024;

bool begins_with(const Ledger& ledger, size_t count, uint64_t digest) {
  return count <= ledger.entries().size() && ledger.digest_of(count) == digest;
}

bool are_known_to_differ(uint64_t root, uint64_t other) { return root != 0 && other != 0 && root != other; }

}  // namespace

wire::OrdersReply tell_orders(const Papers& papers, const wire::OrdersRequest& request) {
  const Ledger& ledger = papers.ledger();
  wire::OrdersReply reply;
  reply.set_count(ledger.entries().size());
  reply.set_digest(ledger.digest());
  reply.set_state(papers.digest());
  reply.set_is_unsaved(!papers.is_saved());
  reply.set_has_same_start(begins_with(ledger, request.count(), request.digest()));
  if (!reply.has_same_start()) {
    return reply;
  }
  size_t room = kBytesInAReply;
  size_t offset = request.offset();
  for (const Ledger::Entry& entry : std::span(ledger.entries()).subspan(request.count())) {
    if (room == 0 || reply.orders_size() == kOrdersInAReply) {
      break;
    }
    const std::string_view rest = std::string_view(entry.bytes).substr(std::min(offset, entry.bytes.size()));
    reply.add_orders(std::string(rest.substr(0, room)));
    reply.set_is_last_cut_short(rest.size() > room);
    room -= std::min(room, rest.size());
    offset = 0;
  }
  return reply;
}

Task<std::optional<Fetched>> fetch_orders(Lobby* lobby, Papers* papers, Address from, bool is_likely_dead,
                                          Sources* sources) {
  const Ledger& ledger = papers->ledger();
  wire::OrdersRequest request;
  const auto start_after = [&](size_t count) {
    request.set_count(std::min(count, ledger.entries().size()));
    request.set_digest(ledger.digest_of(request.count()));
  };
  start_after(SIZE_MAX);
  if (papers->card().role == Role::hold && !papers->credentials().is_client) {
    request.set_state(papers->digest());
  }
  Fetched fetched;
  std::optional<uint64_t> their_digest;
  std::string begun;
  size_t had = ledger.entries().size();
  for (size_t step_back = 1;; is_likely_dead = false, request.clear_state()) {
    const std::optional<transport::Reply> answer = co_await lobby->rpc.call(
        {from}, Lobby::kOrders, request.SerializeAsString(), {.timeout = kTimeout, .resend = !is_likely_dead});
    wire::OrdersReply reply;
    if (!answer || !reply.ParseFromString(answer->body) || their_digest.value_or(reply.digest()) != reply.digest()) {
      co_return std::nullopt;
    }
    their_digest = reply.digest();
    fetched.digest = reply.state();
    fetched.fingerprint = reply.state() ^ reply.digest();
    fetched.is_saved = !reply.is_unsaved();
    fetched.lineage_root = reply.lineage_root();
    if (sources != nullptr ? !sources->heeds(from, reply.lineage_root())
                           : are_known_to_differ(reply.lineage_root(), papers->lineage_root())) {
      fetched.doubt = Fetched::Doubt::other_lineage;
      co_return fetched;
    }
    if (std::exchange(had, ledger.entries().size()) > ledger.entries().size()) {
      // It asked for what follows orders that it no longer has.
      start_after(SIZE_MAX);
      request.clear_offset();
      begun.clear();
      continue;
    }
    if (begins_with(ledger, reply.count(), reply.digest())) {
      co_return fetched;
    }
    if (!reply.has_same_start() && request.count() > 0) {
      const size_t common = std::min(request.count(), reply.count());
      start_after(common - std::min(common, std::exchange(step_back, 2 * step_back)));
      continue;
    }
    for (const std::string& part : reply.orders()) {
      begun += part;
      if (reply.is_last_cut_short() && &part == &*reply.orders().rbegin()) {
        break;
      }
      const std::optional<Order> order = Order::parse(std::exchange(begun, {}));
      if (!order) {
        co_return std::nullopt;
      }
      if (sources != nullptr && !ledger.has_stewards() && !sources->believes(*order, from)) {
        fetched.doubt = Fetched::Doubt::first_stewards;
        co_return fetched;
      }
      const Ledger::Verdict verdict = papers->add(*order);
      fetched.has_rival_stewards |= verdict == Ledger::Verdict::lacks_mandate && order->text().has_stewards();
      request.set_count(request.count() + 1);
      request.set_digest(Ledger::digest_with(request.digest(), order->id()));
    }
    if (request.count() >= reply.count()) {
      co_return fetched;
    }
    if (reply.orders().empty() || begun.size() > kMaxOrderBytes) {
      co_return std::nullopt;
    }
    request.set_offset(begun.size());
  }
}

}  // namespace mosaic::members
