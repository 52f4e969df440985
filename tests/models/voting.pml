/* The voters of one epoch decide the next, while any of them restart and some come back on an old or empty disk.
 * Claim: only one value is ever decided.
 *
 * A request and its reply are one step here. Delay and loss appear as the freedom to take that step late or never. */

/* -DBROKEN=RULE leaves a rule out. */
mtype = {NONE, RECOVERY_QUORUM, UNANIMITY, ONE_RESTARTED, RUNS_KNOWN_BEFORE, UNSAVED_ONLY_WITH_ALL, ENOUGH_SAVED,
         ENOUGH_HEIRS, SILENT_ONCE_MARKED, NAMED_RUN_ENDED};
#ifndef BROKEN
#define BROKEN NONE
#endif

#ifndef VOTERS
#define VOTERS 3
#endif
#ifndef FORGETFUL
#define FORGETFUL 1
#endif
/* -DUNANIMOUS=1: three voters that are left of a larger network. */
#ifndef UNANIMOUS
#define UNANIMOUS 0
#endif
/* -DUNSAVING=N: the disks of the first N voters may fail to save a vote, which then lasts until a restart. */
#ifndef UNSAVING
#define UNSAVING 0
#endif
/* -DSTOPPING=N: the last N voters may stop cleanly. The mark that they leave is also on every later state of the disk. */
#ifndef STOPPING
#define STOPPING 0
#endif
/* -DONLY_STOPS=1: every old disk is from such a stop. Five voters, the fewest with whom heirs matter, need that. */
#ifndef ONLY_STOPS
#define ONLY_STOPS 0
#endif
/* -DCOPIED=N: copies of the last N voters' folders run at other addresses, beside the voters. Each is an old disk. */
#ifndef COPIED
#define COPIED 0
#endif
#define BALLOTS 2
#define EVERYBODY 255
#define MAJORITY (VOTERS / 2 + 1)

#define EXTRA (BROKEN == RECOVERY_QUORUM -> FORGETFUL - 1 : FORGETFUL)
#define RECOVERY (MAJORITY + EXTRA < VOTERS -> MAJORITY + EXTRA : VOTERS)

byte promised[VOTERS], accepted_ballot[VOTERS], accepted_value[VOTERS];
byte saved_promised[VOTERS], saved_ballot[VOTERS], saved_value[VOTERS];
bool restarted[VOTERS];
/* Its disk has the mark of the run that the epoch names, which was left at this promise and acceptance. */
bool heir[VOTERS];
byte marked_promised[VOTERS], marked_ballot[VOTERS], marked_value[VOTERS];
/* For each proposer, the voters whose runs began after its phase did. */
byte unknown[BALLOTS + 1];
/* For each proposer, the voters that have answered in this phase. */
byte asked[BALLOTS + 1];
byte forgotten = COPIED, decided;

inline save() {
  saved_promised[voter] = promised[voter];
  saved_ballot[voter] = accepted_ballot[voter];
  saved_value[voter] = accepted_value[voter]
}

inline count_vote() {
  asked[ballot] = asked[ballot] | (1 << voter);
  is_known = BROKEN == RUNS_KNOWN_BEFORE || !(unknown[ballot] & (1 << voter));
  if
  :: save();
     votes++;
     unrestarted_votes = unrestarted_votes + !restarted[voter];
     heirs_votes = heirs_votes + (restarted[voter] && heir[voter]);
     known_votes = known_votes + is_known
  :: voter < UNSAVING -> unsaved_votes = unsaved_votes + is_known
  fi;
  unknown[ballot] = unknown[ballot] & ~(1 << voter);
  is_known = false
}

#define BY_MAJORITY (unrestarted_votes >= MAJORITY && (!UNANIMOUS || BROKEN == UNANIMITY))
#define WITH_ONE_RESTARTED (VOTERS % 2 == 0 && known_votes >= MAJORITY && \
                            unrestarted_votes >= MAJORITY - (BROKEN == ONE_RESTARTED -> 2 : 1))
#define WITH_UNSAVED (known_votes + unsaved_votes >= VOTERS - (BROKEN == UNSAVED_ONLY_WITH_ALL) && \
                      known_votes > FORGETFUL + VOTERS - RECOVERY - (BROKEN == ENOUGH_SAVED))
#define WITH_HEIRS (2 * (unrestarted_votes + heirs_votes) > VOTERS + (BROKEN == ENOUGH_HEIRS -> 0 : FORGETFUL) && \
                    unrestarted_votes > 0)
