#include "dht/placement/founding.h"

#include <fmt/core.h>

#include <algorithm>
#include <deque>
#include <map>
#include <numeric>
#include <ranges>

#include "dht/common_wire.h"
#include "dht/placement/draft.h"
#include "dht/placement/shape.h"
#include "runtime/hash.h"

namespace mosaic::dht {
namespace {

constexpr std::string_view kRosterFile = "founding-roster";
constexpr Duration kPollInterval = 20ms;
constexpr Duration kTellTimeout = 3s;
constexpr int kTellTries = 10;
constexpr size_t kToldAtOnce = 512;
constexpr size_t kWindow = 48;
constexpr size_t kWidestWindow = 512;
constexpr size_t kTeamsForEachLeftOut = kLeastPeersForTeams / kHolders;

// Peers that share all their ranges need few heartbeats and few messages for a search, so ranges are dealt to teams of
// four. A small network that does not divide by four has each peer in several teams, to keep the load even.
// REQUIRES: the roster is in ring order.
std::vector<Config> form_teams(const std::vector<PeerInfo>& roster) {
  const size_t machines = std::min(kVoters, distinct(roster, &PeerInfo::machine));
  const size_t regions = std::min(kHolders, distinct(roster, &PeerInfo::region));
  const size_t count =
      roster.size() < kWindow ? roster.size() / std::gcd(roster.size(), kHolders) : roster.size() / kHolders;
  std::map<PeerId, double> joined;
  std::vector<Config> teams;
  std::vector<Config> apart;
  std::vector<PeerInfo> window;
  for (size_t team = 0; team < count; ++team) {
    const size_t start = team * roster.size() / count;
    // Peers that were passed over, for their machine or region, stay candidates for a while.
    const PeerId oldest = roster[start - std::min(start, kWindow)].id;
    std::erase_if(window, [&](const PeerInfo& peer) {
      return joined[peer.id] > 0 || peer.id >= roster[start].id || peer.id < oldest;
    });
    for (size_t at = start; window.size() < std::min(kWidestWindow, roster.size()); ++at) {
      window.push_back(roster[at % roster.size()]);
      if (window.size() >= kWindow && distinct(window, &PeerInfo::machine) >= machines &&
          distinct(window, &PeerInfo::region) >= regions) {
        break;
      }
    }
    std::vector<Candidate> candidates;
    std::ranges::transform(window, std::back_inserter(candidates),
                           [&](const PeerInfo& peer) { return Candidate{peer, joined[peer.id]}; });
    teams.push_back(Draft::found({}, candidates));
    bool overlaps = false;
    for (const PeerInfo& holder : teams.back().peers(Role::serving)) {
      overlaps |= joined[holder.id]++ > 0;
    }
    if (!overlaps) {
      apart.push_back(teams.back());
    }
  }
  // A few peers left over are better as spares than in a team with one that would then carry double.
  return apart.size() >= count - (count / kTeamsForEachLeftOut) ? apart : teams;
}

struct UntoldMember {
  PeerInfo peer;
  std::vector<const Config*> configs;
  int tries = 0;
};

Task<bool> tell_in_turn(Context& context, Seats& seats, std::deque<UntoldMember>& untold) {
  while (!untold.empty()) {
    UntoldMember member = std::move(untold.front());
    untold.pop_front();
    wire::Configs news;
    for (const Config* config : member.configs) {
      *news.add_configs() = to_wire(*config);
    }
    const std::optional<transport::Reply> reply = co_await context.rpc.call(
        seats.contacts({member.peer}).front(), method::kLearn, news.SerializeAsString(), {.timeout = kTellTimeout});
    // Members pass their configurations on to each other, so a few that never answer do no harm.
    if (!reply && ++member.tries < kTellTries) {
      untold.push_back(std::move(member));
    }
  }
  co_return true;
}

Task<> tell_members(Context& context, Seats& seats, std::vector<PeerInfo> roster) {
  const std::vector<Config> configs = deal_ranges(std::move(roster));
  std::map<PeerId, UntoldMember> members;
  for (const Config& config : configs) {
    for (const Member& member : config.members) {
      members.try_emplace(member.peer.id, UntoldMember{.peer = member.peer}).first->second.configs.push_back(&config);
    }
  }
  std::deque<UntoldMember> untold;
  std::ranges::move(members | std::views::values, std::back_inserter(untold));
  std::vector<Task<bool>> tellers;
  while (tellers.size() < std::min(kToldAtOnce, members.size())) {
    tellers.push_back(tell_in_turn(context, seats, untold));
  }
  co_await when_all(context.clock(), std::move(tellers));
}

// The file is a checksum and then the peers.
Task<bool> save_roster(Disk& disk, const std::vector<PeerInfo>& roster) {
  wire::DiskSet peers;
  for (const PeerInfo& peer : roster) {
    *peers.add_peers() = to_wire(peer);
  }
  const std::string bytes = peers.SerializeAsString();
  co_return co_await disk.replace(std::string(kRosterFile), std::string(bytes_of(hash64(bytes))) + bytes);
}

std::vector<PeerInfo> load_roster(Disk& disk) {
  const std::shared_ptr<const MappedFile> file = disk.map(std::string(kRosterFile));
  ByteReader reader(file ? file->bytes() : std::string_view());
  const auto checksum = reader.read<uint64_t>();
  std::vector<PeerInfo> roster;
  if (wire::DiskSet peers; hash64(reader.rest()) == checksum && peers.ParseFromString(std::string(reader.rest()))) {
    for (const wire::Peer& peer : peers.peers()) {
      roster.push_back(from_wire(peer));
    }
  }
  return roster;
}

}  // namespace

std::vector<Config> deal_ranges(std::vector<PeerInfo> roster) {
  std::ranges::sort(roster, {}, &PeerInfo::id);
  std::vector<Config> teams = form_teams(roster);
  const uint8_t depth = natural_depth(roster.size());
  const uint64_t ranges = uint64_t{1} << depth;
  std::vector<Config> configs;
  for (size_t team = 0; team < teams.size(); ++team) {
    Config& config = teams[team];
    const std::span holders = std::span(config.members).first(config.holder_count());
    if (roster.size() >= kLeastPeersForTeams) {
      std::ranges::sort(holders, {}, [](const Member& holder) { return holder.peer.id; });
    }
    while (configs.size() < (team + 1) * ranges / teams.size()) {
      config.range = {Key{uint64_t{configs.size()} << (64 - depth)}, depth};
      configs.push_back(config);
      // With one first holder a team passes on one batch instead of four. A small network needs all four's processors.
      if (roster.size() < kLeastPeersForTeams) {
        std::ranges::rotate(holders, holders.begin() + 1);
      }
    }
  }
  return configs;
}

Task<> found_network(Context& context, Seats& seats) {
  Disk& disk = context.runtime.disk;
  std::vector<PeerInfo> roster = load_roster(disk);
  const size_t wanted = context.options.founding_peers;
  while (roster.empty()) {
    if (wanted == 0 || context.directory.has_routes() || !seats.all().empty()) {
      co_return;
    }
    if (context.directory.peer_count() < std::max(wanted, kMinCopies)) {
      co_await Sleep(context.clock(), kPollInterval);
      continue;
    }
    roster = context.directory.peers_near(Key{}, context.directory.peer_count());
    while (!co_await save_roster(disk, roster)) {
      context.runtime.log.warn("cannot found the network until the data folder can be written to");
      co_await Sleep(context.clock(), kTellTimeout);
    }
    context.runtime.log.info(fmt::format("founding the network with {} peers", roster.size()));
  }
  co_await tell_members(context, seats, roster);
  disk.remove(std::string(kRosterFile));
}

}  // namespace mosaic::dht
