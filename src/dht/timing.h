// The durations by which peers notice a slow or silent member and act on it. Those that wait for the network are
// stretched by its round trip where they are used. No promise rests on them.
#pragma once

#include <array>

#include "runtime/clock.h"

namespace mosaic::dht {

// Heartbeats and leases.

inline constexpr Duration kHeartbeatInterval = 1s;
// The furthest that a voter promises a lease's end ahead.
inline constexpr Duration kLease = 3 * kHeartbeatInterval;
// How long a holder goes on answering without new promises. Its askers judge each answer by the lease's end.
inline constexpr Duration kTrustedLease = kLease * 95 / 100;
// Co-holders normally make up the majority. Witnesses are asked when one of them is this late.
inline constexpr Duration kAskWitnessesAfter = 300ms;
// Writes wait for the end of a suspended holder's lease, so that lies only so far beyond the next renewal, and two
// round trips. The holder asks further voters once only kRenewBeforeEnd is left.
inline constexpr Duration kLeastMargin = 450ms;
inline constexpr Duration kRenewBeforeEnd = 200ms;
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

// For an echo, a heartbeat or a trial.
inline constexpr Duration kLateAfter = kHeartbeatInterval / 2;
// A reply that late renews no lease, but it tells a slow neighbour from a dead one.
inline constexpr Duration kLongestReply = 8 * kHeartbeatInterval;
// A neighbour that owes a reply is called at least this often, whatever the account says.
inline constexpr Duration kLongestCallGap = kLongestReply / 2;
// How long an inquest's verdict is acted on.
inline constexpr Duration kVerdictLife = 4s;
// Without a write for this long, a slow holder does no harm.
inline constexpr Duration kDemandLasts = 30s;
inline constexpr Duration kForgetNeighbourAfter = 5min;
// A return needs a line with room to spare, or it would be undone at once: no heartbeat may queue for this long.
inline constexpr Duration kQueueOnTrial = 200ms;
// By the number of recent suspensions. It grows so that a peer which keeps failing stays out, but no further, since its
// ranges have three copies meanwhile and a brief pause can count as a relapse.
inline constexpr std::array<Duration, 4> kProbations = {2s, 8s, 32s, 64s};
inline constexpr Duration kRelapseWithin = 1min;
// A holder whose line has had a queue stays out for as long as it lags, up to this. Each relapse holds up every
// publish. With the longest probation after it, its ranges still have four copies again within five minutes.
inline constexpr Duration kStarvedFor = 3min;
// On time for this long, a peer counts as keeping up.
inline constexpr Duration kSteadyAfter = 8s;
// By then a holder that only stalled is back, so among teams a stand-in copies nothing until then.
inline constexpr Duration kStandInWaits = 12s;
// On top of the time after which a silent holder is replaced, and counted from when it last kept up with its trials.
inline constexpr Duration kReprieve = 100s;
// Its ranges can neither split nor move meanwhile, so the count starts no later than this.
inline constexpr Duration kLatestReprieve = 13min;

static_assert(kQueueOnTrial < kLateAfter, "whoever may return is not late");
static_assert(kStarvedFor < kLatestReprieve, "lagging alone does not get a holder replaced");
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
