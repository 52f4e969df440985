/* A range drops a holder, has the juries told, and saves a write. A search hears one panel, and judges by it the end
 * that the dropped holder states. Meanwhile postings are handed over, and `recover` rebuilds a jury.
 * Claim: the search accepts no answer that lacks a write from before it began, or a handover that it followed.
 *
 * juries.pml shows that a jury keeps what it was told, and dating.pml that the fence is past the holder's end. So a bit
 * says whether a time has reached that end. The holder always believes its lease.
 *
 * A holder that has lost its voters answers on, and is cleared if its own panel, the first, has been told of no drop.
 *
 * The old voters of a rebuilt jury may live on. Pollers that lack its new route still count them, and the claim then
 * covers the leases from before the recovery. */

/* -DBROKEN=RULE leaves a rule out. */
mtype = {NONE, WRITES_AWAIT_THE_TELLING, TELLER_HAS_REACHED_THE_FENCE, EVERY_PANEL_IS_TOLD, EVERY_JURY_IS_HEARD,
         HEARD_AFTER_THE_START, HEARD_AFTER_A_HANDOVER, ONLY_A_WHOLE_LIST, RECHECK_CONFIRMS, RECHECK_OF_THE_SAME_ADMISSION,
         RECOVERY_PASSES_HORIZONS, RECOVERY_TELLS_EVERY_JURY, ROUTES_OVERRULE_JURORS,
         WRITES_AWAIT_THE_NAMING, NAMED_TO_ITS_OWN_PANEL, CLEARED_BY_EVERY_JURY, CLEARED_AFTER_THE_ANSWER,
         RECOVERY_NAMES_EVERYONE};
#ifndef BROKEN
#define BROKEN NONE
#endif

/* Two panels of two juries. The fifth bit is the first jury's old voters, once it has been rebuilt. */
#define FIRST_PANEL 3
#define SECOND_PANEL 12
#define OVERRULED 4
#define HAS(set) ((set) & (1 << jury))
#define SEAT (jury == OVERRULED -> 1 : 1 << jury)
byte has_the_time;
/* Those that give the time also when they are asked about this holder. */
byte has_the_name;
bool is_named;

bool has_lease, is_dropped, was_admitted_since;
bool is_rebuilt, lease_predates_recovery;

/* The teller, which may be telling an earlier time for another range. */
bool tells_the_fence;
byte told;
#define IS_TOLD ((told & FIRST_PANEL) && ((told & SECOND_PANEL) || BROKEN == EVERY_PANEL_IS_TOLD) && \
                 (tells_the_fence || BROKEN == TELLER_HAS_REACHED_THE_FENCE))
#define MAY_SAVE (is_dropped && (IS_TOLD || BROKEN == WRITES_AWAIT_THE_TELLING) && \
                  (is_named || BROKEN == WRITES_AWAIT_THE_NAMING))

/* The holder lacks something that this search must see. Or it lacks postings that the search need not seek there yet. */
bool is_stale, has_missed_a_handover;
/* The old word's own list, which has all that is handed over. */
bool list_is_deleted;

bool has_begun, has_answered, answer_is_wrong, heard_the_end, is_rechecked;
byte heard;
#define HEARD(panel) ((heard & panel) == panel || ((heard & panel) && BROKEN == EVERY_JURY_IS_HEARD))
#define IS_PROVEN ((HEARD(FIRST_PANEL) || HEARD(SECOND_PANEL)) && !heard_the_end)
byte cleared;
#define IS_CLEARED (cleared == FIRST_PANEL || (cleared && BROKEN == CLEARED_BY_EVERY_JURY))

#define IS_COUNTED (jury != OVERRULED || (is_rebuilt && (lease_predates_recovery || BROKEN == ROUTES_OVERRULE_JURORS)))

/* The voters that promised the lease are mustered, and their horizons are past its end. */
inline recover() {
  is_rebuilt = true; lease_predates_recovery = has_lease;
  has_the_time = (has_the_time & ~1) | ((has_the_time & 1) << OVERRULED);
  has_the_name = (has_the_name & ~1) | ((has_the_name & 1) << OVERRULED);
  if
  :: has_lease && BROKEN != RECOVERY_PASSES_HORIZONS ->
     has_the_time = has_the_time | (BROKEN == RECOVERY_TELLS_EVERY_JURY -> 1 : FIRST_PANEL | SECOND_PANEL);
     has_the_name = has_the_name | (BROKEN == RECOVERY_NAMES_EVERYONE -> 1 : FIRST_PANEL)
  :: else
  fi
}

init {
  byte jury;
  do
  :: atomic {
       select (jury : 0 .. OVERRULED);
       if
       :: has_lease = true
       :: has_lease && !was_admitted_since -> is_dropped = true
       :: is_dropped && has_answered -> is_dropped = false; was_admitted_since = true
       /* A hearing that overlaps a recovery is like one whose poller lacks the route. */
       :: !is_rebuilt && (has_lease || !(heard | cleared)) -> recover()

       :: told = 0; tells_the_fence = is_dropped
       :: IS_COUNTED -> told = told | SEAT; has_the_time = has_the_time | (tells_the_fence << jury)
       :: is_dropped && IS_COUNTED && ((SEAT & FIRST_PANEL) || BROKEN == NAMED_TO_ITS_OWN_PANEL) ->
          is_named = true; has_the_name = has_the_name | (1 << jury); has_the_time = has_the_time | (1 << jury)
       :: MAY_SAVE && !has_begun -> is_stale = true
       :: MAY_SAVE -> has_missed_a_handover = true

       :: has_begun = true
       :: (has_begun || BROKEN == HEARD_AFTER_THE_START) && IS_COUNTED ->
          heard = heard | SEAT; heard_the_end = heard_the_end || HAS(has_the_time)

       /* The asker learns of a handover, by a redirect or by gossip, and will seek the postings at the holder. */
       :: has_begun && !has_answered ->
          is_stale = is_stale || has_missed_a_handover;
          if
          :: BROKEN == HEARD_AFTER_A_HANDOVER
          :: else -> heard = 0; heard_the_end = false
          fi
       /* Or it is sent there by a word that has answered from its list, and keeps its hearing. */
       :: list_is_deleted = true
       :: has_begun && !has_answered && (!list_is_deleted || BROKEN == ONLY_A_WHOLE_LIST) ->
          is_stale = is_stale || (has_missed_a_handover && list_is_deleted)

       :: has_begun && !has_answered -> has_answered = true; answer_is_wrong = is_stale
       :: has_answered && (!is_dropped || BROKEN == RECHECK_CONFIRMS) &&
          (!was_admitted_since || BROKEN == RECHECK_OF_THE_SAME_ADMISSION) -> is_rechecked = true
       :: (has_answered || (has_begun && BROKEN == CLEARED_AFTER_THE_ANSWER)) && IS_COUNTED && !HAS(has_the_name) ->
          cleared = cleared | (SEAT & FIRST_PANEL)
       fi;
       jury = 0;
       assert(!answer_is_wrong || !(IS_PROVEN || is_rechecked || IS_CLEARED))
     }
  od
}
