#include "dht/placement/founding.h"

#include <fmt/core.h>

#include <algorithm>
#include <deque>
#include <map>
#include <ranges>

#include "dht/common_wire.h"
#include "dht/gather.h"
#include "dht/placement/deal.h"
#include "dht/regions/first_areas.h"
#include "runtime/hash.h"

namespace mosaic::dht {
namespace {

constexpr std::string_view kRosterFile = "founding-roster";
constexpr Duration kPollInterval = 20ms;
constexpr Duration kTellTimeout = 3s;
constexpr int kTellTries = 10;
constexpr int kCallsToTheSilent = 3;
constexpr size_t kToldAtOnce = 512;
// Among hundreds of machines, some fail to start or have no path to the founder. Their peers can join later.
constexpr size_t kPeersForEachStraggler = 20;
constexpr Duration kWaitForStragglers = 1min;

size_t stragglers_among(size_t peers) {
  return (peers - std::min(peers, kLeastPeersForTeams)) / kPeersForEachStraggler;
}

struct UntoldMember {
  PeerInfo peer;
  std::vector<uint32_t> teams;
  int tries = 0;
};

Task<bool> tell(Context& context, transport::Contact member, wire::Configs page) {
  co_return (co_await context.rpc.call(member, method::kLearn, std::exchange(page, {}).SerializeAsString(),
                                       {.timeout = kTellTimeout}))
      .has_value();
}

Task<bool> tell_ranges(Context& context, transport::Contact member, const Deal& deal, std::vector<uint32_t> teams) {
  wire::Configs page;
  for (const uint32_t team : teams) {
    for (const Config& config : deal.ranges_of(team)) {
      while (!add_to_page(config, page)) {
        if (!co_await tell(context, member, std::exchange(page, {}))) {
          co_return false;
        }
      }
    }
  }
  co_return co_await tell(context, member, std::move(page));
}

Task<bool> tell_in_turn(Context& context, Replicas& replicas, const Deal& deal, std::deque<UntoldMember>& untold) {
  while (!untold.empty()) {
    UntoldMember member = std::move(untold.front());
    untold.pop_front();
    const bool is_told = co_await tell_ranges(context, replicas.contacts({member.peer}).front(), deal, member.teams);
    // Members pass their configurations on to each other, so a few that never answer do no harm.
    if (!is_told && ++member.tries < kTellTries) {
      untold.push_back(std::move(member));
    }
  }
  co_return true;
}

Task<> tell_members(Context& context, Replicas& replicas, std::vector<PeerInfo> roster) {
  const Deal deal(std::move(roster));
  std::map<PeerId, UntoldMember> members;
  for (uint32_t team = 0; team < deal.team_count(); ++team) {
    for (const Member& member : deal.members_of(team)) {
      members.try_emplace(member.peer.id, UntoldMember{.peer = member.peer}).first->second.teams.push_back(team);
    }
  }
  std::deque<UntoldMember> untold;
  std::ranges::move(members | std::views::values, std::back_inserter(untold));
  members.clear();
  std::vector<Task<bool>> tellers;
  while (tellers.size() < std::min(kToldAtOnce, untold.size())) {
    tellers.push_back(tell_in_turn(context, replicas, deal, untold));
  }
  co_await when_all(context.clock(), std::move(tellers));
}

Task<> call_by_name(Context& context, PeerInfo peer, std::map<PeerId, PeerInfo>& present) {
  wire::RollCall call;
  *call.mutable_peer() = to_wire(context.self);
  const auto reply =
      co_await context.rpc.ask<wire::RollCallReply>(peer.contact(), method::kRollCall, call, kTellTimeout);
  if (reply && from_wire(reply->peer()).id == peer.id) {
    present[peer.id] = from_wire(reply->peer());
  }
}

// The directory's peers that answer now, or none if they are too few. A founder that hears nobody reports nobody gone,
// so its directory may list a peer that stopped long ago.
Task<std::vector<PeerInfo>> call_roster(Context& context, size_t wanted) {
  std::vector<PeerInfo> silent = context.directory.peers_near(Key{}, context.directory.peer_count());
  std::map<PeerId, PeerInfo> present;
  for (int call = 0; call < kCallsToTheSilent && present.size() < wanted; ++call) {
    co_await in_turns(context.clock(), silent.size(), kToldAtOnce,
                      [&](size_t i) { return call_by_name(context, silent[i], present); });
    std::erase_if(silent, [&](const PeerInfo& peer) { return present.contains(peer.id); });
  }
  std::vector<PeerInfo> roster;
  if (present.size() + stragglers_among(wanted) >= wanted) {
    std::ranges::copy(present | std::views::values, std::back_inserter(roster));
  } else {
    std::ranges::for_each(silent, [&](const PeerInfo& peer) { context.directory.report_gone(peer); });
  }
  co_return roster;
}

// Gossip may have met enough newcomers without ever calling the peers of a network that exists. A peer without a
// lineage follows that of any who answers it.
Task<> call_absent_contacts(Context& context, const std::vector<PeerInfo>& roster) {
  std::vector<transport::Contact> absent;
  for (const Address contact : context.options.contacts) {
    if (std::ranges::count(roster, contact, &PeerInfo::address) == 0) {
      absent.push_back({contact});
    }
  }
  co_await gather<wire::Offer>(context, std::move(absent), method::kOffer, {}, kTellTimeout,
                               [](const std::vector<wire::Offer>& /*so_far*/) { return false; });
}

// The file is a checksum and then the peers.
Task<bool> save_roster(Disk& disk, const std::vector<PeerInfo>& roster) {
  const std::string bytes = to_wire(roster).SerializeAsString();
  co_return co_await disk.replace(std::string(kRosterFile), std::string(bytes_of(hash64(bytes))) + bytes);
}

std::vector<PeerInfo> load_roster(Disk& disk) {
  const std::shared_ptr<const MappedFile> file = disk.map(std::string(kRosterFile));
  ByteReader reader(file ? file->bytes() : std::string_view());
  const auto checksum = reader.read<uint64_t>();
  std::vector<PeerInfo> roster;
  if (wire::DiskSet peers; hash64(reader.rest()) == checksum && peers.ParseFromString(std::string(reader.rest()))) {
    roster = peers_of(peers);
  }
  return roster;
}

Task<> found_with(Context& context, Replicas& replicas, OpenLevel& level, std::vector<PeerInfo> roster) {
  Disk& disk = context.runtime.disk;
  const size_t wanted = std::max(context.options.founding_peers, kMinCopies);
  const auto may_found = [&] {
    return context.options.founding_peers > 0 && !context.directory.has_routes() && replicas.all().empty() &&
           replicas.lineage().digest() == 0;
  };
  for (Time too_few_at = context.now(); roster.empty();) {
    const size_t listed = context.directory.peer_count();
    too_few_at = listed + stragglers_among(wanted) < wanted ? context.now() : too_few_at;
    if (may_found() && (listed >= wanted || context.now() >= too_few_at + kWaitForStragglers)) {
      co_await assign_first_areas(context);
      roster = co_await call_roster(context, wanted);
    }
    if (!roster.empty()) {
      co_await call_absent_contacts(context, roster);
    }
    if (!may_found()) {
      co_return;
    }
    if (roster.empty()) {
      co_await Sleep(context.clock(), kPollInterval);
      continue;
    }
    while (!co_await save_roster(disk, roster)) {
      context.runtime.log.warn("cannot found the network until the data folder can be written to");
      co_await Sleep(context.clock(), kTellTimeout);
    }
    context.runtime.log.info(fmt::format("founding the network with {} peers", roster.size()));
    replicas.lineage().confirm();
  }
  const transport::LevelStamp own = level.stamp();
  level.raise_to(context.directory.peers().count_from(own.highest) >= roster.size() ? own.highest : own.lowest);
  // A run's incarnation is random, and a founding that starts over must give the same root.
  replicas.lineage().found(static_cast<uint64_t>(roster.front().incarnation));
  co_await tell_members(context, replicas, std::move(roster));
  disk.remove(std::string(kRosterFile));
}

}  // namespace

// No coroutine, so that a roster which cannot be read fails the start.
Task<> found_network(Context& context, Replicas& replicas, OpenLevel& level) {
  return found_with(context, replicas, level, load_roster(context.runtime.disk));
}

}  // namespace mosaic::dht
