/* The voters of one epoch decide the next, while any of them restart and some come back on an old or empty disk.
 * Claim: only one value is ever decided.
 *
 * A request and its reply are one step here. Delay and loss appear as the freedom to take that step late or never. */

/* -DBROKEN=RULE leaves a rule out. */
mtype = {NONE, RECOVERY_QUORUM, UNANIMITY};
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
#define BALLOTS 2
#define MAJORITY (VOTERS / 2 + 1)

#define EXTRA (BROKEN == RECOVERY_QUORUM -> FORGETFUL - 1 : FORGETFUL)
#define RECOVERY (MAJORITY + EXTRA < VOTERS -> MAJORITY + EXTRA : VOTERS)

byte promised[VOTERS], accepted_ballot[VOTERS], accepted_value[VOTERS];
bool restarted[VOTERS];
byte forgotten, decided;

inline count_vote() {
  asked = asked | (1 << voter);
  votes++;
  if
  :: !restarted[voter] -> unrestarted_votes++
  :: else
  fi
}

#define QUORUM (unrestarted_votes >= MAJORITY && (!UNANIMOUS || BROKEN == UNANIMITY) || votes >= RECOVERY)

proctype proposer(byte ballot) {
  byte voter, asked, votes, unrestarted_votes, highest;
  byte value = ballot;
  bool accepting;
end:
  do
  :: atomic {
       select (voter : 0 .. VOTERS - 1);
       if
       :: (asked & (1 << voter)) || ballot < promised[voter]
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
  :: d_step { QUORUM && !accepting -> accepting = true; asked = 0; votes = 0; unrestarted_votes = 0; highest = 0 }
  :: d_step { QUORUM && accepting -> assert(decided == 0 || decided == value); decided = value }
  od
}

init {
  byte voter;
  atomic { for (voter : 1 .. BALLOTS) { run proposer(voter) }; voter = 0 }
end:
  do
  :: atomic {
       select (voter : 0 .. VOTERS - 1);
       restarted[voter] = true;
       if
       :: true
       :: forgotten < FORGETFUL ->
          forgotten++;
          /* Any earlier promise, and the last acceptance only if that was no later. */
          do
          :: promised[voter] > 0 -> promised[voter]--
          :: break
          od;
          if
          :: accepted_ballot[voter] <= promised[voter]
          :: true -> accepted_ballot[voter] = 0; accepted_value[voter] = 0
          fi
       fi;
       voter = 0
     }
  od
}
