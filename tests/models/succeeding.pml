/* The voters decide an epoch that keeps a holder and may change the voters, who then decide one that drops it.
 * Meanwhile the holder, which knows of neither, asks its own voters to stand by it for a read.
 * Claim: it gets no majority for a question that came after the drop was decided.
 *
 * A voter of the drop has learned of the epoch before. confirming.pml covers restarts and a successor that drops the holder itself. */

/* -DBROKEN=RULE leaves a rule out. */
mtype = {NONE, MAJORITIES_MEET, LEARNED_STAND_NOT_BY};
#ifndef BROKEN
#define BROKEN NONE
#endif

/* At most. Seven take a minute. */
#ifndef VOTERS
#define VOTERS 5
#endif
/* A move to another team may also replace witnesses, for their regions. */
#define MOST_NEWCOMERS VOTERS
#define MAJORITY_OF(count) ((count) / 2 + 1)

/* Of the present voters, those below `leavers` have no vote in the successor. */
byte present, leavers, newcomers;
#define NEXT (present - leavers + newcomers)
#define MEET (MAJORITY_OF(present) + MAJORITY_OF(NEXT) > NEXT + leavers)

/* A bit for each present voter. */
byte accepted, has_learned, dropped_by;
byte accepts, drops, dropping_newcomers;
#define SUCCEEDED (accepts >= MAJORITY_OF(present))
#define DROPPED (drops + dropping_newcomers >= MAJORITY_OF(NEXT))

/* Only a question that came after the drop matters, so no earlier answer is counted. */
byte stood_by, standing;

#define HAS(set) (set & (1 << voter))
#define ADD(set) set = set | (1 << voter)

init {
  byte voter;
  select (present : 3 .. VOTERS);
  select (leavers : 0 .. present);
  select (newcomers : 0 .. MOST_NEWCOMERS);
  do
  :: atomic {
       select (voter : 0 .. present - 1);
       if
       :: !HAS(accepted) && !HAS(has_learned) -> ADD(accepted); accepts++
       :: SUCCEEDED -> ADD(has_learned)
       :: HAS(has_learned) && voter >= leavers && !HAS(dropped_by) -> ADD(dropped_by); drops++
       :: SUCCEEDED && dropping_newcomers < newcomers -> dropping_newcomers++
       :: DROPPED && !HAS(stood_by) && (!HAS(has_learned) || BROKEN == LEARNED_STAND_NOT_BY) &&
          (!HAS(accepted) || MEET || BROKEN == MAJORITIES_MEET) -> ADD(stood_by); standing++
       :: else
       fi;
       voter = 0;
       assert(standing < MAJORITY_OF(present))
     }
  od
}
