#include "dht/consensus/resignations.h"

#include <map>

#include "dht/common_wire.h"

namespace mosaic::dht {
namespace {

// A team's ranges are proposed at about the same moment, and share one small message.
constexpr Duration kGatherFor = 10ms;
// A full line drops much and answers late, so the transport's resends would come after the lease has ended.
constexpr Duration kRepeatAfter = 100ms;
// The rest follow in the repeats.
constexpr int kMaxRangesInMessage = 4096;

}  // namespace

Resignations::Resignations(Context& context, Replicas& replicas)
    : context_(context), replicas_(replicas), timer_(context.clock()) {
  context_.rpc.serve(method::kResign, [this](const transport::Request& request) {
    if (wire::Resignation asked; asked.ParseFromString(request.body)) {
      request.reply(resign(asked).SerializeAsString());
    }
  });
}

Future<> Resignations::request(const PeerInfo& holder, const Config& config, Time until) {
  timer_.set(context_.now() + kGatherFor, [this] { send_requests(); });
  return requests_.emplace_back(holder, config.range, config.epoch, until, Promise<>(context_.clock()))
      .granted.future();
}

void Resignations::send_requests() {
  std::erase_if(requests_, [this](const Request& request) {
    return context_.now() >= request.until || replicas_.at(request.range, request.epoch) == nullptr;
  });
  std::map<Incarnation, std::pair<transport::Contact, wire::Resignation>> messages;
  for (const Request& request : requests_) {
    auto& [holder, asked] = messages[request.holder.incarnation];
    holder = request.holder.contact();
    if (asked.ranges_size() < kMaxRangesInMessage) {
      *asked.add_ranges() = range_epoch(replicas_.at(request.range, request.epoch)->config());
    }
  }
  for (auto& [run, message] : messages) {
    // Without it, the lease runs out.
    if (context_.account.spend(ControlAccount::Need::evidence)) {
      tasks_.spawn(exchange(message.first, std::move(message.second)));
    }
  }
  if (!requests_.empty()) {
    timer_.set(context_.now() + kRepeatAfter, [this] { send_requests(); });
  }
}

Task<> Resignations::exchange(transport::Contact holder, wire::Resignation asked) {
  const std::optional<transport::Reply> reply = co_await context_.rpc.call(
      holder, method::kResign, asked.SerializeAsString(), {.timeout = kLease, .resend = false});
  wire::Resignation given;
  if (!reply || !given.ParseFromString(reply->body)) {
    co_return;
  }
  for (Request& request : requests_) {
    const auto is_given = [&](const wire::RangeEpoch& at) {
      return request.holder.incarnation == reply->from && request.range == from_wire(at.range()) &&
             request.epoch == at.epoch();
    };
    if (request.holder.incarnation == Incarnation{given.closed()} || std::ranges::any_of(given.ranges(), is_given)) {
      request.until = {};
      request.granted.set();
    }
  }
}

wire::Resignation Resignations::resign(const wire::Resignation& asked) {
  wire::Resignation given;
  given.set_closed(context_.store.closed_by());
  for (const wire::RangeEpoch& at : asked.ranges()) {
    if (Replica* replica = replicas_.at(from_wire(at.range()), at.epoch()); replica != nullptr && replica->holds()) {
      replica->resign();
      replica->contest(context_.now() + kLease + kProposerGrace);
      *given.add_ranges() = at;
    }
  }
  return given;
}

}  // namespace mosaic::dht
