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

// While a voter is missing, a new run's vote does not make up a majority.
bool outlasts_a_restart(const Config& config, const PeerTable& peers) {
  const size_t running = std::ranges::count_if(config.members, [&](const Member& member) {
    const PeerRow* row = peers.find(member.peer.id);
    return member.votes && row != nullptr && row->alive() && row->info == member.peer;
  });
  return running == config.voter_count() || running > config.majority();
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
  std::optional<Makeup> own = of_own_ranges();
  if (own && heard_) {
    own->lacks_second_machine |= heard_->lacks_second_machine;
  }
  return own ? own : heard_;
}

std::optional<Makeup> MakeupFinder::of_own_ranges() const {
  std::optional<Makeup> found;
  bool may_restart = true;
  for (const Replica& replica : replicas_.all() | std::views::values) {
    const Config& config = replica.config();
    if (!replica.outdated() && config.seat_of(context_.self)) {
      found = found.value_or(Makeup{.is_of_three = true});
      found->is_of_three = found->is_of_three && is_of_three(config, context_.directory.peers());
      found->needs_two_machines |= config.needs_two_machines();
      found->lacks_second_machine |= context_.is_left_on_one_machine(config);
      may_restart &= outlasts_a_restart(config, context_.directory.peers());
    }
  }
  if (found) {
    found->lacks_second_machine &= may_restart;
  }
  return found;
}

void MakeupFinder::tick() {
  if (const std::optional<PeerInfo> holder = whom_to_ask(); !holder) {
    heard_.reset();
  } else if (asking_.size() == 0) {
    asking_.spawn(ask(holder->contact()));
  }
}

std::optional<PeerInfo> MakeupFinder::whom_to_ask() const {
  const PeerTable& peers = context_.directory.peers();
  if (peers.count() >= kHolders && peers.machine_count() >= kMachinesToSpareOne) {
    return std::nullopt;
  }
  Random& random = context_.runtime.random;
  std::vector<PeerInfo> holders;
  // The floor is lifted range by range, and only the stalled peers know of those that still have it.
  if (peers.machine_count() == 1) {
    peers.rows().ascend({}, [&](const PeerRow& row) {
      if (row.alive() && row.condition.stalled) {
        holders.push_back(row.info);
      }
      return true;
    });
  }
  if (holders.empty() && !of_own_ranges()) {
    holders = context_.directory.route(Key{random()}).value_or(Route{}).holders;
  }
  return holders.empty() ? std::nullopt : std::optional(holders[random.below(holders.size())]);
}

Task<> MakeupFinder::ask(transport::Contact holder) {
  if (const auto reply = co_await context_.rpc.ask<wire::Makeup>(holder, method::kMakeup, wire::Empty(), kTimeout)) {
    heard_ = {reply->is_of_three(), reply->needs_two_machines(), reply->lacks_second_machine()};
  }
}

}  // namespace mosaic::dht
