/* One holder asks three voters for leases, while they decide epochs, of which the last drops it, and restart.
 * Claim: once the drop is decided, and so writes go on without it, the holder has no lease.
 *
 * A promise runs from when the voter heard the asking, though a listener is told of it only in the next heartbeat. The
 * worst case is modelled: the asking was heard at once, however late the answer.
 *
 * The holder may resign for the epoch that it knows, and voters that are told so do not wait for their promises.
 * Nor do they once its next run tells them that it has closed its store.
 *
 * A voter goes on renewing while what it has accepted keeps the holder. succeeding.pml covers a change of the voters.
 *
 * Which proposal wins is settled in voting.pml. Here each epoch has one. */

/* -DBROKEN=RULE leaves a rule out. */
mtype = {NONE, STOP_RENEWING, RESTARTED_GRANT_NOTHING, WAIT_FOR_PROMISE, LEARNING_IS_A_PROMISE,
         STARTING_IS_A_PROMISE, COUNT_FROM_ASKING, PROMISE_FROM_THAT_ASKING, RESIGNING_ENDS_THE_LEASE,
         RESIGNED_COUNT_NOTHING, RESIGNING_IS_FOR_ONE_EPOCH, CLOSED_ANSWER_NOTHING};
#ifndef BROKEN
#define BROKEN NONE
#endif

#define VOTERS 3
#define MAJORITY 2
#define LEASE 2
#define DROPPING_EPOCH 1
#define MAX(a, b) ((a) > (b) -> (a) : (b))

byte decided_epoch;

/* The voters. `promise` counts down the ticks for which a promise still binds. */
byte epoch[VOTERS], promise[VOTERS];
bool accepted[VOTERS], restarted[VOTERS];
byte forgotten;

/* The proposal in progress. */
byte accepts, unrestarted_accepts, accepted_by;

/* The holder, and its request in progress. */
byte lease, asked_epoch, asked_age, granted_by, grants;
bool asking;

/* The epoch that the holder knows, and a bit for each in which it has resigned. */
byte holder_epoch, resigned_in;
bool closed;
#define RESIGNED(in) (resigned_in & (1 << (in)))

inline tick() {
  for (voter : 0 .. VOTERS - 1) { promise[voter] = (promise[voter] > 0 -> promise[voter] - 1 : 0) };
  lease = (lease > 0 -> lease - 1 : 0);
  asked_age = (asking && asked_age < LEASE -> asked_age + 1 : asked_age)
}

inline grant() {
  if
  :: asking && epoch[voter] == asked_epoch && !(granted_by & (1 << voter)) &&
     (!accepted[voter] || epoch[voter] < DROPPING_EPOCH || BROKEN == STOP_RENEWING) && (!restarted[voter] || BROKEN == RESTARTED_GRANT_NOTHING) ->
     promise[voter] = MAX(promise[voter], LEASE - asked_age - (BROKEN == PROMISE_FROM_THAT_ASKING));
     granted_by = granted_by | (1 << voter); grants++
  :: else
  fi
}

inline accept() {
  if
  :: epoch[voter] == decided_epoch && !(accepted_by & (1 << voter)) &&
     (decided_epoch != DROPPING_EPOCH || promise[voter] == 0 || BROKEN == WAIT_FOR_PROMISE ||
      closed || RESIGNED(DROPPING_EPOCH) || (resigned_in && BROKEN == RESIGNING_IS_FOR_ONE_EPOCH)) ->
     accepted[voter] = true; accepted_by = accepted_by | (1 << voter); accepts++;
     unrestarted_accepts = unrestarted_accepts + !restarted[voter]
  :: else
  fi
}

inline learn() {
  if
  :: epoch[voter] < decided_epoch && decided_epoch <= DROPPING_EPOCH ->
     epoch[voter] = decided_epoch; accepted[voter] = false;
     promise[voter] = (BROKEN == LEARNING_IS_A_PROMISE -> 0 : LEASE)
  :: else
  fi
}

inline restart() {
  restarted[voter] = true;
  promise[voter] = (BROKEN == STARTING_IS_A_PROMISE -> 0 : LEASE);
  if
  :: true
  :: forgotten == 0 -> forgotten++; accepted[voter] = false; epoch[voter] = 0
  fi
}

init {
  byte voter;
  do
  :: atomic {
       select (voter : 0 .. VOTERS - 1);
       if
       :: tick()
       :: true -> grant()
       :: true -> accept()
       :: true -> learn()
       :: restart()
       :: asking = true; asked_age = 0; granted_by = 0; grants = 0; select (asked_epoch : 0 .. DROPPING_EPOCH)
       :: holder_epoch < decided_epoch && holder_epoch < DROPPING_EPOCH -> holder_epoch++
       :: resigned_in = resigned_in | (1 << holder_epoch); lease = (BROKEN == RESIGNING_ENDS_THE_LEASE -> lease : 0)
       :: closed = true
       :: grants >= MAJORITY && (!RESIGNED(holder_epoch) || BROKEN == RESIGNED_COUNT_NOTHING) ->
          asked_age = (BROKEN == COUNT_FROM_ASKING -> 0 : asked_age);
          lease = MAX(lease, LEASE - asked_age)
       :: decided_epoch <= DROPPING_EPOCH && (unrestarted_accepts >= MAJORITY || accepts == VOTERS) ->
          decided_epoch++; accepts = 0; unrestarted_accepts = 0; accepted_by = 0
       fi;
       voter = 0;
       assert(decided_epoch <= DROPPING_EPOCH || lease == 0 || (closed && BROKEN != CLOSED_ANSWER_NOTHING))
     }
  od
}
