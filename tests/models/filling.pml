/* One write passes through the first holder while holders are dropped, added, restarted, filled and promoted.
 * Claim: once it is acknowledged, every holder that may answer in the newest epoch has it.
 *
 * Epochs are decided in one step (voting.pml), and a dropped holder is not believed (suspending.pml). The sizes are scaled
 * down: a write needs 2 holders rather than 3, and so one disk rather than two may be old.
 *
 * With -DRETURNS a dropped holder may keep its copy, as a suspended one does, be sent the write in a trial, and later
 * take only the recent writes that it does not name as its own. There would be too many states, so recovery from listed
 * disks is then left out, and there is one restart at most.
 *
 * With -DCLOSES=PEER that peer may also stop cleanly, and mark its disk with the run's name. If that is the run that the
 * history lists, its next run takes the place there. The marked disk may be damaged, or be copied and put back later.
 * Only that peer restarts then, and at most twice. */

/* -DBROKEN=RULE leaves a rule out. */
mtype = {NONE, READ_SEVERAL_DISKS, LIST_EVERY_SET, FILL_COUNTS_ONCE, LISTED_KEEP_DATA,
         DISTRUST_RESTARTS, ONE_EPOCH, SOURCE_KNOWS_EPOCH, RETURN_AS_FILLING, SAME_RUN_RETURNS, RETURNER_HAS_SERVED,
         RETURNER_KEPT_COPY, SOURCE_FORGOT_NOTHING, SOURCE_HELD_THROUGHOUT, RECENT_SOURCE_KNOWS_EPOCH,
         NAMES_ONLY_WHAT_IT_STORED, NOTHING_AFTER_THE_MARK, DAMAGE_BREAKS_THE_MARK, ONLY_THE_LAST_MARK};
#ifndef BROKEN
#define BROKEN NONE
#endif

#ifndef RETURNS
#define RETURNS 0
#endif

#ifndef CLOSES
#define CLOSES NEVER
#endif

#define PEERS 3
#define COPIES 2
#ifndef EPOCHS
#define EPOCHS 4
#endif
#define NEVER 255
#define BIT(peer) (1 << (peer))
#define SIZE(set) (((set) & 1) + (((set) >> 1) & 1) + (((set) >> 2) & 1))
#define FIRST(set) ((set) & -(set))

/* Configurations. A history is a set of sets: bit s stands for the set of peers s. */
byte newest;
byte holders[EPOCHS + 1], serving[EPOCHS + 1], history[EPOCHS + 1], history_since[EPOCHS + 1];
byte admitted[PEERS];

/* Peers. `named_since` is the first epoch that names the peer's present incarnation. */
byte known[PEERS], named_since[PEERS], filled_for[PEERS] = NEVER;
bool has[PEERS];
byte old_disks;
/* The sets that were listed from this epoch on name the run that the newest epoch does. */
byte listed_since[PEERS];

/* Only with CLOSES. Runs go by their `named_since`. The mark on the disk; the run that the newest epoch names; and a
 * copy of the disk. */
byte mark = NEVER, named_run, copied_mark = NEVER;
bool copy_has;

/* Only with RETURNS. The peers that each epoch admitted; the last epoch in which a peer's present run served; and its
 * recent writes, which are complete from an epoch on. */
byte newcomers[EPOCHS + 1], whole_through[PEERS] = NEVER, complete_from[PEERS];
bool in_recent[PEERS];
byte restarts;

/* One filler at a time reads listed disks. */
byte reader = NEVER, reading_in, disks_read, sets_vouched_for;

/* The write. */
byte write_epoch = NEVER, stored_by;
bool acknowledged;

#define NAMED(peer, epoch) (named_since[peer] <= (epoch))
#define WHOLE(peer) (NAMED(peer, known[peer]) && (serving[known[peer]] & BIT(peer)))
#define FILLING(peer) (NAMED(peer, known[peer]) && (holders[known[peer]] & ~serving[known[peer]] & BIT(peer)))
/* The sets that contain peer 0, 1 or 2. */
#define SETS_WITH(peer) (peer == 0 -> 170 : (peer == 1 -> 204 : 240))
#define LISTED(peer, epoch) (history[epoch] & SETS_WITH(peer))
#define READ_ENOUGH(set) (!(history[reading_in] & ~sets_vouched_for & (1 << set)) || \
                          SIZE(set & disks_read) >= DISKS_TO_READ)

#define DISKS_TO_READ (BROKEN == READ_SEVERAL_DISKS -> 1 : COPIES)

