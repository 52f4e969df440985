/* A holder states when its lease ends, and another peer, the voucher, states the latest that the time can be. Both go by
 * a keeper's clock, which they read through a relay.
 * Claim: if the end is later than that, the lease was still running when the voucher spoke.
 *
 * Messages take any time, or are lost. At each tick the clocks of the holder, the keeper and the relay may each stand
 * still. So may the voucher's, until some moment. From then on it only drifts. There may be a second keeper, with any
 * clock. The holder always believes its lease, which is the worst case.
 *
 * leases.pml shows that no holder is dropped within LEASE of asking for a lease that it got, unless it has resigned.
 * proving.pml shows whose word an asker needs, and from when. */

/* -DBROKEN=RULE leaves a rule out. ONE_CLOCK_RUNS is the assumption.
 * NOTHING_IS_ACCEPTED must break too, which shows that a sound lease can pass. */
mtype = {NONE, COUNT_FROM_THE_POLL, RELAY_ASKS_AFTER, ALLOW_FOR_DRIFT, LATEST_IS_OUT_OF_REACH, END_IS_WITHIN_REACH,
         READING_BEFORE_THE_LEASE, SAME_KEEPER, OLD_SAMPLES_ARE_DROPPED, ONE_CLOCK_RUNS, NOTHING_IS_ACCEPTED};
#ifndef BROKEN
#define BROKEN NONE
#endif

#define LEASE 2
#define REACH 3
#define DRIFT 1
/* For so long the voucher's clock is assumed to have run. */
#define MEMORY 5
#ifndef LAST_READING
#define LAST_READING 6
#endif
#define NO 255
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define OLDER(age, limit) age = (age != NO && age < limit -> age + 1 : age)

byte keeper_clock, relays_reading = NO;

/* The holder: the reading that it has, and its lease. Only `lease_age` is in true time. The reading's age includes the
 * time for which the relay kept it, since either clock can only count too little. */
byte base = NO, base_age = NO, lease_end = NO, lease_age = LEASE, own_lease_age = NO;

/* The voucher: its last poll, and the reading that this brought. The age is by its own clock, less the time for which
 * the relay kept the poll before it asked, by the relay's. It has DRIFT added, so that it is never negative. */
byte sample = NO, sample_age = NO, has_run_for = MEMORY;
bool has_arrived, has_drifted;

#define ALLOWED (BROKEN == ALLOW_FOR_DRIFT -> 0 : DRIFT)
#define LATEST (sample + MAX(sample_age - DRIFT + ALLOWED, (BROKEN == LATEST_IS_OUT_OF_REACH -> 0 : REACH)))
#define END(reach) (base + MIN(reach, (BROKEN == END_IS_WITHIN_REACH -> NO : REACH)))
#define PASSES (has_arrived && lease_end != NO && lease_end > LATEST)

inline forget_sample() { sample = NO; sample_age = NO; has_arrived = false; has_drifted = false }

inline tick() {
  OLDER(lease_age, LEASE);
  if
  :: keeper_clock < LAST_READING -> keeper_clock++
  :: true
  fi;
  if
  :: OLDER(base_age, REACH); OLDER(own_lease_age, LEASE)
  :: true
  fi;
  OLDER(has_run_for, MEMORY);
  if
  :: OLDER(sample_age, MEMORY + 1)
  :: sample_age != NO && sample == NO /* The relay has counted this tick. */
  :: sample_age != NO && !has_drifted ->
     has_drifted = true;
     if
     :: sample == NO -> sample_age--
     :: true
     fi
  :: has_run_for = 0
  fi;
  if
  :: sample_age == MEMORY && BROKEN != OLD_SAMPLES_ARE_DROPPED -> forget_sample()
  :: else
  fi
}

init {
  do
  :: atomic {
       if
       :: tick()
       :: BROKEN == RELAY_ASKS_AFTER -> relays_reading = keeper_clock

       /* Any earlier reading may arrive now. */
       :: select (base : 0 .. keeper_clock); base_age = 0
       :: BROKEN == SAME_KEEPER -> base = LAST_READING; base_age = 0
       :: base != NO -> lease_age = 0; own_lease_age = (BROKEN == READING_BEFORE_THE_LEASE -> 0 : NO);
          lease_end = END(base_age + LEASE)
       :: own_lease_age < LEASE -> lease_end = END(base_age + LEASE - own_lease_age)

       :: forget_sample(); sample_age = DRIFT
       :: sample_age != NO && sample == NO -> sample = keeper_clock
       :: sample_age != NO && sample == NO && relays_reading != NO -> sample = relays_reading
       :: sample != NO && !has_arrived ->
          has_arrived = true; sample_age = (BROKEN == COUNT_FROM_THE_POLL -> DRIFT : sample_age)
       fi;
       assert(!PASSES || (has_run_for < MEMORY && BROKEN != ONE_CLOCK_RUNS) ||
              (lease_age < LEASE && BROKEN != NOTHING_IS_ACCEPTED))
     }
  od
}
