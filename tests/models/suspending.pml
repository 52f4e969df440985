/* One write passes through the first holder while epochs suspend holders at once, have a witness stand in, take
 * holders back and rename restarted voters. Nobody waits for a promise to run out. One holder answers searches.
 * Claims: a search that begins after the acknowledgement accepts no answer that lacks the write. And whoever leads a
 * later epoch has every write that is or will be acknowledged, so its guards judge rightly.
 *
 * A bit says whether a time has reached the end that the holder will state, so clocks may do anything. juries.pml and
 * hearing.pml show that the search rejects an end that was told. filling.pml covers a range with no serving holder, and
 * catching up from recent writes. Which proposal wins is settled in voting.pml. Here each epoch has one.
 *
 * The sizes are scaled down: a write needs 2 holders rather than 3. */

/* -DBROKEN=RULE leaves a rule out. */
mtype = {NONE, SAVES_AWAIT_THE_FENCE, FENCE_IS_KEPT, SILENT_MAY_HAVE_PROMISED, ACCEPTED_DATE_NOTHING, ENDS_OF_ONE_EPOCH,
         EPOCHS_HAND_ON_THEIR_ENDS, RETURNERS_FILL_FIRST, SAVED_IN_ONE_EPOCH,
         VOTING_FOR_ITS_DROP_RESIGNS};
#ifndef BROKEN
#define BROKEN NONE
#endif

#ifndef PEERS
#define PEERS 3
#endif
#ifndef COPIES
#define COPIES 2
#endif
#ifndef EPOCHS
#define EPOCHS 2
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#ifndef FORGETFUL
#define FORGETFUL 1
#endif
/* The first holder, or 1 for another. */
#ifndef READER
#define READER 0
#endif
#define MAJORITY (PEERS / 2 + 1)
#define NEVER 255

#define BIT(peer) (1 << (peer))
#define HAS(set) ((set) & BIT(peer))
#define ADD(set) set = set | BIT(peer)
#define REMOVE(set) set = set & ~BIT(peer)
#define AT(set, place) (((set) >> (place)) & 1)
#define COUNT(set) (AT(set, 0) + AT(set, 1) + AT(set, 2) + AT(set, 3) + AT(set, 4))
#define FIRST(set) ((set) & -(set))

/* Configurations. The one after the newest is the proposal. All peers vote, and `named` has those whose present run does. */
byte newest;
byte holders[EPOCHS + 1], serving[EPOCHS + 1], named[EPOCHS + 1], reader_admitted[EPOCHS + 1];
bool is_fenced[EPOCHS + 1], earlier_epochs_promised;
bool is_proposed;
#define NEXT (newest + 1)
#define DROPS_READER (reader_admitted[NEXT] != reader_admitted[newest])

/* The votes: who accepted, and which of those stated the end, or were unrestarted and did not. */
byte accepted_by, unrestarted, stated_by;

/* The peers. `horizon` and `has` are on disk. */
byte known[PEERS];
byte accepted, promised, horizon, has, filled;
byte restarts, old_disks;

/* The reader gathers promises. */
byte granted_by;
bool has_the_end;

/* The write. It is complete once all holders of its epoch have it, and acknowledged at any time after that. */
byte write_epoch = NEVER, stored_by;
#define IS_COMPLETE (write_epoch != NEVER && stored_by == holders[write_epoch])
#define IS_SAVED_UNTOLD (IS_COMPLETE && (!is_fenced[write_epoch] || BROKEN == SAVES_AWAIT_THE_FENCE))

#define WHOLE(peer) (named[known[peer]] & serving[known[peer]] & BIT(peer))
#define FILLING(peer) (named[known[peer]] & holders[known[peer]] & ~serving[known[peer]] & BIT(peer))

inline propose() {
  holders[NEXT] = holders[newest]; serving[NEXT] = serving[newest]; named[NEXT] = named[newest];
  if
  :: HAS(holders[newest]) ->
     REMOVE(holders[NEXT]); REMOVE(serving[NEXT]);
     holders[NEXT] = holders[NEXT] | (COUNT(holders[NEXT]) < COPIES -> FIRST(~holders[newest]) & named[newest] : 0)
  :: !HAS(holders[newest]) && HAS(named[newest]) ->
     ADD(holders[NEXT]); serving[NEXT] = serving[NEXT] | (BROKEN == RETURNERS_FILL_FIRST -> BIT(peer) : 0)
  :: HAS(holders[newest] & ~serving[newest] & filled) && known[peer] == newest -> ADD(serving[NEXT])
  :: !HAS(named[newest]) -> ADD(named[NEXT]); REMOVE(serving[NEXT])
  fi;
  reader_admitted[NEXT] = ((holders[NEXT] ^ holders[newest]) & BIT(READER) -> NEXT : reader_admitted[newest]);
  is_proposed = true
}