inline decide(next_holders, next_serving) {
  holders[newest + 1] = next_holders;
  serving[newest + 1] = next_serving;
  newest++;
  history[newest] = history[newest - 1];
  history_since[newest] = history_since[newest - 1];
  if
  :: SIZE(serving[newest]) >= COPIES -> history[newest] = 1 << serving[newest]; history_since[newest] = newest
  :: SIZE(serving[newest]) == 1 && SIZE(holders[newest]) >= COPIES && BROKEN != LIST_EVERY_SET ->
     history[newest] = history[newest] | (1 << holders[newest])
  :: else
  fi
}

inline readmit() {
  named_since[peer] = newest;
  if
  :: peer == CLOSES && (mark == named_run || (mark != NEVER && BROKEN == ONLY_THE_LAST_MARK))
  :: else -> listed_since[peer] = newest
  fi;
  if
  :: peer == CLOSES -> named_run = newest; mark = NEVER
  :: else
  fi
}

inline change_members() {
  if
  :: holders[newest] & BIT(peer) -> decide(holders[newest] & ~BIT(peer), serving[newest] & ~BIT(peer))
  :: !(holders[newest] & BIT(peer)) || named_since[peer] == NEVER ->
     decide(holders[newest] | BIT(peer), serving[newest] & ~BIT(peer));
     admitted[peer] = newest;
     newcomers[newest] = (RETURNS -> BIT(peer) : 0);
     if
     :: named_since[peer] == NEVER -> readmit()
     :: else
     fi
  :: BROKEN == RETURN_AS_FILLING && !(holders[newest] & BIT(peer)) && NAMED(peer, newest) &&
     (has[peer] || !acknowledged) ->
     /* It has caught up while suspended, and serves at once. */
     decide(holders[newest] | BIT(peer), serving[newest] | BIT(peer)); admitted[peer] = newest
  :: (holders[newest] & ~serving[newest] & BIT(peer)) &&
     filled_for[peer] != NEVER && (filled_for[peer] >= admitted[peer] || BROKEN == FILL_COUNTS_ONCE) ->
     decide(holders[newest], serving[newest] | BIT(peer))
  fi
}

inline learn() {
  select (other : known[peer] + 1 .. newest);
  do
  :: known[peer] < other ->
     known[peer]++;
     complete_from[peer] = ((newcomers[known[peer]] & BIT(peer)) && BROKEN != SOURCE_HELD_THROUGHOUT ->
                            known[peer] : complete_from[peer])
  :: else -> break
  od;
  if
  :: !(holders[other] & BIT(peer)) && (!LISTED(peer, other) || BROKEN == LISTED_KEEP_DATA) ->
     has[peer] = false; in_recent[peer] = false;
     whole_through[peer] = (BROKEN == RETURNER_KEPT_COPY -> whole_through[peer] : NEVER)
  :: RETURNS && !(holders[other] & BIT(peer))
  :: RETURNS && (WHOLE(peer) || (FILLING(peer) && BROKEN == RETURNER_HAS_SERVED)) -> whole_through[peer] = other
  :: else
  fi
}

inline restart() {
  if
  :: peer == CLOSES -> mark = named_since[peer]
  :: peer == CLOSES -> mark = named_since[peer]; copied_mark = mark; copy_has = has[peer]
  :: peer == CLOSES -> mark = NEVER
  :: else
  fi;
  named_since[peer] = (BROKEN == DISTRUST_RESTARTS -> named_since[peer] : NEVER);
  filled_for[peer] = NEVER;
  in_recent[peer] = false;
  whole_through[peer] = (BROKEN == SAME_RUN_RETURNS -> whole_through[peer] : NEVER);
  if
  :: reader == peer -> reader = NEVER; disks_read = 0; sets_vouched_for = 0; reading_in = 0
  :: else
  fi;
  if
  :: true
  :: old_disks < COPIES - 1 -> old_disks++; has[peer] = false; known[peer] = 0;
     mark = (peer == CLOSES && BROKEN != DAMAGE_BREAKS_THE_MARK -> NEVER : mark)
  :: old_disks < COPIES - 1 && peer == CLOSES && copied_mark != NEVER ->
     old_disks++; has[peer] = copy_has; known[peer] = 0; mark = copied_mark
  fi
}

