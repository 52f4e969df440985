// Who holds a range and who decides its future, in one epoch.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "dht/peer_info.h"
#include "dht/replication.pb.h"
#include "runtime/clock.h"

namespace mosaic::dht {

inline constexpr size_t kHolders = 4;
inline constexpr size_t kVoters = 7;
// With fewer, a range could not both outlive two deaths and outvote two old disks.
inline constexpr size_t kLeastVoters = 5;
// Fewer holders than this never acknowledge a write, and a range never has fewer voters by choice.
inline constexpr size_t kMinCopies = 3;
// A history that has grown to this many sets takes no more writes, and so no more sets, until three holders serve.
inline constexpr size_t kMaxDiskSets = 64;
// From this size on, ranges stay with teams of four peers that share all their ranges and have one first holder.
inline constexpr size_t kLeastPeersForTeams = 96;
// A forced recovery adds at least this, to outrank any epochs that the lost members decided without the survivors'
// hearing. So a range with a lower epoch has never been rebuilt.
inline constexpr Epoch kEpochLeap = 256'000;

enum class Role : uint8_t { witness, filling, serving };

// A holder that an epoch has left out, and a time by which its lease has ended.
struct Drop {
  Incarnation holder{};
  Duration end{};

  auto operator<=>(const Drop&) const = default;
};

struct Member {
  PeerInfo peer;
  Role role = Role::witness;
  // The epoch that made it a holder. A fill counts for that admission only.
  Epoch admitted = 0;
  bool votes = true;
  // Holds the range only until its replacement serves.
  bool retiring = false;
  // A witness that was a holder until it was found slow or silent. It keeps its copy, and is expected back.
  bool suspended = false;
  // How many times in close succession that has happened.
  uint32_t suspensions = 0;
  // A witness that fills in, so that writes have three copies until a suspended holder is back.
  bool stands_in = false;

  bool holds() const { return role != Role::witness; }
  // Whether it stays as a holder, or is expected back as one.
  bool is_of_team() const { return (holds() && !retiring && !stands_in) || suspended; }
  // Makes it a witness.
  void release();
  void suspend(bool is_relapse);
  bool operator==(const Member&) const = default;
};

// Peers that all synced some of the range's writes.
using DiskSet = std::vector<PeerInfo>;

struct DiskRead {
  PeerInfo peer;
  // See Replica::intact.
  bool intact = false;
};

// A voter's yes in one phase of Paxos.
struct Assent {
  PeerInfo voter;
  // If not, its disk failed, and it remembers the vote only until it restarts.
  bool is_saved = true;
  // The proposer had heard from this run before the phase began.
  bool was_known = true;
  // The run that left it its disk at a clean stop, with all the votes that it ever gave.
  Incarnation heir_of = Incarnation::unknown;
};

struct Config {
  // By the SharedClock. Whoever sees the epoch decided sets them, so they are no part of the decision: two copies may
  // differ in them, and either is right. See tests/models/dating.pml.
  struct Times {
    // No jury of an earlier epoch was told a later time.
    Duration told{};
    // No lease from an earlier epoch ends later.
    Duration promised_until{};
    // The leases of all dropped holders end by then, so no write is saved until it has been told to the juries.
    Duration fence{};
    // Nor until these have been named to their panels.
    std::vector<Drop> drops{};

    void add(const Drop& drop);
    void raise_to(const Times& other);
    bool operator==(const Times& /*other*/) const { return true; }
  };

