/* One jury is told a time and later heard, while its voters restart, lose disks and are replaced by epochs.
 * Claim: a hearing that begins after the telling has ended gets that time or a later one.
 *
 * There is no clock in it, and a bit says whether a time is that late. Any message may be lost or wait for ever.
 * Which proposal wins is settled in voting.pml. Here each epoch has one. */

/* -DBROKEN=RULE leaves a rule out. */
mtype = {NONE, TOLD_BY_A_MAJORITY, HEARD_BY_A_MAJORITY, COUNT_ONE_EPOCH, RESTARTED_ARE_NO_JURORS, ACCEPTED_ARE_NOT_TOLD,
         HEARD_WHILE_MAJORITIES_MEET, TOLD_WITHIN_THE_HORIZON, VOTES_STATE_THE_TIME, HORIZONS_STAND_IN,
         EPOCHS_KEEP_THE_TIME};
#ifndef BROKEN
#define BROKEN NONE
#endif

#ifndef VOTERS
#define VOTERS 3
#endif
#ifndef FORGETFUL
#define FORGETFUL 1
#endif
#ifndef CHANGES
#define CHANGES 1
#endif
#ifndef NAMED
#define NAMED 0
#endif
#define PEERS (VOTERS + 1)
#define FIRST_VOTERS ((1 << VOTERS) - 1)
#define ALL ((1 << PEERS) - 1)

#define HAS(set) ((set) & (1 << peer))
#define ADD(set) set = set | (1 << peer)
#define REMOVE(set) set = set & ~(1 << peer)
#define BIT(set, place) (((set) >> (place)) & 1)
#define COUNT(set) (BIT(set, 0) + BIT(set, 1) + BIT(set, 2) + BIT(set, 3) + BIT(set, 4) + BIT(set, 5))
#define MAJORITY(of) (COUNT(voters[of]) / 2 + 1)
#define MEET(of) (MAJORITY(of) + MAJORITY(of + 1) > COUNT(voters[of + 1]) + COUNT(voters[of] & ~voters[of + 1]))

/* For each epoch: its voters, those whose present run it names, and whether it was decided that late. */
byte voters[CHANGES + 2], named[CHANGES + 2];
bool decided_late[CHANGES + 1];
byte newest, accepted_by, unrestarted;
bool is_proposed, a_vote_is_late, a_horizon_is_late;

/* The peers. `horizon` is on disk. */
byte epoch[PEERS];
byte accepted, told, horizon, on_old_disks;
/* With -DNAMED=1 the time is that of one holder's drop. A juror then gives the epoch's time only as of its seating. */
byte seated_late;

/* The telling, and then the hearing. */
bool is_told;
byte polled_epoch, answered_by;

#define MINE epoch[peer]
#define IS_JUROR (HAS(named[MINE]) || (HAS(voters[MINE]) && BROKEN == RESTARTED_ARE_NO_JURORS))
#define HAS_ACCEPTED HAS(accepted)
#define IS_COUNTED (MINE == polled_epoch || BROKEN == COUNT_ONE_EPOCH)
#define SETTLED (COUNT(unrestarted) >= MAJORITY(newest) || accepted_by == voters[newest] || \
                 COUNT(accepted_by) >= MAJORITY(newest) + FORGETFUL)
#define UNRESTARTED_MEET_EVERY_MAJORITY (COUNT(unrestarted) + MAJORITY(newest) > COUNT(voters[newest]))

inline propose() {
  if
  :: voters[newest + 1] = FIRST_VOTERS
  :: voters[newest + 1] = ALL
  :: voters[newest + 1] = ALL - 1
  fi;
  named[newest + 1] = voters[newest + 1]; is_proposed = true
}

inline accept() {
  ADD(accepted); ADD(accepted_by);
  if
  :: HAS(named[newest]) -> ADD(unrestarted); a_vote_is_late = a_vote_is_late || (HAS(told) && BROKEN != VOTES_STATE_THE_TIME)
  :: else -> a_horizon_is_late = a_horizon_is_late || (HAS(horizon) && BROKEN != HORIZONS_STAND_IN)
  fi
}

inline decide() {
  decided_late[newest + 1] = a_vote_is_late || (a_horizon_is_late && !UNRESTARTED_MEET_EVERY_MAJORITY) ||
                             (decided_late[newest] && BROKEN != EPOCHS_KEEP_THE_TIME);
  newest++; accepted_by = 0; unrestarted = 0; is_proposed = false; a_vote_is_late = false; a_horizon_is_late = false
}

inline restart() {
  REMOVE(told);
  for (any : 0 .. CHANGES) { REMOVE(named[any]) };
  if
  :: true
  :: HAS(on_old_disks) || COUNT(on_old_disks) < FORGETFUL -> ADD(on_old_disks); REMOVE(horizon); REMOVE(accepted); MINE = 0
  fi
}

init {
  byte peer, any;
  atomic {
    voters[0] = FIRST_VOTERS; named[0] = FIRST_VOTERS;
    /* The telling may lie before the first epoch, so that one change of the voters stands for any number. */
    if
    :: is_told = true; decided_late[0] = true; seated_late = NAMED * ALL
    :: true
    fi
  }
  do
  :: atomic {
       select (peer : 0 .. PEERS - 1);
       if
       :: !is_proposed && newest < CHANGES -> propose()
       :: is_proposed && MINE == newest && HAS(voters[newest]) && !HAS(accepted_by) -> accept()
       :: is_proposed && SETTLED -> decide()
       :: MINE < newest -> MINE++; REMOVE(accepted);
          if
          :: NAMED && decided_late[MINE] && (!HAS(named[MINE - 1]) || COUNT(voters[MINE - 1]) != COUNT(voters[MINE])) -> ADD(seated_late)
          :: else
          fi
       :: MINE == newest && HAS(named[newest]) -> REMOVE(on_old_disks)
       :: restart()

       :: !answered_by && polled_epoch < newest -> polled_epoch++
       :: !is_told && IS_JUROR && IS_COUNTED && (!HAS_ACCEPTED || BROKEN == ACCEPTED_ARE_NOT_TOLD) ->
          ADD(told); ADD(answered_by);
          horizon = (BROKEN == TOLD_WITHIN_THE_HORIZON -> horizon : horizon | (1 << peer))
       :: !is_told && COUNT(answered_by) >= MAJORITY(polled_epoch) - (BROKEN == TOLD_BY_A_MAJORITY) ->
          is_told = true; answered_by = 0; polled_epoch = 0
       /* One answer that has the time makes the hearing right, so only the others are counted. */
       :: is_told && IS_JUROR && IS_COUNTED && !HAS(told) && !(NAMED -> HAS(seated_late) : decided_late[MINE]) &&
          (!HAS_ACCEPTED || MEET(MINE) || BROKEN == HEARD_WHILE_MAJORITIES_MEET) -> ADD(answered_by)
       fi;
       peer = 0; any = 0;
       assert(!is_told || COUNT(answered_by) < MAJORITY(polled_epoch) - (BROKEN == HEARD_BY_A_MAJORITY))
     }
  od
}
