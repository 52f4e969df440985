#pragma once

#include <algorithm>
#include <cmath>

#include "dht/config.h"
#include "dht/dht.h"
#include "dht/directory/directory.h"
#include "dht/juries/drops.h"
#include "dht/juries/fences.h"
#include "dht/liveness/control_account.h"
#include "dht/liveness/verdict.h"
#include "dht/network_clock.h"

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
  // When the store last refused a write for want of room, and when it last failed to take or sync one otherwise.
  std::optional<Time> store_was_full_at = std::nullopt;
  std::optional<Time> store_failed_at = std::nullopt;
  // Since when the store has not even saved a note, as a vote is.
  std::optional<Time> syncs_fail_since = std::nullopt;

  static constexpr std::string_view kTeamsNote = "had-teams";
  bool had_teams = store.notes().contains(kTeamsNote);
  Time started_at = now();
  // Until then, a sample has shown that most peers answer this one.
  Time reaches_most_until{};
  // Until then, a forced recovery may go by what this peer has told it of its copies.
  Time mustered_until{};
  NetworkClock network_clock{runtime.clock, store};
  Fences fences{runtime, rpc, directory};
  Drops drops{runtime, rpc, directory};
  Neighbours neighbours{now()};
  ControlAccount account{};

  wire::Strain strain_for(Incarnation receiver) const {
    wire::Strain strain;
    strain.set_busy(neighbours.is_busy(now()));
    strain.set_held_to(now() < rpc.last_held_back() + kLongestReply ? rpc.upload_limit() : 0);
    strain.set_finds_late(neighbours[receiver].found_late_at > now() - kVerdictLife);
    return strain;
  }
  Evidence evidence() const { return {neighbours, self, now(), now() - started_at, rpc.congestion()}; }
  // A store that has failed lately is given no ranges, and gives up those whose writes it refused.
  bool store_is_failing() const {
    const auto is_recent = [this](std::optional<Time> failure) { return failure && now() - *failure < 30s; };
    return is_recent(store_failed_at) || (is_recent(store_was_full_at) && store.room_bytes() == 0);
  }
  Duration unsynced_for() const { return syncs_fail_since ? now() - *syncs_fail_since : 0s; }
  // Teams outlast the loss of a third of the peers, so that an outage does not also rearrange the network.
  bool has_teams() {
    if (directory.peer_count() >= kLeastPeersForTeams && !std::exchange(had_teams, true)) {
      store.put_note(kTeamsNote, "yes");
    }
    return had_teams && directory.peer_count() >= kLeastPeersForTeams * 2 / 3;
  }
  // From 0 in a small network to 1 among teams: how dear news is, each further neighbour, and each control call.
  double scale() const {
    return std::min(1.0, std::pow(static_cast<double>(directory.peer_count()) / kLeastPeersForTeams, 4));
  }
  // Also without a floor, while three machines of any kind are up.
  bool needs_two_machines(const Config& config) const {
    return config.needs_two_machines() || directory.peers().machine_count() >= kMachinesToSpareOne;
  }
  // Whether the range has the holders that a write needs.
  bool can_save_writes(const Config& config) const {
    const auto holds_elsewhere = [&](const Member& member) {
      return member.holds() && member.peer.machine != config.members.front().peer.machine;
    };
    return config.takes_writes() &&
           (!needs_two_machines(config) || std::ranges::any_of(config.members, holds_elsewhere));
  }
  // Whether only its floor stops the range's writes, and no other machine is up.
  bool is_left_on_one_machine(const Config& config) const {
    return directory.peers().machine_count() == 1 && config.takes_writes() && !can_save_writes(config);
  }
  // Whether the member is still filling, and the range would save no write without it for want of a second machine.
  bool fills_as_last_elsewhere(const Config& config, const Member& member) const {
    const auto holds_elsewhere = [&](const Member& other) {
      return other.holds() && other.peer != member.peer && other.peer.machine != config.members.front().peer.machine;
    };
    return member.role == Role::filling && needs_two_machines(config) &&
           member.peer.machine != config.members.front().peer.machine &&
           std::ranges::none_of(config.members, holds_elsewhere);
  }
  // Gives the disk something to sync, for a peer that is being timed.
  void touch_store() const { store.put_note("probe", bytes_of(runtime.random())); }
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
inline constexpr Method kLearnEdit{16, Priority::control};
inline constexpr Method kReach{17, Priority::control};
inline constexpr Method kMuster{18, Priority::control};
inline constexpr Method kHubWrite{19, Priority::write};
inline constexpr Method kRescue{20, Priority::background};
inline constexpr Method kNewest{28, Priority::control};
inline constexpr Method kMakeup{29, Priority::background};
inline constexpr Method kCrossCheck{36, Priority::background};

}  // namespace method

}  // namespace mosaic::dht