  Range range;
  Epoch epoch = 0;
  // Serving holders come first, then filling ones, then witnesses.
  std::vector<Member> members;
  // Every acknowledged write is on all the disks of at least one of these sets.
  std::vector<DiskSet> history;
  // The last epoch in which the history started afresh.
  Epoch history_since = 0;
  // Beyond kHolders, for a hot range.
  size_t extra_holders = 0;
  // Only three voters are left, because others have fallen silent. Those may return, and two old disks are then within
  // the network's limit. So the next epoch takes all three votes, of which one will be remembered.
  bool unanimous = false;
  // The epoch in which the range became one half of a wider one, or zero.
  Epoch split_in = 0;
  // In that epoch the upper half's serving holders are the lower half's, with the first moved to the end.
  bool halves_take_turns = false;
  // One peer for each machine that stays up, of those that have run with two others. Empty unless three of them have
  // run together. A peer stays here though it is gone, since it may only be cut off.
  std::vector<PeerId> steady_peers;
  // Pairs of those that may be one machine under two labels. Sorted, and the lower id is first in each.
  std::vector<std::pair<PeerId, PeerId>> never_together;
  // A release without floors stored it, so the next epoch counts the machines of the past too.
  bool predates_floor = false;
  // Drawn by the range's last forced recovery, or zero. Copies of different rebuilds may have forked.
  uint64_t rebuild = 0;
  // By the NetworkClock, when its members were last chosen. It tells a returning holder the age of its copy.
  int64_t planned_at = 0;
  // The holders from before absent ones were replaced, and when that last happened. One that comes back with its copy
  // gets its place again. They have only `id` and `is_part_time`, and no promise rests on them.
  std::vector<PeerInfo> former_holders;
  int64_t replaced_at = 0;
  Times times{};

  // The member that is this very run.
  std::optional<size_t> place_of(Incarnation incarnation) const;
  // The member that the peer answers for: itself in any run, or else, if its folder is new, the one formerly at
  // its address.
  std::optional<size_t> seat_of(const PeerInfo& peer) const;
  std::vector<PeerInfo> peers(Role role) const;
  size_t count(Role role) const;
  size_t holder_count() const { return members.size() - count(Role::witness); }
  bool any_suspended() const;
  // Whether a forced recovery made this epoch, which no voters decided.
  bool is_rebuilt() const { return history_since == epoch && first_holder() == nullptr; }
  size_t voter_count() const;
  size_t majority() const { return (voter_count() / 2) + 1; }
  // The first that is serving.
  const Member* first_holder() const;
  // Whether its first holder may acknowledge writes.
  bool takes_writes() const;
  // The range's floor: no write is saved on one machine alone, whoever seems to be gone.
  bool needs_two_machines() const { return !steady_peers.empty(); }
  // Whether the member is a holder, and too few others serve.
  bool cannot_spare(const Member& member) const;
  // Whether recovery may need the peer's disk.
  bool lists(const PeerInfo& peer) const;
  // The former holders that may still come back, by this reading of the NetworkClock.
  std::vector<PeerInfo> absentees(int64_t network_seconds) const;
  // Leaves out retiring holders once they have been replaced, so that their going is no news.
  Route route() const;

  // The next epoch, as the lower and the upper half. If they `take_turns`, their writes go through different peers.
  std::array<Config, 2> halves(bool take_turns) const;
  // In the epoch of a split, the other half. They were decided together, so whoever learns one must adopt both.
  std::optional<Config> sibling() const;

  // Whether these votes settle a phase of Paxos, even if two restarted voters have forgotten everything.
  bool is_settled_by(std::span<const Assent> assents) const;
  // Whether these disks together hold every acknowledged write. Each set needs one that has been intact and running
  // since it was listed, or else three, of which two may be old.
  bool is_recovered_by(std::span<const DiskRead> read) const;
  // Brings `history` up to date after the members have changed.
  void record_holders();
  // Once another run of a listed peer holds the range, a disk that the listed run left may be an old one.
  // See tests/models/filling.pml.
  void unname_earlier_runs();

  bool operator==(const Config&) const = default;
};

wire::Times to_wire(const Config::Times& times);
Config::Times from_wire(const wire::Times& times);
wire::Config to_wire(const Config& config);
Config from_wire(const wire::Config& config);
wire::DiskSet to_wire(const std::vector<PeerInfo>& peers);
std::vector<PeerInfo> peers_of(const wire::DiskSet& peers);
// A list of configurations travels in pages. False if this one is full.
bool add_to_page(const Config& config, wire::Configs& page);
wire::RangeEpoch range_epoch(const Config& config);
wire::Successors as_value(const Config& successor);
// Whether that run holds in all of the successors.
bool keeps_holding(const wire::Successors& value, Incarnation holder);

}  // namespace mosaic::dht
