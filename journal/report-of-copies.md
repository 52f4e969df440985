# The report of copies

## The problem

A museum that tried to find duplicates searched by its own folder. It was told "291 matched" of 291, since each picture finds itself, and got 663 lines
for 13 planted pairs. A club could find stolen photographs, but not learn which were new.

## Where the logic lives

The command, Python and the page all need the report. These options were weighed, and only the last was built.

| option | |
| --- | --- |
| each client searches by id, and filters | The rule for "itself" would stand three times. |
| the peer runs the whole report as a job | It needs state, progress and cancelling in the peer, and a restart would lose it. |
| the peer answers for a page of the catalogue | One request would be up to 1,000 searches, which the door sees as one, and one `busy` would waste the rest. |
| **the peer answers for one image** | A client only loops, with the retries that it has already. |

## What "itself" is

The first idea was to leave out the query's own id. That hides the plainest theft: another publisher's listing of the very same file has that id.
It also hides one file under two names. So a match is a pair of *listings*, and only a listing with itself is left out.

An image with over 96 KiB of listings gives one of each publisher, so its owner's second name can be hidden. That answer is called partial, as is one with 200 results.

## `--new` and resuming

Both keep state, and losing it must never hide a match.

- A match is recorded as shown only once the output has been flushed.
- A run forgets the matches that it would have found again, so a copy that was taken down and returns is new. It forgets nothing of an image whose
  answer was partial, or each outage would be followed by old alerts.
- The checkpoint holds only the images for which nothing was found. Saving answers too would resume faster in a catalogue full of copies, but would
  show listings after their removal.

## Time

Eight peers and the client shared three cores of a busy machine. The images were synthetic, with no copies among them. Each figure is one run.

| listings | `mosaic copies` | Python | `mosaic list --csv` |
| --- | --- | --- | --- |
| 100 | 0.26 s | 0.15 s | 0.01 s |
| 10,000 | 15 s | 20 s | 0.2 s |

The command then made 20 searches at a time. On four cores that made a publish beside it take 2.7 s in place of 0.16, so it now makes four. The 10,000 then took 12 s.

On three cores, `bench/catalogues.py` took 18 s for 20,000 listings, and 169 s for 100,000, whose stores lay in memory. No answer was partial. Each is one run, without copies.
