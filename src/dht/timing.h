// The durations by which peers notice a slow or silent member and act on it. Those that wait for the network are
// stretched by its round trip where they are used. Only the two leases matter to the promises.
#pragma once

#include <array>

#include "runtime/clock.h"

namespace mosaic::dht {

// Heartbeats and leases.

inline constexpr Duration kHeartbeatInterval = 1s;
// How long a voter's promise binds it. A dead holder stalls its ranges' writes for about this long.
inline constexpr Duration kLease = 3 * kHeartbeatInterval;
// A holder trusts a promise for less long than it binds the voter, which covers clocks that are each 2% off.
inline constexpr Duration kTrustedLease = kLease * 95 / 100;
// Co-holders normally make up the majority. Witnesses are asked when one of them is this late.
inline constexpr Duration kAskWitnessesAfter = 300ms;
inline constexpr Duration kMissedBeat = kHeartbeatInterval * 3 / 2;
// A listener's promises are a beat old when they come. This leaves it time to ask for itself if the next do not.
inline constexpr Duration kListenFor = (2 * kHeartbeatInterval) + 200ms;
// The first holder calls a witness that it has not heard for this long. So the witnesses miss a team that dies whole,
// once that call, which waits for a beat, is a beat overdue.
inline constexpr Duration kWitnessCheckInterval = 5 * kHeartbeatInterval;
inline constexpr Duration kHoldersMissedAfter = kWitnessCheckInterval + (2 * kHeartbeatInterval);
// A member that no holder has contacted for this long may have been dismissed, or have to replace them all.
inline constexpr Duration kOrphanedAfter = 10 * kLease;
// How long a proposer is left undisturbed after each of its steps.
inline constexpr Duration kProposerGrace = 600ms;
// A peer that is asked to stop ends by then, whatever its disk and the network do.
inline constexpr Duration kLongestStop = 2 * kHeartbeatInterval;

static_assert(kHeartbeatInterval + kAskWitnessesAfter < kListenFor && kListenFor < kTrustedLease);

// Slowness.

inline constexpr Duration kStrikeAfter = kHeartbeatInterval / 2;
// Also how long a reply is waited for. One that late renews no lease, but it tells a slow neighbour from a dead one.
inline constexpr Duration kStrikeLife = 8 * kHeartbeatInterval;
// A neighbour that owes a reply is called at least this often, whatever the account says.
inline constexpr Duration kLongestCallGap = kStrikeLife / 2;
// For the strikes that another holder has told.
inline constexpr Duration kOpinionLife = kHeartbeatInterval * 5 / 2;
inline constexpr Duration kLineProbeInterval = kStrikeLife / 2;
// Without a write for this long, a slow holder does no harm.
inline constexpr Duration kDemandLasts = 30s;
inline constexpr Duration kForgetNeighbourAfter = 5min;
// A return needs a line with room to spare, or it would be undone at once: no heartbeat may queue for this long.
inline constexpr Duration kQueueOnTrial = 200ms;
// By the number of recent suspensions. It grows so that a peer which keeps failing stays out, but no further, since its
// ranges have three copies meanwhile and a brief pause can count as a relapse.
inline constexpr std::array<Duration, 3> kProbations = {kStrikeLife, 4 * kStrikeLife, 8 * kStrikeLife};
inline constexpr Duration kRelapseWithin = 10min;
// On top of the time after which a silent holder is replaced, and counted from when it last kept up with its trials.
inline constexpr Duration kReprieve = 100s;
// Its ranges can neither split nor move meanwhile, so the count starts no later than this.
inline constexpr Duration kLatestReprieve = 13min;

static_assert(kQueueOnTrial < kStrikeAfter, "whoever may return earns no strikes");
static_assert(kListenFor < kOpinionLife, "a holder that only listens remains a judge");
static_assert(kProbations.back() * 3 / 2 < kReprieve, "the longest probation can be served");

// Silence.

// Holders notice a death at the same moment, so each waits this long for the one before it.
inline constexpr Duration kTurnToAct = kHeartbeatInterval / 2;
// The most extra time that a silent member gets because everybody is late.
inline constexpr Duration kMostDoubt = 4 * kLease;
// For a witness, this and the following count from the first check that gets no answer.
inline constexpr Duration kUnseatAfter = 5s;
// Give or take a quarter, so that a lost machine's hundreds of ranges are not all copied at once.
inline constexpr Duration kReplaceAfter = 20s;
// On top of that. Most mass outages end sooner, and copying for them would be wasted.
inline constexpr Duration kGraceInOutage = 30s;
// Only then may a range go down to three voters.
inline constexpr Duration kGoneForGoodAfter = 45s;
// A replaced holder that comes back within this time gets its ranges again.
inline constexpr Duration kLongestSleep = 20h;

static_assert(kLease + (3 * kTurnToAct) < kUnseatAfter, "a holder is suspended before it loses its vote");
static_assert(kLease + kMostDoubt <= kReplaceAfter * 3 / 4, "and before it is replaced, whatever the doubt");
static_assert(kUnseatAfter < kReplaceAfter * 3 / 4 && kReplaceAfter * 5 / 4 < kGoneForGoodAfter);

}  // namespace mosaic::dht