inline store() {
  if
  :: write_epoch == NEVER && WHOLE(peer) && FIRST(serving[known[peer]]) == BIT(peer) &&
     SIZE(holders[known[peer]]) >= COPIES -> write_epoch = known[peer]
  :: else
  fi;
  if
  :: write_epoch != NEVER && NAMED(peer, write_epoch) && (holders[write_epoch] & BIT(peer)) &&
     (known[peer] == write_epoch || BROKEN == ONE_EPOCH) ->
     has[peer] = true; in_recent[peer] = RETURNS;
     stored_by = stored_by | BIT(peer); acknowledged = stored_by == holders[write_epoch]
  :: else
  fi
}

/* One disk is enough for the sets that were listed during its peer's present run. */
inline read_disk(source) {
  disks_read = disks_read | BIT(source);
  if
  :: NAMED(source, reading_in) && listed_since[source] <= history_since[reading_in] ->
     sets_vouched_for = sets_vouched_for | SETS_WITH(source)
  :: NAMED(source, reading_in) && listed_since[source] > history_since[reading_in] ->
     sets_vouched_for = sets_vouched_for | (SETS_WITH(source) & ~history[listed_since[source] - 1])
  :: else
  fi
}

inline fill() {
  select (other : 0 .. PEERS - 1);
  if
  :: WHOLE(other) && other != peer && (known[other] >= known[peer] || BROKEN == SOURCE_KNOWS_EPOCH) ->
     has[peer] = has[peer] || has[other]; filled_for[peer] = known[peer]
  :: whole_through[peer] != NEVER && other != peer && (WHOLE(other) || FILLING(other)) &&
     (known[other] >= known[peer] || BROKEN == RECENT_SOURCE_KNOWS_EPOCH) &&
     complete_from[other] <= whole_through[peer] + 1 ->
     has[peer] = has[peer] || (in_recent[other] && !in_recent[peer] &&
                               write_epoch >= whole_through[peer] && write_epoch < known[peer]);
     filled_for[peer] = known[peer]
  :: !RETURNS && serving[known[peer]] == 0 && (reader != peer || reading_in != known[peer]) ->
     reader = peer; reading_in = known[peer]; disks_read = 0; sets_vouched_for = 0; read_disk(peer)
  :: reader == peer && known[other] >= reading_in && history_since[known[other]] == history_since[reading_in] &&
     LISTED(other, known[other]) && reading_in == known[peer] ->
     has[peer] = has[peer] || has[other]; read_disk(other)
  :: reader == peer && reading_in == known[peer] && READ_ENOUGH(3) && READ_ENOUGH(5) && READ_ENOUGH(6) &&
     READ_ENOUGH(7) -> filled_for[peer] = known[peer]
  :: else
  fi
}

/* The store may refuse it. */
inline take_trial() {
  if
  :: has[peer] = true; in_recent[peer] = true
  :: BROKEN == NAMES_ONLY_WHAT_IT_STORED -> in_recent[peer] = true
  fi
}

inline forget_recent() {
  in_recent[peer] = false;
  complete_from[peer] = (complete_from[peer] <= write_epoch && BROKEN != SOURCE_FORGOT_NOTHING ->
                         write_epoch + 1 : complete_from[peer])
}

init {
  byte peer, other;
  if
  :: holders[0] = 3
  :: RETURNS -> holders[0] = 7
  fi;
  serving[0] = holders[0]; history[0] = 1 << holders[0];
  for (peer : 0 .. PEERS - 1) { whole_through[peer] = (RETURNS && WHOLE(peer) -> 0 : NEVER) };
  do
  :: atomic {
       select (peer : 0 .. PEERS - 1);
       if
       :: newest < EPOCHS -> change_members()
       :: known[peer] < newest -> learn()
       :: restarts < 2 - RETURNS && (CLOSES == NEVER || peer == CLOSES) ->
          restart(); restarts = restarts + (RETURNS || CLOSES != NEVER)
       :: !acknowledged -> store()
       :: BROKEN == NOTHING_AFTER_THE_MARK && peer == CLOSES -> copied_mark = named_since[peer]; copy_has = has[peer]
       :: FILLING(peer) -> fill()
       :: acknowledged && whole_through[peer] != NEVER && !(holders[known[peer]] & BIT(peer)) -> take_trial()
       :: in_recent[peer] -> forget_recent()
       :: else
       fi;
       for (peer : 0 .. PEERS - 1) {
         assert(!(acknowledged && (serving[newest] & BIT(peer)) && WHOLE(peer) && known[peer] >= admitted[peer]) ||
                has[peer])
       };
       peer = 0; other = 0
     }
  od
}
