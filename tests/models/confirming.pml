/* A holder asks the other voters whether its epoch is still the newest, while they decide one that drops it, and
 * restart. There is no time in it, so it covers a clock that stands still.
 * Claim: the holder never answers a question that came after the drop was decided.
 *
 * Which proposal wins is settled in voting.pml. Here there is one. */

/* -DBROKEN=RULE leaves a rule out. */
mtype = {NONE, ASK_AFTER_THE_QUESTION, ACCEPTED_VOUCH_NOT, RESTARTED_VOUCH_NOT, VOUCH_FOR_OWN_EPOCH, MAJORITY_VOUCHES};
#ifndef BROKEN
#define BROKEN NONE
#endif

#define VOTERS 5
#define MAJORITY 3
#define FORGETFUL 2

/* A bit for each voter. */
byte accepted, restarted, has_learned, accepted_by;
byte forgotten, accepts, unrestarted_accepts;
bool decided;

/* The holder's question, and the round that it began for it. Replies to earlier rounds do not count. */
bool has_question, came_after_the_drop;
byte vouched_by, vouches;

#define HAS(set) (set & (1 << voter))
#define ADD(set) set = set | (1 << voter)
#define REMOVE(set) set = set & ~(1 << voter)

init {
  byte voter;
  do
  :: atomic {
       select (voter : 0 .. VOTERS - 1);
       if
       :: !HAS(has_learned) && !HAS(accepted_by) ->
          ADD(accepted); ADD(accepted_by); accepts++; unrestarted_accepts = unrestarted_accepts + !HAS(restarted)
       :: unrestarted_accepts >= MAJORITY || accepts == VOTERS -> decided = true
       :: decided -> ADD(has_learned); REMOVE(accepted)
       :: ADD(restarted)
       :: forgotten < FORGETFUL -> forgotten++; ADD(restarted); REMOVE(accepted); REMOVE(has_learned)
       :: has_question = true; came_after_the_drop = decided;
          if
          :: BROKEN == ASK_AFTER_THE_QUESTION
          :: else -> vouched_by = 0; vouches = 0
          fi
       :: has_question && !HAS(vouched_by) && (!HAS(accepted) || BROKEN == ACCEPTED_VOUCH_NOT) &&
          (!HAS(restarted) || BROKEN == RESTARTED_VOUCH_NOT) && (!HAS(has_learned) || BROKEN == VOUCH_FOR_OWN_EPOCH) ->
          ADD(vouched_by); vouches++
       fi;
       voter = 0;
       assert(!came_after_the_drop || vouches < MAJORITY - (BROKEN == MAJORITY_VOUCHES))
     }
  od
}
