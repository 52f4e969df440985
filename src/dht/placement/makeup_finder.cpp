#include "dht/placement/makeup_finder.h"

#include <algorithm>
#include <ranges>

namespace mosaic::dht {
namespace {

constexpr Duration kTimeout = 2s;

bool is_of_three(const Config& config, const PeerTable& peers) {
  const size_t staying_voters = std::ranges::count_if(config.members, [&](const Member& member) {
    const PeerRow* row = peers.find(member.peer.id);
    return member.votes && (row == nullptr || !row->condition.leaving);
  });
  return staying_voters <= kMinCopies && !config.unanimous;
}

wire::Makeup to_wire(const Makeup& makeup) {
  wire::Makeup out;
  out.set_is_of_three(makeup.is_of_three);
  out.set_needs_two_machines(makeup.needs_two_machines);
  out.set_lacks_second_machine(makeup.lacks_second_machine);
  return out;
}

}  // namespace

MakeupFinder::MakeupFinder(Context& context, const Replicas& replicas) : context_(context), replicas_(replicas) {
  context_.rpc.serve(method::kMakeup, [this](const transport::Request& request) {
    if (const std::optional<Makeup> own = of_own_ranges()) {
      request.reply(to_wire(*own).SerializeAsString());
    }
  });
}

std::optional<Makeup> MakeupFinder::makeup() const {
  const std::optional<Makeup> own = of_own_ranges();
  return own ? own : heard_;
}

std::optional<Makeup> MakeupFinder::of_own_ranges() const {
  std::optional<Makeup> found;
  for (const Replica& replica : replicas_.all() | std::views::values) {
    const Config& config = replica.config();
    if (!replica.outdated() && config.seat_of(context_.self)) {
      found = found.value_or(Makeup{.is_of_three = true});
      found->is_of_three = found->is_of_three && is_of_three(config, context_.directory.peers());
      found->needs_two_machines |= config.needs_two_machines();
      found->lacks_second_machine |= config.takes_writes() && !context_.can_save_writes(config);
    }
  }
  return found;
}

void MakeupFinder::tick() {
  const Directory& directory = context_.directory;
  if (directory.peer_count() >= kHolders && directory.peers().machine_count() >= kMachinesToSpareOne) {
    heard_.reset();
    return;
  }
  if (asking_.size() > 0 || of_own_ranges()) {
    return;
  }
  Random& random = context_.runtime.random;
  if (const std::optional<Route> route = directory.route(Key{random()}); route && !route->holders.empty()) {
    asking_.spawn(ask(route->holders[random.below(route->holders.size())].contact()));
  }
}

Task<> MakeupFinder::ask(transport::Contact holder) {
  if (const auto reply = co_await context_.rpc.ask<wire::Makeup>(holder, method::kMakeup, wire::Empty(), kTimeout)) {
    heard_ = {reply->is_of_three(), reply->needs_two_machines(), reply->lacks_second_machine()};
  }
}

}  // namespace mosaic::dht
