/* The news of a word's handover spreads while one peer, which does not hold the word, says anything to anybody.
 * Peers restart with empty tables, and hear of facts by gossip or in redirects.
 * Claims: no honest peer believes in the retirement before it is a fact, and from then on honest peers are
 * enough to make each believe.
 *
 * A surprising route is the case in which nothing is ever planned. */

/* -DBROKEN=RULE leaves a rule out. */
mtype = {NONE, SECOND_IS_ANOTHER, NEWCOMERS_DOUBT, REDIRECTS_NEED_TWO, DOUBTERS_SECOND_NOT, HOLDERS_SECOND_A_HOLDER,
         HOLDERS_SECOND_NO_STRANGER};
#ifndef BROKEN
#define BROKEN NONE
#endif

/* Peer 0 is the first holder, and the last is the liar. */
#define PEERS 5
#define HOLDERS 2
#define LIAR (PEERS - 1)
#define NOBODY PEERS
#define RESTARTS 1

bool is_planned, has_retired;
bool believes[PEERS], doubts[PEERS], is_newcomer[PEERS];
/* Whose word a doubter has. */
byte word[PEERS];
byte restarts;

#define IS_HOLDER(peer) (peer < HOLDERS)
#define SECONDS_AS_HOLDER(peer, teller) (IS_HOLDER(peer) && is_planned && BROKEN != HOLDERS_SECOND_A_HOLDER && \
                                         (IS_HOLDER(teller) || BROKEN == HOLDERS_SECOND_NO_STRANGER))
#define CONFIRMS(peer, teller) (believes[peer] || SECONDS_AS_HOLDER(peer, teller) || \
                                (doubts[peer] && BROKEN == DOUBTERS_SECOND_NOT))

inline believe(peer) {
  assert(has_retired);
  believes[peer] = true; doubts[peer] = false; word[peer] = 0
}

inline hear_word(peer, from) {
  if
  :: word[peer] == NOBODY -> word[peer] = from
  :: word[peer] != NOBODY && (word[peer] != from || BROKEN == SECOND_IS_ANOTHER) -> believe(peer)
  :: else
  fi
}

/* Whether honest peers alone would still make that peer believe. */
#define CAN_LEARN(peer) (believes[0] && (SECONDS_AS_HOLDER(peer, 0) || (peer != 1 && CONFIRMS(1, 0)) || \
                         (peer != 2 && believes[2]) || (peer != 3 && believes[3])))

init {
  byte peer, other;
  do
  :: atomic {
       select (peer : 1 .. LIAR - 1);
       select (other : 0 .. LIAR);
       if
       :: is_planned = true
       :: is_planned -> has_retired = true; believes[0] = true
       :: other != peer && !believes[peer] && (other == LIAR || believes[other]) ->
          if
          :: is_newcomer[peer] && BROKEN == NEWCOMERS_DOUBT -> believe(peer)
          :: SECONDS_AS_HOLDER(peer, other) -> believe(peer)
          :: doubts[peer] -> hear_word(peer, other)
          :: !doubts[peer] -> doubts[peer] = true; word[peer] = other
          /* A redirect does not say whose it is. */
          :: !doubts[peer] -> doubts[peer] = true; word[peer] = (BROKEN == REDIRECTS_NEED_TWO -> peer : NOBODY)
          fi
       :: other != peer && doubts[peer] && (other == LIAR || CONFIRMS(other, word[peer])) -> hear_word(peer, other)
       :: doubts[peer] = false; word[peer] = 0
       :: restarts < RESTARTS -> restarts++; believes[peer] = false; doubts[peer] = false; is_newcomer[peer] = true
       fi;
       assert(!has_retired || believes[peer] || CAN_LEARN(peer));
       peer = 0; other = 0
     }
  od
}
