/* An asker collects notes of the time, and judges by them an answer that a holder gave under its lease.
 * Claim: it accepts no answer that lacks a write from before the search, or the postings of a handover that it followed.
 *
 * Up to MOST_FROZEN machines are frozen, or a whole region. The note of a frozen machine passes every lease. By
 * vouching.pml, any other passes only a lease that was still running. The holder may be dropped at any time, and later
 * admitted anew. It always believes its lease. confirming.pml shows that it is confirmed only while it is not dropped.
 *
 * The asker may be anywhere, and needs to know nothing of the machines that it does not hear. */

/* -DBROKEN=RULE leaves a rule out. */
mtype = {NONE, NOTES_AFTER_THE_START, NOTES_AFTER_A_HANDOVER, ENOUGH_MACHINES, MACHINES_NOT_PEERS, A_FAR_CLOCK,
         ONLY_A_WHOLE_LIST, RECHECK_CONFIRMS, RECHECK_OF_THE_SAME_ADMISSION};
#ifndef BROKEN
#define BROKEN NONE
#endif

/* The first NEAR are one region, and the rest another. */
#define MACHINES 6
#define NEAR 4
#define MOST_FROZEN 3
#define NEAR_ONES ((1 << NEAR) - 1)

/* A bit for each machine. */
byte frozen, passed_by;
byte passes;

bool has_begun, is_dropped, was_admitted_since;
/* The holder lacks something that this search must see. Or it lacks postings that the search need not seek there yet. */
bool is_stale, has_missed_a_handover;
/* The old word's own list, which has all that is handed over. */
bool list_is_deleted;
bool has_answered, answer_is_wrong, is_rechecked;

#define HAS(set) (set & (1 << machine))
#define SPANS_REGIONS (passed_by > NEAR_ONES && (passed_by & NEAR_ONES))
#define IS_PROVEN (passes > MOST_FROZEN - (BROKEN == ENOUGH_MACHINES) && (SPANS_REGIONS || BROKEN == A_FAR_CLOCK))

init {
  byte machine, count;
  atomic {
    if
    :: frozen = NEAR_ONES
    :: frozen = ((1 << MACHINES) - 1) & ~NEAR_ONES
    :: for (count : 1 .. MOST_FROZEN) { select (machine : 0 .. MACHINES - 1); frozen = frozen | (1 << machine) }
    fi
  }
  do
  :: atomic {
       select (machine : 0 .. MACHINES - 1);
       if
       :: has_begun = true
       :: is_dropped = true
       :: is_dropped && !has_begun -> is_stale = true
       :: is_dropped -> has_missed_a_handover = true
       :: is_dropped -> is_dropped = false; is_stale = false; has_missed_a_handover = false; was_admitted_since = has_answered

       /* The asker learns of a handover, by a redirect or by gossip, and will seek the postings at the holder. */
       :: has_begun && !has_answered ->
          is_stale = is_stale || has_missed_a_handover;
          if
          :: BROKEN == NOTES_AFTER_A_HANDOVER
          :: else -> passed_by = 0; passes = 0
          fi

       /* Or it is sent there by a word that has answered from its list, and keeps its notes. */
       :: list_is_deleted = true
       :: has_begun && !has_answered && (!list_is_deleted || BROKEN == ONLY_A_WHOLE_LIST) ->
          is_stale = is_stale || (has_missed_a_handover && list_is_deleted)

       :: (has_begun || BROKEN == NOTES_AFTER_THE_START) && (!HAS(passed_by) || BROKEN == MACHINES_NOT_PEERS) &&
          passes < MACHINES && (HAS(frozen) || (!is_dropped && !was_admitted_since)) ->
          passed_by = passed_by | (1 << machine); passes++
       :: has_begun && !has_answered -> has_answered = true; answer_is_wrong = is_stale
       :: has_answered && (!is_dropped || BROKEN == RECHECK_CONFIRMS) &&
          (!was_admitted_since || BROKEN == RECHECK_OF_THE_SAME_ADMISSION) -> is_rechecked = true
       fi;
       machine = 0;
       assert(!answer_is_wrong || !(IS_PROVEN || is_rechecked))
     }
  od
}
