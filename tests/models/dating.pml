/* Voters promise a holder ends of its lease, by the shared time. They decide an epoch that keeps it and may replace a
 * voter, and then one that drops it. Meanwhile they restart and lose disks.
 * Claim: the drop's fence is no earlier than any end that the holder can state.
 *
 * There is no clock in it, and a bit says whether a time is that late. The holder knows each promise at once, and no
 * voter waits for anything. The first epoch's `promised_until` and the drop's fence are both `is_covered`.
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
#define DROPPING 1

#define HAS(set) ((set) & (1 << peer))
#define ADD(set) set = set | (1 << peer)
#define REMOVE(set) set = set & ~(1 << peer)
#define BIT(set, place) (((set) >> (place)) & 1)
#define COUNT(set) (BIT(set, 0) + BIT(set, 1) + BIT(set, 2) + BIT(set, 3) + BIT(set, 4) + BIT(set, 5))

/* For each epoch: its voters, and those whose present run it names. */
byte voters[2], named[2];
byte newest;
bool is_covered;
/* The votes: who accepted, who was unrestarted, and which of those stated the end. */
byte accepted_by, unrestarted, stated_by;
bool a_horizon_is_late;

/* The peers. `horizon` is on disk. */
bool promised[PEERS], horizon[PEERS];
byte has_learned, accepted, on_old_disks;

/* The holder gathers promises of one end. */
byte asked_epoch, granted_by;

#define MINE (HAS(has_learned) -> 1 : 0)

inline promise() {
  promised[peer] = true;
  horizon[peer] = BROKEN != ENDS_WITHIN_THE_HORIZON;
  ADD(granted_by)
}

inline accept() {
  ADD(accepted); ADD(accepted_by);
  if
  :: HAS(named[newest]) ->
     ADD(unrestarted);
     stated_by = stated_by | ((promised[peer] && BROKEN != (newest == DROPPING -> DROPS_PASS_PROMISES : VOTES_COVER_PROMISES)) << peer)
  :: else -> a_horizon_is_late = a_horizon_is_late || (horizon[peer] && BROKEN != HORIZONS_COVER_RESTARTS)
  fi
}

/* A drop counts each voter that is silent or has restarted as having promised. */
#define MAY_HAVE_THE_END (COUNT(unrestarted) < MAJORITY -> stated_by != 0 || a_horizon_is_late : \
                          (newest == DROPPING -> VOTERS - COUNT(unrestarted & ~stated_by) >= MAJORITY : stated_by != 0))

inline decide() {
  is_covered = MAY_HAVE_THE_END || (is_covered && BROKEN != DROPS_PASS_EARLIER_EPOCHS);
  named[1] = (newest == 0 -> voters[1] : named[1]);
  newest++; accepted_by = 0; unrestarted = 0; stated_by = 0; a_horizon_is_late = false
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
       assert(newest <= DROPPING || is_covered || COUNT(granted_by) < MAJORITY - (BROKEN == END_OF_A_MAJORITY))
     }
  od
}