#define QUORUM (BY_MAJORITY || votes >= RECOVERY || WITH_ONE_RESTARTED || WITH_UNSAVED || WITH_HEIRS)

inline begin_phase() {
  votes = 0; unrestarted_votes = 0; heirs_votes = 0; known_votes = 0; unsaved_votes = 0; highest = 0;
  asked[ballot] = 0; unknown[ballot] = 0
}

proctype proposer(byte ballot) {
  byte voter, votes, unrestarted_votes, heirs_votes, known_votes, unsaved_votes, highest;
  byte value = ballot;
  bool accepting, is_known;
  d_step { begin_phase() }
end:
  do
  :: atomic {
       !(QUORUM && accepting);
       select (voter : 0 .. VOTERS - 1);
       if
       :: (asked[ballot] & (1 << voter)) || ballot < promised[voter]
       :: else ->
          promised[voter] = ballot;
          if
          :: accepting -> accepted_ballot[voter] = ballot; accepted_value[voter] = value
          :: !accepting && accepted_ballot[voter] > highest ->
             highest = accepted_ballot[voter]; value = accepted_value[voter]
          :: else
          fi;
          count_vote()
       fi;
       voter = 0
     }
  /* At worst, a copy agrees to everything and tells of nothing. */
  :: atomic {
       COPIED > 0 && !(QUORUM && accepting);
       select (voter : 0 .. VOTERS - 1);
       if
       :: voter >= VOTERS - COPIED && !(asked[ballot] & (1 << voter)) ->
          asked[ballot] = asked[ballot] | (1 << voter);
          votes++;
          known_votes = known_votes + (BROKEN == NAMED_RUN_ENDED)
       :: else
       fi;
       voter = 0
     }
  :: d_step { QUORUM && !accepting -> accepting = true; begin_phase() }
  :: atomic {
       QUORUM && accepting -> assert(decided == 0 || decided == value);
       decided = value; value = 0; begin_phase(); asked[ballot] = EVERYBODY;
       break
     }
  od
}

inline restart() {
  restarted[voter] = true;
  for (ballot : 1 .. (VOTERS % 2 == 0 || UNSAVING > 0 -> BALLOTS : 0)) {
    unknown[ballot] = unknown[ballot] | (1 << voter) & ~asked[ballot]
  };
  ballot = 0;
  promised[voter] = saved_promised[voter];
  accepted_ballot[voter] = saved_ballot[voter];
  accepted_value[voter] = saved_value[voter]
}

/* A restart that loses nothing only makes a vote count for less, and so is left out. */
init {
  byte voter, ballot;
  atomic { for (voter : 1 .. BALLOTS) { asked[voter] = EVERYBODY; run proposer(voter) }; voter = 0 }
end:
  do
  :: atomic {
       select (voter : 0 .. VOTERS - 1);
       if
       :: true
       :: promised[voter] != saved_promised[voter] || accepted_ballot[voter] != saved_ballot[voter] -> restart()
       :: voter >= VOTERS - STOPPING && !restarted[voter] && !heir[voter] ->
          save();
          heir[voter] = true;
          marked_promised[voter] = promised[voter];
          marked_ballot[voter] = accepted_ballot[voter];
          marked_value[voter] = accepted_value[voter];
          if
          :: BROKEN == SILENT_ONCE_MARKED
          :: else -> restart()
          fi
       :: forgotten < FORGETFUL && heir[voter] && saved_promised[voter] > 0 ->
          restart();
          forgotten++;
          promised[voter] = marked_promised[voter];
          accepted_ballot[voter] = marked_ballot[voter];
          accepted_value[voter] = marked_value[voter];
          save()
       :: forgotten < FORGETFUL && saved_promised[voter] > 0 && !ONLY_STOPS ->
          restart();
          forgotten++;
          heir[voter] = false;
          marked_promised[voter] = 0; marked_ballot[voter] = 0; marked_value[voter] = 0;
          /* Any earlier promise, and the last acceptance only if that was no later. */
          do
          :: promised[voter] > 0 -> promised[voter]--
          :: break
          od;
          if
          :: accepted_ballot[voter] <= promised[voter]
          :: true -> accepted_ballot[voter] = 0; accepted_value[voter] = 0
          fi;
          save()
       fi;
       voter = 0
     }
  od
}
