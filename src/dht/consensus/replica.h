#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "dht/config.h"

namespace mosaic::dht {

// How long a voter's promise binds it. A dead holder stalls its ranges' writes for about this long.
inline constexpr Duration kLease = 3s;

struct Ballot {
  uint64_t round = 0;
  Incarnation incarnation{};

  auto operator<=>(const Ballot&) const = default;
};

inline Ballot from_wire(const wire::Ballot& ballot) { return {ballot.round(), Incarnation{ballot.incarnation()}}; }

inline wire::Ballot to_wire(Ballot ballot) {
  wire::Ballot out;
  out.set_round(ballot.round);
  out.set_incarnation(static_cast<uint64_t>(ballot.incarnation));
  return out;
}

// This peer's dealings with one member of a range, in one epoch.
struct Tie {
  // When this run first knew of the member in its present role. Silence counts from here at the earliest.
  Time known_since{};
  // This peer accepts no proposal that drops the member before then.
  Time promised_until{};
  // A proposal to drop the member is waiting, so it gets no new promise before then.
  Time withheld_until{};
  // When this peer asked for the last promise that the member gave it.
  std::optional<Time> granted_at;
};

// The newest that this peer knows of a range in which it has, or once had, a part.
struct Replica {
  // Durable.
  Config config;
  // The range has split since `config`, and this part's own configuration is not known yet.
  bool outdated = false;
  Ballot promised;
  Ballot accepted_ballot;
  std::optional<wire::Successors> accepted;
  // This peer is no member, but has agreed that the next epoch may name it.
  bool consented = false;
  // When this peer's copy, if it has one, was last kept up to date, by the calendar and to within minutes.
  std::optional<std::chrono::sys_seconds> copy_current_at;

  // For this epoch.
  std::optional<size_t> place;  // Of this run among the members.
  std::vector<Tie> ties;        // One for each member.
  Time last_contact{};
  // Another peer is proposing, so this one holds back until then.
  Time contested_until{};
  int votes_syncing = 0;
  // This holder has given up its lease so that it can be dropped at once.
  bool resigned = false;

  // For as long as one admission as a holder lasts.
  struct Holding {
    Time lease_until{};
    bool filled = false;
    bool damaged = false;
    // The store refused one of the range's writes.
    bool unfit = false;
    std::optional<Time> written_at;
    uint64_t reads_since_tick = 0;
    // What all the serving holders would get, if each got as many as this one.
    double reads_per_second = 0;
    // When to compare with the other holders next.
    std::optional<Time> compare_at;
    // It may come back with writes that it never passed on.
    std::optional<PeerId> lost_first_holder;
  } holding;

  const Member* me() const { return place ? &config.members[*place] : nullptr; }
  bool holds() const { return place && me()->holds(); }
  // Has every write that was acknowledged in this epoch or before.
  bool is_whole() const { return place && me()->role == Role::serving && !holding.damaged; }
  // Whether the range may miss this peer, which is `self`, if it goes.
  bool binds(const PeerInfo& self) const { return consented || config.seat_of(self) || config.lists(self); }
  // Whole here, and no holder is coming or going.
  bool is_settled() const {
    return is_whole() && !outdated && config.count(Role::filling) == 0 && !config.any_suspended() &&
           std::ranges::none_of(config.members, &Member::retiring);
  }
  bool leads() const { return is_whole() && !outdated && config.first_holder() == me(); }
};

}  // namespace mosaic::dht
