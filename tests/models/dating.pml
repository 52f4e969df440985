/* Voters promise a holder ends of its lease, by the shared time. They decide an epoch that keeps it and may replace a
 * voter, and then one that drops it. Meanwhile they restart and lose disks.
 * Claim: the drop's `decided_at`, which is its fence, is no earlier than any end that the holder can state.
 *
 * A voter's clock may show anything at any moment, so it may stop or leap. The model gives each vote the earliest time
 * that the rules allow, and lets the holder know each promise at once. No voter waits for anything.
 * Which proposal wins is settled in voting.pml. Here each epoch has one. */

/* -DBROKEN=RULE leaves a rule out. */
mtype = {NONE, END_OF_A_MAJORITY, ENDS_OF_ONE_EPOCH, RESTARTED_DATE_NOTHING, ACCEPTED_DATE_NOTHING, ENDS_WITHIN_THE_HORIZON,
         VOTES_COVER_PROMISES, DROPS_PASS_PROMISES, HORIZONS_COVER_RESTARTS, DROPS_PASS_EARLIER_EPOCHS};
#ifndef BROKEN
#define BROKEN NONE
#endif

#ifndef VOTERS
#define VOTERS 3
#endif
#ifndef FORGETFUL
#define FORGETFUL 1
#endif
#define PEERS (VOTERS + 1)
#define MAJORITY (VOTERS / 2 + 1)
#define LEASE 1
#define DROPPING 1

#define HAS(set) ((set) & (1 << peer))
#define ADD(set) set = set | (1 << peer)
#define REMOVE(set) set = set & ~(1 << peer)
#define BIT(set, place) (((set) >> (place)) & 1)
#define COUNT(set) (BIT(set, 0) + BIT(set, 1) + BIT(set, 2) + BIT(set, 3) + BIT(set, 4) + BIT(set, 5))
#define RAISE(time, to) time = ((to) > time -> (to) : time)

/* For each epoch: its voters, and those whose present run it names. */
byte voters[2], named[2];
byte newest, decided_at;
byte accepted_by, unrestarted, latest_vote, latest_horizon;

/* The peers. `horizon` is on disk. */
byte promised[PEERS], horizon[PEERS];
byte has_learned, accepted, on_old_disks;

/* The holder gathers promises of one end, which lies beyond what the first epochs would cover by themselves. */
#define END (LEASE + 1)
byte asked_epoch, granted_by;

#define MINE (HAS(has_learned) -> 1 : 0)

inline promise() {
  promised[peer] = END;
  horizon[peer] = (BROKEN == ENDS_WITHIN_THE_HORIZON -> 0 : END);
  ADD(granted_by)
}

inline accept() {
  ADD(accepted); ADD(accepted_by);
  if
  :: HAS(named[newest]) ->
     ADD(unrestarted);
     if
     :: newest == DROPPING && BROKEN != DROPS_PASS_PROMISES -> RAISE(latest_vote, promised[peer])
     :: newest != DROPPING && BROKEN == VOTES_COVER_PROMISES
     :: else -> RAISE(latest_vote, promised[peer] - LEASE)
     fi
  :: else -> RAISE(latest_horizon, (BROKEN == HORIZONS_COVER_RESTARTS -> 0 : horizon[peer]))
  fi
}

inline decide() {
  decided_at = decided_at + (newest == DROPPING && BROKEN != DROPS_PASS_EARLIER_EPOCHS -> LEASE : 0);
  RAISE(decided_at, latest_vote);
  RAISE(decided_at, (COUNT(unrestarted) >= MAJORITY -> 0 : latest_horizon - (newest == DROPPING -> 0 : LEASE)));
  named[1] = (newest == 0 -> voters[1] : named[1]);
  newest++; accepted_by = 0; unrestarted = 0; latest_vote = 0; latest_horizon = 0
}

inline restart() {
  promised[peer] = 0; REMOVE(named[0]); REMOVE(named[1]);
  if
  :: true
  :: HAS(on_old_disks) || COUNT(on_old_disks) < FORGETFUL ->
     ADD(on_old_disks); horizon[peer] = 0; REMOVE(accepted); REMOVE(has_learned)
  fi
}

init {
  byte peer;
  atomic {
    voters[0] = (1 << VOTERS) - 1; named[0] = voters[0];
    if
    :: voters[1] = voters[0]
    :: voters[1] = voters[0] << 1
    fi;
    select (asked_epoch : 0 .. DROPPING)
  }
  do
  :: atomic {
       select (peer : 0 .. PEERS - 1);
       if
       :: (MINE == asked_epoch || BROKEN == ENDS_OF_ONE_EPOCH) && (!HAS(accepted) || BROKEN == ACCEPTED_DATE_NOTHING) &&
          (HAS(named[MINE]) || (HAS(voters[MINE]) && BROKEN == RESTARTED_DATE_NOTHING)) -> promise()
       :: MINE == newest && HAS(voters[MINE]) && !HAS(accepted_by) -> accept()
       :: COUNT(unrestarted) >= MAJORITY || COUNT(accepted_by) >= MAJORITY + FORGETFUL -> decide()
       :: newest > 0 && !HAS(has_learned) -> ADD(has_learned); REMOVE(accepted); promised[peer] = 0
       :: MINE == newest && HAS(named[MINE]) -> REMOVE(on_old_disks)
       :: restart()
       fi;
       peer = 0;
       assert(newest <= DROPPING || END <= decided_at || COUNT(granted_by) < MAJORITY - (BROKEN == END_OF_A_MAJORITY))
     }
  od
}