inline accept() {
  ADD(accepted); ADD(accepted_by);
  if
  :: HAS(named[newest]) -> ADD(unrestarted); stated_by = stated_by | HAS(promised)
  :: else -> stated_by = stated_by | HAS(horizon)
  fi
}

/* The holder cannot have the end if the unrestarted voters that deny it meet every majority. If restarted voters are
 * needed, any vote's word counts. */
#define MAY_HAVE_THE_END (COUNT(unrestarted) < MAJORITY -> stated_by != 0 : \
                          (BROKEN == SILENT_MAY_HAVE_PROMISED -> COUNT(stated_by) : PEERS - COUNT(unrestarted & ~stated_by)) >= MAJORITY)

inline decide() {
  is_fenced[NEXT] = (is_fenced[newest] && BROKEN != FENCE_IS_KEPT) ||
                    (DROPS_READER && AT(serving[newest] & ~accepted_by, READER) && (MAY_HAVE_THE_END || earlier_epochs_promised));
  earlier_epochs_promised = earlier_epochs_promised || (MAY_HAVE_THE_END && BROKEN != EPOCHS_HAND_ON_THEIR_ENDS);
  newest++; is_proposed = false; accepted_by = 0; unrestarted = 0; stated_by = 0
}

inline learn() {
  known[peer]++; REMOVE(accepted); REMOVE(filled); REMOVE(promised);
  granted_by = (peer == READER && BROKEN != ENDS_OF_ONE_EPOCH -> 0 : granted_by);
  has_the_end = has_the_end && !(peer == READER && reader_admitted[known[peer]] == known[peer])
}

#define MINE known[peer]
#define MAY_DATE ((!HAS(accepted) || BROKEN == ACCEPTED_DATE_NOTHING) && (MINE == known[READER] || BROKEN == ENDS_OF_ONE_EPOCH))

#define HAS_RESIGNED (AT(accepted, READER) && !AT(holders[known[READER] + 1], READER) && BROKEN != VOTING_FOR_ITS_DROP_RESIGNS)

inline restart() {
  restarts++; REMOVE(promised); REMOVE(filled);
  for (other : 0 .. EPOCHS) { REMOVE(named[other]) };
  if
  :: true
  :: old_disks < FORGETFUL -> old_disks++; REMOVE(horizon); REMOVE(accepted); REMOVE(has); known[peer] = 0
  fi
}

inline store() {
  write_epoch = (write_epoch == NEVER -> known[peer] : write_epoch);
  ADD(has); ADD(stored_by)
}

init {
  byte peer, other;
  atomic {
    if
    :: holders[0] = (1 << COPIES) - 1
    :: holders[0] = (2 << COPIES) - 1
    fi;
    serving[0] = holders[0]; named[0] = (1 << PEERS) - 1
  }
  do
  :: atomic {
       select (peer : 0 .. PEERS - 1);
       if
       :: !is_proposed && newest < EPOCHS -> propose()
       :: is_proposed && MINE == newest && !HAS(accepted_by) -> accept()
       :: COUNT(unrestarted) >= MAJORITY || COUNT(accepted_by) >= MAJORITY + FORGETFUL -> decide()
       :: MINE < newest -> learn()
       :: restarts < RESTARTS && peer != READER -> restart()

       :: !has_the_end && HAS(named[MINE]) && AT(holders[MINE], READER) && MAY_DATE ->
          ADD(promised); ADD(horizon); ADD(granted_by); has_the_end = COUNT(granted_by) >= MAJORITY

       :: write_epoch == NEVER && WHOLE(peer) && FIRST(serving[MINE]) == BIT(peer) && COUNT(holders[MINE]) >= COPIES -> store()
       :: write_epoch != NEVER && HAS(named[write_epoch] & holders[write_epoch]) &&
          (MINE == write_epoch || BROKEN == SAVED_IN_ONE_EPOCH) -> store()
       :: FILLING(peer) ->
          select (other : 0 .. PEERS - 1);
          if
          :: WHOLE(other) && known[other] >= MINE -> has = has | (AT(has, other) << peer); ADD(filled)
          :: else
          fi
       :: else
       fi;
       assert(!(IS_SAVED_UNTOLD && has_the_end && WHOLE(READER) && !HAS_RESIGNED) || AT(has, READER));
       for (peer : 0 .. PEERS - 1) { assert(!(IS_COMPLETE && WHOLE(peer) && MINE >= write_epoch) || HAS(has)) };
       peer = 0; other = 0
     }
  od
}
