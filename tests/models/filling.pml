/* One write passes through the first holder while holders are dropped, added, restarted, filled and promoted.
 * Claim: once it is acknowledged, every holder that may answer in the newest epoch has it.
 *
 * Epochs are decided in one step (voting.pml), and a dropped holder answers nothing (leases.pml). The sizes are scaled
 * down: a write needs 2 holders rather than 3, and so one disk rather than two may be old. */

/* -DBROKEN=RULE leaves a rule out. */
mtype = {NONE, READ_SEVERAL_DISKS, LIST_EVERY_SET, FILL_COUNTS_ONCE, LISTED_KEEP_DATA,
         DISTRUST_RESTARTS, ONE_EPOCH, SOURCE_KNOWS_EPOCH};
#ifndef BROKEN
#define BROKEN NONE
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

inline change_members() {
  if
  :: holders[newest] & BIT(peer) -> decide(holders[newest] & ~BIT(peer), serving[newest] & ~BIT(peer))
  :: !(holders[newest] & BIT(peer)) || named_since[peer] == NEVER ->
     decide(holders[newest] | BIT(peer), serving[newest] & ~BIT(peer));
     admitted[peer] = newest;
     named_since[peer] = (named_since[peer] == NEVER -> newest : named_since[peer])
  :: (holders[newest] & ~serving[newest] & BIT(peer)) &&
     filled_for[peer] != NEVER && (filled_for[peer] >= admitted[peer] || BROKEN == FILL_COUNTS_ONCE) ->
     decide(holders[newest], serving[newest] | BIT(peer))
  fi
}

inline learn() {
  select (other : known[peer] + 1 .. newest);
  known[peer] = other;
  if
  :: !(holders[other] & BIT(peer)) && (!LISTED(peer, other) || BROKEN == LISTED_KEEP_DATA) -> has[peer] = false
  :: else
  fi
}

inline restart() {
  named_since[peer] = (BROKEN == DISTRUST_RESTARTS -> named_since[peer] : NEVER);
  filled_for[peer] = NEVER;
  if
  :: reader == peer -> reader = NEVER; disks_read = 0; sets_vouched_for = 0; reading_in = 0
  :: else
  fi;
  if
  :: true
  :: old_disks < COPIES - 1 -> old_disks++; has[peer] = false; known[peer] = 0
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
     has[peer] = true; stored_by = stored_by | BIT(peer); acknowledged = stored_by == holders[write_epoch]
  :: else
  fi
}

/* One disk is enough for the sets that were listed during its peer's present run. */
inline read_disk(source) {
  disks_read = disks_read | BIT(source);
  if
  :: named_since[source] <= history_since[reading_in] -> sets_vouched_for = sets_vouched_for | SETS_WITH(source)
  :: named_since[source] > history_since[reading_in] && named_since[source] <= reading_in ->
     sets_vouched_for = sets_vouched_for | (SETS_WITH(source) & ~history[named_since[source] - 1])
  :: else
  fi
}

inline fill() {
  select (other : 0 .. PEERS - 1);
  if
  :: WHOLE(other) && other != peer && (known[other] >= known[peer] || BROKEN == SOURCE_KNOWS_EPOCH) ->
     has[peer] = has[peer] || has[other]; filled_for[peer] = known[peer]
  :: serving[known[peer]] == 0 && (reader != peer || reading_in != known[peer]) ->
     reader = peer; reading_in = known[peer]; disks_read = 0; sets_vouched_for = 0; read_disk(peer)
  :: reader == peer && known[other] >= reading_in && history_since[known[other]] == history_since[reading_in] &&
     LISTED(other, known[other]) && reading_in == known[peer] ->
     has[peer] = has[peer] || has[other]; read_disk(other)
  :: reader == peer && reading_in == known[peer] && READ_ENOUGH(3) && READ_ENOUGH(5) && READ_ENOUGH(6) &&
     READ_ENOUGH(7) -> filled_for[peer] = known[peer]
  :: else
  fi
}

init {
  byte peer, other;
  holders[0] = 3; serving[0] = 3; history[0] = 1 << 3;
  do
  :: atomic {
       select (peer : 0 .. PEERS - 1);
       if
       :: newest < EPOCHS -> change_members()
       :: known[peer] < newest -> learn()
       :: restart()
       :: !acknowledged -> store()
       :: FILLING(peer) -> fill()
       fi;
       for (peer : 0 .. PEERS - 1) {
         assert(!(acknowledged && (serving[newest] & BIT(peer)) && WHOLE(peer) && known[peer] >= admitted[peer]) ||
                has[peer])
       };
       peer = 0; other = 0
     }
  od
}
