/* Folders have one picture under one name, and sync at any times. Between its syncs a folder may gain or lose the file.
 * A sync without the file ends the listing, if no other folder claims it. Any sync may break off after any request.
 * Claims: while a folder has the file and its last sync ran to the end, the picture is listed. And no sync takes the
 * ending for a replacement, which would keep its file out for good.
 *
 * The note and the record are two registers. A move is a deletion whose mark has another name, but for the claims that
 * it overrules. */

/* -DBROKEN=RULE leaves a rule out. */
mtype = {NONE, NOTES_ARE_CONDITIONAL, MARKED_IS_SENT_AGAIN, MARK_OUTLASTS_THE_PUT, RETURN_KEEPS_CLAIMS, ENDING_IS_READ_TWICE,
         RETURN_IS_READ_TWICE};
#ifndef BROKEN
#define BROKEN NONE
#endif
#ifndef FOLDERS
#define FOLDERS 2
#endif
/* Of all folders together, after those that made the first state. */
#ifndef SYNCS
#define SYNCS 3
#endif

/* A note is a bit for each folder's claim, two marks, the run that found the file gone, and whether its `since` is that
 * of a replaced listing's return. */
#define CLAIMS 7
#define GONE 8
#define RETURNING (BROKEN == RETURN_KEEPS_CLAIMS -> 0 : 16)
#define RUN(number) ((number) << 5)
#define ENDING (GONE | RUN(7))
#define SINCE 256
#define LASTING (CLAIMS | SINCE)
#define ME (1 << _pid)

mtype = {never_listed, live, ended};
mtype record = never_listed;
short note;
byte version, runs;
/* The folders that may count on the listing. */
byte served;
/* The listing was replaced, and the syncs have --force. */
bool is_forced;
bool has_begun;

inline read_record() { atomic { my_record = record; my_version = version } }

inline save_note() {
  atomic {
    if
    :: note == my_note || note == wanted || BROKEN == NOTES_ARE_CONDITIONAL -> note = wanted; my_note = wanted; wanted = 0
    :: else -> goto overtaken
    fi
  }
}

#define MAY_BREAK_OFF if :: skip :: goto idle fi

active [FOLDERS] proctype folder() {
  mtype my_record;
  short my_note, wanted;
  byte my_version, run_number;
  bool has_file, was_catalogued;
idle:
  atomic { my_record = 0; my_version = 0; my_note = 0; wanted = 0; run_number = 0; has_file = false }
end:
  atomic {
    has_begun && runs < SYNCS;
    runs++;
    run_number = runs;
    served = served & ~ME;
    if :: has_file = true :: skip fi
  }
  /* A large sync reads all notes at its start, and a small one each after its record. */
  if
  :: was_catalogued = record == live; my_note = note; read_record()
  :: read_record(); my_note = note
  fi;
  goto confirm;
overtaken:
  if :: !has_file -> goto idle :: else fi;
  read_record();
  my_note = note;
confirm:
  if
  :: has_file && my_record == ended && !(my_note & GONE) && BROKEN != ENDING_IS_READ_TWICE ->
    my_note = note;
    atomic { if :: version != my_version -> read_record(); goto confirm :: else fi }
  :: else
  fi;
  if :: has_file && my_record == live && !was_catalogued && BROKEN != RETURN_IS_READ_TWICE -> my_note = note :: else fi;
  was_catalogued = false;
  if
  :: has_file ->
    assert(my_record != ended || (my_note & GONE) || is_forced);
    if
    :: my_record != live || ((my_note & GONE) && BROKEN != MARKED_IS_SENT_AGAIN) ->
      wanted = ME | (BROKEN == MARK_OUTLASTS_THE_PUT && my_record == live -> 0 : my_note & ENDING) |
               (my_record == ended -> RETURNING : 0) |
               (my_record == ended && !(my_note & GONE) -> SINCE : my_note & SINCE) |
               (my_record != ended || (my_note & RETURNING) -> my_note & CLAIMS : 0);
      save_note();
      MAY_BREAK_OFF;
      /* A put holds unless there is an ending that it has not seen. */
      atomic {
        if
        :: record != ended || (my_record == ended && version == my_version) -> record = live; version++
        :: else -> goto overtaken
        fi
      }
      MAY_BREAK_OFF
    :: else
    fi;
    if
    :: my_note != (ME | (my_note & LASTING)) -> wanted = ME | (my_note & LASTING); save_note()
    :: else
    fi;
    served = served | ME
  :: !has_file && my_record == live && (my_note & CLAIMS & ~ME) == 0 ->
    wanted = GONE | RUN(run_number) | (my_note & (RETURNING | SINCE)); save_note();
    MAY_BREAK_OFF;
    atomic {
      if
      :: record == live && version == my_version -> record = ended; version++
      :: else
      fi
    }
  :: !has_file && my_record == live && (my_note & ME) && (my_note & CLAIMS) != ME -> wanted = my_note & ~ME; save_note()
  :: else
  fi;
  goto idle
}

active proctype watch() {
  atomic {
    if
    :: skip
    :: record = live; note = 1; served = 1
    :: record = ended; note = GONE
    :: record = ended; note = 1; is_forced = true
    fi;
    has_begun = true
  }
end:
  served != 0 && record != live -> assert(false)
}
