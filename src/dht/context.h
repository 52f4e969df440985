#pragma once

#include <algorithm>

#include "dht/config.h"
#include "dht/dht.h"
#include "dht/directory/directory.h"

namespace mosaic::dht {

// What every part of one peer's replication shares.
struct Context {
  Runtime& runtime;
  transport::Rpc& rpc;
  Store& store;
  Directory& directory;
  const Options& options;
  PeerInfo self;
  // This peer is handing over its ranges and seats.
  bool leaving = false;
  // When the store last failed to take or sync a write.
  std::optional<Time> store_failed_at = std::nullopt;
  // Since when the store has not even saved a note, as a vote is.
  std::optional<Time> syncs_fail_since = std::nullopt;

  // Until then, a range that is on this machine alone has long been turned down by the others for want of room.
  Time others_lack_room_until{};
  bool had_teams = false;
  Time started_at = now();
  // Until then, a sample has shown that most peers answer this one.
  Time reaches_most_until{};

  // A store that has failed lately is given no ranges, and gives up those whose writes it refused.
  bool store_is_failing() const { return store_failed_at && now() - *store_failed_at < 30s; }
  Duration unsynced_for() const { return syncs_fail_since ? now() - *syncs_fail_since : 0s; }
  // Teams outlast the loss of a third of the peers, so that an outage does not also rearrange the network.
  bool has_teams() {
    had_teams = directory.peer_count() >= kLeastPeersForTeams * (had_teams ? 2 : 3) / 3;
    return had_teams;
  }
  // Whether the range has the holders that a write needs. While three machines are up, they must be on two.
  bool can_save_writes(const Config& config) const {
    const auto holds_elsewhere = [&](const Member& member) {
      return member.holds() && member.peer.machine != config.members.front().peer.machine;
    };
    return config.takes_writes() && (directory.peers().machine_count() < kMachinesToSpareOne ||
                                     std::ranges::any_of(config.members, holds_elsewhere));
  }
  // The same, but removals pass while the other machines have no room for the range, since they are what makes room.
  bool can_save(const Batch& batch, const Config& config) const {
    return can_save_writes(config) ||
           (config.takes_writes() && now() < others_lack_room_until && !store.needs_room(batch));
  }
  Clock& clock() const { return runtime.clock; }
  Time now() const { return runtime.clock.now(); }
};

namespace method {

using transport::Method;
using transport::Priority;

inline constexpr Method kLearn{1, Priority::control};
inline constexpr Method kPropose{2, Priority::control};
inline constexpr Method kHeartbeat{3, Priority::control};
inline constexpr Method kSurvey{4, Priority::control};
inline constexpr Method kOffer{5, Priority::control};
inline constexpr Method kConfirm{6, Priority::control};
inline constexpr Method kWrite{7, Priority::write};
inline constexpr Method kBackgroundWrite{8, Priority::background};
inline constexpr Method kForward{9, Priority::write};
inline constexpr Method kDifference{10, Priority::background};
inline constexpr Method kRollCall{11, Priority::control};
inline constexpr Method kInquiry{12, Priority::write};
inline constexpr Method kRelay{13, Priority::write};
inline constexpr Method kProbe{14, Priority::write};
inline constexpr Method kRecent{15, Priority::background};
inline constexpr Method kResign{16, Priority::control};
inline constexpr Method kReach{17, Priority::control};
inline constexpr Method kMuster{18, Priority::control};
inline constexpr Method kHubWrite{19, Priority::write};

}  // namespace method

}  // namespace mosaic::dht
