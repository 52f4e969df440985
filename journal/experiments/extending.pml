/* A holder that hears no voters has a jury extend its lease again and again, while its range, which has dropped it,
 * has that jury told. The jury's voters may be replaced once.
 * Claim: once the range may save a write, the holder never states an end that is later than the time told.
 *
 * An extension takes every jury of a panel and a telling one, so the model has the one that they share. juries.pml
 * covers its restarts: a horizon is past the extensions too. */

/* -DBROKEN=RULE leaves a rule out. */
mtype = {NONE, EXTENDED_BY_A_MAJORITY, ONLY_A_RUNNING_LEASE, TELLINGS_SHOW_EXTENSIONS, ACCEPTED_EXTEND_NOTHING,
         EPOCHS_KEEP_EXTENSIONS};
#ifndef BROKEN
#define BROKEN NONE
#endif

#define VOTERS 3
#define MAJORITY 2
#define FENCE 1
#define LATEST 3

#define HAS(set) ((set) & (1 << juror))
#define ADD(set) set = set | (1 << juror)
#define COUNT(set) (((set) & 1) + (((set) >> 1) & 1) + (((set) >> 2) & 1))
#define RAISE(time, to) time = ((to) > time -> (to) : time)

/* The jurors. The new ones take their places when the epoch is decided. */
byte told[VOTERS], extended[VOTERS];
byte accepted, voted_time, voted_extension;
bool is_replaced;

byte end = FENCE, extended_by;
byte telling = FENCE, told_by, saved_by_telling;

inline replace() {
  is_replaced = true; accepted = 0; extended_by = 0; told_by = 0;
  for (juror : 0 .. VOTERS - 1) {
    told[juror] = voted_time; extended[juror] = (BROKEN == EPOCHS_KEEP_EXTENSIONS -> 0 : voted_extension)
  }
}

init {
  byte juror;
  do
  :: atomic {
       select (juror : 0 .. VOTERS - 1);
       if
       :: end < LATEST && (told[juror] < end || BROKEN == ONLY_A_RUNNING_LEASE) &&
          (!HAS(accepted) || BROKEN == ACCEPTED_EXTEND_NOTHING) -> RAISE(extended[juror], end + 1); ADD(extended_by)
       :: COUNT(extended_by) >= MAJORITY - (BROKEN == EXTENDED_BY_A_MAJORITY) -> end++; extended_by = 0

       :: select (telling : FENCE .. LATEST); told_by = 0
       :: !HAS(accepted) ->
          RAISE(told[juror], telling);
          if
          :: extended[juror] <= telling || BROKEN == TELLINGS_SHOW_EXTENSIONS -> ADD(told_by)
          :: else
          fi
       :: COUNT(told_by) >= MAJORITY && !saved_by_telling -> saved_by_telling = telling

       :: !is_replaced && !HAS(accepted) ->
          ADD(accepted); RAISE(voted_time, told[juror]); RAISE(voted_extension, extended[juror])
       :: COUNT(accepted) >= MAJORITY -> replace()
       fi;
       juror = 0;
       assert(!saved_by_telling || end <= saved_by_telling)
     }
  od
}
