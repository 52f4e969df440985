/* The design that lost in ../fences.md: a write is saved at any three of four holders, with no vote.
 *
 * A holder's promise to another says: "you may answer until this end, once you have all that I have now". Whoever stores
 * a write says which ends it had promised before, and the write is saved once those have been told to the juries.
 *
 *     spin -a -DCLAIM=READS fences.pml && cc -O2 -DSAFETY -o pan pan.c && ./pan
 *
 * READS holds. The other claims are what today's recovery and handovers rest on, and each has a counterexample. */
mtype = {READS, LONE_SURVIVOR, THREE_DISKS, FIRST_HOLDER_HAS_ALL};
#ifndef CLAIM
#define CLAIM READS
#endif

#define HOLDERS 4
#define COPIES 3
#define ALL ((1 << HOLDERS) - 1)
#define BIT(peer) (1 << (peer))
#define COUNT(set) (((set) & 1) + (((set) >> 1) & 1) + (((set) >> 2) & 1) + (((set) >> 3) & 1))

/* One holder answers. It needs a promise from any other, which is the least that a lease could take. */
byte reader;
/* A promise that is made after storing is of no use to a holder that lacks the write, so it is left out. */
byte stored_by, promised_before;
bool a_storer_had_promised, is_told, is_saved;

/* After the write: holders whose disks are old, and the disks that a recovery reads. */
byte old_disks, read;

init {
  byte peer;
  select (reader : 0 .. HOLDERS - 1);
  do
  :: atomic {
       select (peer : 0 .. HOLDERS - 1);
       if
       :: peer != reader && !(stored_by & BIT(peer)) -> promised_before = promised_before | BIT(peer)
       :: !old_disks && !read ->
          stored_by = stored_by | BIT(peer);
          a_storer_had_promised = a_storer_had_promised || (promised_before & BIT(peer))
       :: is_told = true
       :: stored_by == ALL || (COUNT(stored_by) == COPIES && ((stored_by & BIT(reader)) || is_told || !a_storer_had_promised)) ->
          is_saved = true
       :: is_saved && !read && COUNT(old_disks) < 2 -> old_disks = old_disks | BIT(peer)
       :: is_saved -> read = read | BIT(peer)
       fi;
       peer = 0;
       if
       :: is_saved && CLAIM == READS -> assert((stored_by & BIT(reader)) || is_told || !promised_before)
       :: is_saved && CLAIM == LONE_SURVIVOR -> assert(!read || old_disks || (stored_by & read))
       :: is_saved && CLAIM == THREE_DISKS -> assert(COUNT(read) < COPIES || (stored_by & read & ~old_disks))
       :: is_saved && CLAIM == FIRST_HOLDER_HAS_ALL -> assert(stored_by & BIT(0))
       :: else
       fi
     }
  od
}
