/* A client takes a seat at a relay, sends through it from changing addresses, and asks again after the seat has lapsed or
 * the relay has restarted. A stranger records every datagram, and sends any of them again from an address of its own.
 * Claims: the relay passes on no datagram twice, and nothing once an expelled client's seat has lapsed. Replies go to
 * the stranger only while its copy was the first of the client's newest datagram to arrive. */

/* -DBROKEN=RULE leaves a rule out. */
mtype = {NONE, EACH_NUMBER_ONCE, SEAT_BEGINS_AT_COUNT, RENEWAL_KEEPS_NUMBERS, ONLY_NEWEST_MOVES, ONLY_MEMBERS_ASK};
#ifndef BROKEN
#define BROKEN NONE
#endif

#define MOST 4
#define CLIENT 1
#define STRANGER 2
#define HAS(set, number) (set & (1 << number))

/* The client's datagrams are numbered from 1. It has one request under way at most, which names its count. */
byte sent, asked_at;
bool is_asking, is_expelled, has_lapsed_since;

bool is_seated;
byte floor, newest, seen, replies_to;
/* What the relay has ever passed on, and who brought the newest of that. */
byte passed, top, top_from;

init {
  byte number, source;
  do
  :: atomic { sent < MOST -> sent++ }
  :: atomic { !is_asking -> is_asking = true; asked_at = sent }
  :: atomic {
       is_asking && (!is_expelled || BROKEN == ONLY_MEMBERS_ASK) -> is_asking = false;
       if
       :: !is_seated || BROKEN == RENEWAL_KEEPS_NUMBERS ->
          is_seated = true; seen = 0; replies_to = CLIENT;
          floor = (BROKEN == SEAT_BEGINS_AT_COUNT -> 0 : asked_at); newest = floor
       :: else
       fi
     }
  /* A request lives for seconds, is for one run of the relay, and so does not outlast the seat that it would renew. */
  :: atomic { is_seated -> is_seated = false; is_asking = false; has_lapsed_since = is_expelled }
  :: is_expelled = true
  :: atomic {
       is_seated && sent > 0 -> select (number : 1 .. sent); select (source : CLIENT .. STRANGER);
       if
       :: number > floor && (!HAS(seen, number) || BROKEN == EACH_NUMBER_ONCE) ->
          assert(!HAS(passed, number) && !has_lapsed_since);
          seen = seen | (1 << number); passed = passed | (1 << number);
          if :: number > top -> top = number; top_from = source :: else fi;
          if :: number > newest || BROKEN == ONLY_NEWEST_MOVES -> replies_to = source :: else fi;
          if :: number > newest -> newest = number :: else fi;
          assert(replies_to == CLIENT || top_from == STRANGER)
       :: else
       fi;
       number = 0; source = 0
     }
  od
}
