#pragma once

#include "dht/consensus/replica.h"
#include "dht/placement/config_draft.h"

namespace mosaic::dht {

// All that a member goes by when it decides for a range, and the deadlines that follow from it. It does no I/O.
struct Situation {
  // What the member remembers of its tries in this epoch.
  struct Tries {
    Time rest_until{};
    // Improvements that found nobody to recruit are tried less and less often.
    Time next_routine{};
  };

  const Replica& replica;
  RangeVerdict verdict;
  Time now;
  // Of all the live peers.
  Landscape network;
  // Those that have lately gone included.
  size_t peers = kVoters;
  bool has_mass_outage = false;
  bool is_leaving = false;
  // For how long this peer's disk has saved nothing.
  std::optional<Duration> unsynced = std::nullopt;
  // If so, whether it has data of the range from before it started.
  bool has_earlier_copy = false;
  // By the NetworkClock.
  int64_t network_seconds = 0;
  // This peer is full, and most of that is this range, which is wide enough to split for it.
  bool is_filled_by_range = false;
  // From outside the range.
  FloorEvidence floor{};
  // It tells the members' areas. Without it, they are as the configuration has them.
  const PeerTable* directory = nullptr;

  const Config& config() const { return replica.config(); }

  // When this peer should next plan an epoch, if nothing changes. Time::max() for never.
  Time due(const Tries& tries) const;
  // What it can do at once, without a survey. `order` is that of the holders in the route that others know.
  std::optional<wire::Edit> edit(std::span<const PeerId> order) const;
  // Whether the member has only lately become a holder, if it is one now.
  bool is_relapse(size_t member) const { return now - replica.known_since(member) < kRelapseWithin; }
  // Whether a majority answers this peer's heartbeats in that time. A witness sends none, and assumes so.
  bool reaches_quorum(Duration within) const;
  // Only the first holder can tell these two.
  size_t silent_voters() const;
  bool may_return(size_t member) const;

  Duration silence_to_suspend() const { return kLease + verdict.slack + verdict.doubt; }
  Duration silence_to_unseat() const;
  Duration silence_to_replace() const;
  // The current configuration, with no place kept for those that have been suspended for too long.
  ConfigDraft draft() const;

 private:
  bool is_in_trouble() const { return has_mass_outage || verdict.all_are_late; }
  // With a silent member. It differs from range to range.
  Duration usual_patience() const;
  bool has_own_business() const;
  Time turn_to_suspend() const;
  // Such a holder hears only those that it asks for its lease, so it acts once all the voting ones are silent.
  Time turn_without_a_vote() const;
  // For what only the first holder watches: witnesses, suspended members and the range's shape.
  Time due_as_first_holder(const Tries& tries) const;
};

}  // namespace mosaic::dht
